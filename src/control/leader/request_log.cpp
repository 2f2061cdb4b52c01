#include "control/leader/request_log.hpp"

#include <algorithm>
#include <utility>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr std::string_view kPrefixes[] = {"log/", "refused/"};

/// A request whose entries were forgotten may yet be answered from its receipts.
bool is_open(const RequestLog::Entry& entry) {
  return entry.reply.outcome == Outcome::pending || !entry.receivers.empty();
}

constexpr std::size_t kMostSpared = 32;

/// The active scene is read from such entries.
bool tells_of_a_scene(const RequestLog::Entry& entry) {
  return entry.reply.order > 0 && entry.reply.outcome != Outcome::refused &&
         (!entry.recalls.empty() || !entry.withdraws.empty() || entry.reply.id.find("-undoes-") != std::string::npos);
}

/// An earlier build stored only the line for people.
void read_older_line(RequestLog::Entry& entry) {
  constexpr std::string_view kKeepsDelays = ", keeping delays";
  std::string_view rest = entry.what;
  const auto skip = [&](std::string_view words) {
    const bool is_there = rest.starts_with(words);
    if (is_there) rest.remove_prefix(words.size());
    return is_there;
  };
  skip("emergency: ");
  if (entry.recalls.empty() && skip("recall scene ")) {
    entry.recalls = rest.substr(0, rest.size() - (rest.ends_with(kKeepsDelays) ? kKeepsDelays.size() : 0));
  } else if (entry.withdraws.empty() && skip("withdraw request ")) {
    entry.withdraws = rest;
  }
}

}  // namespace

std::string RequestLog::key(std::uint64_t number) const {
  return fmt::format("{}{:012}", kPrefixes[static_cast<int>(kind_)], number);
}

std::size_t RequestLog::load(const Contents& store) {
  std::size_t damaged = 0;
  for_each_numbered(store, kPrefixes[static_cast<int>(kind_)], [&](std::uint64_t number, Bytes value) {
    std::optional<Entry> entry = from_stored<Entry>(value);
    if (entry && entry->receivers.size() <= entry->reply.receivers.size()) {
      read_older_line(*entry);
      note_if_ended(insert(number, std::move(*entry)));
      last_inherited_ = last_stored_ = number;
    } else {
      unsaved_.insert(number);
      ++damaged;
    }
  });
  return damaged;
}

RequestLog::Numbered& RequestLog::insert(std::uint64_t number, Entry entry) {
  numbers_.insert({key_of(entry.reply.id), number});
  if (is_open(entry)) maybe_pending_.insert(number);
  return entries_[number] = Numbered{std::move(entry), number};
}

RequestLog::Entry& RequestLog::add(Entry entry) {
  const std::uint64_t number = entries_.empty() ? 1 : entries_.rbegin()->first + 1;
  if (kind_ == Kind::accepted) entry.reply.order = number;
  evict_entries();
  evict_parts();
  unsaved_.insert(number);
  return insert(number, std::move(entry));
}

void RequestLog::note_if_ended(Numbered& entry) {
  if (entry.reply.outcome == Outcome::pending || std::exchange(entry.has_ended, true)) return;
  ended_.push_back(entry.number);
  spared_.erase(entry.number);
  if (entry.reply.receivers.size() > 1)
    parts_ += with_parts_.emplace_back(entry.number, entry.reply.receivers.size()).second;
}

/// A request that was given up may have become pending again.
bool RequestLog::may_evict(const Numbered& entry) const {
  return entry.reply.outcome != Outcome::pending && !is_unsaved(entry.number);
}

void RequestLog::evict_entries() {
  // Room is made for the pending ones, which usually end in a moment, but only for so many.
  const std::size_t room = std::min(entries_.size() - ended_.size() - spared_.size(), capacity_.entries / 10);
  for (; ended_.size() + room > capacity_.entries; ended_.pop_front()) {
    Numbered& old = entries_.at(ended_.front());
    old.has_ended = false;
    tells_of_a_scene(old) ? void(spared_.insert(old.number)) : evict(old);
    if (spared_.size() > kMostSpared) evict(entries_.at(spared_.extract(spared_.begin()).value()));
  }
}

void RequestLog::evict(const Numbered& old) {
  if (!may_evict(old)) return;
  const RequestKey request = key_of(old.reply.id);
  const std::uint64_t number = old.number;
  if (old.reply.outcome != Outcome::unavailable)
    evicted_.push_back({request ^ old.digest, old.reply.outcome, old.reply.refusal});
  if (evicted_.size() > capacity_.outcomes) evicted_.pop_front();
  evicted_tickets_.insert(old.ticket);
  numbers_.erase({request, number});
  maybe_pending_.erase(number);
  unsaved_.insert(number);
  entries_.erase(number);
}

