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

}  // namespace

void Meetings::note(TrueTime at, const Parts& sound, const std::vector<SampleTrack>& clocks) {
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
    if (makeup.merged && makeup.highest - makeup.lowest > kMostMisalignment / 2) stage.met[node] = at;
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
