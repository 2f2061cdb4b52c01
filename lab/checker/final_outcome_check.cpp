#include "checker/final_outcome_check.hpp"

#include <algorithm>
#include <set>

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/passage.hpp"
#include "checker/places.hpp"
#include "checker/turns.hpp"

namespace corvane::checker {
namespace {

using control::Outcome;
using evidence::Deed;

bool changes_outputs(const Request& request) {
  return request.head.deed == Deed::patch || request.head.deed == Deed::recall;
}

/// The outputs that `edit` may change, if the receiver's routes are among `routes`.
Spans outputs_of(const evidence::Edited& edit, const AllowedRoutes& routes) {
  Spans outputs(Span{edit.output, edit.output + std::max<int>(edit.channels, 1)});
  for (const Feed& feed : routes.feeds) {
    if (edit.channels == 0 && feed.feeds(edit.output)) outputs += feed.outputs();
  }
  return outputs;
}

/// The same for a patch or a recall.
Spans outputs_of(const Request& request, NodeId receiver, const AllowedRoutes& routes) {
  if (request.head.deed == Deed::recall) return Spans(kEveryOutput);
  Spans outputs;
  if (!request.edits.contains(receiver)) return outputs;
  for (const evidence::Edited& edit : request.edits.at(receiver)) outputs += outputs_of(edit, routes);
  return outputs;
}

/// The setting that an edit may change, and the value that it gives. A restore's steps are mutes and unmutes.
std::pair<control::Setting, std::int32_t> effect_of(const evidence::Adjusted& edit) {
  using enum control::Setting;
  if (edit.setting == restore_mutes || edit.setting == restore_ends) return {mute, edit.setting == restore_mutes};
  return {edit.setting, edit.setting == restore_begins ? 0 : edit.value};
}

/// Only another value undoes a setting, but any tone ends the one before. A restore leaves a later mute as it is.
bool can_undo(const evidence::Adjusted& later, const evidence::Adjusted& earlier) {
  const auto [setting, value] = effect_of(later);
  return setting == effect_of(earlier).first && earlier.setting != control::Setting::restore_ends &&
         (setting == control::Setting::tone || value != effect_of(earlier).second);
}

bool undoes_a_setting(const Request& one, const Request& other, NodeId receiver) {
  if (!one.settings.contains(receiver) || !other.settings.contains(receiver)) return false;
  return std::ranges::any_of(one.settings.at(receiver), [&](const evidence::Adjusted& edit) {
    return std::ranges::any_of(other.settings.at(receiver), [&](const evidence::Adjusted& it) {
      return can_undo(edit, it) && intersects(checker::outputs_of(it), checker::outputs_of(edit));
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
  if (!request.settings.contains(rack.node) || request.restores) return false;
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

/// A backup needs a route on each of its outputs, of another stream, and a channel for each.
bool may_not_fit_as_backup(const CheckContext& context, const evidence::Edited& edit, const AllowedRoutes& routes) {
  const bool means_all = edit.channels == control::kAllOutputs.count;
  const AllowedRoutes found = routes.within(outputs_of(edit, routes));
  if (means_all ? std::ranges::none_of(found.feeds, [&](const Feed& it) { return found.is_certain(it); })
                : !found.silent.empty())
    return true;
  const std::optional<int> width = context.versions.channels_of(edit.stream);
  return std::ranges::any_of(found.feeds, [&](const Feed& feed) {
    const Feed& first = *found.feeds.begin();
    const std::int64_t shift =
        edit.first_channel == control::kSameChannels ? feed.shift : edit.first_channel - first.first;
    return context.versions.original_of(feed.stream) == context.versions.original_of(edit.stream) ||
           (means_all && feed.stream != first.stream) || !width || feed.end + shift > *width;
  });
}

/// An edit that is not armed is refused if it does not fit, so only one for a whole route can be superseded for that.
bool may_not_fit(const CheckContext& context, const Request& request, const evidence::Edited& edit,
                 const AllowedRoutes& routes) {
  using enum control::Verb;
  const bool is_armed = request.reply.stamp || request.head.ahead;
  if (edit.verb == revert) return false;
  if (edit.verb == backup && request.reply.stamp) return may_not_fit_as_backup(context, edit, routes);
  const auto is_too_wide = [&](const Feed& it) {
    const int width = context.versions.channels_of(edit.stream).value_or(0);
    return it.feeds(edit.output) && width > 0 && edit.first_channel + it.end - it.first > width;
  };
  if (edit.verb == swap && is_armed && edit.channels == 0 && std::ranges::any_of(routes.feeds, is_too_wide))
    return true;
  const bool needs_a_route = edit.channels == 0 || (is_armed && (edit.verb == swap || edit.verb == delay));
  return needs_a_route && intersects(routes.silent, outputs_of(edit, {}));
}

/// A revert is undone if the first source is still missing.
bool failed_over_again(const Rack& rack, const evidence::Edited& edit, Span wait) {
  return edit.verb == control::Verb::revert && std::ranges::any_of(rack.spells, [&](const Rack::Spell& it) {
           return !it.began_on_backup() && contains(wait, it.on_backup_since.ns) &&
                  intersects(outputs_of(edit, {}), it.feed.outputs());
         });
}

bool was_overtaken(const CheckContext& context, const Rack& rack, const Request& request, const AllowedRoutes& routes) {
  const Spans outputs = outputs_of(request, rack.node, routes);
  return std::ranges::any_of(context.requests.all(), [&](const Request& other) {
    if (&other == &request || other.accepted > request.closed || other.closed < request.accepted) return false;
    if (other.reply.order == 0) return false;
    if (request.head.ahead && request.head.deed == Deed::patch && locks_any(other, rack.node, outputs)) return true;
    if (other.is_apply()) return true;
    if (other.head.deed == Deed::withdraw) return other.head.scene == request.head.request;
    if (!changes_outputs(other)) return other.head.scene == request.head.scene;
    return (intersects(outputs_of(other, rack.node, routes), outputs) || undoes_a_setting(other, request, rack.node)) &&
           !comes_before(context, rack.node, other, request);
  });
}

bool has_cause(const CheckContext& context, const Rack& rack, const Request& request) {
  const Span wait = between(request.accepted, request.closed + 1ns);
  const AllowedRoutes routes = rack.expected.during(request.accepted - 1ns, request.closed);
  const auto any_edit = [&](auto test) {
    return request.edits.contains(rack.node) && std::ranges::any_of(request.edits.at(rack.node), test);
  };
  Report& report = context.report;
  return was_overtaken(context, rack, request, routes) ||
         excuse_if(report, "misfit-edit",
                   any_edit([&](auto& it) { return may_not_fit(context, request, it, routes); })) ||
         excuse_if(report, "failed-over-again",
                   any_edit([&](auto& it) { return failed_over_again(rack, it, wait); })) ||
         excuse_if(report, "expired-tone", may_have_run_out(context, rack, request)) ||
         excuse_if(report, "superseded-after-loss",
                   request.is_retry() || lost_a_copy(context, rack.node, wait) ||
                       may_have_changed_leader(context, rack.node, wait));
}

/// A superseded request may have had its turn, but not once a later one has been acknowledged there.
void judge_late_turn(CheckContext& context, NodeId receiver, const Request& request) {
  for (const auto& each : context.table_steps[receiver]) {
    const TrueTime at = each.first;
    const control::TableChange& step = each.second;
    if (step.key != request.head.request || step.cause != control::TableCause::took || !step.done ||
        at <= request.closed)
      continue;
    const auto meanwhile = [&](TrueTime loss) { return request.first_asked < loss && loss < at; };
    const auto is_later = [&](const Request& it) {
      return changes_outputs(it) && it.first_asked > request.accepted && it.is_acknowledged() && it.closed < at &&
             it.settled.contains(receiver);
    };
    if (std::ranges::any_of(store_losses(context), meanwhile) ||
        std::ranges::none_of(context.requests.all(), is_later) || cables_of(context, receiver, at) != receiver)
      continue;
    context.report[Promise::ack].add(
        {at, context.name(receiver), fmt::format("took request {} after it had been superseded", request.reply.order)});
  }
}

/// The receivers that had a receipt of the request by `said`. Empty for an apply, whose outcome any keeper may hold.
std::set<NodeId> receivers_of(const CheckContext& context, evidence::NameKey request, TrueTime said) {
  std::set<NodeId> receivers;
  for (const Request& it : context.requests.all()) {
    if (it.head.request != request || it.is_apply() || it.accepted > said) continue;
    for (const auto& [receiver, settled] : it.settled) receivers.insert({receiver, cables_of(context, receiver, said)});
  }
  return receivers;
}

}  // namespace

bool may_be_forgotten(const CheckContext& context, evidence::NameKey request, TrueTime said, TrueTime unsaid) {
  const auto meanwhile = [&](TrueTime loss) { return said <= loss && loss <= unsaid; };
  if (std::ranges::none_of(store_losses(context), meanwhile)) return false;
  const std::set<NodeId> receivers = receivers_of(context, request, said);
  for (NodeId node = 0; node < context.node_count(); ++node) {
    if (receivers.empty() ? !context.is_device(node) && !context.is_grandmaster(node) : !receivers.contains(node))
      continue;
    if (std::ranges::any_of(context.history.node(node).lost_disks, meanwhile)) return true;
    // A disk that was lost earlier counts until it has been rewritten.
    if (context.double_losses.contains(node) && std::ranges::any_of(context.double_losses.at(node), meanwhile))
      return true;
  }
  return false;
}

void judge_supersessions(CheckContext& context, const Rack& rack) {
  for (const Request& request : context.requests.all()) {
    const auto settled = request.settled.find(rack.node);
    if (settled == request.settled.end() || settled->second.outcome != Outcome::superseded) continue;
    judge_late_turn(context, rack.node, request);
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
      if (excuse_if(context.report, "forgotten-outcome", may_be_forgotten(context, id, said, unsaid))) continue;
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
