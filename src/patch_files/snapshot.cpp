#include "patch_files/snapshot.hpp"

#include <fmt/ranges.h>

#include <set>

#include "control/plant.hpp"
#include "patch_files/sheet.hpp"

namespace corvane::patch_files {
namespace {

using control::Edit;
using control::Setting;
using control::Verb;
using show::Change;
using show::Difference;

void add_route(const std::string& receiver, const control::ListedRoute& listed, std::vector<Edit>& edits) {
  const media::Route& route = listed.route;
  const auto if_foreign = [](const media::Stream& stream) {
    return stream.dialect ? std::optional(stream) : std::nullopt;
  };
  edits.push_back({Verb::add, receiver, route.output, listed.stream, route.first_channel, route.channels,
                   route.delay_samples, if_foreign(route.stream)});
  if (!route.backup) return;
  edits.push_back({Verb::backup,
                   receiver,
                   route.output,
                   listed.backup,
                   route.backup->first_channel,
                   route.channels,
                   {},
                   if_foreign(route.backup->stream)});
}

std::string in_words(const std::string& name, int index) { return fmt::format("{}:{}", name, index + 1); }

std::string in_words(const OutputFeed& feed) {
  std::string text = feed.source.stream.empty() ? "silence" : in_words(feed.source.stream, feed.source.index);
  if (!feed.backup.stream.empty()) text += " backed up by " + in_words(feed.backup.stream, feed.backup.index);
  return feed.delay_samples == 0 ? text : fmt::format("{} ({})", text, delay_text(feed.delay_samples));
}

std::string in_words(Setting setting, int value) {
  if (setting == Setting::gain) return fmt::format("{} dB", value / 100.0);
  if (setting == Setting::polarity) return value == 0 ? "normal" : "inverted";
  return value == 0 ? "off" : setting == Setting::silence_alarm ? fmt::format("{} s", value) : "on";
}

OutputFeed feed_at(const OutputFeeds& feeds, const OutputName& output) {
  const auto found = feeds.find(output);
  return found == feeds.end() ? OutputFeed{} : found->second;
}

void compare_settings(const Snapshot& before, const Snapshot& after, bool of_mutes, std::vector<Difference>& found) {
  for (const auto& [receiver, outputs] : after.outputs) {
    auto earlier =
        before.outputs.contains(receiver) ? before.outputs.at(receiver) : std::vector<control::ListedOutput>{};
    earlier.resize(outputs.size());
    for (int output = 0; output < std::ssize(outputs); ++output) {
      std::vector<std::string> changes;
      for (std::size_t each = 0; each < control::kKeptSettings; ++each) {
        const auto setting = static_cast<Setting>(each);
        const int from = earlier[output].settings[setting];
        if (const int to = outputs[output].settings[setting]; to != from && (setting == Setting::mute) == of_mutes)
          changes.push_back(fmt::format("{} from {} to {}", control::kSettingWords[each], in_words(setting, from),
                                        in_words(setting, to)));
      }
      if (!changes.empty())
        found.push_back(
            {Change::change, "output", in_words(receiver, output), fmt::format("{}", fmt::join(changes, ", "))});
    }
  }
}

void compare_scenes(const Snapshot& before, const Snapshot& after, std::vector<Difference>& found) {
  using control::SaveScene;
  const auto receivers_of = [](const SaveScene& scene) {
    return std::set(scene.receivers.begin(), scene.receivers.end());
  };
  const auto extent_of = [](const SaveScene& scene) {
    return scene.receivers.size() == 1 ? "for " + scene.receivers.front()
                                       : fmt::format("for {} receivers", scene.receivers.size());
  };
  for (const SaveScene& scene : before.scenes) {
    if (std::ranges::count(after.scenes, scene.name, &SaveScene::name) == 0)
      found.push_back({Change::remove, "scene", scene.name, extent_of(scene)});
  }
  for (const SaveScene& scene : after.scenes) {
    const auto old = std::ranges::find(before.scenes, scene.name, &SaveScene::name);
    if (old == before.scenes.end()) {
      found.push_back({Change::add, "scene", scene.name, extent_of(scene)});
    } else if (receivers_of(*old) != receivers_of(scene) ||
               (old->routes != scene.routes && feeds_after(old->routes.value()) != feeds_after(scene.routes.value()))) {
      found.push_back({Change::change, "scene", scene.name, "to its saved patch " + extent_of(scene)});
    }
  }
}

/// Routes by their positions, under the names that `next` gives those.
class Renamer {
 public:
  explicit Renamer(const show::Show& next) : next_(next) {}

