#include "os/key_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include <fstream>
#include <future>
#include <set>
#include <sstream>
#include <utility>

#include "base/text.hpp"
#include "control/codec.hpp"
#include "os/file_disk.hpp"

namespace corvane::os {
namespace {

namespace fs = std::filesystem;
using control::Key;
using control::KeyGeneration;
using control::Keyring;

/// 32 random bytes have about 30 different values, and so do the steps between them. Under 16 happens once in 10^15.
bool looks_random(const Key& key) {
  std::set<std::uint8_t> steps;
  for (std::size_t i = 1; i < key.size(); ++i) steps.insert(static_cast<std::uint8_t>(key[i] - key[i - 1]));
  const bool is_text = std::ranges::all_of(key, [](std::uint8_t byte) { return byte >= ' ' && byte <= '~'; });
  return std::set(key.begin(), key.end()).size() >= 16 && steps.size() >= 16 && !is_text;
}

Result<Key> parse_key(std::string_view hex) {
  Key key;
  std::size_t length = 0;
  if (sodium_hex2bin(key.data(), key.size(), hex.data(), hex.size(), nullptr, &length, nullptr) != 0 ||
      length != key.size()) {
    return fail("a key must be 64 hexadecimal digits");
  }
  if (!looks_random(key)) return fail("this key is too weak: it is not random");
  return key;
}

/// "show GENERATION KEY [retired]", "box GENERATION KEY PLANT-KEY NAME", or only a key, as `openssl rand` prints it.
/// Or "plant NUMBER".
Result<> parse_line(std::vector<std::string_view> words, Keyring& ring) {
  if (words.size() == 2 && words[0] == "plant") {
    const auto id = whole_number<std::uint32_t>(words[1]);
    if (!id) return fail("this is not a plant's number");
    ring.plant_id = *id;
    return {};
  }
  if (words.size() == 1) words.insert(words.begin(), {"show", "1"});
  const bool of_box = words[0] == "box" && words.size() == 5;
  const bool of_show = words[0] == "show" && (words.size() == 3 || (words.size() == 4 && words[3] == "retired"));
  const auto number = whole_number<control::Generation>(words[1]);
  if ((!of_box && !of_show) || !number) return fail("this is not a key");

  const std::string_view box = of_box ? words[4] : "";
  if (!ring.generations.empty() && ring.box != box) return fail("the keys in one file must have one owner");
  if (*number <= (ring.generations.empty() ? 0 : ring.newest().number)) return fail("generations must rise, from 1");
  if (of_box && ring.generations.size() == Keyring::kMostInABox) return fail("a box cannot have so many generations");
  const Result<Key> secret = parse_key(words[2]);
  const Result<Key> plant = of_box ? parse_key(words[3]) : secret;
  if (!secret || !plant) return tl::unexpected((secret ? plant : secret).error());
  if (std::ranges::count(ring.generations, *secret, &KeyGeneration::secret) > 0) return fail("this key is used twice");

  ring.box = box;
  ring.generations.push_back(of_box ? KeyGeneration{*number, *secret, *plant}
                                    : KeyGeneration::of_show(*number, *secret));
  ring.generations.back().retired = of_show && words.size() == 4;
  return {};
}

Result<Keyring> read_keys(const fs::path& file) {
  std::ifstream text(file);
  if (!text) return refused("read " + file.string());
  std::ostringstream whole;
  whole << text.rdbuf();
  return parse_keys(whole.str(), file);
}

/// The first generation that has another key in each ring.
std::optional<control::Generation> conflict_between(const Keyring& one, const Keyring& other) {
  for (const KeyGeneration& each : one.generations) {
    if (const KeyGeneration* namesake = other.find(each.number); namesake && namesake->secret != each.secret)
      return each.number;
  }
  return std::nullopt;
}

bool is_same_plant(const Keyring& one, const Keyring& other) {
  const auto is_shared = [&](const KeyGeneration& it) {
    return std::ranges::count(other.generations, it.secret, &KeyGeneration::secret) > 0;
  };
  return one.plant_id == other.plant_id && (one.plant_id != 0 || std::ranges::any_of(one.generations, is_shared));
}

/// Whether `ring` is what `key change` or `key retire` has made of `earlier`.
bool follows(const Keyring& ring, const Keyring& earlier) {
  const auto progress = [](const Keyring& it) {
    return std::tuple(it.newest().number, it.oldest().number,
                      std::ranges::count(it.generations, true, &KeyGeneration::retired));
  };
  return is_same_plant(ring, earlier) && !conflict_between(ring, earlier) && progress(ring) > progress(earlier);
}

std::vector<control::Retirement> retirements_in(const fs::path& note) {
  std::vector<control::Retirement> found;
  std::ifstream text(note);
  for (control::Retirement each; text >> each.before >> each.mark >> each.show;) found.push_back(each);
  return found;
}

/// Gives it back unless one was written. A service can write only to its state folder.
std::optional<control::Retirement> note_retirement(const std::vector<fs::path>& notes, control::Retirement retirement) {
  const auto write = [&](const fs::path& note) {
    std::vector<control::Retirement> all = retirements_in(note);
    std::erase_if(all, [&](const control::Retirement& it) { return it.show == retirement.show; });
    all.push_back(retirement);
    std::string text;
    for (const auto [before, mark, show] : all) text += fmt::format("{} {} {}\n", before, mark, show);
    return write_secret_file(note, text).has_value();
  };
  return std::ranges::count_if(notes, write) > 0 ? std::nullopt : std::optional(retirement);
}

class WatchedKeys final : public control::KeyStore {
 public:
  WatchedKeys(fs::path file, Keyring read, fs::path copy, std::vector<fs::path> notes)
      : KeyStore(std::move(read)), file_(std::move(file)), copy_(std::move(copy)), notes_(std::move(notes)) {
    for (const fs::path& note : notes_) std::ranges::copy(retirements_in(note), std::back_inserter(retirements_));
    if (Result<Keyring> copied = read_keys(copy_)) used_ = std::move(*copied);
    follow(ring());
  }

