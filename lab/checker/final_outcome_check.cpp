#include "checker/final_outcome_check.hpp"

#include <algorithm>
#include <set>

#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/passage.hpp"
#include "checker/turns.hpp"

namespace corvane::checker {
namespace {

using control::Outcome;
using evidence::Deed;

bool changes_outputs(const Request& request) {
  return request.head.deed == Deed::patch || request.head.deed == Deed::recall;
}

/// The outputs of `receiver` that a patch or a recall may change, if its routes are among `routes`.
Spans outputs_of(const Request& request, NodeId receiver, const AllowedRoutes& routes) {
  if (request.head.deed == Deed::recall) return Spans(kEveryOutput);
  Spans outputs;
  if (!request.edits.contains(receiver)) return outputs;
  for (const evidence::Edited& edit : request.edits.at(receiver)) {
    outputs += Span{edit.output, edit.output + std::max<int>(edit.channels, 1)};
    for (const Feed& feed : routes.feeds) {
      if (edit.channels == 0 && feed.feeds(edit.output)) outputs += feed.outputs();
    }
  }
  return outputs;
}

bool set_the_same(const Request& one, const Request& other, NodeId receiver) {
  if (!one.settings.contains(receiver) || !other.settings.contains(receiver)) return false;
  return std::ranges::any_of(one.settings.at(receiver), [&](const evidence::Adjusted& edit) {
    return std::ranges::any_of(other.settings.at(receiver), [&](const evidence::Adjusted& it) {
      return it.setting == edit.setting && intersects(checker::outputs_of(it), checker::outputs_of(edit));
    });
  });
}

bool locks_any(const Request& request, NodeId receiver, const Spans& outputs) {
  return request.settings.contains(receiver) && std::ranges::any_of(request.settings.at(receiver), [&](const auto& it) {
           return it.setting == control::Setting::lock && it.value != 0 && intersects(outputs, checker::outputs_of(it));
         });
}

/// A tone is dropped when its time has run out, or if its receiver cannot tell.
bool may_have_run_out(const CheckContext& context, const Rack& rack, const Request& request) {
  if (!request.settings.contains(rack.node)) return false;
  const Duration length = request.settings.at(rack.node).front().tone.length;
  const Span around = between(request.accepted - kMeeting, request.closed + 1ns);
  const auto renumbered = [&](const SampleTrack& it) { return intersects(it.renumbered(), around); };
  return length > 0s && (request.closed + kCueDoubt >= request.accepted + length ||
                         intersects(rack.without_time + outages_of(context, rack.node), around) ||
                         std::ranges::any_of(context.sample_clocks, renumbered));
}

/// A controller that takes over a queue says `superseded` of whatever it cannot carry out.
bool may_have_changed_leader(const CheckContext& context, NodeId receiver, Span wait) {
  const std::vector<NodeId> controllers = controllers_of(context.show);
  if (controllers.size() > 1) return intersects(out_of_touch(context, receiver), wait);
  return intersects(outages_of(context, controllers.front()) + context.history.store_outages(), wait);
}

bool has_cause(const CheckContext& context, const Rack& rack, const Request& request) {
  const Span wait = between(request.accepted, request.closed + 1ns);
  if (request.is_retry() || lost_a_copy(context, rack.node, wait) || may_have_changed_leader(context, rack.node, wait))
    return true;

  if (may_have_run_out(context, rack, request)) return true;
  const AllowedRoutes routes = rack.expected.during(request.accepted - 1ns, request.closed);
  const auto may_fail = [&](const evidence::Edited& edit) {
    // A backup must fit the routes that it finds, and a revert is undone if the first source is still missing.
    const auto failed_over = [&](const Rack::Spell& it) {
      return !it.began_on_backup() && contains(wait, it.on_backup_since.ns);
    };
    if (edit.verb == control::Verb::revert) return std::ranges::any_of(rack.spells, failed_over);
    if (edit.verb == control::Verb::backup && request.reply.stamp) return true;

    const bool needs_a_route =
        edit.channels == 0 || edit.verb == control::Verb::swap || edit.verb == control::Verb::delay;
    return needs_a_route && intersects(routes.silent, Span{edit.output, edit.output + std::max<int>(edit.channels, 1)});
  };
  if (request.edits.contains(rack.node) && std::ranges::any_of(request.edits.at(rack.node), may_fail)) return true;

  const Spans outputs = outputs_of(request, rack.node, routes);
  return std::ranges::any_of(context.requests.all(), [&](const Request& other) {
    if (&other == &request || other.accepted > request.closed || other.closed < request.accepted) return false;
    if (other.reply.order == 0) return false;
    if (request.head.ahead && request.head.deed == Deed::patch && locks_any(other, rack.node, outputs)) return true;
    if (other.is_apply()) return true;
    if (other.head.deed == Deed::withdraw) return other.head.scene == request.head.request;
    if (!changes_outputs(other)) return other.head.scene == request.head.scene;
    return (intersects(outputs_of(other, rack.node, routes), outputs) || set_the_same(other, request, rack.node)) &&
           !comes_before(context, rack.node, other, request);
  });
}

}  // namespace

bool may_be_forgotten(const CheckContext& context, TrueTime said, TrueTime unsaid) {
  const auto meanwhile = [&](TrueTime loss) { return said <= loss && loss <= unsaid; };
  if (std::ranges::none_of(store_losses(context), meanwhile)) return false;
  // A disk that was lost earlier counts until it has been rewritten.
  if (std::ranges::any_of(context.double_losses, meanwhile)) return true;
  for (NodeId node = 0; node < context.node_count(); ++node) {
    const bool keeps_words = context.is_device(node) || context.is_grandmaster(node);
    if (keeps_words && std::ranges::any_of(context.history.node(node).lost_disks, meanwhile)) return true;
  }
  return false;
}

void judge_supersessions(CheckContext& context, const Rack& rack) {
  for (const Request& request : context.requests.all()) {
    const auto settled = request.settled.find(rack.node);
    if (settled == request.settled.end() || settled->second.outcome != Outcome::superseded) continue;
    if (!changes_outputs(request) || has_cause(context, rack, request)) continue;
    context.report[Promise::ack].add(
        {request.closed, context.name(rack.node),
         fmt::format("request {} was superseded, though nothing came after it there", request.reply.order)});
  }
}

void judge_changes_of_mind(CheckContext& context) {
  std::map<evidence::NameKey, std::set<std::uint64_t>> contents;
  for (const Request& request : context.requests.all()) contents[request.head.request].insert(request.asked.digest);
  for (const auto& [id, words] : context.requests.last_words()) {
    for (std::size_t next = 1; next < words.size(); ++next) {
      const auto& [said, before] = words[next - 1];
      const auto& [unsaid, after] = words[next];
      if (before.outcome == after.outcome) continue;
      // A request that is turned away may have other contents than the one with its id.
      const auto is_turned_away = [](const auto& it) {
        return it.order == 0 || it.refusal == control::Refusal::id_reused;
      };
      if ((is_turned_away(before) || is_turned_away(after)) && (contents[id].size() != 1 || contents[id].contains(0)))
        continue;
      if (may_be_forgotten(context, said, unsaid)) continue;
      const auto in_words = [](Outcome outcome) {
        const bool failed = outcome == Outcome::superseded || outcome == Outcome::refused;
        return failed ? fmt::format("was {}, and so had failed", name(outcome)) : fmt::format("was {}", name(outcome));
      };
      const bool fails = before.outcome == Outcome::acknowledged && after.outcome != Outcome::unprotected;
      context.report[Promise::ack].add(
          {unsaid, "the crew",
           fmt::format("was told that request {} {}, and then that it {}", std::max(before.order, after.order),
                       in_words(before.outcome), fails ? "had failed" : in_words(after.outcome))});
    }
  }
}

}  // namespace corvane::checker
