#include "checker/outages.hpp"

#include <set>

#include "checker/limits.hpp"
#include "checker/running_versions.hpp"
#include "evidence/doubt.hpp"

namespace corvane::checker {
namespace {

bool is_flood(const LinkEpisode& episode) { return std::holds_alternative<show::Flood>(episode.fault.impairment); }

/// Such a flood leaves a backlog that goes on delaying packets when none of its own frames is in their way.
bool fills_the_link(const LinkEpisode& episode) {
  const auto* flood = std::get_if<show::Flood>(&episode.fault.impairment);
  return flood != nullptr && (flood->load >= 1 || episode.outside);
}

/// Copies, and a delay that takes no packet, cost a join nothing either.
bool spares_joins(const show::Impairment& impairment) {
  const Duration delay = evidence::longest_delay(impairment);
  return std::holds_alternative<show::Duplicate>(impairment) || (delay > 0ns && delay <= evidence::kPromisedSkew);
}

/// Whether it can take packets without a record of which.
bool takes_unrecorded(const LinkEpisode& episode) {
  const bool takes = episode.loss() > 0 || evidence::longest_delay(episode.fault.impairment) > evidence::kPromisedSkew;
  return episode.drops_carrier() || fills_the_link(episode) || (episode.outside && takes);
}

/// What a path goes through, gathered link by link and node by node.
class Ordeal {
 public:
  explicit Ordeal(const CheckContext& context) : context_(context), lag_(order_lag(context.report.manifest)) {}

  void add(NodeId node) {
    for (const auto& [exemption, times] : grounds_of(context_, node)) {
      out_[exemption] += times;
      joins_blocked_ += times;
    }
    for (const Span life : context_.history.node(node).lives) forgot_.insert(start_of(life));
  }

  void add(const show::Hop& hop, wire::Traffic traffic) {
    Spans no_carrier;
    for (const LinkEpisode& episode : context_.history.link(hop.link)) {
      if (takes_unrecorded(episode) && episode.touches(hop.direction, traffic)) {
        out_["fault"] += episode.bites();
        out_["recovery"] += prolonged(episode.bites(), lag_);
      }
      if (episode.drops_carrier()) no_carrier += episode.bites();
      hinder_joins(episode);
    }
    for (const Span down : no_carrier) {
      if (end_of(down) - start_of(down) >= kForgetting) forgot_.insert(end_of(down));
    }
  }

  Grounds outages(const std::vector<Join>& joins, Duration relearning) const {
    const Spans hindered = joins_blocked_ + joins_hindered_;
    const auto learned = [&](TrueTime at) {
      return std::min(first_clear(hindered, at, relearning), first_clear(joins_blocked_, at, kLossyRelearning));
    };
    Grounds out = out_;
    for (const TrueTime at : forgot_) out["relearning"] += between(at, learned(at));
    for (const Join& join : joins) {
      const Spans hindrances = hindered & join.asked;
      for (const Span hindrance : hindrances) {
        out["hindered-join"] += between(start_of(hindrance), std::min(learned(start_of(hindrance)), join.proved));
      }
    }
    return out;
  }

 private:
  void hinder_joins(const LinkEpisode& episode) {
    if (!episode.touches(show::Direction::down, wire::Traffic::control) &&
        !episode.touches(show::Direction::up, wire::Traffic::control)) {
      return;
    }
    if (spares_joins(episode.fault.impairment)) return;
    const bool blocks = episode.loss() > kHeavyLoss || is_flood(episode);
    (blocks ? joins_blocked_ : joins_hindered_) += prolonged(episode.bites(), lag_);
  }

  const CheckContext& context_;
  Duration lag_;
  Grounds out_;
  Spans joins_blocked_;
  Spans joins_hindered_;
  std::set<TrueTime> forgot_;  ///< when something on the path lost its memberships
};

}  // namespace

Grounds grounds_of(const CheckContext& context, NodeId node) {
  const NodeHistory& history = context.history.node(node);
  const Duration lag = order_lag(context.report.manifest);
  Grounds grounds;
  grounds["fault"] = history.off() + history.frozen;
  grounds["not-in-show"] = history.not_in_show + rebirths_of(context, node);
  grounds["recovery"] = prolonged(history.off(), lag) + prolonged(history.frozen, lag + kBacklog);
  return grounds;
}

Grounds outages_of(const CheckContext& context, const std::vector<show::Hop>& path, wire::Traffic traffic,
                   const std::vector<Join>& joins) {
  Ordeal ordeal(context);
  for (const show::Hop& hop : path) {
    if (hop == path.front()) ordeal.add(context.show.links[hop.link].from(hop.direction).node);
    ordeal.add(hop, traffic);
    ordeal.add(context.show.links[hop.link].to(hop.direction).node);
  }
  return ordeal.outages(joins, traffic == wire::Traffic::control ? kRelearning : relearning(context.report.manifest));
}

Spans faults_on(const CheckContext& context, const std::vector<show::Hop>& path) {
  Spans times;
  for (const show::Hop& hop : path) {
    const show::Link& link = context.show.links[hop.link];
    times += outages_of(context, link.upper.node) + outages_of(context, link.lower.node);
    for (const LinkEpisode& episode : context.history.link(hop.link)) times += episode.span;
  }
  return times;
}

}  // namespace corvane::checker