  ~WatchedKeys() override {
    const bool has_failed = writing_.valid() && !writing_.get();
    if (used_ && (must_write_ || has_failed)) std::ignore = write_secret_file(copy_, text_of(*used_));
  }

  std::vector<control::Retirement> retirements() const override { return retirements_; }

  void keep(control::Retirement retirement) override {
    if (!notes_.empty()) unwritten_ = retirement;
    write_notes();
  }

  std::string reload(control::Generation used) override {
    copy_up_to(used);
    write_notes();
    const Result<Keyring> read = read_key_file(file_);
    if (!read) return read.error().message;
    if (!read->box.empty()) return file_.string() + " now holds the keys of one box, and not the show's";
    follow(*read);
    if (const auto conflict = conflict_with(*read)) {
      return fmt::format("{} has another generation {} than the boxes, whose keys are in {}", file_.string(), *conflict,
                         copy_.string());
    }
    return {};
  }

 private:
  std::optional<control::Generation> conflict_with(const Keyring& read) const {
    return used_ && is_same_plant(*used_, read) ? conflict_between(*used_, read) : std::nullopt;
  }

  void follow(const Keyring& read) {
    const Keyring& latest = used_ && (follows(*used_, read) || conflict_with(read)) ? *used_ : read;
    // A rehearsal changes the keys with replace(), which only news from the file may undo.
    if (std::exchange(followed_, latest) != latest) replace(latest);
  }

  /// A failed write is tried again at a later call.
  void copy_up_to(control::Generation used) {
    note_used(used);
    if (writing_.valid() && writing_.wait_for(0s) != std::future_status::ready) return;
    if (writing_.valid() && !writing_.get()) must_write_ = true;
    if (!std::exchange(must_write_, false)) return;
    // The caller's thread also takes mutes, so it never waits for a disk.
    writing_ = std::async(std::launch::async, write_secret_file, copy_, text_of(used_.value()));
  }

