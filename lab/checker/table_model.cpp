#include "checker/table_model.hpp"

#include <algorithm>

namespace corvane::checker {

using control::Verb;

/// A restore unmutes an output only if nobody has muted it since the restore began, not even another restore.
void TableModel::Output::set(control::Setting setting, std::int32_t value) {
  using enum control::Setting;
  if (setting < tone) settings[setting] = static_cast<std::int16_t>(value);
  if (setting == restore_begins || (setting == restore_mutes && settings[mute] == 0)) last_restore = value;
  if (setting == restore_mutes) settings[mute] = 1;
  if (setting == mute) last_restore = 0;
  if (setting == restore_ends && last_restore == value) settings[mute] = 0;
}

Span TableModel::route_at(const Outputs& outputs, std::int64_t output) {
  const auto is_joined = [&](std::int64_t upper) {
    if (upper == 0 || upper == std::ssize(outputs)) return false;
    const Output& below = outputs[upper - 1];
    const Output& above = outputs[upper];
    return above.continues && above.stream && above.stream == below.stream && above.channel == below.channel + 1 &&
           above.delay_samples == below.delay_samples && above.backup == below.backup;
  };
  std::int64_t end = output + 1;
  while (is_joined(output)) --output;
  while (is_joined(end)) ++end;
  return {output, end};
}

AllowedRoutes TableModel::routes_of(const Outputs& outputs) {
  AllowedRoutes routes;
  for (std::int64_t output = 0; output < std::ssize(outputs);) {
    const std::int64_t end = route_at(outputs, output).upper();
    if (const Output& first = outputs[output]; first.stream) {
      routes.feeds.insert({output, end, *first.stream, first.channel - output, first.delay_samples, first.backup});
      routes.silent -= Span{output, end};
    }
    output = end;
  }
  return routes;
}

void TableModel::patch(const Edit& edit, Span span, bool is_recall, const Request* request, Outputs& outputs) {
  const auto first = outputs.begin() + span.lower();
  const auto end = outputs.begin() + span.upper();
  const bool has_stream = edit.verb == Verb::add || edit.verb == Verb::swap;
  const bool keeps_joins = !is_recall && !edit.overrides_lock;
  const bool joins_below =
      keeps_joins && route_at(outputs, span.lower()).lower() < span.lower() && (first - 1)->is_locked();
  const bool joins_above =
      keeps_joins && route_at(outputs, span.upper() - 1).upper() > span.upper() && end->is_locked();
  for (auto output = first; output != end; ++output) {
    if (edit.delay_samples != kOwnDelay)
      std::tie(output->delay_samples, output->delayed_by) = std::pair(edit.delay_samples, request);
    if (edit.delay_samples != kOwnDelay)
      output->has_named_delay = request && (edit.verb == Verb::delay || (!is_recall && !edit.overrides_lock));
    if (edit.verb == Verb::delay) continue;
    if (!has_stream || edit.backup || output->stream != edit.stream ||
        output->channel != edit.channel + (output - first))
      std::tie(output->backup, output->backed_up_by) = std::pair(edit.backup, request);
    output->stream = has_stream ? std::optional(edit.stream) : std::nullopt;
    output->channel = edit.channel + (output - first);
    output->continues = output != first || joins_below;
    output->patched_by = request;
  }
  if (edit.verb != Verb::delay && end != outputs.end()) end->continues = joins_above;
}

void TableModel::copy_delays_of_silent(const Outputs& outputs, Span span, Outputs& uncut) const {
  uncut.resize(outputs.size(), {.delay_samples = default_delay_});
  for (std::int64_t output = span.lower(); output < span.upper(); ++output) {
    if (uncut[output].stream) continue;
    uncut[output].delay_samples = outputs[output].delay_samples;
    uncut[output].delayed_by = outputs[output].delayed_by;
    uncut[output].has_named_delay = outputs[output].has_named_delay;
  }
}

/// An output whose new source has been cut keeps its old one, and that gets no rise of level from the same change.
void TableModel::undo_cuts(const Spans& cut, const Spans& sourced, Outputs uncut, Outputs& outputs) const {
  using enum control::Setting;
  if (!cut.empty()) uncut.resize(outputs.size(), {.delay_samples = default_delay_});
  for (const Span span : cut) {
    for (std::int64_t output = span.lower(); output < span.upper(); ++output) {
      const Output asked = std::exchange(outputs[output], uncut[output]);
      control::OutputSettings& settings = outputs[output].settings = asked.settings;
      outputs[output].last_restore = asked.last_restore;
      if (!uncut[output].stream) continue;
      settings[mute] = std::max(settings[mute], uncut[output].settings[mute]);
      settings[gain] = std::min(settings[gain], uncut[output].settings[gain]);
    }
    if (span.upper() < std::ssize(outputs) && !boost::icl::contains(sourced, span.upper()))
      outputs[span.upper()].continues = uncut[span.upper()].continues;
  }
}

/// Returns the outputs that were set. An edit that finds no route to alter, or is too wide for its stream, does
/// nothing.
Spans TableModel::run(const std::vector<Edit>& edits, Outputs& outputs, const Request* request) const {
  Spans touched;
  Spans cut;
  const auto is_locked = std::mem_fn(&Output::is_locked);
  const bool is_recall =
      !edits.empty() && edits.front().verb == Verb::remove && edits.front().count == length(kEveryOutput);
  const bool spares_locks = is_recall && !edits.front().overrides_lock && std::ranges::any_of(outputs, is_locked);
  const Outputs before = spares_locks ? outputs : Outputs{};
  const bool has_cuts = std::ranges::any_of(edits, [](const Edit& it) { return it.is_cut || it.has_lost_backup; });
  Outputs uncut = has_cuts ? outputs : Outputs{};
  Spans sourced;
  for (const Edit& edit : edits) {
    if (edit.verb >= Verb::backup) {
      touched += run_backup_edit(&edit == edits.data() ? edit : edit.following(*std::prev(&edit)), request, outputs);
      continue;
    }
    const bool clears_all = edit.count == length(kEveryOutput);
    const std::int64_t needed = std::min(edit.output + std::max<std::int64_t>(edit.count, 1), most_outputs_);
    if (!clears_all && needed > std::ssize(outputs)) outputs.resize(needed, {.delay_samples = default_delay_});
    if (clears_all) touched += kEveryOutput;
    if (edit.output >= std::ssize(outputs)) continue;
    const Span span =
        edit.count == 0 ? route_at(outputs, edit.output) : Span{edit.output, std::min(needed, std::ssize(outputs))};
    const auto first = outputs.begin() + span.lower();
    const auto end = outputs.begin() + span.upper();
    if (!is_recall && edit.is_stopped_by_a_lock() && std::any_of(first, end, is_locked)) continue;
    if (edit.setting) {
      for (Output& output : std::span(first, end)) output.set(*edit.setting, edit.value);
      continue;
    }
    const bool has_stream = edit.verb == Verb::add || edit.verb == Verb::swap;
    const bool needs_a_route = edit.verb == Verb::swap || (edit.verb == Verb::delay && !edit.overrides_lock);
    if (needs_a_route && !std::all_of(first, end, [](const Output& it) { return it.stream.has_value(); })) continue;
    if (has_stream && !edit.is_cut && edit.channel + length(span) > edit.width) continue;

    touched += span;
    patch(edit, span, is_recall, request, outputs);
    if (edit.has_lost_backup) undo_cut_backup(uncut, span, outputs);
    if (edit.verb == Verb::delay && has_cuts) copy_delays_of_silent(outputs, span, uncut);
    if (edit.verb == Verb::delay) continue;
    sourced += span;
    cut -= span;
    if (edit.is_cut) cut += span & Span{span.lower() + edit.width - edit.channel, kForever};
  }
  undo_cuts(cut, sourced, std::move(uncut), outputs);
  touched -= cut;
  for (std::int64_t output = 0; output < std::ssize(before); ++output) {
    if (!is_locked(before[output])) continue;
    outputs[output] = before[output];
    touched -= output;
  }
  return touched;
}

TableModel::Outputs TableModel::outputs_at(std::size_t position) const {
  Outputs outputs = base_;
  for (std::size_t each = 0; each < position; ++each) run(made_[each].edits, outputs, made_[each].request);
  return outputs;
}

std::set<const Request*> TableModel::causes_of_difference(const TableModel& other, std::int64_t output) const {
  const auto output_of = [output](const TableModel& model) {
    const Outputs outputs = model.outputs_at(model.made_.size());
    return output < std::ssize(outputs) ? outputs[output] : Output{};
  };
  const Output own = output_of(*this);
  const Output theirs = output_of(other);
  std::set<const Request*> causes;
  if (own.stream != theirs.stream || (own.stream && own.channel != theirs.channel)) causes.insert(own.patched_by);
  if (own.stream && own.delay_samples != theirs.delay_samples) causes.insert(own.delayed_by);
  if (own.stream && own.backup && own.backup != theirs.backup) causes.insert(own.backed_up_by);
  causes.erase(nullptr);
  return causes;
}

AllowedRoutes TableModel::routes() const { return routes_of(outputs_at(made_.size())); }

SettingsByOutput TableModel::settings() const {
  SettingsByOutput settings;
  for (std::int64_t index = 0; const Output& output : outputs_at(made_.size())) {
    if (output.settings != control::OutputSettings{}) settings[index] = output.settings;
    ++index;
  }
  return settings;
}

void TableModel::run_cues(const std::function<bool(const Change&)>& is_meant, Outputs& outputs) const {
  std::multimap<std::optional<std::int64_t>, const Change*> cues;
  for (const Change& cue : armed_) {
    if (is_meant(cue)) cues.emplace(cue.cue, &cue);
  }
  for (const auto& [sample, cue] : cues) run(cue->edits, outputs);
}

AllowedRoutes TableModel::routes_at(std::optional<std::int64_t> sample) const {
  Outputs outputs = outputs_at(made_.size());
  run_cues([&](const Change& cue) { return cue.cue <= sample; }, outputs);
  return routes_of(outputs);
}

std::size_t TableModel::position(const std::function<bool(const Change&)>& come_later) const {
  std::size_t position = made_.size();
  while (position > 0 && made_[position - 1].is_revocable && come_later(made_[position - 1])) --position;
  return position;
}

void TableModel::make(Change change, std::size_t position) {
  made_.insert(made_.begin() + static_cast<std::ptrdiff_t>(position), std::move(change));
}

void TableModel::disarm(evidence::NameKey key) {
  std::erase_if(armed_, [&](const Change& it) { return it.key == key; });
}

void TableModel::withdraw(evidence::NameKey key) {
  for (std::vector<Change>* changes : {&armed_, &made_})
    std::erase_if(*changes, [&](const Change& it) { return it.key == key && it.is_revocable; });
}

void TableModel::make_final(evidence::NameKey key) {
  for (Change& change : made_) change.is_revocable &= change.key != key;
}

std::vector<TableModel::Effect> TableModel::settle() {
  std::vector<Effect> effects;
  Outputs outputs = base_;
  const auto open = std::ranges::find(made_, true, &Change::is_revocable);
  for (auto change = made_.begin(); change != made_.end(); ++change) {
    const Spans touched = run(change->edits, outputs, change->request);
    effects.push_back({change->key, touched, routes_of(outputs)});
    if (change < open) base_ = outputs;
  }
  made_.erase(made_.begin(), open);
  return effects;
}

// ---- Scenes

Feeds TableModel::live_patch(std::size_t position) const {
  Outputs outputs = outputs_at(position);
  run_cues([](const Change& cue) { return !cue.is_revocable; }, outputs);
  return routes_of(outputs).feeds;
}

Spans TableModel::about_to_be_set() const {
  Spans touched;
  Outputs outputs = outputs_at(made_.size());
  for (const Change& cue : armed_) {
    if (!cue.is_revocable) touched += run(cue.edits, outputs);
  }
  return touched;
}

Feeds TableModel::given_patch(const std::vector<Edit>& edits) {
  Outputs outputs;
  TableModel(kOwnDelay).run(edits, outputs);
  return routes_of(outputs).feeds;
}

// ---- Versions of the show

void TableModel::take_show(evidence::VersionId version, const ShowChange& change, std::size_t position,
                           const IsLater& is_later, const Spans& keeping) {
  const std::int64_t earlier_outputs = most_outputs_;
  std::vector<Outputs> results;
  for (std::size_t made = 1; made <= position; ++made) cut_outputs(change, results.emplace_back(outputs_at(made)));
  cut_to_fit(change);
  cut_backups(change);
  for (std::size_t each = 0; each < position; ++each) keep_result(each, results[each]);
  // The outputs that it had before get a new default by the version's edits, and new ones begin with it.
  const std::int32_t earlier_default = std::exchange(default_delay_, change.default_delay());
  const std::int64_t kept = earlier_outputs == kEveryOutput.upper() ? 0 : std::min(earlier_outputs, most_outputs_);
  if (earlier_default != default_delay_ && kept > std::ssize(base_))
    base_.resize(kept, {.delay_samples = earlier_default});
  make({.key = version, .edits = edits_of_file(change, outputs_at(position), is_later, keeping)}, position);
}

/// A change that was made before a version stands, though the version removes the route that it altered.
void TableModel::keep_result(std::size_t change, const Outputs& result) {
  Outputs outputs = outputs_at(change + 1);
  outputs.resize(std::max(outputs.size(), result.size()), {.delay_samples = default_delay_});
  const auto add = [&](Edit edit) {
    edit.overrides_lock = true;
    run({made_[change].edits.emplace_back(edit)}, outputs);
  };
  const auto sources_of = [](Outputs whole) {
    for (Output& output : whole) output = {output.stream, output.channel, 0, output.continues};
    return routes_of(whole);
  };
  const AllowedRoutes found = sources_of(outputs);
  const AllowedRoutes wanted = sources_of(result);
  for (const Span span : wanted.silent - found.silent) add(Edit::removing(span));
  for (Feed feed : wanted.feeds) {
    if (contains(found.allowing(feed), feed.outputs())) continue;
    feed.delay_samples = kOwnDelay;
    add(Edit::adding(feed));
  }
  for (std::int64_t output = 0; output < std::ssize(result); ++output) {
    const Output& its = result[output];
    if (outputs[output].delay_samples != its.delay_samples || (its.has_named_delay && !outputs[output].has_named_delay))
      add({.verb = Verb::delay, .output = output, .count = 1, .delay_samples = its.delay_samples});
    if (its.stream && outputs[output].backup != its.backup) add(Edit::backing_up(output, its.backup));
  }
}

void TableModel::cut_outputs(const ShowChange& change, Outputs& outputs) {
  if (std::ssize(outputs) > change.outputs()) outputs.resize(change.outputs());
  for (std::int64_t end = 1; Output & output : outputs) {
    if (output.stream && output.channel >= change.channels_left(*output.stream)) output.cut();
    change.cut_backup(output.backup, end++);
  }
}

void TableModel::cut_to_fit(const ShowChange& change) {
  most_outputs_ = change.outputs();
  cut_outputs(change, base_);
  for (Change& each : made_) std::erase_if(each.edits, [&](const Edit& it) { return it.output >= most_outputs_; });
  for (std::vector<Change>* changes : {&armed_, &made_}) {
    for (Change& each : *changes) {
      for (Edit& edit : each.edits) {
        const bool has_its_output = edit.output < most_outputs_;
        if (has_its_output && edit.count != length(kEveryOutput) && edit.count != control::kAllOutputs.count)
          edit.count = std::min(edit.count, most_outputs_ - edit.output);
        if (edit.verb == Verb::remove || edit.verb == Verb::delay) continue;
        const std::int64_t left = has_its_output ? change.channels_left(edit.stream) : 0;
        if (!edit.is_cut) edit.uncut_width = edit.width;
        edit.is_cut |= left < edit.width;
        edit.width = edit.is_cut ? std::min(edit.width, left) : left;
      }
    }
  }
  for (auto& [scene, share] : scenes_) {
    Share rest{.saved_by = share->saved_by};
    for (const Feed& feed : share->feeds) {
      Feed backed_up = feed;
      Feed others = feed;
      backed_up.end = others.first = change.end_of_backup(feed.backup, feed.outputs());
      for (const Feed& each : {backed_up, others}) {
        if (const Feed part = change.part_that_fits(each); part.first < part.end) rest.feeds.insert(part);
      }
    }
    if (rest.feeds != share->feeds) share = std::make_shared<Share>(std::move(rest));
  }
}

std::vector<TableModel::Edit> TableModel::edits_of_file(const ShowChange& change, Outputs outputs,
                                                        const IsLater& is_later, const Spans& keeping) const {
  std::vector<Edit> edits;
  const Outputs before = outputs;
  const auto add = [&](const Edit& edit) {
    edits.emplace_back(edit).overrides_lock = true;
    run({edits.back()}, outputs);
  };
  const auto where_it_plays = [&](const Feed& feed) {
    Spans playing;
    for (std::int64_t output = feed.first; output < std::min(feed.end, std::ssize(outputs)); ++output) {
      if (outputs[output].stream == feed.stream && outputs[output].channel == output + feed.shift) playing += output;
    }
    return playing;
  };
  const auto is_kept = [&](std::int64_t output) {
    return boost::icl::contains(keeping, output) && output < std::ssize(before) && before[output].stream;
  };
  Spans later;
  for (std::int64_t output = 0; output < std::ssize(outputs); ++output) {
    if (is_kept(output) || (outputs[output].patched_by &&
                            is_later(*outputs[output].patched_by, control::OutputsGivenWay::What::source, output)))
      later += output;
  }
  // Where both files have one source, the output keeps whatever it plays. So does a route that has only a new delay.
  Spans left = later;
  for (const Feed& old : change.dropped()) {
    for (const Feed& next : change.added()) {
      if (old.stream != next.stream || old.shift != next.shift || change.channels_left(old.stream) == 0) continue;
      const Spans shared = Spans(old.outputs()) & next.outputs();
      left += old.outputs() == next.outputs() ? shared : shared - where_it_plays(old);
    }
  }
  for (const Feed& feed : change.dropped()) {
    for (const Span span : where_it_plays(feed) - left) add(Edit::removing(span));
  }
  const AllowedRoutes added =
      AllowedRoutes{Feeds(change.added().begin(), change.added().end())}.within(Spans(kEveryOutput) - left);
  for (Feed feed : added.feeds) {
    feed.delay_samples = kOwnDelay;
    if (!contains(where_it_plays(feed), feed.outputs())) add(Edit::adding(feed));
  }
  for (std::int64_t output = 0; output < std::ssize(outputs); ++output) {
    const Output& own = outputs[output];
    if (is_kept(output) || (own.delayed_by && is_later(*own.delayed_by, control::OutputsGivenWay::What::delay, output)))
      continue;
    const bool was_playing = output < std::ssize(before) && before[output].stream;
    const std::int32_t delay = change.delay_for(output, own.delay_samples, was_playing && own.has_named_delay,
                                                !was_playing && !own.delayed_by);
    if (delay != own.delay_samples) add({.verb = Verb::delay, .output = output, .count = 1, .delay_samples = delay});
  }
  std::ranges::remove_copy_if(backups_of_file(change, before, outputs), std::back_inserter(edits), is_kept,
                              &Edit::output);
  return edits;
}

}  // namespace corvane::checker
