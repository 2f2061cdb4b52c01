#include "checker/passage.hpp"

#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "evidence/doubt.hpp"

namespace corvane::checker {

Spans troubled(const CheckContext& context, const std::vector<show::Hop>& path) {
  Spans times = union_of(outages_of(context, path, wire::Traffic::control));
  for (const show::Hop& hop : path) {
    for (const LinkEpisode& episode : context.history.link(hop.link)) {
      if (episode.touches(show::Direction::down, wire::Traffic::control) ||
          episode.touches(show::Direction::up, wire::Traffic::control)) {
        times += episode.span;
      }
    }
  }
  return times;
}

Spans blocked(const CheckContext& context, const std::vector<show::Hop>& path, wire::Traffic traffic) {
  Spans dead;
  Spans holding;  // when frames that were sent before a cut may come out long after it
  for (const show::Hop& hop : path) {
    const show::Link& link = context.show.links[hop.link];
    for (const NodeId node : {link.upper.node, link.lower.node}) {
      dead += context.history.node(node).off();
      holding += context.history.node(node).frozen;
    }
    dead += context.history.node(link.from(hop.direction).node).frozen;
    for (const LinkEpisode& episode : context.history.link(hop.link)) {
      if (!episode.touches(hop.direction, traffic)) continue;
      if (episode.loss() >= 1) dead += episode.bites();
      if (episode.loss() == 0) holding += episode.span;
    }
  }
  if (const auto& measured = context.report.manifest.measured) {
    for (const auto& [from, until] : measured->late_changes) dead -= between(TrueTime{} + from, TrueTime{} + until);
  }
  const Duration latency = context.longest_latency() + kLongestFrame;
  holding = prolonged(holding, latency);
  return mapped(dead, [&](Span span) {
    const Duration draining = contains(holding, span.lower()) ? latency : evidence::kPromisedSkew;
    return between(start_of(span) + draining + order_lag(context.report.manifest), end_of(span));
  });
}

Spans surely_apart(const CheckContext& context, NodeId sender, NodeId receiver) {
  Spans times(Span{-kForever, kForever});
  for (const Leg leg : kLegs)
    times &= blocked(context, show::path_between(context.show, sender, receiver, leg), wire::Traffic::control);
  return times;
}

Spans out_of_touch(const CheckContext& context, NodeId device) {
  return out_of_reach(context, device) + prolonged(context.history.store_outages(), kTakeOver);
}

Spans out_of_reach(const CheckContext& context, NodeId device) {
  const std::vector<NodeId> controllers = controllers_of(context.show);
  const show::Node& node = context.show.nodes[device];
  Spans apart;
  // It is not known which of several leads, so trouble with any one counts until another has had time to take over.
  Spans with_all(Span{-kForever, kForever});
  for (const NodeId controller : controllers) {
    Spans cut(Span{-kForever, kForever});
    for (const Leg leg : kLegs) {
      if (node.role != show::Role::network_switch || node.network == leg)
        cut &= troubled(context, show::path_between(context.show, controller, device, leg));
    }
    with_all &= cut + context.lineage.standing_by(controller);
    const Spans absent = outages_of(context, controller);
    if (controllers.size() == 1 && context.has_leased_store) {
      // At its first start there is a lease only if there has been an earlier run.
      for (const Span span : absent) {
        if (start_of(span) > TrueTime{} || !context.kept_tables.empty()) apart += prolonged(Spans(span), kTakeOver);
      }
    }
    if (controllers.size() == 1) break;
    apart += prolonged(cut - absent, kTakeOver);
    apart += mapped(absent, [](Span span) { return between(start_of(span), start_of(span) + kTakeOver); });
  }
  return apart + prolonged(with_all, controllers.size() > 1 ? kTakeOver : 0s);
}

std::vector<NodeId> controllers_of(const show::Show& show) {
  std::vector<NodeId> controllers;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::controller) controllers.push_back(node);
  }
  return controllers;
}

std::optional<NodeId> leader_in(const show::Show& show, const control::TableChange& attachment) {
  for (const NodeId controller : controllers_of(show)) {
    if (show.nodes[controller].uid == attachment.key) return controller;
  }
  return std::nullopt;
}

std::vector<TrueTime> store_losses(const CheckContext& context) {
  const std::vector<NodeId> controllers = controllers_of(context.show);
  std::vector<TrueTime> losses = context.history.lost_stores();
  if (controllers.size() == 1)
    std::ranges::copy(context.history.node(controllers.front()).lost_disks, std::back_inserter(losses));
  // Each of two stores is out of date for all that the other has done, whichever box it next meets.
  if (context.has_separate_stores) {
    std::ranges::copy(context.history.events(), std::back_inserter(losses));
    std::ranges::copy(context.lineage.takeovers(), std::back_inserter(losses));
  }
  return losses;
}

}  // namespace corvane::checker
