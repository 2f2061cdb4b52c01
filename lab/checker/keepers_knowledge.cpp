#include "checker/keepers_knowledge.hpp"

#include <algorithm>

#include "checker/limits.hpp"
#include "checker/passage.hpp"
#include "checker/running_versions.hpp"

namespace corvane::checker {
namespace {

/// For a keeper to be told of a change, and to save it.
constexpr Duration kKeeping = 700ms;
/// For a device that has been playing to ask a keeper that has come into reach, and to fall silent.
constexpr Duration kAskingAgain = 2500ms;

bool differs_for(const CheckContext& context, NodeId device, const Run& run, const Lineage::Version& later) {
  const Lineage::Version* own = context.lineage.find(run.version);
  const auto is_in = [&](evidence::NameKey show) { return context.versions.at(show).nodes.contains(device); };
  return is_in(run.show) != is_in(later.show) ||
         context.versions.latency_of(run.show, device) != context.versions.latency_of(later.show, device) ||
         (own && own->birth_of({false, device}) != later.birth_of({false, device}));
}

/// The rest of a time after a lost disk, from when the device first held another table than it had before.
Span with_another_table(const CheckContext& context, NodeId device, Span behind) {
  if (!context.table_steps.contains(device)) return behind;
  std::optional<std::uint64_t> before;
  for (const auto& [at, step] : context.table_steps.at(device)) {
    if (at < start_of(behind)) before = step.table;
    if (at >= start_of(behind) && step.table != before) return between(std::min(at, end_of(behind)), end_of(behind));
  }
  return {};
}

/// The time from when a controller or a keeper can first have told the device something, at `since` or later.
Span once_in_reach(const CheckContext& context, NodeId device, TrueTime since) {
  const bool has_other_keepers = !context.requests.applies().empty() || !context.kept_tables.empty();
  TrueTime told = TrueTime::never();
  for (NodeId node = 0; node < context.node_count() && told > since; ++node) {
    const show::Node& it = context.show.nodes[node];
    const bool may_keep = has_other_keepers ? context.is_device(node) || context.is_grandmaster(node) : it.keeper;
    if (node == device || (!may_keep && it.role != show::Role::controller)) continue;
    const Spans open = Spans(between(since, TrueTime::never())) - surely_apart(context, node, device);
    if (!open.empty()) told = std::min(told, TrueTime{first(open)});
  }
  return between(told, TrueTime::never());
}

}  // namespace

Spans may_be_outdated(const CheckContext& context, NodeId device, const ExpectedRoutes& expected,
                      const Spans& unconfirmed) {
  Spans times = mapped(expected.behind(), [&](Span span) {
    return with_another_table(context, device, span) & once_in_reach(context, device, start_of(span));
  });
  // A keeper that was away when both copies went back still knows of what was lost.
  if (!expected.double_losses().empty())
    times += once_in_reach(context, device, std::ranges::min(expected.double_losses()));
  times &= unconfirmed;
  if (context.runs.contains(device) && !context.versions.empty()) {
    for (const auto& [span, run] : spans_of(context.runs.at(device))) {
      for (const Lineage::Version* later : context.lineage.all()) {
        if (later->led < end_of(span) && !context.lineage.includes(run.version, later->id) &&
            differs_for(context, device, run, *later))
          times += span & once_in_reach(context, device, later->led);
      }
    }
  }
  const Spans& frozen = context.history.node(device).frozen;
  return mapped(times,
                [&](Span span) { return between(start_of(span), first_clear(frozen, end_of(span), kSwitchOver)); });
}

Spans told_of_last_table(const CheckContext& context, NodeId device, std::size_t life) {
  const Span span = context.history.node(device).lives[life];
  if (!context.table_steps.contains(device) || context.has_separate_stores) return {};
  std::optional<TrueTime> changed;
  for (const auto& [at, step] : context.table_steps.at(device)) {
    if (at < start_of(span)) changed = at;
  }
  if (!changed || life == 0) return {};
  const Span telling = between(*changed - kCatchingUp, *changed + kKeeping);
  const auto is_near = [&](TrueTime at) { return at > start_of(telling) - kLockLimit && at < end_of(span); };
  const auto is_before = [&](const Request* apply) { return apply->accepted < end_of(span); };
  // An apply may choose other keepers.
  if (intersects(out_of_touch(context, device), between(start_of(telling), *changed + kSwitchOver)) ||
      std::ranges::any_of(store_losses(context), is_near) ||
      std::ranges::any_of(context.requests.applies(), is_before) || !context.kept_tables.empty() ||
      context.requests.keys_retired() < end_of(span))
    return {};

  TrueTime told = TrueTime::never();
  for (NodeId keeper = 0; keeper < context.node_count(); ++keeper) {
    if (!context.show.nodes[keeper].keeper || keeper == device || intersects(out_of_touch(context, keeper), telling) ||
        std::ranges::any_of(context.history.node(keeper).lost_disks, is_near))
      continue;
    for (const Leg leg : kLegs) {
      const Spans apart = troubled(context, show::path_between(context.show, keeper, device, leg));
      // It plays nothing in its first second.
      const Span starting = between(start_of(span) + kRelearning, start_of(span) + kTableWait);
      told = std::min(
          told, intersects(apart, starting) ? first_clear(apart, start_of(span), kAskingAgain) : end_of(starting));
    }
  }
  return Spans(between(told, TrueTime::never())) & span;
}

}  // namespace corvane::checker