  void add(NodeId receiver, control::ListedRoute listed) {
    const media::Route& route = listed.route;
    if (route.stream.id < next_.streams.size()) listed.stream = next_.name_of(route.stream.id);
    if (route.backup && route.backup->stream.id < next_.streams.size())
      listed.backup = next_.name_of(route.backup->stream.id);
    if (receiver < next_.nodes.size() && !next_.nodes[receiver].removed)
      add_route(next_.nodes[receiver].name, listed, edits_);
  }

  OutputFeeds take() { return feeds_after(std::exchange(edits_, {})); }

  OutputFeeds of_file(const show::Show& file) {
    for (const show::Route& route : file.routes)
      add(route.receiver, {.route = route.media, .backup = route.foreign_backup});
    for (const auto& [name, route] : file.foreign_routes)
      add(route.receiver, {.route = route.media, .stream = name, .backup = route.foreign_backup});
    return take();
  }

  /// The outputs whose routes in `file` name a delay.
  std::set<OutputName> named_delays(const show::Show& file) const {
    std::set<OutputName> named;
    for (const show::Route& route : file.all_routes()) {
      if (route.pins_delay == (route.media.delay_samples != file.nodes[route.receiver].delay_samples)) continue;
      if (next_.nodes[route.receiver].removed) continue;
      for (int each = 0; each < route.media.channels; ++each)
        named.emplace(next_.nodes[route.receiver].name, route.media.output + each);
    }
    return named;
  }

