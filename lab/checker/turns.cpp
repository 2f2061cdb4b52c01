#include "checker/turns.hpp"

#include <algorithm>
#include <optional>

#include "checker/limits.hpp"
#include "checker/passage.hpp"

namespace corvane::checker {
namespace {

using control::Outcome;

/// When a request for a given time falls due, if all the devices kept the controller's time until it ended.
std::optional<TrueTime> due_of(const CheckContext& context, const Request& armed) {
  if (!armed.first_stamp || armed.reply.stamp != armed.first_stamp || *armed.head.ahead <= 0ns) return std::nullopt;
  const TrueTime due = armed.accepted + *armed.head.ahead;
  const Duration offset{media::time_of({*armed.first_stamp}).ns - due.ns};
  const Span open = between(armed.accepted - kMeeting, armed.closed);
  return context.show_times.kept_to(offset, kCueDoubt / 2, open) ? std::optional(due) : std::nullopt;
}

/// A list of edits that switch together, or a recall, has a sample that the controller chose and may move.
bool kept_its_sample(const CheckContext& context, NodeId receiver, const Request& request) {
  const auto settled = request.settled.find(receiver);
  return request.reply.stamp && settled != request.settled.end() && !settled->second.late &&
         !intersects(out_of_touch(context, receiver), between(request.accepted, request.closed));
}

/// Whether `edit` is, or may be queued behind, a change whose own sample may lie beyond that of `armed`.
bool may_wait_beyond(const CheckContext& context, const Request& edit, const Request& armed) {
  return std::ranges::any_of(context.requests.all(), [&](const Request& it) {
    if (it.head.ahead || !it.first_stamp || it.accepted > edit.accepted || it.closed < edit.accepted) return false;
    return it.closed == TrueTime::never() || !it.reply.stamp || *it.reply.stamp >= *armed.first_stamp;
  });
}

/// A leader that hears no device knows no time, so only a later leader can date the requests that it took.
TrueTime latest_date_of(const CheckContext& context, const Request& request) {
  std::vector<TrueTime> takeovers = context.lineage.takeovers();
  std::ranges::sort(takeovers);
  TrueTime date = request.accepted;
  for (auto next = std::ranges::upper_bound(takeovers, date); next != takeovers.begin() && next != takeovers.end();
       ++next) {
    const auto was_heard = [&](const auto& it) {
      return context.is_device(it.first) && !contains(it.second, between(*std::prev(next), *next));
    };
    if (std::ranges::any_of(context.cut_off, was_heard)) break;
    date = *next;
  }
  return date;
}

bool lost_its_disk(const CheckContext& context, NodeId node, Span span) {
  return std::ranges::any_of(context.history.node(node).lost_disks, [&](TrueTime at) { return contains(span, at.ns); });
}

}  // namespace

bool names_receiver(const CheckContext& context, const Request& request, NodeId receiver) {
  if (request.edits.contains(receiver) || request.settings.contains(receiver) || request.included.contains(receiver))
    return true;
  return request.head.deed == evidence::Deed::save_live && request.included.empty() &&
         (request.settled.contains(receiver) || request.settled.empty() ||
          !contains(context.history.node(receiver).not_in_show, request.accepted.ns));
}

bool may_take_effect(const Request& request, NodeId receiver) {
  return request.reply.order > 0 && request.outcome_at(receiver) != Outcome::refused;
}

TrueTime earliest_turn(const CheckContext& context, NodeId receiver, const Request& armed) {
  const TrueTime expected = armed.accepted + std::max(*armed.head.ahead - kCueDoubt, 0ns);
  if (!armed.first_stamp) return expected;
  const TrueTime reached = context.show_times.reached(receiver, media::time_of({*armed.first_stamp}), armed.accepted);
  return std::clamp(reached - kCueDoubt, armed.accepted, expected);
}

bool is_ruled_out(const CheckContext& context, NodeId receiver, const Request& armed) {
  if (armed.reply.outcome == Outcome::superseded && armed.closed < earliest_turn(context, receiver, armed)) return true;
  return std::ranges::any_of(context.requests.all(), [&](const Request& it) {
    if (it.head.deed != evidence::Deed::withdraw || it.head.scene != armed.head.request) return false;
    if (!it.is_acknowledged() && it.reply.outcome != Outcome::unprotected) return false;
    // A retry repeats the outcome, and a receiver may no longer know that it was late.
    if (was_done_before(context, receiver, it)) return false;
    return !it.settled.contains(receiver) || !it.settled.at(receiver).late;
  });
}

bool lost_a_copy(const CheckContext& context, NodeId receiver, Span span) {
  std::vector<TrueTime> losses = store_losses(context);
  std::ranges::copy(context.history.node(receiver).lost_disks, std::back_inserter(losses));
  std::erase_if(losses, [&](TrueTime loss) { return loss > end_of(span); });
  if (losses.empty()) return false;
  const Spans apart = out_of_touch(context, receiver) + context.history.node(receiver).not_in_show;
  return first_clear(apart, std::ranges::max(losses), kCatchingUp) > start_of(span);
}

bool comes_before(const CheckContext& context, NodeId receiver, const Request& one, const Request& other) {
  if (one.is_retry() || other.is_retry() || one.is_apply() || other.is_apply()) return false;
  const Span open = between(std::min(one.accepted, other.accepted), std::max(one.closed, other.closed));
  if (lost_a_copy(context, receiver, open)) return false;
  if (!one.head.ahead && !other.head.ahead)
    return std::pair(one.accepted, one.reply.order) < std::pair(other.accepted, other.reply.order);

  const auto turn_of = [&](const Request& it) { return it.head.ahead ? due_of(context, it) : it.accepted; };
  const std::optional<TrueTime> first = turn_of(one);
  const std::optional<TrueTime> second = turn_of(other);
  if (!first || !second) return false;
  if (kept_its_sample(context, receiver, one) && kept_its_sample(context, receiver, other))
    return *one.reply.stamp < *other.reply.stamp;
  if (!one.head.ahead && may_wait_beyond(context, one, other)) return false;
  return (one.head.ahead ? *first : latest_date_of(context, one)) + kCueDoubt < *second;
}

bool was_done_before(const CheckContext& context, NodeId receiver, const Request& retry) {
  if (!retry.is_retry()) return false;
  const std::deque<Request>& all = context.requests.all();
  const auto end = std::ranges::lower_bound(all, retry.accepted, {}, &Request::accepted);
  const auto done = std::find_if(end - std::min(end - all.begin(), kRequestsRemembered), end, [&](const Request& it) {
    const bool took_effect = it.is_acknowledged() || it.reply.outcome == Outcome::unprotected;
    return it.head.request == retry.head.request && took_effect && it.closed <= retry.accepted;
  });
  if (done == end) return false;
  const auto forgot = [&](NodeId node) { return lost_its_disk(context, node, between(done->accepted, retry.closed)); };
  if (done->settled.contains(receiver)) return !forgot(receiver);
  return std::ranges::none_of(done->settled, [&](const auto& it) { return forgot(it.first); });
}

}  // namespace corvane::checker
