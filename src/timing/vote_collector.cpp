#include "timing/vote_collector.hpp"

#include <algorithm>
#include <utility>

namespace corvane::timing {
namespace {

/// A ballot is as old as its oldest vote, so a neighbour that has missed more than two pulses is left out.
constexpr Duration kStraggler = 2 * kInterval + 30ms;

/// As a plant is joined up again, a proposal or a provisional time may come a moment before news of the show time that
/// is running.
constexpr Duration kSecondThoughts = 3 * kInterval;

/// A grandmaster that is a device too founds a time for itself alone, once no running time has shown in this long.
constexpr Duration kAlone = 3s;

/// Where the pledges end in a ballot, in bytes.
std::size_t pledges_end(const Settings& settings) {
  return pledges_at(settings.voters) + (settings.pledgers.count + 7u) / 8;
}

}  // namespace

bool serves_only_stock_clocks(std::span<const Port> ports, LocalTime now) {
  const auto is_ours = [now](const auto& neighbour) { return neighbour->speaks(now) && !neighbour->is_stock(); };
  return std::ranges::any_of(ports, [now](const Port& port) { return port.is_answered(now); }) &&
         std::ranges::none_of(ports, [&](const Port& port) { return std::ranges::any_of(port.neighbours(), is_ours); });
}

bool has_been_replaced(const Settings& settings, const LeaderTerm& reign) {
  const std::uint32_t mark = reign.replaced_seats & seat_mask(*settings.voter);
  return mark != 0 && mark != seat_mark(*settings.voter, settings.replacement);
}

VoteCollector::VoteCollector(const Settings& settings, LocalTime boot)
    : settings_(settings),
      lease_(boot, settings.profile.grace),
      pledged_until_(lease_.free_at()),
      no_lock_until_(lease_.free_at() + kLockWarrant - kLease),
      no_holdover_until_(lease_.free_at() + kHoldoverWarrant - kLease),
      leader_heard_at_(boot - kLongAgo),
      ballot_{.voters = ballot_places(settings)} {}

void VoteCollector::vote(const AnnounceData& claim, LocalTime now) {
  const double inherited = claim.estimate.uncertainty.inherited;
  const bool has_same_voters = claim.reign.voter_list == settings_.voter_list;
  const bool votes = settings_.voter && may_vote_ && has_same_voters && !has_been_replaced(settings_, claim.reign);
  const bool pledges = settings_.pledgers.own && claim.reign.pledger_list == settings_.pledgers.list &&
                       has_same_voters && inherited > 0 && (claim.reign.id == pledged_to_ || now >= pledged_until_);
  if (claim.reign.released) {
    lease_.release(claim.reign.predecessor, now);
    if (std::exchange(released_, claim.reign.id) != claim.reign.id) release_heard_at_ = now;
  }
  // A device that has nothing to say takes the lease too, so that it is as slow as the voters to leave a leader.
  const bool free = lease_.vote(claim.reign.id, claim.pulse, now);
  waiting_ = !free && (votes || pledges);
  if (!free || (!votes && !pledges)) return;
  ballot_.pulse = claim.pulse;
  if (votes) ballot_.voters.insert(*settings_.voter);
  if (!pledges) return;
  ballot_.voters.insert(static_cast<std::uint16_t>(8 * pledges_at(settings_.voters) + *settings_.pledgers.own));
  pledged_to_ = claim.reign.id;
  pledged_until_ = std::max(pledged_until_, lease_.free_at());
  // The predecessor may have had a quorum until the release, so the pledge lasts for a whole warrant from then.
  if (claim.reign.released)
    pledged_until_ = std::max(pledged_until_, release_heard_at_ + lease_.length() + kLockWarrant - kLease);
  if (inherited > kAdoptedNs) no_holdover_until_ = lease_.free_at() + kHoldoverWarrant - kLease;
}

bool VoteCollector::is_pledged_against(TermId reign, LocalTime now) const {
  return may_have_pledged() && (now < no_lock_until_ || (reign != pledged_to_ && now < pledged_until_));
}

bool VoteCollector::needs_quorum(LocalTime now) const { return may_have_pledged() && now < no_holdover_until_; }

void VoteCollector::collect(const AnnounceData& claim, std::span<const Port> ports, Pulse since, LocalTime now) {
  ballot_.open(claim.reign.id);
  waiting_ = false;
  if (claim.reign.office == LeaderKind::vacant) return;
  ballot_.has_device = settings_.role == ClockRole::device && !claim.reign.has_time() && !abstaining_;
  ballot_.released = last_led_ != 0 && claim.reign.predecessor == last_led_ && !claim.reign.released;
  const auto hears_rival = [&](const Port& port) { return port.hears_rival_of(claim.reign, now); };
  ballot_.hears_rival = has_only_a_file_ && claim.reign.has_time() && std::ranges::any_of(ports, hears_rival);
  ballot_.has_listened = has_listened_ && !claim.reign.has_time();
  ballot_.doubts_voters = doubts_voters_ && claim.reign.voter_list == settings_.voter_list;
  if (!abstaining_) vote(claim, now);
  for (const Port& port : ports) {
    if (!port.serving()) continue;
    for (const auto& neighbour : port.neighbours()) {
      // Votes that come from beyond a clock which has refused a declaration must not keep that declaration alive.
      if (neighbour->declaration() >= declaration_) ballot_.count(neighbour->ballot(), since);
    }
  }
}

bool VoteCollector::gather(const AnnounceData& claim, std::span<const Port> ports, LocalTime now) {
  if (claim.reign.office != LeaderKind::vacant && now - std::exchange(leader_heard_at_, now) > kLeaderTimeout)
    joined_at_ = now;
  abstaining_ = (!claim.reign.has_time() || claim.reign.provisional) && now - joined_at_ < kSecondThoughts;
  collect(claim, ports, claim.pulse - kStraggler, now);
  const std::uint16_t voters = ballot_.voters.size();
  if (ballot_.has_device && (ballot_.reign != sent_.reign || !sent_.has_device)) return true;
  if (ballot_.released && (ballot_.reign != sent_.reign || !sent_.released)) return true;
  return voters > 0 && (ballot_.reign != sent_.reign || ballot_.pulse > sent_.pulse || voters > sent_.voters);
}

void VoteCollector::note_sent() {
  sent_ = {ballot_.reign, ballot_.pulse, ballot_.voters.size(), ballot_.has_device, ballot_.released};
}

VoteCollector::Result VoteCollector::count(const AnnounceData& claim, const Electorate& electorate,
                                           std::span<const Port> ports, LocalTime now) {
  abstaining_ = false;
  if (std::exchange(last_led_, claim.reign.id) != claim.reign.id) led_since_ = now;
  const bool has_no_vote = settings_.profile.election == ElectionKind::stock && serves_only_stock_clocks(ports, now);
  if (has_no_vote || (settings_.voters == 0 && !settings_.has_devices))
    return {.confirmed = now, .unanimous = now, .has_device = true};
  Result result;
  bool is_sure = false;
  result.has_device = settings_.pledgers.own && !claim.reign.has_time() && now - led_since_ >= kAlone;
  for (Duration age = kLease + settings_.profile.grace - 1ms; age > Duration{}; age -= kInterval) {
    collect(claim, ports, Pulse{now.ns} - age, now);
    const std::uint16_t voters = ballot_.voters.size_before(pledges_at(settings_.voters));
    const int pledges = ballot_.voters.size_before(pledges_end(settings_)) - voters;
    result.support = std::max(result.support, voters);
    result.has_device |= ballot_.has_device;
    result.released |= ballot_.released;
    result.has_rival |= ballot_.hears_rival && has_only_a_file_;
    result.has_listened |= ballot_.has_listened;
    result.doubts_voters |= ballot_.doubts_voters;
    if (!electorate.is_quorum(ballot_.voters) || ballot_.pulse > claim.pulse) break;
    // A later quorum that is not sure must not prolong the locks that rest on a sure one.
    if (is_sure && !electorate.is_sure_quorum(ballot_.voters)) break;
    is_sure = electorate.is_sure_quorum(ballot_.voters);
    result.confirmed = LocalTime{ballot_.pulse.ns};
    if (voters >= electorate.seats().count()) result.unanimous = result.confirmed;
    if (pledges > 0 && pledges == settings_.pledgers.count && claim.reign.pledger_list == settings_.pledgers.list)
      result.pledged = result.confirmed;
  }
  result.doubts_voters |= result.confirmed && !is_sure;
  ballot_.open(0);
  return result;
}

}  // namespace corvane::timing