 private:
  const show::Show& next_;
  std::vector<Edit> edits_;
};

}  // namespace

Snapshot snapshot_of(const std::vector<control::ListedDevice>& devices, std::vector<control::ListedScene> scenes) {
  Snapshot snapshot;
  for (const control::ListedDevice& device : devices) {
    if (!device.outputs.empty()) snapshot.outputs[device.name] = device.outputs;
    for (const control::ListedRoute& route : device.routes) add_route(device.name, route, snapshot.routes);
    for (const control::ListedRoute& route : device.outgoing) add_route(device.name, route, snapshot.outgoing);
    if (device.may_have_more) snapshot.in_doubt.insert(device.name);
  }
  for (control::ListedScene& scene : scenes) {
    for (const std::size_t route : scene.without_delay) scene.routes[route].delay_samples.reset();
    snapshot.scenes.push_back({std::move(scene.name), std::move(scene.receivers), std::move(scene.routes)});
  }
  return snapshot;
}

std::vector<control::ListedDevice> as_playing(std::vector<control::ListedDevice> devices) {
  for (control::ListedDevice& device : devices) {
    if (!device.live || device.outgoing.empty()) continue;
    device.routes = *device.live;
    // A rise of level that is pending may be meant only for the new routes.
    for (control::ListedOutput& output : device.outputs) output.settings = output.sounding;
  }
  return devices;
}

OutputFeeds feeds_after(const std::vector<Edit>& edits, OutputFeeds feeds) {
  for (const Edit& edit : edits) {
    const StreamId foreign = edit.foreign ? control::foreign_source(edit.stream, *edit.foreign).stream.id : 0;
    for (int each = 0; each < edit.channels.value(); ++each) {
      OutputFeed& feed = feeds[{edit.receiver, edit.output + each}];
      const Channel channel =
          edit.verb == Verb::remove ? Channel{} : Channel{edit.stream, edit.first_channel + each, foreign};
      feed.delay_samples = edit.delay_samples.value_or(feed.delay_samples);
      if (edit.verb == Verb::backup) {
        feed.backup = channel;
      } else if (std::exchange(feed.source, channel) != channel) {
        feed.backup = {};
      }
    }
  }
  return feeds;
}

OutputFeeds feeds_in(const Snapshot& snapshot) {
  OutputFeeds feeds;
  for (const auto& [receiver, outputs] : snapshot.outputs) {
    for (std::size_t output = 0; output < outputs.size(); ++output)
      feeds[{receiver, output}].delay_samples = outputs[output].delay_samples;
  }
  return feeds_after(snapshot.routes, std::move(feeds));
}

std::vector<Difference> differences(const OutputFeeds& before, const OutputFeeds& after) {
  OutputFeeds all = after;
  for (const auto& [output, feed] : before) all.try_emplace(output, OutputFeed{.delay_samples = feed.delay_samples});
  std::vector<Difference> found;
  for (const auto& [output, feed] : all) {
    const OutputFeed old = feed_at(before, output);
    const bool was_silent = old.source.stream.empty();
    const bool is_silent = feed.source.stream.empty();
    if (old == feed || (is_silent && !before.contains(output))) continue;
    const Change change = was_silent == is_silent ? Change::change : is_silent ? Change::remove : Change::add;
    found.push_back({change, "route", in_words(output.first, output.second),
                     fmt::format("from {} to {}{}", in_words(old), in_words(feed),
                                 in_words(old) == in_words(feed) ? ", by another SDP" : "")});
  }
  return found;
}

std::vector<Difference> changes_of_routes(const Snapshot& live,
                                          const std::function<OutputFeeds(const OutputFeeds&)>& patch) {
  const OutputFeeds listed = feeds_in(live);
  std::vector<Difference> of_listed = differences(listed, patch(listed));
  if (live.outgoing.empty()) return of_listed;
  const OutputFeeds playing = feeds_after(live.outgoing, listed);
  std::vector<Difference> found = differences(playing, patch(playing));
  std::set<std::string> changed;
  for (const Difference& each : found) changed.insert(each.name);
  for (Difference& each : of_listed) {
    if (!changed.contains(each.name)) found.emplace_back(std::move(each)).detail += "; this ends a pending change";
  }
  return found;
}

std::vector<Difference> differences(const Snapshot& before, const Snapshot& after) {
  std::vector<Difference> found = differences_but_mutes(before, after);
  compare_settings(before, after, /*of_mutes=*/true, found);
  return found;
}

std::vector<Difference> differences_of_mutes(const Snapshot& before, const Snapshot& after) {
  std::vector<Difference> found;
  compare_settings(before, after, /*of_mutes=*/true, found);
  return found;
}

std::vector<Difference> differences_but_mutes(const Snapshot& before, const Snapshot& after) {
  std::vector<Difference> found = changes_of_routes(before, [&](const OutputFeeds&) { return feeds_in(after); });
  compare_settings(before, after, /*of_mutes=*/false, found);
  compare_scenes(before, after, found);
  return found;
}

LiveDifferences live_differences(const show::Show& running, const show::Show& next,
                                 const std::vector<control::ListedDevice>& devices) {
  Renamer renamer(next);
  const std::set<OutputName> were_named = renamer.named_delays(running);
  const std::set<OutputName> named = renamer.named_delays(next);
  const auto is_first_named = [&](const OutputName& it) { return named.contains(it) && !were_named.contains(it); };
  const OutputFeeds last_file = renamer.of_file(running);
  OutputFeeds file = renamer.of_file(next);
  std::map<std::string_view, const control::ListedDevice*> receivers;  // by their next names
  for (const control::ListedDevice& device : devices) {
    for (const control::ListedRoute& route : device.routes) renamer.add(device.node, route);
    if (device.node < std::min(running.nodes.size(), next.nodes.size()) && !next.nodes[device.node].removed)
      receivers[next.nodes[device.node].name] = &device;
  }
  // A new route sets its outputs' delay only if the file names or changes that.
  const auto delay_of_new_route = [&](const OutputName& output, const OutputFeed& was, std::int32_t written) {
    const auto receiver = receivers.find(output.first);
    if (receiver == receivers.end() || std::cmp_greater_equal(output.second, receiver->second->outputs.size()))
      return written;
    const control::ListedDevice& device = *receiver->second;
    const std::int32_t earlier =
        was.source.stream.empty() ? running.nodes[device.node].delay_samples : was.delay_samples;
    return written == earlier && !is_first_named(output) ? device.outputs[output.second].delay_samples : written;
  };
  OutputFeeds left = renamer.take();
  // An apply drops the last file's routes where they still play, and sets the fields that the file changes.
  std::erase_if(left, [&](const auto& each) {
    return !file.contains(each.first) && each.second.source == feed_at(last_file, each.first).source;
  });
  LiveDifferences found;
  std::map<std::string, std::int32_t> replaced_delays;  // the crew's, by output
  for (const auto& [output, feed] : file) {
    const OutputFeed was = feed_at(last_file, output);
    if (feed.source != was.source) {
      (left[output] = feed).delay_samples = delay_of_new_route(output, was, feed.delay_samples);
      continue;
    }
    const auto own = left.find(output);
    if (own == left.end()) continue;
    if (feed.delay_samples != was.delay_samples) {
      const std::int32_t live = std::exchange(own->second.delay_samples, feed.delay_samples);
      if (live != was.delay_samples && live != feed.delay_samples)
        replaced_delays[in_words(output.first, output.second)] = live;
    } else if (is_first_named(output) && own->second.delay_samples != feed.delay_samples) {
      const std::int32_t live = std::exchange(own->second.delay_samples, feed.delay_samples);
      found.delayed.push_back({Change::change, "output", in_words(output.first, output.second),
                               fmt::format("delay from {} to {}", delay_text(live), delay_text(feed.delay_samples))});
    }
    if (feed.backup != was.backup && own->second.source == feed.source) own->second.backup = feed.backup;
  }
  found.left = differences(left, file);
  for (Difference& each : found.left) {
    if (const auto live = replaced_delays.find(each.name); live != replaced_delays.end())
      each.detail += fmt::format("; the apply does replace its live delay of {}", delay_text(live->second));
  }
  return found;
}

}  // namespace corvane::patch_files
