#include "checker/align.hpp"

#include "checker/limits.hpp"
#include "checker/words.hpp"

namespace corvane::checker {

void AlignJudge::hear(NodeId node, std::size_t life, const evidence::Played& played, std::int64_t slip) {
  slip += media::samples_in(played.displacement.lag);
  const Span fired{media::time_of(played.fire).ns, media::time_of(played.fire + played.samples).ns};
  devices_[node].all[{life, slip}] += fired;
  if (!played.unlocked) devices_[node].unmarked[{life, slip}] += fired;
}

void AlignJudge::judge(const Moment& moment) {
  auto widest = measure_unmarked(moment);
  const char* where = "and neither was marked unlocked";

  for (const std::vector<NodeId>& island : settled_islands(moment)) {
    spread_.clear();
    for (const NodeId node : island) add(node, devices_[node].all, moment);
    if (const auto within = measure(); within && (!widest || within->distance > widest->distance)) {
      widest = within;
      where = "in a settled island";
    }
  }
  if (apart_(widest && widest->distance > kMostMisalignment)) {
    context_.report[Promise::align].add(
        {widest->at, context_.name(widest->ahead),
         fmt::format("fired {} before {}, {}", in_words(widest->distance), context_.name(widest->behind), where)});
  }

  for (NodeId node = 0; node < devices_.size(); ++node) {
    const auto offset = context_.sample_clocks[node].count.offset_at(moment.from);
    if (!offset || moment.until - moment.from < 100ms) continue;  // not worth the work in a flurry of short moments
    for (Firing* firing : {&devices_[node].unmarked, &devices_[node].all}) {
      for (auto& [key, fired] : *firing) forget_before(fired, (moment.from + *offset).ns);
    }
  }
}

// A false declaration lets two leaders give a lock, as it does for `time`. It excuses nothing under either.
std::optional<Spread::Widest> AlignJudge::measure_unmarked(const Moment& moment) {
  std::map<timing::ClockIdentity, std::vector<NodeId>> groups;
  const bool two_leaders = moment.declarations.is_false();
  for (NodeId node = 0; node < devices_.size(); ++node) {
    // A block keeps the mark that it had at its hand-over, which may be 6 s ago. The device's status marks it too.
    const Claim& claim = moment.claims[node];
    if (claim.state != timing::LockState::unlocked) groups[two_leaders ? claim.grandmaster : 0].push_back(node);
  }
  std::optional<Spread::Widest> widest;
  for (const auto& [leader, nodes] : groups) {
    spread_.clear();
    for (const NodeId node : nodes) add(node, devices_[node].unmarked, moment);
    if (const auto within = measure(); within && (!widest || within->distance > widest->distance)) widest = within;
  }
  return widest;
}

// A part is an island only when nothing at all comes in, since a faulty path may lead some of it astray.
std::vector<std::vector<NodeId>> AlignJudge::settled_islands(const Moment& moment) const {
  if (moment.from < moment.calm_since + kSettling || has_coarse_stamps(context_.report.manifest)) return {};
  const Parts& possible = moment.reach.possible();
  std::map<NodeId, std::vector<NodeId>> islands;
  for (NodeId node = 0; node < devices_.size(); ++node) {
    if (context_.is_device(node) && moment.from >= moment.settled_at(node)) islands[possible[node]].push_back(node);
  }
  for (NodeId node = 0; node < devices_.size(); ++node) {
    if (moment.reach.usable()[node] != moment.reach.usable()[possible[node]]) islands.erase(possible[node]);
  }
  std::vector<std::vector<NodeId>> settled;
  for (auto& [part, members] : islands) settled.push_back(std::move(members));
  return settled;
}

void AlignJudge::add(NodeId node, Firing& firing, const Moment& moment) {
  if (firing.empty() || !moment.reach.has_power(node)) return;
  const ClockTrack& clock = context_.sample_clocks[node].count;
  const auto offset = clock.offset_at(moment.from);
  if (!offset) return;
  const Span now = between(moment.from + *offset, moment.until + *offset);
  for (const auto& [key, fired] : firing) {
    const auto [life, slip] = key;
    if (life != context_.history.node(node).life_at(moment.from)) continue;
    const Duration late =
        from_seconds(static_cast<double>(slip) / media::kSampleRate) - moment.claims[node].renumbering;
    for (auto [span, last] = fired.equal_range(now); span != last; ++span) {
      spread_.add(node, clock, start_of(*span & now) - *offset, end_of(*span & now) - *offset, late);
    }
  }
}

std::optional<Spread::Widest> AlignJudge::measure() {
  std::optional<Duration>& worst = context_.report.clocks.alignment;
  const auto widest = spread_.widest(std::min(worst.value_or(0ns), kMostMisalignment));
  if (widest || spread_.has_several_nodes()) {
    context_.report[Promise::align].exercised = true;
    note_worst(worst, widest ? widest->distance : 0ns);
  }
  return widest;
}

}  // namespace corvane::checker
