#include "audit/outages.hpp"

#include <set>

#include "audit/limits.hpp"
#include "evidence/doubt.hpp"

namespace corvane::audit {
namespace {

bool is_flood(const LinkEpisode& episode) { return std::holds_alternative<show::Flood>(episode.fault.impairment); }

/// Whether it can take packets without a record of which. A flood does so by delaying them.
bool takes_unrecorded(const LinkEpisode& episode) {
  const bool takes = episode.loss() > 0 || evidence::longest_delay(episode.fault.impairment) > evidence::kPromisedSkew;
  return episode.drops_carrier() || is_flood(episode) || (episode.outside && takes);
}

/// What a path goes through, gathered link by link and node by node.
class Ordeal {
 public:
  explicit Ordeal(const Hearing& hearing) : hearing_(hearing), lag_(order_lag(hearing.report.manifest)) {}

  void add(NodeId node) {
    const Spans out = outages_of(hearing_, node);
    out_ += out;
    joins_blocked_ += out;
    for (const Span life : hearing_.history.node(node).lives) forgot_.insert(start_of(life));
  }

  void add(const show::Hop& hop, wire::Traffic traffic) {
    Spans no_carrier;
    for (const LinkEpisode& episode : hearing_.history.link(hop.link)) {
      if (takes_unrecorded(episode) && episode.touches(hop.direction, traffic))
        out_ += prolonged(episode.bites(), lag_);
      if (episode.drops_carrier()) no_carrier += episode.bites();
      hinder_joins(episode);
    }
    for (const Span down : no_carrier) {
      if (end_of(down) - start_of(down) >= kForgetting) forgot_.insert(end_of(down));
    }
  }

  Spans outages(const Spans& joining) const {
    const Spans hindered = joins_blocked_ + joins_hindered_;
    Spans out = out_;
    std::set<TrueTime> learning = forgot_;
    for (const Span hindrance : hindered& joining) learning.insert(start_of(hindrance));
    for (const TrueTime at : learning) {
      out += between(
          at, std::min(first_clear(hindered, at, kRelearning), first_clear(joins_blocked_, at, kLossyRelearning)));
    }
    return out;
  }

 private:
  void hinder_joins(const LinkEpisode& episode) {
    if (!episode.touches(show::Direction::down, wire::Traffic::control) &&
        !episode.touches(show::Direction::up, wire::Traffic::control)) {
      return;
    }
    const bool blocks = episode.loss() > kHeavyLoss || is_flood(episode);
    (blocks ? joins_blocked_ : joins_hindered_) += prolonged(episode.bites(), lag_);
  }

  const Hearing& hearing_;
  Duration lag_;
  Spans out_;
  Spans joins_blocked_;
  Spans joins_hindered_;
  std::set<TrueTime> forgot_;  ///< when something on the path lost its memberships
};

}  // namespace

Spans outages_of(const Hearing& hearing, NodeId node) {
  const NodeHistory& history = hearing.history.node(node);
  const Duration lag = order_lag(hearing.report.manifest);
  return prolonged(history.off(), lag) + prolonged(history.frozen, lag + kBacklog);
}

Spans outages_of(const Hearing& hearing, const std::vector<show::Hop>& path, wire::Traffic traffic,
                 const Spans& joining) {
  Ordeal ordeal(hearing);
  for (const show::Hop& hop : path) {
    if (hop == path.front()) ordeal.add(hearing.show.links[hop.link].from(hop.direction).node);
    ordeal.add(hop, traffic);
    ordeal.add(hearing.show.links[hop.link].to(hop.direction).node);
  }
  return ordeal.outages(joining);
}

}  // namespace corvane::audit
