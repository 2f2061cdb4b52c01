#include "control/refusals.hpp"

#include <fmt/core.h>

#include <utility>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr std::uint64_t kMostKept = 1000;

std::string store_key(std::uint64_t number) { return fmt::format("{}{:012}", Refusals::kPrefix, number); }

std::string store_key(const UnsaidWord& word) {
  return fmt::format("{}{:016x}", UnsaidWord::kPrefix, word.receipt.request);
}

}  // namespace

bool Refusals::load(Bytes stored) {
  auto entry = from_stored<Entry>(stored);
  if (entry) last_ = saving_ = saved_ = entries_.emplace_back(std::move(*entry)).number;
  return entry.has_value();
}

void Refusals::add(Reply refusal, std::uint64_t digest) {
  entries_.push_back({++last_, key_of(refusal.id), digest, std::move(refusal)});
}

std::optional<Reply> Refusals::find(RequestKey request, std::optional<std::uint64_t> digest) const {
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (entry->request != request || entry->digest != digest.value_or(entry->digest)) continue;
    if (entry->number <= saved_) return entry->reply;
    return Reply{.id = entry->reply.id, .reason = "the controller is saving its answer"};
  }
  return std::nullopt;
}

void Refusals::keep(const UnsaidWord& word) { unsaved_words_[store_key(word)] = to_stored(word); }

void Refusals::forget(const UnsaidWord& word) { unsaved_words_[store_key(word)] = std::nullopt; }

void Refusals::begin_save(Transaction& transaction) {
  for (auto& [key, value] : std::exchange(unsaved_words_, {})) saving_words_[key] = std::move(value);
  transaction.insert(saving_words_.begin(), saving_words_.end());
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->number > saved_; ++entry) {
    transaction.try_emplace(store_key(entry->number), to_stored(*entry));
    if (entry->number > kMostKept) transaction[store_key(entry->number - kMostKept)] = std::nullopt;
  }
  saving_ = last_;
}

std::vector<Reply> Refusals::end_save() {
  saving_words_.clear();
  std::vector<Reply> sayable;
  if (saved_ == saving_) return sayable;
  for (const Entry& entry : entries_) {
    if (entry.number > saved_ && entry.number <= saving_) sayable.push_back(entry.reply);
  }
  saved_ = saving_;
  while (entries_.front().number + kMostKept <= saved_) entries_.pop_front();
  return sayable;
}

}  // namespace corvane::control
