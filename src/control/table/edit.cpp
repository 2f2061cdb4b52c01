#include "control/table/edit.hpp"

#include <algorithm>
#include <map>

#include "control/table/backup_edit.hpp"
#include "control/table/backup_fit.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

Span span_of(std::size_t first, std::size_t end) {
  return {static_cast<media::OutputId>(first), static_cast<std::uint16_t>(end - first)};
}

/// A route has one delay and one backup, so outputs that differ in those are in different routes.
bool continues(const Outputs& outputs, std::size_t index) {
  if (index == 0 || index >= outputs.size()) return false;
  const OutputState& before = outputs[index - 1];
  const OutputState& output = outputs[index];
  return output.continues() && output.stream() != 0 && output.stream() == before.stream() &&
         output.channel() == before.channel() + 1 && output.delay() == before.delay() &&
         output.backup() == before.backup() && output.on_backup() == before.on_backup() &&
         (output.backup() == 0 || output.backup_channel() == before.backup_channel() + 1);
}

Span route_at(const Outputs& outputs, std::size_t index) {
  std::size_t end = index + 1;
  while (continues(outputs, index)) --index;
  while (continues(outputs, end)) ++end;
  return span_of(index, end);
}

/// The outputs that `edit` acts on, if it can be carried out.
Result<Span> check(const proto::Edit& edit, const Table& table, const Outputs& outputs) {
  const proto::Route& route = edit.route();
  const proto::ShowPart& show = table.show();
  if (edit.verb() == proto::Edit::CLEAR || (is_backup_edit(edit) && route.count() == kAllOutputs.count))
    return span_of(0, outputs.size());
  const std::size_t end = std::size_t{route.output()} + std::max(route.count(), 1U);
  if (end > outputs.size()) return fail("{} has no output {}: it has {}", show.name(), end, outputs.size());
  const Span span = route.count() > 0 ? span_of(route.output(), end) : route_at(outputs, route.output());

  // A version of the show, which overrides locks, delays silent outputs too.
  const bool alters_a_route = edit.verb() == proto::Edit::SWAP || edit.verb() == proto::Edit::BACKUP ||
                              (edit.verb() == proto::Edit::DELAY && !edit.overrides_lock());
  for (int index = span.first; alters_a_route && index < span.end(); ++index) {
    if (outputs[index].stream() == 0) return fail("nothing feeds output {} of {}: add a route", index + 1, show.name());
  }
  Result<> fits = check_delay(static_cast<std::int32_t>(route.delay()));
  if (fits && !edit.has_cut_to() && names_stream(edit)) {
    const Source* source = table.source(route.stream());
    if (!source) return fail("its stream has been removed from the show");
    const auto channel = static_cast<std::uint16_t>(std::min(route.channel(), 0xffffU));
    fits = check_fit({span, 0, channel}, *source, show.name(),
                     span_of(show.first_display(), show.first_display() + show.displays()));
    if (const Source* backup = table.source(route.backup()); fits && backup)
      fits = fit_backup({span}, *source, *backup, route.backup_channel()).map([](std::uint16_t) {});
  }
  return fits.map([&] { return span; });
}

Result<> check_settings(const proto::Edit& edit, Span span, const Table& table, const Outputs& outputs) {
  for (int index = span.first; is_stopped_by_a_lock(edit) && index < span.end(); ++index) {
    if (is_locked(outputs[index]))
      return fail("output {} of {} is locked: unlock it first", index + 1, table.show().name());
    if (sets(edit, Setting::tone) && setting_of(outputs[index], Setting::mute) != 0)
      return refuse_tone_on_muted(table, index);
  }
  return {};
}

