#include "audit/meetings.hpp"

#include "audit/limits.hpp"

namespace corvane::audit {
namespace {

/// What one part is made of.
struct Makeup {
  std::optional<NodeId> former_part;
  bool merged = false;
  Duration lowest = Duration::max();
  Duration highest = Duration::min();
};

/// Whether a sample clock leaves its course in the time after `at`.
bool gives_way(const SampleTrack& clock, TrueTime at) {
  const auto before = clock.show_offset_at(at - kMeeting / 4);
  const auto now = clock.show_offset_at(at);
  for (int quarters = 1; quarters <= 4; ++quarters) {
    const auto later = clock.show_offset_at(at + quarters * kMeeting / 4);
    if (!before || !now || !later || abs(*later - *now - quarters * (*now - *before)) > kMostMisalignment / 4)
      return true;
  }
  return false;
}

/// The sound parts, but with each node alone if a faulty path joins its part to a grandmaster, or to the only clocks
/// that can lead it.
Parts parts_with_one_time(const show::Show& show, const Reach& reach) {
  const Parts& sound = reach.sound();
  const Parts& possible = reach.possible();
  std::vector<bool> has_grandmaster(sound.size());
  const auto is_grandmaster = [&](NodeId node) {
    return show.nodes[node].role == show::Role::grandmaster && reach.is_awake(node);
  };
  for (NodeId node = 0; node < sound.size(); ++node) {
    if (is_grandmaster(node)) has_grandmaster[possible[node]] = true;
  }
  // By possible part: the sound part that holds all that can lead it, unless there are several.
  std::vector<std::optional<NodeId>> source(sound.size());
  std::vector<bool> several(sound.size());
  for (NodeId node = 0; node < sound.size(); ++node) {
    const NodeId part = possible[node];
    if (has_grandmaster[part] && !is_grandmaster(node)) continue;
    if (source[part].value_or(sound[node]) != sound[node]) several[part] = true;
    source[part] = sound[node];
  }
  Parts parts = sound;
  for (NodeId node = 0; node < sound.size(); ++node) {
    if (several[possible[node]] || source[possible[node]] != sound[node]) parts[node] = node;
  }
  return parts;
}

}  // namespace

void Meetings::note(TrueTime at, const show::Show& show, const Reach& reach, const std::vector<SampleTrack>& clocks) {
  const Parts sound = parts_with_one_time(show, reach);
  if (!stages_.empty() && stages_.back().parts == sound) return;
  Stage stage{at, sound, stages_.empty() ? std::vector(sound.size(), at) : stages_.back().met};
  std::vector<Makeup> makeups(sound.size());
  for (NodeId node = 0; node < sound.size() && !stages_.empty(); ++node) {
    const std::optional<Duration> offset = clocks[node].show_offset_at(at);
    if (!offset) continue;
    Makeup& makeup = makeups[sound[node]];
    const NodeId former = stages_.back().parts[node];
    makeup.merged |= makeup.former_part.value_or(former) != former;
    makeup.former_part = former;
    makeup.lowest = std::min(makeup.lowest, *offset);
    makeup.highest = std::max(makeup.highest, *offset);
  }
  for (NodeId node = 0; node < sound.size(); ++node) {
    const Makeup& makeup = makeups[sound[node]];
    if (makeup.merged && makeup.highest - makeup.lowest > kMostMisalignment / 2 && gives_way(clocks[node], at))
      stage.met[node] = at;
  }
  stages_.push_back(std::move(stage));
}

void Meetings::forget_before(TrueTime limit) {
  while (stages_.size() > 1 && stages_[1].from <= limit) stages_.pop_front();
}

TrueTime Meetings::met_at(NodeId one, NodeId other, TrueTime at) const {
  const auto next = std::ranges::upper_bound(stages_, at, {}, &Stage::from);
  if (next == stages_.begin() || next[-1].parts[one] != next[-1].parts[other]) return TrueTime::never();
  return std::max(next[-1].met[one], next[-1].met[other]);
}

bool Meetings::agreed(NodeId one, NodeId other, TrueTime at) const {
  const auto joined = [&](const Stage& stage) { return stage.parts[one] == stage.parts[other]; };
  const auto first = std::ranges::upper_bound(stages_, at - kMeeting, {}, &Stage::from);
  return at - kMeeting >= met_at(one, other, at) && first != stages_.begin() &&
         std::all_of(first - 1, std::ranges::upper_bound(stages_, at, {}, &Stage::from), joined);
}

}  // namespace corvane::audit
