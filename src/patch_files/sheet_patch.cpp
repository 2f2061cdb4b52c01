#include "patch_files/sheet_patch.hpp"

#include <set>
#include <span>

#include "control/plant.hpp"
#include "media/description.hpp"
#include "show/labels.hpp"
#include "show/names.hpp"

namespace corvane::patch_files {
namespace {

using control::Edit;
using control::Label;
using control::Verb;

template <class Thing>
std::map<std::string_view, const Thing*> by_name(const std::vector<Thing>& things) {
  std::map<std::string_view, const Thing*> named;
  for (const Thing& thing : things) {
    if (!thing.removed) named[thing.name] = &thing;
  }
  return named;
}

template <class Map>
tl::unexpected<Error> unknown(std::string_view noun, const std::string& name, const Map& known) {
  std::vector<std::string_view> names;
  names.reserve(known.size());
  for (const auto& each : known) names.emplace_back(each.first);
  return fail("the show has no {} called \"{}\"; {}", noun, name, show::suggestion(name, names));
}

/// How a sheet names a foreign stream whose name another stream has too, or a cell cannot hold.
std::string full_name(const std::string& name, StreamId foreign) {
  const std::string trimmed = show::checked_label(name).value_or("");
  return fmt::format("{}{}#{:08x}", trimmed, trimmed.empty() ? "" : " ", foreign);
}

class Importer {
 public:
  Importer(const show::Show& show, const Snapshot& live, const control::Discoveries& announced)
      : live_(live), feeds_(feeds_in(live)), nodes_(by_name(show.nodes)), streams_(by_name(show.streams)) {
    for (const auto& [name, stream] : streams_) {
      sources_.emplace(name, stream->media);
      if (stream->feed) taken_in_.emplace(name, stream->feed->source().stream);
    }
    for (const Edit& route : live.routes) {
      if (route.foreign)
        by_full_name_[full_name(route.stream, control::foreign_source(route.stream, *route.foreign).stream.id)] =
            &route;
      if (route.foreign && sources_.emplace(route.stream, *route.foreign).first->second != *route.foreign)
        ambiguous_.insert(route.stream);
      for (int each = 0; route.verb == Verb::add && each < route.channels; ++each)
        routes_[{route.receiver, route.output + each}] = &route;
    }
    // Anyone can announce any name, so a name that two streams claim gives neither.
    std::map<std::string_view, int> claims;
    for (const auto& stream : announced.streams) ++claims[stream.sdp.name];
    for (const auto& stream : announced.streams) {
      if (claims[stream.sdp.name] == 1) sources_.emplace(stream.sdp.name, media::foreign_stream(stream.sdp));
    }
  }

  Result<> take(SheetRow row, int number) {
    const auto receiver = live_.outputs.find(row.receiver);
    if (receiver == live_.outputs.end() || !nodes_.contains(row.receiver))
      return unknown("receiver", row.receiver, live_.outputs);
    if (row.output >= receiver->second.size())
      return fail("{} has no output {}: it has {}", row.receiver, row.output + 1, receiver->second.size());
    const auto named = by_full_name_.find(row.stream);
    const Edit* meant = named == by_full_name_.end() ? nullptr : named->second;
    const bool means_the_same = meant_.try_emplace({row.receiver, row.output}, meant).first->second == meant;
    if (meant) row.stream = meant->stream;
    if (Result<> sound = check_source(row); !sound) return sound;
    row.channel = row.channel.value_or(0);
    const auto [first, is_new] = rows_.try_emplace({row.receiver, row.output}, row, number);
    if (!is_new && (first->second.first != row || !means_the_same))
      return fail("output {} of {} is in row {} too; keep one", row.output + 1, row.receiver, first->second.second);
    return check_lock(row).and_then([&] { return take_labels(row, number); });
  }

