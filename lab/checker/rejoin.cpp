#include "checker/rejoin.hpp"

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/words.hpp"

namespace corvane::checker {

void RejoinJudge::judge(const Moment& moment) {
  if (moment.reach_changed && !moment.reach.only_devices_changed()) upheaval_ = moment.from;
  while (!returns_.empty() && end_of(returns_.front().span) + kSettling < moment.from) returns_.pop_front();

  for (NodeId node = 0; node < devices_.size(); ++node) {
    if (context_.is_device(node)) judge_mark(moment, node);
  }
  for (NodeId node = 0; node < devices_.size(); ++node) {
    const bool locked = moment.claims[node].locked();
    // A lock that ran out because the device had taken the majority with it is no fault of its return.
    if (!status_.could_lock(node)) devices_[node].was_unable = moment.until;
    const bool able = moment.from >= devices_[node].was_unable + kAdmissionLimit;
    const bool was_secure = std::exchange(devices_[node].secure, locked && able);
    if (was_secure && !locked && status_.could_lock(node)) blame(node, moment.from, "its lock", false);
  }
}

void RejoinJudge::judge_mark(const Moment& moment, NodeId node) {
  Device& device = devices_[node];
  const Claim& claim = moment.claims[node];
  if (moment.reach_changed) {
    const bool was_cut_off = std::exchange(device.cut_off, moment.reach.is_cut_off(node));
    if (was_cut_off && !device.cut_off && claim.has_time) note_return(node, moment.from);
  }
  if (!device.cut_off) device.was_joined = moment.until;

  const TrueTime due = device.was_joined + kAdmissionLimit;
  const bool judged = moment.until > due && claim.speaks && claim.has_time;
  Finding& finding = context_.report[Promise::rejoin];
  finding.exercised |= judged;
  if (device.unmarked(judged && claim.state != timing::LockState::unlocked)) {
    const TrueTime at = std::max(due, moment.from);
    finding.add(
        {at, context_.name(node),
         fmt::format("had not marked its output unlocked {} after being cut off", in_words(at - device.was_joined))});
  }
}

void RejoinJudge::note_return(NodeId node, TrueTime at) {
  if (returns_.empty() || start_of(returns_.back().span) != at) {
    const std::set<TrueTime>& events = context_.history.events();
    const auto next = events.upper_bound(at);
    returns_.push_back({between(at, std::min(at + kSettling, next == events.end() ? TrueTime::never() : *next))});
  }
  returns_.back().devices.insert(node);
  ++context_.report.clocks.returns;
  context_.report[Promise::rejoin].exercised = true;
}

void RejoinJudge::hear_gap(NodeId receiver, TrueTime at, std::uint64_t packets) {
  blame(receiver, at, counted(packets, "packet"), true);
}

void RejoinJudge::blame(NodeId victim, TrueTime at, const std::string& harm, bool is_gap) {
  for (const Return& back : returns_) {
    if (!contains(back.span, at.ns) || back.devices.contains(victim)) continue;
    if (excuse_if(context_.report, "recent-fault", !is_gap && at < upheaval_ + kAdmissionLimit)) return;
    context_.report[Promise::rejoin].add(
        {at, context_.name(victim),
         fmt::format("lost {} {} after {} came back", harm, in_words(at - start_of(back.span)),
                     context_.name(*back.devices.begin())),
         is_gap, !is_gap});
    return;
  }
}

}  // namespace corvane::checker
