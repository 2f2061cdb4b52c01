#include "patch_files/early_patch.hpp"

#include "control/table/edit.hpp"
#include "media/description.hpp"

namespace corvane::patch_files {
namespace {

using control::Edit;
using control::Span;
using control::Verb;

bool has_a_group_of(const show::Show& show, const media::Stream& foreign) {
  return std::ranges::any_of(
      show.streams, [&](const show::Stream& own) { return !own.removed && media::shares_a_group(foreign, own.media); });
}

/// `next` has the positions of `running`.
bool may_have_less_room(const show::Show& running, const show::Show& next) {
  const auto has_as_much = [](const show::Link& now, const show::Link& later) {
    return later.removed || (later.bits_per_second >= now.bits_per_second && later.buffer_bytes >= now.buffer_bytes);
  };
  const auto has_its_latency = [](const show::Node& now, const show::Node& later) {
    return later.own_latency.value == now.own_latency.value && later.skew_window == now.skew_window;
  };
  const auto has_its_format = [](const show::Stream& now, const show::Stream& later) {
    return later.media.format == now.media.format;
  };
  const auto all = [](const auto& now, const auto& later, auto holds) {
    return std::ranges::mismatch(now, later, holds).in1 == now.end();
  };
  return next.latency < running.latency || next.skew_window > running.skew_window ||
         next.links.size() > running.links.size() || !all(running.links, next.links, has_as_much) ||
         !all(running.nodes, next.nodes, has_its_latency) || !all(running.streams, next.streams, has_its_format);
}

/// Whether `early` leaves a receiver without a stream that it has in `live`.
bool takes_a_stream_away(const control::Patch& early, const Snapshot& live) {
  std::set<std::pair<std::string_view, std::string_view>> kept;
  for (const Edit& edit : early.edits) kept.emplace(edit.receiver, edit.stream);
  return std::ranges::any_of(live.routes, [&](const Edit& it) { return !kept.contains({it.receiver, it.stream}); });
}

/// Removes the routes of `live` from the outputs that `early` neither patches nor silences.
std::vector<Edit> removals_beside(const control::Patch& early, const Snapshot& live) {
  std::map<std::string, std::vector<bool>> left;
  for (const auto& [receiver, outputs] : live.outputs) left[receiver].resize(outputs.size());
  const auto mark = [&](const Edit& edit, bool is_left) {
    if (edit.verb != Verb::add && edit.verb != Verb::remove) return;
    std::vector<bool>& outputs = left[edit.receiver];
    const int end = std::min<int>(edit.output + edit.channels.value(), std::ssize(outputs));
    for (int each = edit.output; each < end; ++each) outputs[each] = is_left;
  };
  for (const Edit& route : live.routes) mark(route, true);
  for (const Edit& edit : early.edits) mark(edit, false);
  std::vector<Edit> removals;
  for (const auto& [receiver, outputs] : left) {
    for (const Span span : control::spans_of(outputs))
      removals.push_back({Verb::remove, receiver, span.first, {}, 0, span.count});
  }
  return removals;
}

/// Turns the saved patch into one for the running show.
class Translator {
 public:
  Translator(const show::Show& running, const RestoredShow& restored) : running_(running) {
    for (std::size_t each = 0; each < running.nodes.size(); ++each) {
      const show::Node& now = running.nodes[each];
      const show::Node& next = restored.next.nodes[each];
      if (now.removed || next.removed || now.first_display != next.first_display || now.displays != next.displays)
        continue;
      receivers_[next.name] = {now.name, std::vector<bool>(std::min(now.outputs, next.outputs), true)};
    }
    for (std::size_t each = 0; each < running.streams.size(); ++each) {
      const show::Stream& now = running.streams[each];
      const show::Stream& next = restored.next.streams[each];
      if (!now.removed && !next.removed && now.media.format.index() == next.media.format.index())
        streams_[next.name] = &now;
    }
    for (const show::Stream& saved : restored.file.streams) {
      if (saved.is_born_again) streams_.erase(saved.name);
    }
  }