void RequestLog::evict_parts() {
  for (; parts_ > capacity_.parts || with_parts_.size() > capacity_.entries; with_parts_.pop_front()) {
    parts_ -= with_parts_.front().second;
    const auto found = entries_.find(with_parts_.front().first);
    if (found == entries_.end() || !may_evict(found->second)) continue;
    Entry& old = found->second;
    std::vector<Progress> kept;
    if (!old.reply.receivers.empty() && old.reply.receivers.front().receiver == Progress::kTheShow)
      kept.push_back(old.reply.receivers.front());
    old.reply.receivers = std::move(kept);
    old.receivers = std::vector<Uid>();
    old.patched = std::vector<ReceiverOutputs>();
    dated_.insert(found->first);
  }
}

std::optional<Reply> RequestLog::evicted_outcome(RequestKey request, std::uint64_t digest) const {
  const auto found = std::ranges::find(evicted_, request ^ digest, &Evicted::request_and_digest);
  if (found == evicted_.end()) return std::nullopt;
  return Reply{.outcome = found->outcome,
               .refusal = found->refusal,
               .reason = "that was the outcome of an earlier try, which has left the log"};
}

const RequestLog::Entry* RequestLog::find(RequestKey request, std::optional<std::uint64_t> digest) const {
  const auto first = numbers_.lower_bound({request, 0});
  for (auto each = numbers_.upper_bound({request, ~std::uint64_t{}}); each != first;) {
    const Entry& entry = entries_.at((--each)->second);
    if (digest ? entry.digest == *digest : entry.reply.refusal != Refusal::id_reused || kind_ == Kind::accepted)
      return &entry;
  }
  return nullptr;
}

std::vector<RequestKey> RequestLog::sorted_keys() const {
  std::vector<RequestKey> keys;
  keys.reserve(numbers_.size());
  for (const auto& [key, number] : numbers_) keys.push_back(key);
  return keys;
}

bool RequestLog::has_stored(RequestKey request) const {
  const Entry* entry = find(request);
  return entry && number_of(*entry) <= last_stored_;
}

RequestLog::Entry& RequestLog::edit(const Entry& entry) {
  unsaved_.insert(number_of(entry));
  return entries_.at(number_of(entry));
}

std::vector<const RequestLog::Entry*> RequestLog::pending() const {
  std::erase_if(maybe_pending_, [this](std::uint64_t number) { return !is_open(entries_.at(number)); });
  std::vector<const Entry*> pending;
  pending.reserve(maybe_pending_.size());
  for (const std::uint64_t number : maybe_pending_) pending.push_back(&entries_.at(number));
  return pending;
}

Reply RequestLog::as_told(const Entry& entry) const {
  const Reply& reply = entry.reply;
  if (reply.outcome == Outcome::pending || !is_unsaved(number_of(entry))) return reply;
  Reply told{reply.id, Outcome::pending, reply.refusal, "the controller is saving its answer", reply.order, reply.at};
  if (reply.outcome == Outcome::refused) told.reason = "the controller is saving its refusal: " + reply.reason;
  for (const Progress& each : reply.receivers)
    told.receivers.push_back({.receiver = each.receiver, .version = each.version});
  return told;
}

void RequestLog::date_patches(ShowTime time) {
  for (auto each = entries_.rbegin(); each != entries_.rend() && !each->second.time; ++each) {
    if (each->second.patched.empty() || each->second.patched_at) continue;
    each->second.patched_at = time;
    dated_.insert(each->first);
  }
}

void RequestLog::forget_inherited_recalls() {
  for (auto& [number, entry] : entries_) {
    if (number > last_inherited_ || entry.recalls.empty()) continue;
    entry.recalls = kNoScene;
    dated_.insert(number);
  }
}

std::vector<LogEntry> RequestLog::list(std::uint64_t after, std::size_t most) const {
  std::vector<LogEntry> lines;
  for (auto each = entries_.upper_bound(after); each != entries_.end() && lines.size() < most; ++each) {
    const auto& [number, entry] = *each;
    const bool is_told = !is_unsaved(number);
    lines.push_back({number, entry.time, entry.reply.id, entry.who, entry.what,
                     is_told ? entry.reply.outcome : Outcome::pending, is_told ? entry.reply.reason : "", entry.patched,
                     entry.patched_at, entry.recalls, entry.withdraws});
  }
  return lines;
}

void RequestLog::begin_save(Transaction& transaction) {
  saving_.merge(unsaved_);
  unsaved_.clear();
  dating_.merge(std::exchange(dated_, {}));
  const auto write = [&](std::uint64_t number) {
    const auto entry = entries_.find(number);
    transaction[key(number)] = entry == entries_.end() ? std::nullopt : std::optional(to_stored<Entry>(entry->second));
  };
  std::ranges::for_each(saving_, write);
  std::ranges::for_each(dating_, write);
}

std::vector<Reply> RequestLog::end_save() {
  dating_.clear();
  std::vector<Reply> outcomes;
  for (const std::uint64_t number : std::exchange(saving_, {})) {
    const auto entry = entries_.find(number);
    if (entry == entries_.end()) continue;
    last_stored_ = std::max(last_stored_, number);
    note_if_ended(entry->second);
    if (entry->second.reply.outcome != Outcome::pending && !is_unsaved(number)) outcomes.push_back(entry->second.reply);
  }
  return outcomes;
}

}  // namespace corvane::control
