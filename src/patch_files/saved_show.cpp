#include "patch_files/saved_show.hpp"

#include "assembly/timing_settings.hpp"
#include "show/card_inputs.hpp"
#include "show/export.hpp"
#include "show/load.hpp"
#include "show/wav_place.hpp"

namespace corvane::patch_files {
namespace {

namespace fs = std::filesystem;

template <class Thing>
void save_file_labels(const std::vector<Thing>& things, FileLabels& labels, CrewsLabels& crews) {
  for (const Thing& thing : things) {
    if (thing.removed || !thing.labels.in_file) continue;
    labels[thing.name] = *thing.labels.in_file;
    if (!thing.labels.set_by_crew.empty()) crews[thing.name] = thing.labels.set_by_crew;
  }
}

template <class Thing>
void set_file_labels(const FileLabels& labels, const CrewsLabels& crews, std::vector<Thing>& things) {
  for (Thing& thing : things) {
    thing.labels.in_file = labels.contains(thing.name) ? labels.at(thing.name) : thing.labels.texts;
    if (crews.contains(thing.name)) thing.labels.set_by_crew = crews.at(thing.name);
  }
}

template <class Thing>
std::map<std::string, std::string> restored_renames(const std::vector<Thing>& things) {
  std::map<std::string, std::string> were;
  for (const Thing& thing : things) {
    if (!thing.removed && thing.restored_was) were[thing.name] = *thing.restored_was;
  }
  return were;
}

template <class Thing>
void restore_renames(const std::map<std::string, std::string>& were, std::vector<Thing>& things) {
  for (Thing& thing : things) thing.restored_was = were.contains(thing.name) ? were.at(thing.name) : thing.was;
}

/// What the crew's file may have called the WAV at `whole`. If the backup does not say: each end of that path, the
/// longest first.
std::vector<fs::path> wav_names_of(const Backup& backup, const std::string& stream, const fs::path& whole) {
  if (backup.as_written && backup.as_written->wavs.contains(stream)) return {backup.as_written->wavs.at(stream)};
  std::vector<fs::path> names;
  for (const fs::path& part : whole.relative_path()) {
    for (fs::path& name : names) name /= part;
    names.push_back(part);
  }
  return names;
}

/// Whether `wav` is in the folder from which the show took the WAV of `known`, or below it.
bool lies_beside(const fs::path& wav, const show::Stream& known) {
  const std::string whole = known.wav.string();
  return whole.ends_with("/" + known.wav_name) &&
         wav.string().starts_with(whole.substr(0, whole.size() - known.wav_name.size()));
}

/// The show's folder may have moved, so a WAV that the plant knows by the same name is the same file.
void find_wav(const Backup& backup, const show::Show& running, show::Stream& saved) {
  const std::vector<fs::path> names = wav_names_of(backup, saved.name, saved.wav);
  const auto take_from = [&](auto plays_it) {
    for (const bool only_itself : {true, false}) {
      for (const show::Stream& known : running.streams) {
        if (known.wav.empty() || (only_itself && (known.removed || known.name != saved.name)) || !plays_it(known))
          continue;
        saved.wav = known.wav;
        saved.wav_name = known.wav_name;
        return true;
      }
    }
    return false;
  };
  if (take_from([&](const show::Stream& it) { return it.wav == saved.wav; })) return;
  for (const fs::path& name : names) {
    const std::string deployed = show::deployed_name(name);
    const auto has_the_name = [&](const show::Stream& it) {
      const bool has_not_moved = !backup.as_written && lies_beside(saved.wav, it);
      return !has_not_moved && (it.wav_name == name.string() || it.wav_name == deployed);
    };
    if (take_from(has_the_name)) return;
  }
  if (names.size() == 1) saved.wav_name = names.front();
}

}  // namespace

Backup backup_of(show::Show running, Snapshot tables, FeedSenders senders) {
  tables.outgoing.clear();  // no file holds them
  running.latency = running.written_latency.value_or(running.latency);
  AsWritten written{.nodes_were = restored_renames(running.nodes), .streams_were = restored_renames(running.streams)};
  written.may_name_delays = !running.knows_named_delays;
  save_file_labels(running.nodes, written.output_labels, written.crews_outputs);
  save_file_labels(running.streams, written.channel_labels, written.crews_channels);
  for (const show::Stream& stream : running.streams) {
    if (!stream.removed && !stream.wav_name.empty()) written.wavs[stream.name] = stream.wav_name;
  }
  return {.show = to_toml(running),
          .tables = std::move(tables),
          .as_written = std::move(written),
          .senders = std::move(senders)};
}

Result<show::Show> show_in(const Backup& backup, const show::Show& running) {
  const show::LoadOptions options{.wall_clock_rehearsal = running.is_wall_clock_rehearsal, .sent_to = &running};
  Result<show::Show> saved = show::parse_show(backup.show, "its show", options);
  if (!saved) return saved;
  if (saved->uid != running.uid) {
    return fail(
        "it is of the show \"{}\", and the plant runs another, \"{}\"; to start a blank plant from it, see `corvane "
        "restore --help`",
        saved->name, running.name);
  }
  std::vector<show::CardInputs> inputs = card_inputs_of(*saved);
  for (show::Stream& stream : saved->streams) {
    stream.card_inputs = std::move(inputs[stream.media.id]);
    if (!stream.wav.empty()) find_wav(backup, running, stream);
  }
  if (!backup.knows_named_delays) {
    saved->knows_named_delays = false;
    for (show::Route& route : saved->routes) route.pins_delay = false;
    for (show::ForeignRoute& foreign : saved->foreign_routes) foreign.route.pins_delay = false;
  }
  if (backup.as_written) {
    saved->knows_named_delays &= !backup.as_written->may_name_delays;
    set_file_labels(backup.as_written->output_labels, backup.as_written->crews_outputs, saved->nodes);
    set_file_labels(backup.as_written->channel_labels, backup.as_written->crews_channels, saved->streams);
  }
  const AsWritten written = backup.as_written.value_or(AsWritten{});
  restore_renames(written.nodes_were, saved->nodes);
  restore_renames(written.streams_were, saved->streams);
  // A backup that was made under kernel stamps allows for them already.
  const bool needs_allowance = running.has_kernel_stamps && saved->stamp_noise != running.stamp_noise;
  return needs_allowance ? std::move(saved).map(assembly::with_kernel_stamps) : saved;
}

Result<ExtractedShow> extract_show(const Backup& backup, const fs::path& folder) {
  const show::Show none;
  return show::parse_show(backup.show, "its show", {.sent_to = &none}).map([&](show::Show saved) {
    const auto is_there = [&](const fs::path& name) {
      std::error_code unreadable;
      return is_regular_file(folder / name, unreadable);
    };
    std::vector<std::string> missing;
    for (show::Stream& stream : saved.streams) {
      name_sender(stream, backup.senders);
      const std::vector<fs::path> names = wav_names_of(backup, stream.name, stream.wav);
      if (stream.wav.empty() || names.empty()) continue;
      if (const auto name = std::ranges::find_if(names, is_there); name != names.end()) {
        stream.wav = *name;
      } else if (!is_there(stream.wav)) {
        stream.wav = names.back();
        if (std::ranges::count(missing, stream.wav.string()) == 0) missing.push_back(stream.wav);
      }
    }
    return ExtractedShow{to_toml_for_crew(saved), std::move(missing)};
  });
}

}  // namespace corvane::patch_files