  void add(const control::Patch& saved, control::Patch& early) {
    for (const Edit& edit : saved.edits) leave_out_what_is_lacking(edit);
    for (const Edit& edit : saved.edits) {
      if (edit.verb == Verb::remove_backup) continue;
      for (const Span span : parts_of(edit.receiver, {edit.output, edit.channels.value()})) {
        Edit& part = early.edits.emplace_back(edit);
        part.receiver = receivers_.at(edit.receiver).name;
        part.output = span.first;
        part.channels = span.count;
        if (edit.stream.empty()) continue;
        part.first_channel += span.first - edit.output;
        if (!edit.foreign) part.stream = streams_.at(edit.stream)->name;
      }
    }
    for (const control::OutputEdit& edit : saved.settings) {
      // Only the last patch lifts mutes.
      if (edit.setting == control::Setting::restore_ends) continue;
      for (const Span span : parts_of(edit.receiver, {edit.output, edit.channels.value()}))
        early.settings.push_back({receivers_.at(edit.receiver).name, span.first, span.count, edit.setting, edit.value});
    }
  }

 private:
  struct Receiver {
    std::string name;            ///< in the running show
    std::vector<bool> is_ready;  ///< for each output: it can play its saved sources before the apply
  };

  /// Zero if the running show cannot play that source.
  int channels_of(const Edit& edit) const {
    if (edit.foreign) return has_a_group_of(running_, *edit.foreign) ? 0 : UINT16_MAX;
    const auto found = streams_.find(edit.stream);
    return found == streams_.end() ? 0 : static_cast<int>(control::channels_of(found->second->media));
  }

  void leave_out_what_is_lacking(const Edit& edit) {
    const auto receiver = receivers_.find(edit.receiver);
    if (edit.stream.empty() || receiver == receivers_.end()) return;
    std::vector<bool>& is_ready = receiver->second.is_ready;
    const int channels = channels_of(edit);
    for (int each = 0; each < edit.channels.value() && edit.output + each < std::ssize(is_ready); ++each) {
      if (edit.first_channel + each >= channels) is_ready[edit.output + each] = false;
    }
  }

  /// Those of the outputs that are ready.
  std::vector<Span> parts_of(const std::string& receiver, Span outputs) const {
    std::vector<Span> parts;
    const auto found = receivers_.find(receiver);
    if (found == receivers_.end()) return parts;
    const std::vector<bool>& is_ready = found->second.is_ready;
    for (int output = outputs.first; output < std::min<int>(outputs.end(), std::ssize(is_ready)); ++output) {
      if (!is_ready[output]) continue;
      if (parts.empty() || parts.back().end() != output) parts.push_back({static_cast<media::OutputId>(output), 0});
      ++parts.back().count;
    }
    return parts;
  }

  const show::Show& running_;
  // Both are by the saved names.
  std::map<std::string, Receiver> receivers_;
  std::map<std::string, const show::Stream*> streams_;
};

}  // namespace

control::ApplyShow after(const std::optional<EarlyPatch>& early, control::ApplyShow edit) {
  edit.is_patched_first = early && early->frees_room;
  return edit;
}

std::optional<EarlyPatch> early_patch(const control::Patch& saved, const Snapshot& live, const show::Show& running,
                                      const RestoredShow& restored) {
  std::set<std::string_view> removed;
  for (std::size_t each = 0; each < running.streams.size(); ++each) {
    if (!running.streams[each].removed && restored.next.streams[each].removed)
      removed.insert(running.streams[each].name);
  }
  EarlyPatch early{{.together = true, .restores = true}};
  for (const auto& [receiver, outputs] : live.outputs)
    early.patch.edits.push_back(
        {.verb = Verb::remove_backup, .receiver = receiver, .channels = control::kAllOutputs.count});
  bool would_cut = false;
  for (const std::vector<Edit>* routes : {&live.routes, &live.outgoing}) {
    for (const Edit& route : *routes) {
      would_cut |= !route.foreign && removed.contains(route.stream);
      if (!route.foreign || !has_a_group_of(restored.next, *route.foreign)) continue;
      early.is_needed = true;
      if (route.verb == Verb::add)
        early.patch.edits.push_back({Verb::remove, route.receiver, route.output, {}, 0, route.channels});
    }
  }
  const bool has_less_room = may_have_less_room(running, restored.next);
  if (!would_cut && !early.is_needed && !has_less_room) return std::nullopt;
  Translator(running, restored).add(saved, early.patch);
  early.frees_room = has_less_room && takes_a_stream_away(early.patch, live);
  if (!would_cut && !early.is_needed && !early.frees_room) return std::nullopt;
  if (early.frees_room) early.clearing = removals_beside(early.patch, live);
  early.patch.scenes = live.scenes;
  return early;
}

}  // namespace corvane::patch_files
