#include "checker/status.hpp"

#include <optional>
#include <set>

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/passage.hpp"
#include "checker/words.hpp"

namespace corvane::checker {

namespace {

/// How old a grandmaster's pulse may be for a lock to rest on it, if a neighbour has kept it meanwhile.
constexpr Duration kKeptPulse = 750ms;

/// From power-up, and from each loss of its disk, until it comes within reach of a controller.
Spans times_untold(const CheckContext& context, NodeId node) {
  if (controllers_of(context.show).empty()) return {};
  if (!context.is_device(node) && !context.is_grandmaster(node)) return Spans(Span{-kForever, kForever});
  const Spans apart = out_of_touch(context, node);
  const auto until_told = [&](TrueTime from) { return between(from, first_clear(apart, from, kCatchingUp)); };
  Spans untold(until_told({}));
  for (const TrueTime lost : context.history.node(node).lost_disks) untold += until_told(lost);
  return untold;
}

/// A box that is given another uid starts again as that node, with no time.
bool starts_as_another_node(const CheckContext& context, const Moment& moment, NodeId node) {
  if (moment.claims[node].has_time || !context.said_runs.contains(node)) return false;
  Uid uid = 0;
  return std::ranges::any_of(context.said_runs.at(node), [&](const auto& each) {
    const auto& [at, said] = each;
    return std::exchange(uid, said.node) != said.node && moment.from <= at && at < moment.until;
  });
}

}  // namespace

void StatusJudge::judge(const Moment& moment) {
  for (auto node = static_cast<NodeId>(untold_.size()); node < devices_.size(); ++node)
    untold_.push_back(times_untold(context_, node));
  const std::vector<bool> quorate = parts_with_a_quorum(moment, moment.reach.sound());
  const std::vector<bool> sound = parts_that_must_lock(moment, moment.reach.sound(), quorate);
  const std::vector<bool> usable =
      parts_that_must_lock(moment, moment.reach.usable(), parts_with_a_quorum(moment, moment.reach.usable()));
  const std::vector<bool> has_sound_source = nodes_with_a_source(moment, moment.reach.sound_for_a_lock());
  const std::vector<bool> has_usable_source = nodes_with_a_source(moment, moment.reach.usable_for_a_lock());
  std::vector<bool> served(devices_.size());
  for (NodeId node = 0; node < served.size(); ++node) {
    if (context_.is_grandmaster(node) && moment.reach.is_awake(node)) served[moment.reach.sound()[node]] = true;
  }

  // Without every device's pledge, a handover may cost a lock for as long as an election. It does not restart the 10 s.
  if (moment.reach_changed && moment.reach.was_ordered() && !every_device_can_pledge(moment, sound)) {
    handed_over_by_ = moment.from + kElectionLimit;
  }

  note_pulses(moment);
  std::set<timing::ClockIdentity> followed;
  bool all_locked = true;
  bool all_settled = true;
  for (NodeId node = 0; node < devices_.size(); ++node) {
    if (!context_.is_device(node)) continue;
    Device& device = devices_[node];
    const Claim& claim = moment.claims[node];
    device.could_lock = sound[moment.reach.sound()[node]] && has_sound_source[node];
    if (starts_as_another_node(context_, moment, node))
      device.unserved = device.unsound = device.locked_or_unable = moment.from;
    if (claim.locked() || !usable[moment.reach.usable()[node]] || !has_usable_source[node])
      device.locked_or_unable = moment.until;

    // Once the plant is calm it must stay locked. Amid faults elsewhere, or light loss, it must lock now and then.
    TrueTime due = std::max(device.locked_or_unable, moment.slewed_by[node]) + kLockLimit;
    if (!device.could_lock) device.unsound = moment.until;
    if (device.could_lock) {
      const TrueTime settled = std::max(moment.settled_at(node), device.unsound + kLockLimit);
      due = std::min(due, std::max(settled, handed_over_by_));
      if (!claim.locked())
        excuse(context_.report, "handover", std::min(due, moment.until) - std::max(settled, moment.from));
    } else if (quorate[moment.reach.sound()[node]] && has_sound_source[node]) {
      excuse(context_.report, "unknown-voters", moment.until - moment.from);
    }

    judge_admission(moment, node);
    judge_lock(moment, node, due);
    excuse_start(moment, node, std::min(due, judge_start(moment, node, served[moment.reach.sound()[node]])));
    if (context_.show.nodes[node].mute_when_unlocked && claim.state == timing::LockState::unlocked) {
      context_.may_mute[node] += between(moment.from, moment.until);
    }
    if (claim.locked()) followed.insert(claim.grandmaster);
    const bool done = claim.locked() || !moment.reach.is_awake(node) ||
                      contains(context_.history.node(node).not_in_show, moment.from.ns);
    all_locked &= done;
    all_settled &= done || moment.until < moment.slewed_by[node];
  }
  context_.report.clocks.all_locked_at_end = all_locked && followed.size() == 1;
  context_.report.clocks.all_locked_or_slewing_at_end = all_settled && followed.size() <= 1;
}

bool StatusJudge::every_device_can_pledge(const Moment& moment, const std::vector<bool>& must_lock) const {
  for (NodeId node = 0; node < devices_.size(); ++node) {
    const bool reached = moment.reach.is_awake(node) && must_lock[moment.reach.sound()[node]];
    if (context_.is_device(node) && !reached) return false;
  }
  return true;
}

// By part. One whose leader lies beyond a faulty path has no source, although it holds a grandmaster of its own.
std::vector<bool> StatusJudge::parts_with_a_source(const Moment& moment, const Parts& parts) const {
  const Parts& possible = moment.reach.possible();
  std::vector<bool> led(parts.size());
  std::vector<bool> possibly_led(parts.size());
  std::vector<NodeId> grandmasters;
  for (NodeId node = 0; node < parts.size(); ++node) {
    if (!moment.reach.is_awake(node) || !context_.is_grandmaster(node)) continue;
    grandmasters.push_back(node);
    if (moment.leads(node)) led[parts[node]] = possibly_led[possible[node]] = true;
  }
  std::vector<bool> served(parts.size());
  for (const NodeId node : grandmasters) served[parts[node]] = led[parts[node]] || !possibly_led[possible[node]];
  return served;
}

std::vector<bool> StatusJudge::nodes_with_a_source(const Moment& moment, const Parts& parts) const {
  const std::vector<bool> served = parts_with_a_source(moment, parts);
  std::vector<bool> nodes(parts.size());
  for (NodeId node = 0; node < parts.size(); ++node) nodes[node] = served[parts[node]];
  return nodes;
}

std::vector<bool> StatusJudge::parts_with_a_quorum(const Moment& moment, const Parts& parts) const {
  if (has_coarse_stamps(context_.report.manifest)) return std::vector<bool>(parts.size());
  std::vector<bool> able = parts_with_a_source(moment, parts);
  const std::vector<bool> quorums = moment.declarations.quorums(moment.reach, parts);
  for (NodeId part = 0; part < parts.size(); ++part) able[part] = able[part] && quorums[part];
  return able;
}

std::vector<bool> StatusJudge::parts_that_must_lock(const Moment& moment, const Parts& parts,
                                                    std::vector<bool> with_quorum) const {
  const std::vector<bool> knowing = parts_that_know_the_voters(moment, parts);
  const std::vector<bool> sure = moment.declarations.sure_parts(moment.reach, parts);
  for (NodeId part = 0; part < parts.size(); ++part)
    with_quorum[part] = with_quorum[part] && knowing[part] && sure[part];
  return with_quorum;
}

// By part. One that has only files may be an island of a show with other voters.
std::vector<bool> StatusJudge::parts_that_know_the_voters(const Moment& moment, const Parts& parts) const {
  std::vector<bool> knowing(parts.size());
  for (NodeId node = 0; node < parts.size(); ++node) {
    if (!contains(untold_[node], moment.from.ns) || (moment.claims[node].locked() && !moment.leads(node)) ||
        moment.declarations.has_reached(node))
      knowing[parts[node]] = true;
  }
  return knowing;
}

// A boundary clock keeps its leader's last pulse, and passes it on over a path that has only since come back.
void StatusJudge::note_pulses(const Moment& moment) {
  const Parts& parts = moment.reach.usable();
  std::vector<TrueTime> latest(parts.size());
  for (NodeId node = 0; node < parts.size(); ++node) {
    TrueTime& own = devices_[node].latest_pulse;
    if (moment.reach.may_hear_grandmaster(node)) own = moment.until;
    if (!moment.reach.has_power(node)) own = {};
    const show::Node& box = context_.show.nodes[node];
    if (box.role == show::Role::network_switch && !box.forwards_ptp())
      latest[parts[node]] = std::max(latest[parts[node]], own);
  }
  for (NodeId node = 0; node < parts.size(); ++node)
    devices_[node].latest_pulse = std::max(devices_[node].latest_pulse, latest[parts[node]]);
}

void StatusJudge::judge_admission(const Moment& moment, NodeId node) {
  Device& device = devices_[node];
  if (moment.reach.may_hear_grandmaster(node)) device.had_source = moment.until;
  const TrueTime due = std::max(device.had_source + kAdmissionLimit, device.latest_pulse + kKeptPulse);
  Finding& finding = context_.report[Promise::status];
  finding.exercised |= moment.until > due && moment.claims[node].speaks;
  if (device.boasting(moment.until > due && moment.claims[node].locked())) {
    const TrueTime at = std::max(due, moment.from);
    finding.add({at, context_.name(node),
                 fmt::format("said locked {} after losing every source", in_words(at - device.had_source))});
  }
}

void StatusJudge::judge_lock(const Moment& moment, NodeId node, TrueTime due) {
  Device& device = devices_[node];
  ClockFigures& figures = context_.report.clocks;
  Finding& finding = context_.report[Promise::status];
  const bool locked = moment.claims[node].locked();
  if (moment.reach.is_awake(node)) figures.awake += moment.until - moment.from;
  if (locked) {
    figures.locked += moment.until - moment.from;
    device.first_lock = device.first_lock.value_or(moment.from);
    finding.exercised = true;
  }
  const TrueTime at = std::max(due, moment.from);
  const bool idling = !locked && moment.until > due;
  if (idling) figures.unexcused_unlocked += moment.until - at;
  if (device.idling(idling)) {
    finding.add(
        {at, context_.name(node), "was not locked, after 10 s with a sound path to a grandmaster", false, true});
  }
}

// Returns when the device must have a time to play by.
TrueTime StatusJudge::judge_start(const Moment& moment, NodeId node, bool served) {
  Device& device = devices_[node];
  if (!served) device.unserved = moment.until;
  const TrueTime due = device.unserved + kLockLimit;
  if (device.silent(moment.until > due && !moment.claims[node].has_time)) {
    context_.report[Promise::status].add({std::max(due, moment.from), context_.name(node),
                                          "had no time to play by, after 10 s with a sound path to a grandmaster",
                                          false, true});
  }
  return due;
}

void StatusJudge::excuse_start(const Moment& moment, NodeId node, TrueTime due) {
  Device& device = devices_[node];
  // A freeze stops the start-up's clock, as it stops the device.
  const bool starting = moment.from < device.had_no_time + start_up(context_.report.manifest);
  // Only a life's first wait for show time is excused, or a box's first in this show.
  const NodeHistory& history = context_.history.node(node);
  const std::optional<std::size_t> life = history.life_at(moment.from);
  if (moment.claims[node].speaks && moment.claims[node].has_time) device.life_with_time = life;
  if (contains(history.not_in_show, moment.from.ns)) device.life_with_time.reset();
  if (starts_as_another_node(context_, moment, node)) device.life_with_time.reset();
  const bool had_time = life && device.life_with_time == life;
  const bool waiting = (!moment.claims[node].has_time && !had_time) || (starting && !moment.reach.is_awake(node));
  if (waiting && moment.from < due) device.had_no_time = std::min(moment.until, due);
  context_.without_time[node] +=
      between(moment.from, std::min(moment.until, device.had_no_time + start_up(context_.report.manifest)));
}

}  // namespace corvane::checker
