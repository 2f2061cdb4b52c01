#include "checker/reach.hpp"

#include <algorithm>
#include <numeric>

#include "checker/limits.hpp"

namespace corvane::checker {
namespace {

using show::Direction;

std::size_t index_of(Direction direction) { return static_cast<std::size_t>(direction); }

/// A switch that is unaware of PTP delays it by an amount that nobody can measure, as a delay fault does.
bool is_built_unsound(const show::Show& show, const show::Link& link) {
  const auto unaware = [&](show::LinkEnd end) { return show.nodes[end.node].ptp == timing::SwitchKind::unaware; };
  return link.tunnelled || abs(link.asymmetry - link.calibration) > kSoundAsymmetry || unaware(link.upper) ||
         unaware(link.lower);
}

}  // namespace

Reach::Reach(const show::Show& show, const History& history, bool faults_only)
    : show_(show), nodes_(show.nodes.size()), ways_(show.links.size()) {
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (!show::keeps_time(show.nodes[node].role)) continue;
    for (const Span life : history.node(node).lives) plan(nodes_[node].power, life, node);
    for (const Span freeze : history.node(node).frozen) plan(nodes_[node].frozen, freeze, node);
    // No time is promised to a node that is not in the show or lacks its keys, and its vote is not counted on.
    const Spans outside = history.node(node).not_in_show + history.node(node).without_keys;
    for (const Span absence : outside - history.node(node).off()) {
      for (const LinkId link : show.nodes[node].ports) plan(ways_[link][0].unsound, absence, node);
    }
  }
  for (LinkId link = 0; link < ways_.size(); ++link) {
    ways_[link][0].unsound = !faults_only && is_built_unsound(show, show.links[link]);
    for (const LinkEpisode& episode : history.link(link)) {
      const EvenSpans even = evenly_delayed(show, history, link, episode);
      for (const Direction direction : {Direction::down, Direction::up}) plan(link, direction, episode, even);
    }
  }
  for (const BadStampsEpisode& episode : history.bad_stamps()) plan(episode);
  for (const auto& [at, node] : history.orders()) changes_.push_back({at, &orders_, +1, node});
  // A heat that is faster than the show declares parts nothing, but the plant must settle after each of its bends.
  for (const auto& [node, heat, span] : history.heats()) {
    if (!outruns_drift(show, heat)) continue;
    for (const TrueTime at : {start_of(span), start_of(span) + heat.ramp, end_of(span), end_of(span) + heat.ramp}) {
      changes_.push_back({at, &fitful_, 0, node});
    }
  }
  changes_.push_back({{}, nullptr, 0, 0});
  std::ranges::stable_sort(changes_, {}, &Change::at);
}

void Reach::plan(LinkId link, Direction direction, const LinkEpisode& episode, const EvenSpans& even) {
  const NodeId node = show_.links[link].lower.node;
  if (!episode.touches(direction, wire::Traffic::timing) || !episode.troubles_timing()) return;
  Way& way = ways_[link][index_of(direction)];
  const auto* flap = std::get_if<show::Flap>(&episode.fault.impairment);
  if (episode.loss() < 1 || (flap != nullptr && flap->up < kShortestUptime)) {
    for (const Span span : Spans(episode.span) - even.watched - even.accepted) {
      plan(episode.is_light_loss() ? way.lossy : way.unsound, span, node);
      plan(fitful_, span, node);
    }
    for (const Span span : even.watched) plan(way.evenly_delayed, span, node);
    for (const Span span : even.accepted) plan(way.accepted_delay, span, node);
    return;
  }
  for (const Span cut : episode.bites()) {
    plan(way.dead, cut, node);
    if (episode.touches(direction, wire::Traffic::audio)) plan(way.dead_to_audio_too, cut, node);
  }
}

