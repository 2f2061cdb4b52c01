#include "patch_files/restore.hpp"

#include "patch_files/saved_show.hpp"
#include "show/document.hpp"

namespace corvane::patch_files {
namespace {

using control::Verb;

control::Patch restoring_patch(Snapshot tables) {
  control::Patch patch{.together = true, .restores = true, .scenes = std::move(tables.scenes)};
  for (const auto& [receiver, outputs] : tables.outputs) {
    patch.edits.push_back({.verb = Verb::remove_backup, .receiver = receiver, .channels = control::kAllOutputs.count});
    for (std::size_t each = 0; each < control::kKeptSettings; ++each) {
      for (std::size_t output = 0; output < outputs.size(); ++output) {
        const int value = outputs[output].settings.values[each];
        if (output > 0 && value == outputs[output - 1].settings.values[each]) {
          ++*patch.settings.back().channels;
        } else {
          patch.settings.push_back(
              {receiver, static_cast<media::OutputId>(output), 1, static_cast<control::Setting>(each), value});
        }
      }
    }
  }
  for (const auto& [output, feed] : feeds_in(tables)) {
    if (!feed.source.stream.empty()) continue;
    control::Edit& last = patch.edits.back();
    if (last.verb == Verb::remove && last.delay_samples == feed.delay_samples &&
        OutputName(last.receiver, last.output + *last.channels) == output) {
      ++*last.channels;
    } else {
      patch.edits.push_back({Verb::remove, output.first, output.second, {}, 0, 1, feed.delay_samples});
    }
  }
  std::ranges::move(tables.routes, std::back_inserter(patch.edits));
  return patch;
}

}  // namespace

Result<Restore> restore_of(const Backup& backup, const show::Show& running, const HeardBoxes& heard) {
  return show_in(backup, running)
      .and_then([&](show::Show saved) { return restored_show(running, std::move(saved), heard); })
      .map([&](RestoredShow show) {
        Restore restore{{}, restoring_patch(backup.tables), std::move(show.changes), std::move(show.notes)};
        if (show.file) restore.edit = {.file = to_document(*show.file)};
        return restore;
      });
}

Result<std::string> write_and_read_back(const Backup& backup, const show::Show& running) {
  std::string file = write_backup(backup);
  if (file.size() > kMostBackupBytes)
    return fail("a backup holds {} MiB at most; delete some scenes", kMostBackupBytes >> 20);
  const Result<Backup> read = read_backup(file);
  Result<Restore> restore = read.and_then([&](const Backup& it) { return restore_of(it, running, {}); });
  if (!restore) return fail("a backup could not be restored: {}", restore.error().message);
  std::vector<show::Difference>& lost = restore->changes_of_show;
  if (lost.empty()) lost = differences(backup.tables, read->tables);
  if (lost.empty()) return file;
  return fail("a backup would not bring back the {} {} as it is: {}", lost[0].kind, lost[0].name, lost[0].detail);
}

Snapshot renamed(Snapshot live, const Restore& restore) {
  std::map<std::pair<std::string_view, std::string>, std::string> names;
  for (const show::Difference& it : restore.changes_of_show) {
    if (it.change == show::Change::rename) names[{it.kind, it.detail}] = it.name;
  }
  if (names.empty()) return live;
  const auto name_of = [&](std::string_view kind, const std::string& name) {
    const auto found = names.find({kind, "was " + name});
    return found == names.end() ? name : found->second;
  };
  const auto rename = [&](control::Edit& route) {
    route.receiver = name_of("device", route.receiver);
    route.stream = name_of("stream", route.stream);
  };
  for (auto& [receiver, outputs] : std::exchange(live.outputs, {}))
    live.outputs[name_of("device", receiver)] = std::move(outputs);
  std::ranges::for_each(live.routes, rename);
  std::ranges::for_each(live.outgoing, rename);
  for (control::SaveScene& scene : live.scenes) {
    for (std::string& receiver : scene.receivers) receiver = name_of("device", receiver);
    std::ranges::for_each(scene.routes.value(), rename);
  }
  return live;
}

std::vector<control::OutputEdit> falls_before_edit(const Snapshot& live, const Snapshot& saved,
                                                   const Restore& restore) {
  using control::Setting;
  std::set<std::string> changed;
  for (const show::Difference& it : restore.changes_of_show) {
    if (it.change == show::Change::change && it.kind == "stream") changed.insert(it.name);
  }
  if (changed.empty()) return {};
  Snapshot present{{}, live.routes, {}};
  std::ranges::copy(live.outgoing, std::back_inserter(present.routes));
  const Snapshot next = renamed(present, restore);
  std::map<OutputName, std::string> saved_receivers;
  for (std::size_t each = 0; each < next.routes.size(); ++each) {
    const control::Edit& route = next.routes[each];
    if (!changed.contains(route.stream) || !saved.outputs.contains(route.receiver)) continue;
    for (int channel = 0; channel < route.channels; ++channel)
      saved_receivers[{present.routes[each].receiver, route.output + channel}] = route.receiver;
  }
  std::vector<control::OutputEdit> falls;
  for (const auto& [name, saved_receiver] : saved_receivers) {
    const auto& [receiver, output] = name;
    const auto own = live.outputs.find(receiver);
    const std::vector<control::ListedOutput>& wanted = saved.outputs.at(saved_receiver);
    if (own == live.outputs.end() || output >= std::min(own->second.size(), wanted.size())) continue;
    const control::OutputSettings& from = own->second[output].settings;
    const control::OutputSettings& to = wanted[output].settings;
    if (to[Setting::mute] > from[Setting::mute]) falls.push_back({receiver, output, 1, Setting::mute, 1});
    // A lock would refuse the whole request.
    if (to[Setting::gain] < from[Setting::gain] && from[Setting::lock] == 0)
      falls.push_back({receiver, output, 1, Setting::gain, to[Setting::gain]});
  }
  return falls;
}

}  // namespace corvane::patch_files