  /// A generation that no box has may still be taken back.
  void note_used(control::Generation used) {
    if (copy_.empty() || !ring().find(used)) return;
    Keyring next = ring();
    std::erase_if(next.generations, [&](const KeyGeneration& it) { return it.number > used; });
    if (used_ && is_same_plant(*used_, next) && !follows(next, *used_)) return;
    used_ = std::move(next);
    must_write_ = true;
  }

  /// The caller's thread also takes mutes, so another writes. If none can be written, that is tried again.
  void write_notes() {
    if (noting_.valid() && noting_.wait_for(0s) != std::future_status::ready) return;
    if (noting_.valid() && !unwritten_) unwritten_ = noting_.get();
    if (unwritten_) noting_ = std::async(std::launch::async, note_retirement, notes_, *unwritten_);
    unwritten_.reset();
  }

  fs::path file_;
  fs::path copy_;
  std::vector<fs::path> notes_;
  std::vector<control::Retirement> retirements_;  ///< that they held at the start
  std::optional<control::Retirement> unwritten_;
  std::future<std::optional<control::Retirement>> noting_;
  std::optional<Keyring> used_;  ///< what `copy_` holds, or is about to
  bool must_write_ = false;
  std::future<Result<>> writing_;
  Keyring followed_ = ring();
};

class SavedKeys final : public control::KeyStore {
 public:
  SavedKeys(const std::optional<fs::path>& file, const Keyring& given, bool erased)
      : KeyStore(given), cipher_(control::derive_key(given.newest().secret, "saved keys")) {
    if (!file) return;
    disk_.emplace(*file, erased ? show::DiskState::empty : show::DiskState::kept);
    const platform::DiskEvent event = disk_->poll({}).value_or(platform::DiskFailed{});
    const auto* opened = std::get_if<platform::DiskOpened>(&event);
    if (!opened) disk_.reset();
    if (!opened || !opened->contents.contains(kRecord)) return;
    const std::optional<Blob> fields = control::decrypt(opened->contents.at(kRecord), cipher_);
    auto saved = fields ? control::decode<Keyring>(*fields) : std::nullopt;
    const std::size_t count = saved ? saved->generations.size() : 0;
    if (count > 0 && count <= Keyring::kMostInABox) {
      saved->box = given.box;
      saved->plant_id = given.plant_id;
      KeyStore::replace(std::move(*saved));
    }
    if (const auto record = opened->contents.find(kRetiredRecord); record != opened->contents.end()) {
      const std::optional<Blob> number = control::decrypt(record->second, cipher_);
      if (number && number->size() == sizeof(control::Generation))
        note_retired_before(load_be<control::Generation>(number->data()));
    }
    saved_ = revision();
  }

  void replace(Keyring ring) override {
    KeyStore::replace(std::move(ring));
    is_saved();
  }

  bool is_saved() override {
    if (const auto event = saving_ ? disk_->poll({}) : std::nullopt) {
      if (std::holds_alternative<platform::DiskCommitted>(*event)) saved_ = *saving_;
      saving_.reset();
    }
    if (disk_ && !saving_ && saved_ != revision()) {
      saving_ = revision();
      Blob number(sizeof(control::Generation));
      store_be(number.data(), retired_before());
      disk_->commit({{kRecord, control::encrypt(control::encode(ring()), cipher_)},
                     {kRetiredRecord, control::encrypt(number, cipher_)}},
                    {});
    }
    return saved_ == revision();
  }

 private:
  static constexpr char kRecord[] = "keys";
  static constexpr char kRetiredRecord[] = "retired-before";