  Result<> silence_the_rest() {
    for (const auto& [output, feed] : feeds_) {
      const SheetRow silence{output.first, output.second};
      if (!rows_.try_emplace(output, silence, 0).second) continue;
      if (Result<> allowed = check_lock(silence); !allowed) return allowed;
    }
    return {};
  }

  Import finish() && {
    Import made{{.together = true}};
    for (const auto& [output, numbered] : rows_) {
      if (!is_locked(numbered.first)) add_edit(numbered.first, made.patch.edits);
    }
    for (std::size_t each = 0; each < made.patch.edits.size(); ++each) {
      Edit& edit = made.patch.edits[each];
      if (repeats_devices_delay(edit)) made.unnamed_delays[each] = std::exchange(edit.delay_samples, {}).value();
    }
    // A request needs a receiver, so a sheet of locked outputs alone asks for what is so already.
    if (const SheetRow& first = rows_.begin()->second.first; made.patch.edits.empty())
      made.patch.settings = {{first.receiver, first.output, 1, control::Setting::lock, 1}};
    made.notes = notes_on_carried_labels();
    made.changes = changes_of_routes(live_, [&](const OutputFeeds& it) { return feeds_after(made.patch.edits, it); });
    for (auto& [key, numbered] : labels_) {
      Label& label = numbered.first;
      const std::string present = label_of(label.of, label.name, label.index);
      if (label.text == present) continue;
      made.changes.push_back(show::change_of_label(label.name, label.index, present, label.text));
      made.labels.push_back(std::move(label));
    }
    return made;
  }

 private:
  /// A `channel label` that is the label of the row's last source.
  struct CarriedLabel {
    Label label;
    int row = 0;
  };

  /// Null if the output is silent.
  const Edit* live_route(const SheetRow& row) const {
    const auto found = routes_.find({row.receiver, row.output});
    return found == routes_.end() ? nullptr : found->second;
  }

  /// A route of the stream that the row gives by its full name. Null if it does not.
  const Edit* meant_by(const SheetRow& row) const {
    const auto found = meant_.find({row.receiver, row.output});
    return found == meant_.end() ? nullptr : found->second;
  }

  bool keeps_its_stream(const SheetRow& row) const {
    const Edit* route = live_route(row);
    return route && route->stream == row.stream && (!meant_by(row) || meant_by(row)->foreign == route->foreign);
  }

  /// Foreign streams may share a name, and a row that keeps the name keeps the stream.
  const media::Stream& source_of(const SheetRow& row) const {
    const Edit* route = keeps_its_stream(row) ? live_route(row) : meant_by(row);
    return route && route->foreign ? *route->foreign : sources_.at(row.stream);
  }

  Result<> check_source(const SheetRow& row) const {
    if (row.stream.empty()) return {};
    if (!sources_.contains(row.stream)) return unknown("stream", row.stream, sources_);
    if (ambiguous_.contains(row.stream) && !keeps_its_stream(row) && !meant_by(row))
      return fail("two foreign streams are called \"{}\"; patch this output with `corvane route add --sdp`",
                  row.stream);
    const media::Stream& source = source_of(row);
    if (const auto channels = control::channels_of(source); !row.channel && channels > 1)
      return fail("{} has {} channels; say which", row.stream, channels);
    for (const auto& [name, feed] : taken_in_) {
      if (source.dialect && !source.is_foreign_on_show_time() && media::would_receive(source.flows, feed) &&
          !plays_already(row))
        return fail("{} is a feed from another clock, which the show takes in as {}; patch that stream", row.stream,
                    name);
    }
    const show::Node& node = *nodes_.at(row.receiver);
    return control::check_fit({{row.output, 1}, 0, row.channel.value_or(0)}, {row.stream, source}, row.receiver,
                              {node.first_display, node.displays});
  }

  bool is_locked(const SheetRow& row) const {
    return live_.outputs.at(row.receiver)[row.output].settings[control::Setting::lock] != 0;
  }