void run(const proto::Edit& edit, Span span, bool is_recall, Outputs& outputs) {
  const proto::Route& route = edit.route();
  const bool names_delay = edit.verb() == proto::Edit::DELAY || (!is_recall && !edit.overrides_lock());
  // An edit cannot name the locked side of a route, so it parts the two only by making them differ.
  const auto stays_joined = [&](int upper, int neighbour) {
    return !is_recall && !edit.overrides_lock() && continues(outputs, upper) && is_locked(outputs[neighbour]);
  };
  const bool joins_below = stays_joined(span.first, span.first - 1);
  const bool joins_above = stays_joined(span.end(), span.end());
  for (int index = span.first; index < span.end(); ++index) {
    OutputState& output = outputs[index];
    const bool is_fed = names_stream(edit);
    if (route.has_delay()) output.set_delayed_by(names_delay ? edit.tag() : edit.tag() & ~1U);
    if (route.has_delay()) output.set_delay(route.delay());
    if (edit.verb() == proto::Edit::DELAY) continue;
    output.set_patched_by(edit.tag());
    const std::uint32_t channel = route.channel() + index - span.first;
    if (!is_fed || route.backup() != 0 || output.stream() != route.stream() || output.channel() != channel)
      set_backup(output, route.backup(), route.backup_channel() + index - span.first);
    output.set_stream(!is_fed ? 0 : edit.has_cut_to() && channel >= edit.cut_to() ? kCut : route.stream());
    output.set_channel(is_fed ? channel : 0);
    output.set_continues(is_fed && (index > span.first || joins_below));
  }
  if (edit.verb() != proto::Edit::DELAY && span.end() < std::ssize(outputs))
    outputs[span.end()].set_continues(joins_above);
}

/// Gives the outputs whose new sources were cut what they had `before`. A rise of level was meant for the new source.
void undo_cut_patches(const Outputs& before, Outputs& outputs, EditResult& result) {
  for (std::size_t index = 0; index < before.size(); ++index) {
    OutputState& output = outputs[index];
    if (output.stream() != kCut) continue;
    const OutputState cut = std::exchange(output, before[index]);
    output.settings() = output.stream() == 0 ? cut.settings() : no_louder(cut.settings(), output.settings());
    output.set_unmuted_by(cut.unmuted_by());
    result.set[index] = result.sourced[index] = false;
    if (index + 1 < outputs.size() && !result.sourced[index + 1])
      outputs[index + 1].set_continues(before[index + 1].continues());
  }
}

bool is_cut(const proto::Edit& edit) { return edit.has_cut_to() || edit.route().backup() == kCut; }

/// The new backup of those outputs was cut. Each keeps the one that it had `before`, if that was for the same source.
void undo_cut_backup(const Outputs& before, Span span, Outputs& outputs) {
  for (int index = span.first; index < span.end(); ++index) {
    const OutputState& kept = same_source(before[index], outputs[index]) ? before[index] : kBlankOutput;
    set_backup(outputs[index], kept.backup(), kept.backup_channel());
  }
}

std::string describe_locked(const std::vector<Span>& spans) {
  constexpr std::size_t kMostTold = 8;
  std::string text;
  for (const Span span : std::span(spans).first(std::min(spans.size(), kMostTold))) {
    text += fmt::format("{}{}", text.empty() ? "the recall left out what is locked: output " : ", ", span.first + 1);
    if (span.count > 1) text += fmt::format("-{}", span.end());
  }
  return spans.size() > kMostTold ? text + " and more" : text;
}

}  // namespace

