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
  // The delays of those edits follow the device's, as a recall's do. Only an edit of the delay itself names it.
  for (const auto& [receiver, outputs] : tables.outputs) {
    for (media::OutputId output = 0; output < outputs.size(); ++output) {
      const control::ListedOutput& it = outputs[output];
      if (!it.has_named_delay) continue;
      if (output > 0 && outputs[output - 1].has_named_delay && outputs[output - 1].delay_samples == it.delay_samples) {
        ++*patch.edits.back().channels;
      } else {
        patch.edits.push_back({Verb::delay, receiver, output, {}, 0, 1, it.delay_samples});
      }
    }
  }
  return patch;
}

/// One route of each stream at each receiver.
std::vector<control::Edit> one_of_each_stream(const std::vector<control::Edit>& routes) {
  std::set<std::tuple<std::string_view, std::string_view, wire::Ipv4>> seen;
  std::vector<control::Edit> kept;
  for (const control::Edit& it : routes) {
    if (seen.emplace(it.receiver, it.stream, it.foreign ? it.foreign->flows.red.group.address : wire::Ipv4{}).second)
      kept.push_back(it);
  }
  return kept;
}

/// The patch would be refused for this, but only after the show had gone back. A stream keeps the group that it has.
Result<> check_foreign_groups(const Snapshot& tables, const show::Show& next) {
  std::map<wire::Ipv4, std::string_view> own;
  for (const show::Stream& stream : next.streams) {
    for (const Leg leg : kLegs) {
      if (!stream.removed) own[stream.media.flows[leg].group.address] = stream.name;
    }
  }
  std::vector<const std::vector<control::Edit>*> all{&tables.routes};
  for (const control::SaveScene& scene : tables.scenes) all.push_back(&scene.routes.value());
  for (const std::vector<control::Edit>* routes : all) {
    for (const control::Edit& route : *routes) {
      for (const Leg leg : kLegs) {
        const auto rival = route.foreign ? own.find(route.foreign->flows[leg].group.address) : own.end();
        if (rival != own.end())
          return fail("its foreign stream \"{}\" has the group that \"{}\" has now; remove that stream first",
                      route.stream, rival->second);
      }
    }
  }
  return {};
}

}  // namespace

Result<Restore> restore_of(const Backup& backup, const show::Show& running, const HeardBoxes& heard,
                           const Snapshot& live) {
  Result<RestoredShow> show = show_in(backup, running).and_then([&](show::Show saved) {
    return restored_show(running, std::move(saved), backup.senders, heard);
  });
  if (!show) return tl::unexpected(show.error());
  if (const Result<> apart = check_foreign_groups(backup.tables, show->next); !apart)
    return tl::unexpected(apart.error());
  Restore restore{{.file = to_document(show->file),
                   .may_remove = {std::string(control::ApplyShow::kEverything)},
                   .purpose = "restore",
                   .then_patched = one_of_each_stream(backup.tables.routes)},
                  show->is_a_change,
                  restoring_patch(backup.tables),
                  std::move(show->changes),
                  std::move(show->notes)};
  if (restore.needs_edit) restore.early = early_patch(restore.patch, live, running, *show);
  return restore;
}

Result<std::string> write_and_read_back(const Backup& backup, const show::Show& running) {
  std::string file = write_backup(backup);
  if (file.size() > kMostBackupBytes)
    return fail("a backup holds {} MiB at most; delete some scenes", kMostBackupBytes >> 20);
  const Result<Backup> read = read_backup(file);
  Result<Restore> restore =
      read.and_then([&](const Backup& it) { return restore_of(it, running, {.senders = backup.senders}); });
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
