#include "os/file_disk.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "migration/convert.hpp"
#include "os/free_heap.hpp"
#include "platform/disk_log.hpp"
#include "show/disk_state.hpp"

namespace corvane::os {
namespace {

/// Some thirty versions of a rack's table. A festival has 600 such files.
constexpr std::size_t kSlack = 64 * 1024;

/// For each byte of the file: the file itself, its rows, and their copies on the way out.
constexpr std::size_t kHeapToCompact = 6;

constexpr Duration kOpenRetry = 1s;

/// A process that was killed a moment ago may still hold the lock.
constexpr int kLockTries = 50;
constexpr Duration kBetweenLockTries = 20ms;

/// Compaction renames a new file over this one, which must not be a symbolic link.
std::filesystem::path real_path(const std::filesystem::path& path) {
  std::error_code failed;
  const std::filesystem::path real = std::filesystem::weakly_canonical(std::filesystem::absolute(path), failed);
  return failed ? std::filesystem::absolute(path) : real;
}

/// False if another process has the lock, or has just replaced the file. Some file systems have no locks.
bool lock(const Descriptor& file) {
  struct stat facts {};
  if (flock(file.number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return false;
  return fstat(file.number(), &facts) != 0 || facts.st_nlink > 0;
}

Result<Blob> read_all(const Descriptor& file) {
  struct stat facts {};
  if (fstat(file.number(), &facts) != 0) return refused("read it");
  Blob bytes(static_cast<std::size_t>(facts.st_size));
  if (pread(file.number(), bytes.data(), bytes.size(), 0) != facts.st_size) return refused("read it");
  return bytes;
}

Result<> write_synced(const Descriptor& file, Bytes bytes, std::size_t offset) {
  while (!bytes.empty()) {
    const ssize_t written = pwrite(file.number(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (written < 0 && errno == EINTR) continue;
    if (written < 0) return refused("write it");
    bytes = bytes.subspan(static_cast<std::size_t>(written));
    offset += static_cast<std::size_t>(written);
  }
  if (fdatasync(file.number()) != 0) return refused("sync it");
  return {};
}

/// A new name is not safe until its folder is synced.
Result<> sync_folder_of(const std::filesystem::path& path) {
  const Descriptor folder(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || fsync(folder.number()) != 0) return refused("sync its folder");
  return {};
}

/// A kill leaves no partial copy, which somebody might put back.
Result<> keep_old_format(const std::filesystem::path& disk, Bytes log) {
  const std::string draft = disk.string() + ".new";
  const Descriptor copy(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (Result<> written = copy ? write_synced(copy, log, 0) : refused("back it up"); !written) return written;
  if (rename(draft.c_str(), (disk.string() + migration::kBackupSuffix).c_str()) != 0) return refused("back it up");
  return sync_folder_of(disk);
}

}  // namespace

FileDisk::FileDisk(const std::filesystem::path& path, show::DiskState state, Random random) : path_(real_path(path)) {
  Result<platform::DiskOpened> opened = open(state, random);
  if (const Result<> started = start_thread(); !started) opened = tl::unexpected(started.error());
  if (opened) {
    answer_ = std::move(*opened);
  } else {
    answer_ = platform::DiskFailed{path_.filename().string() + ": " + opened.error().message};
  }
  tries_again_ &= thread_.has_value();
}

/// Not a std::thread, whose stack is 8 MiB: a node touches all its memory before it starts, and a rig has hundreds.
Result<> FileDisk::start_thread() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 128 * 1024);
  const auto body = [](void* disk) -> void* {
    static_cast<FileDisk*>(disk)->serve();
    return nullptr;
  };
  errno = pthread_create(&thread_.emplace(), &attributes, body, this);
  pthread_attr_destroy(&attributes);
  if (errno == 0) return {};
  thread_.reset();
  return refused("start its thread");
}

FileDisk::~FileDisk() {
  turn_.wait(Turn::writing);
  turn_ = Turn::closing;
  turn_.notify_all();
  if (thread_) pthread_join(*thread_, nullptr);
}

/// For reading only, if it cannot be written.
Result<> FileDisk::open_and_lock() {
  for (int tries = 0; tries < kLockTries; ++tries) {
    file_ = Descriptor(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
    Result<> writable = file_ ? Result<>() : refused("open it");
    is_read_only_ = !writable;
    if (is_read_only_) file_ = Descriptor(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file_) return writable;
    if (lock(file_)) return {};
    std::this_thread::sleep_for(kBetweenLockTries);
  }
  file_ = {};
  // To try again would be to take the other node's disk while that node restarts.
  tries_again_ = false;
  return fail("another node has it open; give each node a disk of its own");
}

Result<> FileDisk::open_for_writing() {
  Descriptor file(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
  if (!file) return refused("write it");
  struct stat old {
  }, present{};
  if (fstat(file_.number(), &old) != 0 || fstat(file.number(), &present) != 0) return refused("write it");
  if (old.st_dev != present.st_dev || old.st_ino != present.st_ino)
    return fail("it has been replaced since it was read");
  file_ = std::move(file);
  if (!lock(file_)) return fail("another node has it open");
  is_read_only_ = false;
  write_failed_ = true;  // a torn end could not be cut off before
  return {};
}

Result<platform::DiskOpened> FileDisk::open(show::DiskState state, Random random) {
  std::error_code ignored;
  std::filesystem::create_directories(path_.parent_path(), ignored);
  if (const Result<> locked = open_and_lock(); !locked) return tl::unexpected(locked.error());
  const Result<Blob> log = read_all(file_);
  if (!log) return tl::unexpected(log.error());
  const platform::Replayed found = platform::replay_log(*log);
  tries_again_ = found.format.has_value();
  if (!found.format) return tl::unexpected(found.format.error());
  if (found.lost > 0 || (found.ends.back() == 0 && !log->empty())) {
    std::filesystem::copy_file(path_, path_.string() + ".damaged", std::filesystem::copy_options::overwrite_existing,
                               ignored);
  }

  size_ = show::surviving_bytes(state, found.ends, random);
  platform::Replayed kept = platform::replay_log(Bytes(*log).first(size_));
  std::string damage = kept.damage();
  has_old_format_ = migration::needs_converting(kept.contents);
  Result<Contents> contents = migration::converted(std::move(kept.contents));
  if (!contents) return tl::unexpected(contents.error());
  if (!is_read_only_ && size_ < log->size() && ftruncate(file_.number(), static_cast<off_t>(size_)) != 0)
    return refused("cut it short");
  // What a killed process wrote may be only in the kernel's cache, and is about to be reported as synced.
  if (!log->empty() && fdatasync(file_.number()) != 0 && !is_read_only_) return refused("sync it");
  // If this fails, it is tried again before the first write.
  if (has_old_format_ && !is_read_only_) std::ignore = compact();
  if (!damage.empty() && (is_read_only_ || !compact())) damage += ", and the file could not be rewritten";
  if (damage.empty() && is_read_only_) damage = path_.filename().string() + " was read-only at power-up";
  tries_again_ = false;
  return platform::DiskOpened{std::move(*contents), std::move(damage)};
}

void FileDisk::commit(Transaction transaction, LocalTime now) {
  commit_began_ = now;
  transaction_ = std::move(transaction);
  turn_ = Turn::writing;
  turn_.notify_all();
}

std::optional<platform::DiskEvent> FileDisk::poll(LocalTime now) {
  if (now >= retry_at_) {
    retry_at_ = LocalTime::never();
    commit({}, now);
  }
  if (turn_ != Turn::answered) return std::nullopt;
  turn_ = Turn::idle;
  if (tries_again_) retry_at_ = now + kOpenRetry;
  return std::exchange(answer_, std::nullopt);
}

// A disk that is slow must not cost 2,000 turns a second as well.
LocalTime FileDisk::next_poll(LocalTime now) const {
  if (wake_ && turn_ == Turn::writing) return LocalTime::never();
  return turn_ == Turn::idle ? retry_at_ : now + std::clamp<Duration>((now - commit_began_) / 4, 500us, 25ms);
}

void FileDisk::serve() {
  for (Turn seen; (seen = turn_) != Turn::closing;) {
    if (seen != Turn::writing) {
      turn_.wait(seen);
      continue;
    }
    if (tries_again_) {
      if (auto opened = open(show::DiskState::kept, Random(0))) answer_ = std::move(*opened);
    } else {
      const Result<> done = transaction_.empty() ? Result<>() : append(platform::log_record(transaction_));
      answer_ = platform::DiskCommitted{};
      if (!done) answer_ = platform::DiskFailed{path_.filename().string() + ": " + done.error().message};
    }
    turn_ = Turn::answered;
    turn_.notify_all();
    if (wake_) wake_();
    give_back_free_heap(std::exchange(heap_to_give_back_, 0));
  }
}

Result<> FileDisk::append(const Blob& record) {
  if (Result<> writable = is_read_only_ ? open_for_writing() : Result<>(); !writable) return writable;
  if (Result<> rewritten = has_old_format_ ? compact() : Result<>(); !rewritten) return rewritten;
  // Failing to compact costs only room.
  if (platform::wants_compacting(size_, compacted_size_, kSlack)) {
    heap_to_give_back_ = kHeapToCompact * size_;
    if (!compact()) compacted_size_ = size_;
  }
  // A copy that a failed write left beyond this record would be replayed after it.
  if (write_failed_ && ftruncate(file_.number(), static_cast<off_t>(size_)) != 0) return refused("cut it short");
  Result<> done = write_synced(file_, record, size_);
  if (done && name_is_new_) done = sync_folder_of(path_);
  write_failed_ = !done;
  if (!done) return done;
  size_ += record.size();
  name_is_new_ = false;
  return {};
}

Result<> FileDisk::compact() {
  const Result<Blob> log = read_all(file_);
  if (!log) return tl::unexpected(log.error());
  const Result<Contents> contents =
      migration::converted(platform::replay_log(Bytes(*log).first(std::min(size_, log->size()))).contents);
  if (!contents) return tl::unexpected(contents.error());
  if (Result<> kept = has_old_format_ ? keep_old_format(path_, *log) : Result<>(); !kept) return kept;
  const Blob record = platform::log_record({contents->begin(), contents->end()});
  const std::string draft = path_.string() + ".new";
  Descriptor file(::open(draft.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (!file) return refused("open its successor");
  lock(file);
  if (Result<> written = write_synced(file, record, 0); !written) {
    unlink(draft.c_str());
    return written;
  }
  if (rename(draft.c_str(), path_.c_str()) != 0) return refused("replace it");
  file_ = std::move(file);
  size_ = compacted_size_ = record.size();
  name_is_new_ = true;
  has_old_format_ = false;
  return {};
}

}  // namespace corvane::os
