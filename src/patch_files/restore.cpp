#include "patch_files/restore.hpp"

#include "assembly/timing_settings.hpp"
#include "show/document.hpp"
#include "show/export.hpp"
#include "show/load.hpp"
#include "show/revise.hpp"

namespace corvane::patch_files {
namespace {

using control::Verb;

/// For each of the running show's things, the same thing in `saved`, or null. `next` has the positions of the one and
/// the names of the other.
template <class Thing>
std::vector<Thing*> counterparts(const std::vector<Thing>& running, const std::vector<Thing>& next,
                                 std::vector<Thing>& saved) {
  std::map<std::string_view, Thing*> named;
  for (Thing& thing : saved) named[thing.name] = &thing;
  std::vector<Thing*> same(running.size());
  for (std::size_t each = 0; each < same.size(); ++each) {
    if (!next[each].removed) same[each] = named.at(next[each].name);
  }
  return same;
}

/// The saved labels count as the crew's, so that the crew's own file takes none away later.
template <class Thing>
void replace_labels(const std::vector<Thing>& running, const std::vector<Thing*>& saved) {
  for (std::size_t each = 0; each < saved.size(); ++each) {
    if (saved[each]) saved[each]->labels.in_file = running[each].labels.in_file.value_or(running[each].labels.texts);
  }
}

/// Gives a route of the running show the positions of the saved one. False if it does not fit there.
bool move(show::Route& moved, const std::vector<show::Node*>& nodes, const std::vector<show::Stream*>& streams,
          const show::Show& saved) {
  const show::Node* receiver = nodes[moved.receiver];
  media::Route& route = moved.media;
  if (!receiver || route.output + route.channels > receiver->outputs) return false;
  moved.receiver = static_cast<NodeId>(receiver - saved.nodes.data());
  const auto move_source = [&](media::Stream& stream, std::uint16_t channel) {
    if (!stream.dialect && !streams[stream.id]) return false;
    if (!stream.dialect) stream = streams[stream.id]->media;
    return control::check_fit({{route.output, route.channels}, 0, channel}, {{}, stream}, {},
                              {receiver->first_display, receiver->displays})
        .has_value();
  };
  if (route.backup && !move_source(route.backup->stream, route.backup->first_channel)) route.backup.reset();
  return move_source(route.stream, route.first_channel);
}

Result<show::Show> show_in(const Backup& backup, const show::Show& running) {
  Result<show::Show> saved = show::parse_show(
      backup.show, "its show", {.wall_clock_rehearsal = running.is_wall_clock_rehearsal, .sent_to = &running});
  if (saved && saved->uid != running.uid) {
    return fail(
        "it is of the show \"{}\", and the plant runs another, \"{}\"; to start a blank plant from it, see `corvane "
        "restore --help`",
        saved->name, running.name);
  }
  return running.has_kernel_stamps ? std::move(saved).map(assembly::with_kernel_stamps) : saved;
}

struct RestoredShow {
  show::Show file;
  std::vector<show::Difference> changes;
};

Result<RestoredShow> restored_show(const show::Show& running, show::Show saved) {
  const Result<show::Show> matched = revise(running, saved);
  if (!matched) return tl::unexpected(matched.error());
  const std::vector<show::Node*> nodes = counterparts(running.nodes, matched->nodes, saved.nodes);
  const std::vector<show::Stream*> streams = counterparts(running.streams, matched->streams, saved.streams);
  replace_labels(running.nodes, nodes);
  replace_labels(running.streams, streams);
  for (show::Node* node : nodes) {
    if (node) node->box.clear();
  }
  saved.routes.clear();
  for (show::Route route : running.routes) {
    if (move(route, nodes, streams, saved)) saved.routes.push_back(std::move(route));
  }
  saved.foreign_routes.clear();
  for (show::ForeignRoute foreign : running.foreign_routes) {
    if (move(foreign.route, nodes, streams, saved)) saved.foreign_routes.push_back(std::move(foreign));
  }
  return revise(running, saved).map([&](const show::Show& next) {
    std::vector<show::Difference> changes = differences(running, next);
    std::erase_if(changes, [](const show::Difference& it) { return it.kind == "route"; });
    return RestoredShow{std::move(saved), std::move(changes)};
  });
}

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

std::string text_to_save(show::Show running) {
  running.latency = running.written_latency.value_or(running.latency);
  return to_toml(running);
}

Result<Restore> restore_of(const Backup& backup, const show::Show& running) {
  return show_in(backup, running)
      .and_then(std::bind_front(restored_show, std::cref(running)))
      .map([&](RestoredShow show) {
        Restore restore{{}, restoring_patch(backup.tables), std::move(show.changes)};
        if (!restore.changes_of_show.empty()) restore.edit = {.file = to_document(show.file)};
        return restore;
      });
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
  for (control::SaveScene& scene : live.scenes) {
    for (std::string& receiver : scene.receivers) receiver = name_of("device", receiver);
    std::ranges::for_each(scene.routes.value(), rename);
  }
  return live;
}

}  // namespace corvane::patch_files
