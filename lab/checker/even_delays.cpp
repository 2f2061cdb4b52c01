#include "checker/even_delays.hpp"

#include <algorithm>
#include <array>

#include "checker/acceptances.hpp"
#include "checker/limits.hpp"

namespace corvane::checker {
namespace {

using show::Direction;

/// A delay that comes sooner after the plant's start is in a link's first round trips, like one that was always there.
constexpr Duration kFirstMeasured = 1s;

bool delays_timing(const LinkEpisode& episode, Direction direction) {
  return std::holds_alternative<show::Delay>(episode.fault.impairment) &&
         episode.touches(direction, wire::Traffic::timing);
}

/// Itself, if it goes both ways, or else the same delay written out for the other way.
const LinkEpisode* other_half(const std::vector<LinkEpisode>& episodes, const LinkEpisode& episode) {
  if (!episode.fault.direction) return &episode;
  const Direction back = *episode.fault.direction == Direction::up ? Direction::down : Direction::up;
  const auto shape = [](const LinkEpisode& each) {
    const auto& delay = std::get<show::Delay>(each.fault.impairment);
    return std::tuple(delay.from, delay.to, delay.ramp, each.span);
  };
  const auto found = std::ranges::find_if(episodes, [&](const LinkEpisode& other) {
    return other.fault.direction == back && delays_timing(other, back) && shape(other) == shape(episode);
  });
  return found == episodes.end() ? nullptr : &*found;
}

bool stands_out_of_the_noise(const show::Delay& delay) {
  if (delay.ramp == 0ns) return delay.to >= kPlainDelay;
  const Duration least = std::max(kPlainDelay, from_seconds(seconds(delay.ramp) * kSlowestPlainRamp));
  return delay.ramp <= kLongestPlainRamp && abs(delay.to - delay.from) >= least &&
         (delay.from == 0ns || delay.from >= kPlainDelay);
}

/// When the oscillator of `node` bears no witness. Heat looks like a delay that passes from one direction to the other.
Spans unwitnessed_by(const History& history, NodeId node, Span comes) {
  Spans spans = history.node(node).off() + history.node(node).frozen;
  for (const auto& [hot, heat, span] : history.heats()) {
    if (hot != node) continue;
    for (const TrueTime bend : {start_of(span), end_of(span)}) spans += between(bend, bend + heat.ramp + kWitnessing);
  }
  for (const auto& [noisy, bad, span] : history.bad_stamps()) {
    if (noisy == node) spans += bad.share <= kRareBadStamps ? span & comes : span;
  }
  return spans;
}

}  // namespace

EvenSpans evenly_delayed(const show::Show& show, const History& history, LinkId link, const LinkEpisode& episode) {
  if (!delays_timing(episode, episode.fault.direction.value_or(Direction::up))) return {};
  const auto& delay = std::get<show::Delay>(episode.fault.impairment);
  const LinkEpisode* twin = other_half(history.link(link), episode);
  if (twin == nullptr || std::max(delay.from, delay.to) > kLongestSoundDelay) return {};

  const std::array ends{show.links[link].upper.node, show.links[link].lower.node};
  if (std::ranges::any_of(ends, [&](NodeId end) { return show.nodes[end].forwards_ptp(); })) return {};

  const TrueTime start = start_of(episode.span);

  // While it moves, a Sync and its answer meet different delays.
  const TrueTime steady = start + delay.ramp;
  const auto sound_from = [&](TrueTime from, Span comes) {
    Spans blind;
    for (const NodeId end : ends) blind += unwitnessed_by(history, end, comes);
    for (const LinkEpisode& other : history.link(link)) {
      if (&other == &episode || &other == twin || !other.troubles_timing()) continue;
      // Once it has come, the ends go on measuring each other through light loss.
      blind += other.is_light_loss() ? other.span & comes : other.span;
    }
    blind &= between(start_of(comes), end_of(episode.span));
    const TrueTime until = blind.empty() ? end_of(episode.span) : start_of(*blind.begin());
    return until > from ? between(from, until) : Span{};
  };

  // It is sound for a while if the ends watched it come, and for good once the crew has accepted it.
  EvenSpans sound;
  const bool watched = start >= TrueTime{} + kFirstMeasured && stands_out_of_the_noise(delay);
  if (watched) {
    sound.watched += sound_from(steady, between(start - kWitnessing, steady + kWitnessing));
    sound.watched &= between(steady, steady + kLongestWitnessed);
  }
  for (const TrueTime at : acceptances_of(show, history, link)) {
    if (at >= steady + kShortestUptime) sound.accepted += sound_from(at, between(at, at + kWitnessing));
  }
  sound.watched -= sound.accepted;
  return sound;
}

}  // namespace corvane::checker