  bool plays_already(const SheetRow& row) const {
    const Channel& source = feeds_.at({row.receiver, row.output}).source;
    return source.stream == row.stream && source.index == row.channel.value_or(0) &&
           (!meant_by(row) || keeps_its_stream(row));
  }

  bool changes_nothing(const SheetRow& row) const {
    const std::int32_t delay = feeds_.at({row.receiver, row.output}).delay_samples;
    return plays_already(row) && row.delay_samples.value_or(delay) == delay;
  }

  Result<> check_lock(const SheetRow& row) const {
    if (!is_locked(row) || changes_nothing(row)) return {};
    return fail("output {} of {} is locked: unlock it first", row.output + 1, row.receiver);
  }

  std::string label_of(Label::Of of, const std::string& name, int index) const {
    if (of == Label::Of::output) return label_at(nodes_.at(name)->labels, index);
    return streams_.contains(name) ? label_at(streams_.at(name)->labels, index) : "";
  }

  Result<> take_labels(const SheetRow& row, int number) {
    std::vector<Label> asked;
    if (row.label) asked.push_back({row.receiver, row.output, *row.label, Label::Of::output});
    if (!row.channel_label.empty() && streams_.contains(row.stream)) {
      const Label label{row.stream, row.channel.value_or(0), row.channel_label, Label::Of::channel};
      const Channel& last = feeds_.at({row.receiver, row.output}).source;
      if (!plays_already(row) && label.text == label_of(label.of, last.stream, last.index)) {
        carried_.push_back({label, number});
      } else {
        asked.push_back(label);
      }
    }
    for (const Label& label : asked) {
      const auto& [first, its_row] =
          labels_.try_emplace({label.of, label.name, label.index}, label, number).first->second;
      if (first.text != label.text)
        return fail("row {} gives channel {} of {} another label; keep one", its_row, label.index + 1, label.name);
    }
    return {};
  }

  /// A sheet cannot tell inputs that were renumbered from outputs that were repatched, so such labels are passed over.
  std::vector<std::string> notes_on_carried_labels() const {
    std::vector<std::string> notes;
    for (const auto& [label, row] : carried_) {
      const auto given = labels_.find({label.of, label.name, label.index});
      if (label.text ==
          (given == labels_.end() ? label_of(label.of, label.name, label.index) : given->second.first.text))
        continue;
      notes.push_back(
          fmt::format("Row {}: {}:{} is not labelled \"{}\", which is the label of the output's last source.", row,
                      label.name, label.index + 1, label.text));
    }
    return notes;
  }

  /// Rows that follow on make one route, unless they are apart in the live patch.
  void add_edit(const SheetRow& row, std::vector<Edit>& edits) const {
    Edit edit{row.stream.empty() ? Verb::remove : Verb::add,
              row.receiver,
              row.output,
              row.stream,
              row.channel.value_or(0),
              1,
              row.delay_samples};
    if (meant_by(row) || (!row.stream.empty() && !streams_.contains(row.stream))) edit.foreign = source_of(row);
    if (!edits.empty() && !(plays_already(row) && live_route(row) && live_route(row)->output == row.output)) {
      Edit next = edits.back();
      const std::uint16_t width = std::exchange(next.channels, 1).value();
      next.output += width;
      if (next.verb == Verb::add) next.first_channel += width;
      if (next == edit) {
        edits.back().channels = width + 1;
        return;
      }
    }
    edits.push_back(std::move(edit));
  }

  /// An export writes every delay, and one that an edit names no longer follows the device's.
  bool repeats_devices_delay(const Edit& edit) const {
    const auto has_it = [&](const control::ListedOutput& it) { return it.delay_samples == edit.delay_samples; };
    return edit.delay_samples == nodes_.at(edit.receiver)->delay_samples && !live_.in_doubt.contains(edit.receiver) &&
           std::ranges::all_of(std::span(live_.outputs.at(edit.receiver)).subspan(edit.output, edit.channels.value()),
                               has_it);
  }

