#include "patch_files/restore.hpp"

#include "patch_files/saved_show.hpp"
#include "show/document.hpp"

namespace corvane::patch_files {
namespace {

using control::Setting;
using control::Verb;

control::Patch restoring_patch(Snapshot tables) {
  control::Patch patch{.together = true, .restores = true, .scenes = std::move(tables.scenes)};
  for (const auto& [receiver, outputs] : tables.outputs) {
    patch.edits.push_back({.verb = Verb::remove_backup, .receiver = receiver, .channels = control::kAllOutputs.count});
    for (std::size_t each = 0; each < control::kKeptSettings; ++each) {
      for (std::size_t output = 0; output < outputs.size(); ++output) {
        const int value = outputs[output].settings.values[each];
        // Only the receiver knows which of its mutes were given after the restore began.
        if (static_cast<Setting>(each) == Setting::mute && value == 0) continue;
        if (output > 0 && value == outputs[output - 1].settings.values[each]) {
          ++*patch.settings.back().channels;
        } else {
          patch.settings.push_back(
              {receiver, static_cast<media::OutputId>(output), 1, static_cast<Setting>(each), value});
        }
      }
    }
    patch.settings.push_back({receiver, 0, {}, Setting::restore_ends});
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
        restore.changed_streams = std::move(show.changed_streams);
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

}  // namespace corvane::patch_files