// Like light loss, a few bad stamps may cost a lock for a moment, but not for long.
void Reach::plan(const BadStampsEpisode& episode) {
  const auto& [node, bad, span] = episode;
  const bool light = bad.share <= kRareBadStamps;
  for (const LinkId link : show_.nodes[node].ports) {
    Way& way = ways_[link][index_of(show_.links[link].upper.node == node ? Direction::down : Direction::up)];
    plan(light ? way.lossy : way.unsound, span, node);
  }
  plan(fitful_, span, node);
}

void Reach::plan(int& counter, Span span, NodeId node) {
  changes_.push_back({start_of(span), &counter, +1, node});
  changes_.push_back({end_of(span), &counter, -1, node});
}

Parts Reach::parts_joined_by(const auto& passes) const {
  Parts parts(nodes_.size());
  std::iota(parts.begin(), parts.end(), 0);
  const auto root_of = [&](NodeId node) {
    while (parts[node] != node) node = parts[node] = parts[parts[node]];
    return node;
  };
  for (LinkId link = 0; link < ways_.size(); ++link) {
    const NodeId upper = show_.links[link].upper.node;
    const NodeId lower = show_.links[link].lower.node;
    if (!is_awake(upper) || !is_awake(lower) || !passes(ways_[link][0], ways_[link][1])) continue;
    const NodeId root = root_of(upper);
    parts[root_of(lower)] = root;
  }
  for (NodeId node = 0; node < parts.size(); ++node) parts[node] = root_of(node);
  return parts;
}

void Reach::advance() {
  only_devices_ = true;
  faulted_ = false;
  orders_ = 0;
  for (const TrueTime now = next_change(); next_ < changes_.size() && changes_[next_].at == now; ++next_) {
    const Change& change = changes_[next_];
    faulted_ |= change.counter != &orders_;
    if (change.counter == nullptr) continue;  // the start of the run
    *change.counter += change.step;
    only_devices_ &= show_.nodes[change.node].role == show::Role::device;
  }
  possible_ = parts_joined_by([](const Way& down, const Way& up) { return down.dead == 0 || up.dead == 0; });
  const auto is_usable = [](const Way& down, const Way& up) {
    return down.dead + up.dead + down.unsound + up.unsound == 0 && down.lossy <= 1 && up.lossy <= 1;
  };
  const auto is_sound = [&](const Way& down, const Way& up) {
    return is_usable(down, up) && down.lossy + up.lossy == 0;
  };
  const auto undelayed = [](const auto& passes) {
    return [&](const Way& down, const Way& up) {
      return passes(down, up) && down.evenly_delayed + up.evenly_delayed == 0;
    };
  };
  usable_ = parts_joined_by(is_usable);
  sound_ = parts_joined_by(is_sound);
  usable_for_a_lock_ = parts_joined_by(undelayed(is_usable));
  sound_for_a_lock_ = parts_joined_by(undelayed(is_sound));
  spread_from_grandmasters();
}

bool Reach::is_cut_off(NodeId node) const {
  return std::ranges::all_of(show_.nodes[node].ports, [&](LinkId link) {
    return ways_[link][index_of(Direction::down)].dead_to_audio_too > 0 || !is_awake(show_.links[link].upper.node);
  });
}

void Reach::spread_from_grandmasters() {
  hears_.assign(nodes_.size(), false);
  std::vector<NodeId> speakers;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (show_.nodes[node].is_grandmaster() && is_awake(node)) speakers.push_back(node);
  }
  while (!speakers.empty()) {
    const NodeId speaker = speakers.back();
    speakers.pop_back();
    for (const LinkId link : show_.nodes[speaker].ports) {
      const Direction direction = show_.links[link].upper.node == speaker ? Direction::down : Direction::up;
      const NodeId listener = show_.links[link].to(direction).node;
      if (hears_[listener] || ways_[link][index_of(direction)].dead > 0) continue;
      hears_[listener] = true;
      if (is_awake(listener)) speakers.push_back(listener);
    }
  }
}

}  // namespace corvane::checker
