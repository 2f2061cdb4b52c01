#include "store/sqlite.hpp"

#include <fcntl.h>
#include <sqlite3.h>

#include "migration/convert.hpp"
#include "os/descriptor.hpp"

namespace corvane::store {
namespace {

namespace fs = std::filesystem;

constexpr Duration kOpenRetry = 250ms;
constexpr std::uintmax_t kLongestJournal = 4 << 20;

/// The lock keeps a second controller out. Checkpoints are made between commits, where no reply waits for them.
constexpr char kSetUp[] = R"(
  PRAGMA journal_mode = WAL;
  PRAGMA wal_autocheckpoint = 0;
  BEGIN IMMEDIATE;
  CREATE TABLE IF NOT EXISTS record (key TEXT PRIMARY KEY, value BLOB NOT NULL);
  COMMIT;
)";

/// To set a new file up safely takes seven syncs in a row, and a plant that is starting would wait for them all. It has
/// nothing to lose yet, so it is set up with none, and then synced whole.
constexpr char kUnsynced[] = "PRAGMA synchronous = OFF";
constexpr char kSynced[] = "PRAGMA synchronous = FULL";

fs::path journal_of(const fs::path& file) { return file.string() + "-wal"; }

/// Every method returns one of SQLite's codes.
class Database {
 public:
  int open(const fs::path& file) {
    std::error_code error;
    is_new_ = !fs::exists(file, error) && !error;
    sqlite3* handle = nullptr;
    int code = sqlite3_open(file.c_str(), &handle);
    close();
    handle_.reset(handle);
    if (code != SQLITE_OK) return code;
    // A corrupt file must be left as it was found.
    sqlite3_db_config(handle, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    // Before anything reads the file, or SQLite makes an index beside it, for which a full disk has no room.
    code = run("PRAGMA locking_mode = EXCLUSIVE");
    if (code == SQLITE_OK) code = run(is_new_ ? kUnsynced : kSynced);
    return code == SQLITE_OK ? run(kSetUp) : code;
  }

  bool is_new() const { return is_new_; }

  /// Moves the journal into the file, and syncs that.
  int checkpoint() {
    int code = run(kSynced);
    if (code == SQLITE_OK) code = run("PRAGMA wal_checkpoint(TRUNCATE)");
    is_new_ &= code != SQLITE_OK;
    return code;
  }

  /// Puts a new file safely on the disk. write() does that too, if it has not been done.
  int settle() { return is_new_ ? checkpoint() : SQLITE_OK; }

  void close() {
    replace_.reset();
    erase_.reset();
    handle_.reset();
  }

  int run(const char* sql) { return sqlite3_exec(handle_.get(), sql, nullptr, nullptr, nullptr); }

  /// What it read before an error stays in `contents`.
  int read(Contents& contents) {
    const Statement rows = prepare("SELECT key, value FROM record");
    if (!rows) return SQLITE_CORRUPT;
    int code = SQLITE_OK;
    while ((code = sqlite3_step(rows.get())) == SQLITE_ROW) contents[text_in(rows, 0)] = blob_in(rows, 1);
    if (code != SQLITE_DONE) return code;
    is_new_ |= contents.empty();  // the controller that made it may have been killed before it settled
    const Statement check = prepare("PRAGMA integrity_check(1)");
    if ((code = sqlite3_step(check.get())) != SQLITE_ROW) return code;
    return text_in(check, 0) == "ok" ? SQLITE_OK : SQLITE_CORRUPT;
  }

  int write(const Transaction& transaction) {
    int code = settle();
    if (code == SQLITE_OK) code = run("BEGIN IMMEDIATE");
    for (const auto& [key, value] : transaction) {
      if (code == SQLITE_OK) code = write(key, value);
    }
    if (code == SQLITE_OK) code = run("COMMIT");
    if (code != SQLITE_OK) run("ROLLBACK");
    return code;
  }

  /// In place of any file of that name. A kill leaves no partial copy there.
  int copy_to(const fs::path& name) {
    const std::string file = fs::path(name).replace_extension(".new");
    std::error_code absent;
    fs::remove(file, absent);
    const Statement copy = prepare("VACUUM INTO ?1");
    if (!copy) return sqlite3_errcode(handle_.get());
    sqlite3_bind_text64(copy.get(), 1, file.data(), file.size(), SQLITE_STATIC, SQLITE_UTF8);
    if (const int code = sqlite3_step(copy.get()); code != SQLITE_DONE) return code;
    const Descriptor written(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
    if (!written || fsync(written.number()) != 0 || rename(file.c_str(), name.c_str()) != 0) return SQLITE_IOERR;
    const Descriptor folder(::open(name.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    return folder && fsync(folder.number()) == 0 ? SQLITE_OK : SQLITE_IOERR;
  }

 private:
  using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  Statement prepare(const char* sql) {
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(handle_.get(), sql, -1, &statement, nullptr);
    return {statement, sqlite3_finalize};
  }

  static Blob blob_in(const Statement& row, int column) {
    const auto* bytes = static_cast<const std::uint8_t*>(sqlite3_column_blob(row.get(), column));
    return {bytes, bytes + sqlite3_column_bytes(row.get(), column)};
  }

  static std::string text_in(const Statement& row, int column) {
    const Blob bytes = blob_in(row, column);
    return {bytes.begin(), bytes.end()};
  }

  int write(const std::string& key, const std::optional<Blob>& value) {
    Statement& change = value ? replace_ : erase_;
    if (!change) {
      change =
          prepare(value ? "REPLACE INTO record VALUES (?1, coalesce(?2, x''))" : "DELETE FROM record WHERE key = ?1");
    }
    if (!change) return sqlite3_errcode(handle_.get());
    sqlite3_bind_text64(change.get(), 1, key.data(), key.size(), SQLITE_STATIC, SQLITE_UTF8);
    if (value) sqlite3_bind_blob64(change.get(), 2, value->data(), value->size(), SQLITE_STATIC);
    const int code = sqlite3_step(change.get());
    sqlite3_reset(change.get());
    return code == SQLITE_DONE ? SQLITE_OK : code;
  }

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_{nullptr, sqlite3_close};
  Statement replace_{nullptr, sqlite3_finalize};
  Statement erase_{nullptr, sqlite3_finalize};
  bool is_new_ = false;
};

bool is_corruption(int code) { return code == SQLITE_CORRUPT || code == SQLITE_NOTADB; }

class SqliteKeeper final : public Store::Keeper {
 public:
  explicit SqliteKeeper(const fs::path& file) : file_(fs::absolute(file)) {}

  void keep(Store& store, const std::stop_token& stop) override {
    while (!stop.stop_requested()) {
      Contents contents;
      const int code = open(store, contents);
      if (const std::optional<platform::DiskFailed> failed = code == SQLITE_OK ? convert(contents) : failure(code)) {
        store.tell(*failed);
        store.await_commit(kOpenRetry, stop);
        continue;
      }
      trim_journal();
      store.tell(platform::DiskOpened{std::move(contents)});
      database_.settle();
      serve(store, stop);
    }
  }

 private:
  int open(Store& store, Contents& contents) {
    std::error_code shown_by_open;
    fs::create_directories(file_.parent_path(), shown_by_open);
    database_.close();
    int code = database_.open(file_);
    if (code == SQLITE_OK) code = database_.read(contents);
    if (is_corruption(code) && set_aside(store)) {
      code = database_.open(file_);
      if (code == SQLITE_OK) code = database_.write({contents.begin(), contents.end()});
    }
    if (code != SQLITE_OK || database_.is_new()) return code;
    // What a killed controller wrote may be only in the kernel's cache, and is about to be trusted.
    const Descriptor journal(::open(journal_of(file_).c_str(), O_RDONLY | O_CLOEXEC));
    return !journal || fsync(journal.number()) == 0 ? SQLITE_OK : SQLITE_IOERR;
  }

  /// In one transaction, once a copy has been kept. Empty unless that fails.
  std::optional<platform::DiskFailed> convert(Contents& contents) {
    if (!migration::needs_converting(contents)) return std::nullopt;
    Result<Contents> converted = migration::converted(contents);
    if (!converted)
      return platform::DiskFailed{fmt::format("{}: {}", file_.filename().string(), converted.error().message)};
    Transaction change(converted->begin(), converted->end());
    for (const auto& [key, value] : contents) change.try_emplace(key);
    int code = database_.copy_to(file_.string() + migration::kBackupSuffix);
    if (code == SQLITE_OK) code = database_.write(change);
    if (code != SQLITE_OK) return failure(code);
    contents = std::move(*converted);
    return std::nullopt;
  }

  /// The devices hold every acknowledged route and scene too, so the show need not wait for a repair.
  bool set_aside(Store& store) {
    database_.close();
    std::error_code error;
    fs::path aside;
    for (int n = 1; aside.empty() || fs::exists(aside, error); ++n) {
      aside = fmt::format("{}.corrupt-{}", file_.string(), n);
    }
    fs::rename(journal_of(file_), journal_of(aside), error);
    fs::rename(file_, aside, error);
    if (error) return false;
    store.publish({.warning = fmt::format("{} was corrupt, and has been set aside as {}: routes and scenes come from "
                                          "the devices, but the log may have lost entries",
                                          file_.filename().string(), aside.filename().string())});
    return true;
  }

  /// Until it is stopped, or finds the file corrupt.
  void serve(Store& store, const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::optional<Transaction> transaction = store.await_commit(1h, stop);
      if (!transaction) continue;
      const int code = transaction->empty() ? SQLITE_OK : database_.write(*transaction);
      if (is_corruption(code)) return store.tell(platform::DiskFenced{});
      store.tell(code == SQLITE_OK ? platform::DiskEvent(platform::DiskCommitted{}) : failure(code));
      trim_journal();
    }
  }

  /// While the copy of format 3 is kept, a kill must leave the journal empty: if the copy were put back, SQLite would
  /// replay the journal into it.
  void trim_journal() {
    std::error_code absent;
    if (fs::file_size(journal_of(file_), absent) > kLongestJournal ||
        fs::exists(file_.string() + migration::kBackupSuffix, absent))
      database_.checkpoint();
  }

  platform::DiskFailed failure(int code) const {
    const char* why = code == SQLITE_FULL   ? "the disk is full"
                      : code == SQLITE_BUSY ? "another controller has it open"
                                            : sqlite3_errstr(code);
    return {fmt::format("{}: {}", file_.filename().string(), why)};
  }

  fs::path file_;
  Database database_;
};

}  // namespace

std::unique_ptr<Store> open_sqlite(const fs::path& file) {
  return std::make_unique<Store>(std::make_unique<SqliteKeeper>(file));
}

void fold_journal(const fs::path& file) {
  std::error_code error;
  if (!fs::is_regular_file(file, error)) return;
  Contents contents;
  if (Database database; database.open(file) == SQLITE_OK && database.read(contents) == SQLITE_OK)
    database.checkpoint();
}

Contents peek(const fs::path& file) {
  std::error_code error;
  std::string folder = fs::temp_directory_path(error) / "corvane-store-XXXXXX";
  if (!fs::is_regular_file(file, error) || !mkdtemp(folder.data())) return {};
  const fs::path copy = fs::path(folder) / "store.db";
  fs::copy_file(file, copy, error);
  fs::copy_file(journal_of(file), journal_of(copy), error);
  Contents contents;
  if (Database database; database.open(copy) == SQLITE_OK) database.read(contents);
  fs::remove_all(folder, error);
  return migration::converted(std::move(contents)).value_or(Contents{});
}

void suffer(const fs::path& file, assembly::DiskFate fate) {
  std::error_code absent;
  if (fate.state == show::DiskState::empty) {
    fs::remove(file, absent);
    fs::remove(journal_of(file), absent);
  } else if (fate.state == show::DiskState::older) {
    // Cut anywhere, the write-ahead log gives the database as it was after some earlier commit.
    const std::uintmax_t size = fs::file_size(journal_of(file), absent);
    if (!absent && size > 0) fs::resize_file(journal_of(file), fate.random.below(size), absent);
  }
}

}  // namespace corvane::store