EditResult run_edits(const Edits& edits, const Table& table, Outputs& outputs) {
  EditResult result{std::vector<bool>(outputs.size()), std::vector<bool>(outputs.size())};
  BackupSelection selection(outputs);
  result.adjusted.resize(outputs.size());
  const bool is_recall = !edits.empty() && edits[0].verb() == proto::Edit::CLEAR;
  std::map<std::size_t, OutputState> spared;
  for (std::size_t index = 0; is_recall && !edits[0].overrides_lock() && index < outputs.size(); ++index) {
    if (is_locked(outputs[index])) spared[index] = outputs[index];
  }
  Outputs before_cuts = std::ranges::any_of(edits, is_cut) ? outputs : Outputs{};
  for (const proto::Edit& edit : edits) {
    const Result<Span> span = check(edit, table, outputs).and_then([&](Span its) {
      const Result<> allowed = is_recall ? Result<>() : check_settings(edit, its, table, outputs);
      if (!allowed && result.trouble.empty())
        result.met_a_lock = std::ranges::any_of(std::span(outputs).subspan(its.first, its.count), is_locked);
      return allowed.map([&] { return its; });
    });
    if (result.trouble.empty() && (!span || (is_cut(edit) && !is_backup_edit(edit))))
      result.trouble = span ? "an edit of the show took away some of what it was to play or set" : span.error().message;
    if (!span) continue;
    if (is_backup_edit(edit)) {
      const Result<> done = run_backup_edit(edit, *span, table, outputs, result.set);
      if (!done && result.trouble.empty()) result.trouble = done.error().message;
      if (edit.verb() == proto::Edit::REVERT) selection.revert(*span);
      result.backup_edits.emplace_back(edit.verb(), *span);
      continue;
    }
    if (edit.verb() == proto::Edit::SET) {
      for (int index = span->first; index < span->end(); ++index) {
        put_setting(outputs[index], static_cast<Setting>(edit.setting()), edit.value());
        result.adjusted[index] |= 1U << edit.setting();
      }
      continue;
    }
    run(edit, *span, is_recall, outputs);
    if (edit.route().backup() == kCut) undo_cut_backup(before_cuts, *span, outputs);
    // A silent output keeps a delay for its next route.
    for (int index = span->first; index < span->end() && !before_cuts.empty(); ++index) {
      if (edit.verb() == proto::Edit::DELAY && before_cuts[index].stream() == 0)
        run(edit, span_of(index, index + 1), is_recall, before_cuts);
    }
    std::fill_n(result.set.begin() + span->first, span->count, true);
    if (edit.verb() != proto::Edit::DELAY) std::fill_n(result.sourced.begin() + span->first, span->count, true);
  }
  undo_cut_patches(before_cuts, outputs, result);
  selection.restore(outputs, result.sourced);
  std::vector<bool> left_out(outputs.size());
  for (auto& [index, output] : spared) {
    left_out[index] = differs(outputs[index], output);
    outputs[index] = output;
    result.set[index] = result.sourced[index] = false;
  }
  result.left_out = describe_locked(spans_of(left_out));
  return result;
}

bool differs(const OutputState& one, const OutputState& other) {
  return !same_source(one, other) || !same_backup(one, other) || (one.stream() != 0 && one.delay() != other.delay());
}

Result<> refuse_tone_on_muted(const Table& table, std::size_t output) {
  return fail("output {} of {} is muted: unmute it first", output + 1, table.show().name());
}

void silence(OutputState& output) {
  if (output.stream() != 0) output.set_patched_by(0);
  output.set_stream(0);
  output.set_channel(0);
  output.set_continues(false);
  set_backup(output);
}

proto::Route make_route(Span outputs, StreamKey stream, std::uint32_t channel) {
  proto::Route route;
  route.set_output(outputs.first);
  route.set_count(outputs.count);
  route.set_stream(stream);
  route.set_channel(channel);
  return route;
}

proto::Edit make_edit(proto::Edit::Verb verb, const proto::Route& route) {
  proto::Edit edit;
  edit.set_verb(verb);
  *edit.mutable_route() = route;
  return edit;
}

std::vector<Span> route_spans(const Outputs& outputs) {
  std::vector<Span> spans;
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    if (outputs[index].stream() != 0 && !continues(outputs, index)) spans.push_back(route_at(outputs, index));
  }
  return spans;
}

bool lists_any(const proto::Receipt& receipt, const std::vector<bool>& marked) {
  for (const proto::OutputRange& range : receipt.outputs()) {
    const std::size_t end = std::min(std::size_t{range.first()} + range.count(), marked.size());
    for (std::size_t index = range.first(); index < end; ++index) {
      if (marked[index]) return true;
    }
  }
  return false;
}

std::vector<Span> spans_of(const std::vector<bool>& marked) {
  std::vector<Span> spans;
  for (std::size_t index = 0; index < marked.size(); ++index) {
    if (!marked[index]) continue;
    if (index == 0 || !marked[index - 1]) spans.push_back(span_of(index, index));
    ++spans.back().count;
  }
  return spans;
}

google::protobuf::RepeatedPtrField<proto::OutputRange> ranges_of(const std::vector<bool>& marked) {
  google::protobuf::RepeatedPtrField<proto::OutputRange> ranges;
  for (const Span span : spans_of(marked)) {
    proto::OutputRange& range = *ranges.Add();
    range.set_first(span.first);
    range.set_count(span.count);
  }
  return ranges;
}

void list_outputs(proto::Receipt& receipt, const std::vector<bool>& marked) {
  *receipt.mutable_outputs() = ranges_of(marked);
}

}  // namespace corvane::control
