#include "nodes/feed_binding_store.hpp"

#include <utility>

#include "control/stored.hpp"

namespace corvane::nodes {
namespace {

/// A feed goes on without a disk that takes longer than this to open. What it holds still counts when it comes.
constexpr Duration kPatience = 500ms;
constexpr Duration kSaveRetry = 1s;

/// A record is words of 32 bits: whether it is disputed, red's address and SSRC, blue's, and then the rivals.
constexpr std::size_t kFixedWords = 5;
constexpr std::size_t kWord = sizeof(std::uint32_t);

Blob stored(const media::FeedBinding& binding) {
  std::vector<std::uint32_t> words{binding.is_disputed, binding.addresses.red.bits, binding.ssrcs.red,
                                   binding.addresses.blue.bits, binding.ssrcs.blue};
  words.insert(words.end(), binding.rivals.begin(), binding.rivals.end());
  Blob bytes(words.size() * kWord);
  for (std::size_t each = 0; each < words.size(); ++each) store_be(&bytes[each * kWord], words[each]);
  return control::wrap_stored(bytes);
}

media::FeedBinding binding_in(Bytes record) {
  const Bytes bytes = control::unwrap_stored(record).value_or(Bytes{});
  const std::size_t words = bytes.size() / kWord;
  if (words < kFixedWords) return {};
  const auto word = [&](std::size_t place) { return load_be<std::uint32_t>(&bytes[place * kWord]); };
  media::FeedBinding binding{{{word(1)}, {word(3)}}, {word(2), word(4)}, {}, word(0) != 0};
  for (std::size_t each = kFixedWords; each < std::min(words, kFixedWords + binding.rivals.capacity()); ++each)
    binding.rivals.push_back(word(each));
  return binding;
}

}  // namespace

FeedBindingStore::FeedBindingStore(platform::Disk* disk, LocalTime now)
    : disk_(disk), waits_until_(disk != nullptr ? std::optional(now + kPatience) : std::nullopt) {}

bool FeedBindingStore::run(LocalTime now) {
  if (disk_ == nullptr) return false;
  bool has_news = waits_until_ && now >= *waits_until_;
  while (std::optional<platform::DiskEvent> event = disk_->poll(now)) {
    if (auto* opened = std::get_if<platform::DiskOpened>(&*event)) {
      // What was learnt meanwhile was a choice made without these facts.
      for (auto& [key, record] : opened->contents) {
        contents_[key] = std::move(record);
        unsaved_.erase(key);
      }
      has_news = true;
      state_ = State::idle;
    } else if (state_ == State::opening) {
      has_news |= waits_until_.has_value();
    } else {
      state_ = State::idle;
      if (std::holds_alternative<platform::DiskCommitted>(*event)) continue;
      unsaved_.merge(saving_);
      save_after_ = now + kSaveRetry;
    }
  }
  if (has_news) waits_until_.reset();
  if (state_ == State::idle && !unsaved_.empty() && now >= save_after_) {
    state_ = State::writing;
    saving_ = std::exchange(unsaved_, {});
    disk_->commit(saving_, now);
  }
  return has_news;
}

std::optional<media::FeedBinding> FeedBindingStore::recall(const std::string& key) const {
  if (waits_until_) return std::nullopt;
  const auto found = contents_.find(key);
  return found == contents_.end() ? media::FeedBinding{} : binding_in(found->second);
}

void FeedBindingStore::save(const std::string& key, const media::FeedBinding& binding) {
  if (recall(key).value_or(binding) != binding) unsaved_[key] = contents_[key] = stored(binding);
}

}  // namespace corvane::nodes
