#include "control/history.hpp"

#include <algorithm>
#include <utility>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

/// About 10,000 single edits, or 200 scenes of 500 receivers: a few megabytes.
constexpr std::size_t kMostWeight = 110'000;
constexpr std::size_t kMostNamed = 3;

std::size_t weight_of(const History::Entry& entry) { return 10 + entry.reply.receivers.size(); }

template <class Chosen, class Describe>
std::string some_of(const std::vector<Progress>& receivers, std::string_view separator, Chosen chosen,
                    Describe describe) {
  std::string text;
  std::size_t count = 0;
  for (const Progress& each : receivers) {
    if (chosen(each) && ++count <= kMostNamed) text += fmt::format("{}{}", count > 1 ? separator : "", describe(each));
  }
  return count > kMostNamed ? fmt::format("{}{}and {} more", text, separator, count - kMostNamed) : text;
}

/// A store that has lost a request gives its retry a new sample, but receivers that were armed keep to the first.
void correct_sample(Reply& reply) {
  for (const Progress& each : reply.receivers) {
    if (!each.late && each.from > media::SampleTime{}) reply.at = std::min(reply.at, each.from);
  }
  for (Progress& each : reply.receivers) each.late |= each.from && each.from != reply.at;
}

}  // namespace

void sum_up(Reply& reply) {
  reply.outcome = Outcome::acknowledged;
  for (const Outcome worse : {Outcome::unprotected, Outcome::superseded, Outcome::refused, Outcome::pending}) {
    if (std::ranges::count(reply.receivers, worse, &Progress::outcome) > 0) reply.outcome = worse;
  }
  // A refusal says that no part has taken effect.
  const auto is_refused = [](const Progress& each) { return each.outcome == Outcome::refused; };
  if (reply.outcome == Outcome::refused && !std::ranges::all_of(reply.receivers, is_refused))
    reply.outcome = Outcome::superseded;
  if (reply.has_cue() && reply.outcome != Outcome::pending) correct_sample(reply);
  if (reply.outcome == Outcome::refused) reply.refusal = Refusal::invalid;
  reply.reason = some_of(
      reply.receivers, "; ",
      [&](const Progress& each) {
        const bool failed_too = reply.outcome == Outcome::superseded && is_refused(each);
        return (each.outcome == reply.outcome || failed_too) && !each.reason.empty();
      },
      [](const Progress& each) { return each.receiver + ": " + each.reason; });
  if (!reply.reason.empty()) return;

  const std::string late =
      some_of(reply.receivers, ", ", std::mem_fn(&Progress::late), std::mem_fn(&Progress::receiver));
  if (!late.empty()) reply.reason = "switched late: " + late;
  if (reply.outcome == Outcome::unprotected) reply.reason = "an emergency patch, which may rest on one network";
}

bool History::load(Bytes stored) {
  auto entry = from_stored<Entry>(stored);
  if (entry) insert(std::move(*entry));
  return entry.has_value();
}

const History::Entry& History::insert(Entry entry) {
  const std::uint64_t order = entry.reply.order;
  orders_[key_of(entry.reply.id)] = order;
  weight_ += weight_of(entry);
  return entries_[order] = std::move(entry);
}

const History::Entry& History::add(Entry entry) {
  entry.reply.order = entries_.empty() ? 1 : entries_.rbegin()->first + 1;
  for (auto old = entries_.begin(); old != entries_.end() && weight_ > kMostWeight;) {
    if (old->second.reply.outcome == Outcome::pending || is_withheld(old->second.reply)) {
      ++old;
      continue;
    }
    weight_ -= weight_of(old->second);
    orders_.erase(key_of(old->second.reply.id));
    unsaved_.insert(old->first);
    old = entries_.erase(old);
  }
  unsaved_.insert(entry.reply.order);
  return insert(std::move(entry));
}

bool History::complete(const Ticket& ticket, Progress progress) {
  const auto order = orders_.find(ticket.request);
  if (order == orders_.end()) return false;
  Reply& reply = entries_.at(order->second).reply;
  // Only a damaged store leaves an operation whose entry is another's.
  if (ticket.part >= reply.receivers.size()) return false;
  Progress& part = reply.receivers[ticket.part];
  if (part.receiver != progress.receiver || part.outcome != Outcome::pending) return false;

  // A part that is late and has no sample shows, until the last part ends, that an earlier try has switched somewhere.
  progress.late |= part.late && (!progress.from || progress.from >= reply.at);
  part = std::move(progress);
  unsaved_.insert(reply.order);
  if (std::ranges::find(reply.receivers, Outcome::pending, &Progress::outcome) != reply.receivers.end()) return false;
  bool has_switched_before = false;
  for (Progress& each : reply.receivers) {
    if (reply.has_cue() && !each.from) has_switched_before |= std::exchange(each.late, false);
  }
  // After a restart a recall is put to every receiver not yet heard. Those that are not in the scene did not switch.
  // Nor did those that answered from a receipt, but they show that a request which others refuse has taken effect.
  if (reply.has_cue() && std::ranges::count(reply.receivers, Outcome::refused, &Progress::outcome) == 0) {
    std::erase_if(reply.receivers,
                  [](const Progress& each) { return each.outcome == Outcome::acknowledged && !each.from; });
    // A retry that every receiver answered from its receipt switched nothing.
    if (reply.receivers.empty()) reply.at.reset();
  }
  sum_up(reply);
  // Only receivers that missed the first try are left, and its sample is not known any more.
  if (has_switched_before &&
      std::ranges::all_of(reply.receivers, [](const Progress& it) { return it.late || !it.from; }))
    reply.at.reset();
  return true;
}