  Key cipher_;
  std::optional<FileDisk> disk_;
  std::uint32_t saved_ = revision();
  std::optional<std::uint32_t> saving_;
};

fs::path changed_copy_of(const fs::path& file) { return file.string() + ".changed"; }

}  // namespace

Result<Keyring> read_key_file(const fs::path& file) {
  return read_keys(file).map([&](const Keyring& own) {
    const Result<Keyring> changed = read_keys(changed_copy_of(file));
    return changed && follows(*changed, own) ? *changed : own;
  });
}

Result<> write_key_file(const fs::path& file, const Keyring& ring) {
  std::error_code unknown;
  const bool is_deployed = file.filename() == "show.key" && fs::is_directory(file.parent_path() / "nodes", unknown);
  return write_secret_file(file, text_of(ring)).and_then([&] {
    return is_deployed ? write_secret_file(changed_copy_of(file), text_of(ring)) : Result<>();
  });
}

Result<Keyring> parse_keys(std::string_view text, const fs::path& file) {
  // systemd shows a service its credentials through an access list, which reads as the group's permission.
  const char* credentials = std::getenv("CREDENTIALS_DIRECTORY");
  std::error_code unknown;
  const bool is_credential = credentials && fs::equivalent(fs::absolute(file).parent_path(), credentials, unknown);
  struct stat facts {};
  if (stat(file.c_str(), &facts) != 0) return refused("read " + file.string());
  if (S_ISREG(facts.st_mode) && (facts.st_mode & (S_IRWXG | S_IRWXO)) != 0 && !is_credential) {
    return fail("{0} is open to other users; run `chmod 600 {0}`", file.string());
  }
  Keyring ring;
  std::istringstream lines{std::string(text)};
  std::string line;
  for (int number = 1; std::getline(lines, line); ++number) {
    const auto words = split(std::string_view(line).substr(0, line.find_first_of("#\r")), ' ');
    const Result<> parsed = words.empty() ? Result<>() : parse_line({words.begin(), words.end()}, ring);
    if (!parsed)
      return fail("{}:{}: {}; `corvane key new FILE` makes one", file.string(), number, parsed.error().message);
  }
  if (ring.generations.empty()) return fail("{} has no key in it; `corvane key new FILE` makes one", file.string());
  return ring;
}

std::string text_of(const Keyring& ring) {
  std::string text = ring.box.empty() ? "# The keys of a corvane show. Only its controllers need this file.\n"
                                      : "# The keys of one corvane box. They can command no other.\n";
  if (ring.plant_id != 0) text += fmt::format("plant {}\n", ring.plant_id);
  for (const KeyGeneration& each : ring.generations) {
    text += fmt::format("{} {} {:02x}", ring.box.empty() ? "show" : "box", each.number, fmt::join(each.secret, ""));
    if (!ring.box.empty()) text += fmt::format(" {:02x} {}", fmt::join(each.plant, ""), ring.box);
    text += each.retired ? " retired\n" : "\n";
  }
  return text;
}

Result<> write_secret_file(const fs::path& file, const std::string& text) {
  // To rename over a symbolic link would leave the old keys in the real file.
  std::error_code unknown;
  if (fs::is_symlink(file, unknown)) {
    if (const fs::path real = fs::canonical(file, unknown); !unknown) return write_secret_file(real, text);
  }
  std::string draft = file.string() + ".XXXXXX";
  const Descriptor out(mkostemp(draft.data(), O_CLOEXEC));  // with mode 600
  if (!out) return refused("write " + file.string());
  if (write(out.number(), text.data(), text.size()) != std::ssize(text) || fsync(out.number()) != 0 ||
      rename(draft.c_str(), file.c_str()) != 0) {
    Result<> failure = refused("write " + file.string());
    unlink(draft.c_str());
    return failure;
  }
  const Descriptor folder(open(fs::absolute(file).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || fsync(folder.number()) != 0) return refused("sync the folder of " + file.string());
  return {};
}

Key random_key() {
  Key key;
  randombytes_buf(key.data(), key.size());
  return key;
}

std::unique_ptr<control::KeyStore> watch_key_file(fs::path file, Keyring read, fs::path copy,
                                                  std::vector<fs::path> notes) {
  return std::make_unique<WatchedKeys>(std::move(file), std::move(read), std::move(copy), std::move(notes));
}

std::unique_ptr<control::KeyStore> keep_box_keys(const std::optional<fs::path>& file, const Keyring& given,
                                                 bool erased) {
  return std::make_unique<SavedKeys>(given.is_secret() ? file : std::nullopt, given, erased);
}

}  // namespace corvane::os