  const Snapshot& live_;
  OutputFeeds feeds_;
  std::map<std::string_view, const show::Node*> nodes_;
  std::map<std::string_view, const show::Stream*> streams_;
  std::map<std::string, media::Stream> sources_;  ///< the foreign ones too
  std::set<std::string> ambiguous_;
  std::map<std::string_view, media::Stream> taken_in_;  ///< the feeds, by the streams that carry them
  std::map<std::string, const Edit*> by_full_name_;
  std::map<OutputName, const Edit*> meant_;
  std::map<OutputName, const Edit*> routes_;
  std::vector<CarriedLabel> carried_;
  // These two keep the number of each one's row.
  std::map<OutputName, std::pair<SheetRow, int>> rows_;
  std::map<std::tuple<Label::Of, std::string, int>, std::pair<Label, int>> labels_;
};

}  // namespace

std::vector<SheetRow> rows_of(const show::Show& show, const Snapshot& live, bool every_output) {
  OutputFeeds feeds = feeds_in(live);
  const auto streams = by_name(show.streams);
  std::map<std::string, std::set<StreamId>> bearers;
  for (const auto& [output, feed] : feeds) {
    for (const Channel* each : {&feed.source, &feed.backup}) bearers[each->stream].insert(each->foreign);
  }
  std::vector<SheetRow> rows;
  for (const show::Node& node : show.nodes) {
    for (media::OutputId output = 0; output < node.outputs && !node.removed; ++output) {
      const auto& [source, backup, delay] = feeds[{node.name, output}];
      SheetRow row{node.name, output, source.stream, {}, label_at(node.labels, output), delay};
      if (!source.stream.empty()) row.channel = source.index;
      const bool is_plain = bearers[source.stream].size() == 1 && !streams.contains(source.stream) &&
                            show::checked_label(source.stream) == source.stream;
      if (source.foreign != 0 && !is_plain) row.stream = full_name(source.stream, source.foreign);
      if (streams.contains(row.stream)) row.channel_label = label_at(streams.at(source.stream)->labels, source.index);
      if (every_output || row.channel || row.label != "") rows.push_back(std::move(row));
    }
  }
  return rows;
}

Result<Import> import_of(const Sheet& sheet, const show::Show& show, const Snapshot& live,
                         const control::Discoveries& announced, bool replaces) {
  Importer importer(show, live, announced);
  for (std::size_t each = 0; each < sheet.rows.size(); ++each) {
    if (const Result<> taken = importer.take(sheet.rows[each], sheet.numbers[each]); !taken)
      return fail("row {}: {}", sheet.numbers[each], taken.error().message);
  }
  return (replaces ? importer.silence_the_rest() : Result<>()).map([&] { return std::move(importer).finish(); });
}

void name_changed_delays(control::Patch& patch, const UnnamedDelays& delays,
                         const std::vector<control::ListedDevice>& devices) {
  std::map<std::string_view, const control::ListedDevice*> named;
  for (const control::ListedDevice& device : devices) named[device.name] = &device;
  for (const auto& [index, delay] : delays) {
    Edit& edit = patch.edits[index];
    const control::Span outputs{edit.output, edit.channels.value()};
    const control::ListedDevice* device = named[edit.receiver];
    const auto has_it = [wanted = delay](const control::ListedOutput& it) { return it.delay_samples == wanted; };
    const auto sets_any = [&](const control::ListedCue& cue) {
      return std::ranges::any_of(cue.change.cleared, [&](control::Span it) { return it.overlaps(outputs); });
    };
    if (!device || device->may_have_more || outputs.end() > std::ssize(device->outputs) ||
        !std::ranges::all_of(std::span(device->outputs).subspan(outputs.first, outputs.count), has_it) ||
        std::ranges::any_of(device->cues, sets_any))
      edit.delay_samples = delay;
  }
}

}  // namespace corvane::patch_files
