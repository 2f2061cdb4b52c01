#include "checker/selected_sources.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/passage.hpp"
#include "checker/running_versions.hpp"

namespace corvane::checker {
namespace {

using Spell = Rack::Spell;

/// A receiver that runs has saved a failover, or has given it to its next routes, by then.
constexpr Duration kKeeping = 200ms;

bool same_sources(const CheckContext& context, const Spell& one, const Spell& other) {
  Feed feed = context.versions.original_of(one.feed);
  feed.delay_samples = other.feed.delay_samples;
  return feed.sounds_like(context.versions.original_of(other.feed));
}

/// Whether the apply can have touched the route: its outputs, its streams, or its node's whole table.
bool may_touch(const CheckContext& context, const Request& apply, NodeId receiver, const Feed& feed) {
  if (apply.version == 0) return false;
  const ShowChange change(context.versions, show_before(context, apply.version), apply.head.scene, receiver);
  const auto meets_it = [&](const Feed& it) { return intersects(it.outputs(), feed.outputs()); };
  const auto backups = change.backups_in_files(feed.first, feed.stream, feed.first + feed.shift);
  return change.outputs() < feed.end || feed.either_source([&](StreamId it) { return change.alters(it); }) ||
         std::ranges::any_of(change.added(), meets_it) || std::ranges::any_of(change.dropped(), meets_it) ||
         (backups && backups->first != backups->second);
}

/// By a revert, or by two changes that took a source away and brought it back too soon to be heard.
bool may_have_reverted(const CheckContext& context, NodeId receiver, const Feed& feed, Span time) {
  using evidence::Deed;
  std::size_t changes = 0;
  for (const Request& request : context.requests.all()) {
    if (!intersects(between(request.first_asked, request.closed), time) || request.was_refused()) continue;
    const Deed deed = request.head.deed;
    if (deed == Deed::keep || deed == Deed::reset) return true;
    if (request.is_apply() ? !may_touch(context, request, receiver, feed)
                           : request.is_acknowledged() && !request.settled.contains(receiver))
      continue;
    if (deed == Deed::withdraw || deed == Deed::apply_removing) return true;
    changes += deed == Deed::recall || deed == Deed::apply;
    if (deed != Deed::patch || !request.edits.contains(receiver)) continue;
    for (const evidence::Edited& edit : request.edits.at(receiver)) {
      // An edit for a whole route names one output, and that route may have been wider then.
      if (edit.channels != 0 && !intersects(Span{edit.output, edit.output + edit.channels}, feed.outputs())) continue;
      if (edit.verb == control::Verb::revert) return true;
      changes += edit.verb != control::Verb::delay;
    }
  }
  return changes > 1;
}

/// Whether the receiver may have had another copy of its table than its own latest.
bool may_have_other_table(const Rack& rack, Span time) {
  return intersects(rack.expected.behind(), time) || intersects(rack.serves_another_show, time) ||
         std::ranges::any_of(rack.expected.double_losses(), [&](TrueTime at) { return contains(time, at.ns); });
}

/// With no controller, a failover ends once the receiver and the backup's sender have been off together.
bool is_another_night(const CheckContext& context, NodeId receiver, const Spell& last, const Spell& next) {
  const bool is_from_disk = last.life != next.life || last.began_on_backup();
  const StreamId backup = next.feed.backup->stream;
  if (!controllers_of(context.show).empty() || !is_from_disk || next.life == 0 || media::is_foreign(backup))
    return false;
  const auto& lives = context.history.node(receiver).lives;
  const Span off = between(end_of(lives[next.life - 1]) - kKeeping, start_of(lives[next.life]) + kStartUp);
  return std::ranges::any_of(context.history.node(context.show.streams[backup].sender).off(),
                             [&](Span it) { return intersects(it, off) && end_of(it) < next.started; });
}

std::string fault_in(const CheckContext& context, const Rack& rack, const Spell& last, const Spell& next) {
  const NodeHistory& history = context.history.node(rack.node);
  const bool was_on_backup = last.on_backup_from != kForever;
  if (was_on_backup == next.began_on_backup() || !same_sources(context, last, next)) return {};
  const Duration keeping = can_stall(context.report.manifest) ? 10 * kKeeping : kKeeping;
  const TrueTime ended = std::min(last.stopped, end_of(history.lives[last.life]));
  const TrueTime since = was_on_backup ? last.on_backup_since : last.started;
  const Span time = between(since, next.started + 1ns);
  if (may_have_reverted(context, rack.node, context.versions.original_of(last.feed), time)) return {};
  if (was_on_backup && is_another_night(context, rack.node, last, next)) return {};
  const bool is_unsaved = ended < first_clear(history.frozen, since, keeping) || may_have_other_table(rack, time);
  if (excuse_if(context.report, "unsaved-failover", is_unsaved)) return {};
  return was_on_backup ? "left its backup source, though nobody had reverted it"
                       : "began on its backup source, though it had not failed over";
}

}  // namespace

void judge_selected_sources(CheckContext& context, const Rack& rack) {
  std::map<std::int64_t, const Spell*> latest;
  for (const Spell& spell : rack.spells) {
    const auto last = latest.find(spell.feed.first);
    const std::string fault =
        spell.feed.backup && last != latest.end() ? fault_in(context, rack, *last->second, spell) : "";
    if (!fault.empty()) {
      const std::string who = fmt::format("{} output {} ({})", context.name(rack.node), spell.feed.first + 1,
                                          context.show.name_of(spell.feed.stream));
      context.report[last->second->life == spell.life ? Promise::play : Promise::keep].add({spell.started, who, fault});
    }
    for (std::int64_t output = spell.feed.first; output < spell.feed.end; ++output)
      spell.feed.backup ? void(latest[output] = &spell) : void(latest.erase(output));
  }
}

}  // namespace corvane::checker