void History::rename(const Ticket& ticket, const std::string& name) {
  const auto order = orders_.find(ticket.request);
  if (order == orders_.end()) return;
  std::vector<Progress>& receivers = entries_.at(order->second).reply.receivers;
  if (ticket.part >= receivers.size() || receivers[ticket.part].outcome != Outcome::pending) return;
  receivers[ticket.part].receiver = name;
  unsaved_.insert(order->second);
}

void History::postpone(RequestKey request, media::SampleTime at) {
  const auto order = orders_.find(request);
  if (order == orders_.end()) return;
  Reply& reply = entries_.at(order->second).reply;
  if (reply.outcome != Outcome::pending) return;
  reply.at = at;
  unsaved_.insert(reply.order);
}

void History::note_earlier_switch(RequestKey request) {
  const auto order = orders_.find(request);
  if (order == orders_.end()) return;
  Reply& reply = entries_.at(order->second).reply;
  if (reply.outcome != Outcome::pending) return;
  for (Progress& part : reply.receivers)
    part.late |= part.outcome == Outcome::pending || (part.from && part.from >= reply.at);
  unsaved_.insert(reply.order);
}

void History::date_patches(ShowTime time) {
  for (auto each = entries_.rbegin(); each != entries_.rend() && !each->second.time; ++each) {
    if (each->second.patched.empty() || each->second.patched_at) continue;
    each->second.patched_at = time;
    unsaved_.insert(each->first);
  }
}

void History::withhold(RequestKey request, bool withheld) {
  const std::uint64_t order = orders_.at(request);
  if (withheld) {
    withheld_.insert(order);
  } else {
    withheld_.erase(order);
    unsaved_.insert(order);  // so that end_save() gives it
  }
}

bool History::is_withheld(const Reply& reply) const {
  return reply.outcome != Outcome::pending &&
         (unsaved_.contains(reply.order) || saving_.contains(reply.order) || withheld_.contains(reply.order));
}

Reply History::as_told(const Entry& entry) const {
  const Reply& reply = entry.reply;
  if (!is_withheld(reply)) return reply;
  Reply told{.id = reply.id, .reason = "the controller is saving its answer", .order = reply.order, .at = reply.at};
  for (const Progress& each : reply.receivers)
    told.receivers.push_back({.receiver = each.receiver, .version = each.version});
  return told;
}

const History::Entry* History::find(RequestKey request) const {
  const auto order = orders_.find(request);
  return order == orders_.end() ? nullptr : &entries_.at(order->second);
}

std::vector<LogEntry> History::log(std::uint64_t after, std::size_t most) const {
  std::vector<LogEntry> lines;
  for (auto each = entries_.upper_bound(after); each != entries_.end() && lines.size() < most; ++each) {
    const auto& [order, entry] = *each;
    lines.push_back({order,
                     entry.time,
                     entry.reply.id,
                     entry.who,
                     entry.what,
                     Outcome::pending,
                     {},
                     entry.patched,
                     entry.patched_at});
    if (is_withheld(entry.reply)) continue;
    lines.back().outcome = entry.reply.outcome;
    lines.back().reason = entry.reply.reason;
  }
  return lines;
}

void History::begin_save(Transaction& transaction) {
  saving_.merge(unsaved_);
  unsaved_.clear();
  for (const std::uint64_t order : saving_) {
    const auto entry = entries_.find(order);
    transaction[fmt::format("{}{:012}", kPrefix, order)] =
        entry == entries_.end() ? std::nullopt : std::optional(to_stored(entry->second));
  }
}

std::vector<Reply> History::end_save() {
  std::vector<Reply> sayable;
  for (const std::uint64_t order : std::exchange(saving_, {})) {
    const auto entry = entries_.find(order);
    if (entry == entries_.end() || entry->second.reply.outcome == Outcome::pending) continue;
    if (!is_withheld(entry->second.reply)) sayable.push_back(entry->second.reply);
  }
  return sayable;
}

}  // namespace corvane::control
