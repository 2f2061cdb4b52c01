#include "assembly/status_json.hpp"

#include <fmt/core.h>

#include "evidence/clock_number.hpp"
#include "show/identity.hpp"

namespace corvane::assembly {
namespace {

Json grandmaster_named(const show::Show& show, timing::ClockIdentity identity) {
  if (identity == 0) return nullptr;
  // A controller hears the identity itself, and the rig's launcher reads it in the evidence.
  timing::ClockIdentity node = identity - evidence::clock_number(0);
  if (node >= show.nodes.size()) node = show::node_with_clock(show, identity).value_or(show.nodes.size());
  return node < show.nodes.size() ? show.nodes[node].name : fmt::format("{:016x}", identity);
}

/// Another maker's switch does not say whom it follows, so the grandmaster is named in its place.
Json source_of(const show::Show& show, NodeId node, const timing::ClockStatus& clock) {
  if (!clock.source || *clock.source >= show.nodes[node].ports.size()) return nullptr;
  const show::Link& link = show.links[show.nodes[node].ports.at(*clock.source)];
  if (show.is_foreign_switch(link.upper.node)) return grandmaster_named(show, clock.grandmaster);
  return show.nodes[link.upper.node == node ? link.lower.node : link.upper.node].name;
}

Json leg_of(const media::LegStats& leg) {
  return {{"received", leg.received},
          {"lost", leg.lost},
          {"late", leg.late},
          {"duplicates", leg.duplicates},
          {"strays", leg.strays}};
}

}  // namespace

Json clock_json(const show::Show& show, NodeId node, const timing::ClockStatus& clock) {
  return {{"state", word(clock.state)},
          {"reason", word(clock.reason)},
          {"bound_ns", clock.bound == Duration::max() ? Json() : Json(clock.bound.count())},
          {"grandmaster", grandmaster_named(show, clock.grandmaster)},
          {"source", source_of(show, node, clock)},
          {"steps_removed", clock.steps_removed},
          {"slew_left_s", clock.slew_left / 1s}};
}

Json counters_json(const media::RouteStats& stats) {
  return {{"red", leg_of(stats.legs.red)},
          {"blue", leg_of(stats.legs.blue)},
          {"skew_ms", milliseconds(stats.skew)},
          {"mean_skew_ms", milliseconds(stats.mean_skew)},
          {"margin_ms", milliseconds(stats.margin)},
          {"played", stats.played},
          {"gaps", stats.gaps},
          {"damaged_frames", stats.damaged_frames}};
}

}  // namespace corvane::assembly
