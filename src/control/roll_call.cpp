#include "control/roll_call.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

/// Two round trips to every receiver, despite some loss. One that is away delays the others by this much.
constexpr Duration kLongestCall = 150ms;

/// A receiver can still be armed in this time, and so keep to the sample that others may have.
constexpr Duration kStillInTime = 30ms;

/// Of the scenes for the earliest safe sample that are not yet in a table of version `held`.
std::vector<Ticket> scenes_beyond(const Ledger& ledger, Version held) {
  std::vector<Ticket> tickets;
  for (const Awaited& awaited : ledger.awaited()) {
    const bool cued = std::ranges::count(ledger.table().cues, awaited.ticket.request, &Cue::request) > 0;
    if (cued && awaited.verdict == Outcome::pending && awaited.version > held) tickets.push_back(awaited.ticket);
  }
  for (const Operation& operation : ledger.queued()) {
    if (!ledger.took(operation.ticket.request)) tickets.push_back(operation.ticket);
  }
  std::erase_if(tickets, [](const Ticket& ticket) { return !ticket.at || ticket.scheduled; });
  return tickets;
}

/// Whether a change for a given time falls due between these two samples.
bool is_armed_between(const Ledger& ledger, media::SampleTime from, media::SampleTime until) {
  const auto is_between = [&](bool scheduled, media::SampleTime at) { return scheduled && from <= at && at <= until; };
  return std::ranges::any_of(ledger.table().cues, [&](const Cue& it) { return is_between(it.scheduled, it.at); }) ||
         std::ranges::any_of(ledger.queued(), [&](const Operation& it) {
           return it.ticket.at && is_between(it.ticket.scheduled, *it.ticket.at);
         });
}

}  // namespace

void RollCall::open() {
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    const std::vector<Ticket> tickets = scenes_beyond(stations_[device].ledger, 0);
    if (!tickets.empty()) called_[device] = *std::ranges::min(tickets, {}, &Ticket::at).at;
  }
}

bool RollCall::withholds(std::size_t device) const {
  // No cue is moved for a receiver that has powered up since, and it must not wait for a plant that has no time yet.
  if (const auto& status = stations_[device].session.status(); status && !status->confirmed) return false;
  const auto moved = moved_.find(device);
  return waits_for(device) || (moved != moved_.end() && !stations_[device].ledger.saved(moved->second));
}

/// Once it obeys this leader, no earlier one that wakes can arm it.
bool RollCall::has_answered(std::size_t device, Leader leader) const {
  return stations_[device].reconciled() && stations_[device].session.status()->leader == leader;
}

std::set<std::size_t> RollCall::begin(LocalTime now) {
  std::set<std::size_t> asked;
  if (closes_ != LocalTime::never()) return asked;
  closes_ = std::max(now, counts_from_.value_or(now)) + kLongestCall;
  // The controller's links may only just have come up, and its repeats have grown rarer than the call is long.
  for (const auto& each : called_) {
    stations_[each.first].session.hurry();
    asked.insert(each.first);
  }
  return asked;
}

std::set<std::size_t> RollCall::run(Leader leader, ShowTime time, Duration lead, LocalTime now) {
  std::set<std::size_t> finished;
  bool all_answered = true;
  for (const auto& [device, earliest] : called_) {
    const bool in_time = media::time_of(earliest) > time + kStillInTime;
    if (in_time) finished.insert(device);
    all_answered &= in_time || has_answered(device, leader);
  }
  for (const std::size_t device : finished) called_.erase(device);
  if (!all_answered && now < closes_) return finished;

  regroup(leader, time, lead);
  for (const auto& each : std::exchange(called_, {})) finished.insert(each.first);
  return finished;
}

void RollCall::regroup(Leader leader, ShowTime time, Duration lead) {
  std::map<std::uint64_t, std::map<std::size_t, Ticket>> scenes;  // in the order of the log
  for (const auto& [device, earliest] : called_) {
    if (!has_answered(device, leader)) continue;
    // One that has powered up since may have switched, and lost that with its disk.
    const Status& status = *stations_[device].session.status();
    const Version held = status.confirmed ? status.table.version : ~Version{};
    for (const Ticket& ticket : scenes_beyond(stations_[device].ledger, held)) {
      const History::Entry* entry = history_.find(ticket.request);
      if (!entry) return;  // a damaged store has lost their order
      scenes[entry->reply.order][device] = ticket;
    }
  }
  lead += Pencil::kLeadForEachReceiver * std::ssize(called_);
  if (lead * std::ssize(scenes) > kLongestLead / 2) return;

  // A scene that passed an armed change would undo it, at these receivers alone. So it keeps its place, and is late.
  const media::SampleTime last = media::sample_at(time + (lead + 1ms) * std::ssize(scenes));
  for (auto& [order, tickets] : scenes) {
    std::erase_if(tickets, [&](const auto& each) {
      return is_armed_between(stations_[each.first].ledger, called_.at(each.first), last);
    });
    if (tickets.empty()) continue;
    Ticket anew = tickets.begin()->second;
    // Never sooner than it was, or it would pass the scenes that a receiver is armed for.
    anew.at = whole_millisecond_after(time + lead);
    for (const auto& [device, ticket] : tickets) anew.at = std::max(anew.at, ticket.at);
    time = media::time_of(*anew.at);
    std::vector<std::size_t> devices;
    for (const auto& [device, ticket] : tickets) {
      Ledger& ledger = stations_[device].ledger;
      ledger.postpone(ticket.request, *ticket.at, *anew.at - *ticket.at);
      moved_[device] = ledger.touch();
      devices.push_back(device);
    }
    history_.postpone(anew.request, *anew.at);
    pencil_.add(anew, std::move(devices));
  }
}

}  // namespace corvane::control
