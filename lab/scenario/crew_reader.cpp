#include "scenario/crew_reader.hpp"

#include "scenario/inventory_reader.hpp"
#include "show/file/directory.hpp"
#include "show/file/node_keys.hpp"

namespace corvane::show::file {
namespace {

using control::Verb;

CrewEvent event_of(Table& table, decltype(CrewEvent::job) job) {
  if (const auto length = table.find("for")) length->reject("the crew's work is not undone; remove `for`");
  CrewEvent event{.job = std::move(job)};
  if (std::holds_alternative<EditRoutes>(event.job) || std::holds_alternative<RecallScene>(event.job)) {
    if (const auto ahead = table.find("in")) event.ahead = ahead->duration(1ms, 96h);
  }
  table.read("emergency", event.emergency);
  return event;
}

/// People count from 1.
std::optional<std::uint16_t> read_place(Table& table, std::string_view key) {
  const auto value = table.find(key);
  if (!value) return std::nullopt;
  return static_cast<std::uint16_t>(value->integer(1, kMostOutputs) - 1);
}

void read_source(Table& table, const Show& show, EditRoutes& job) {
  const auto name = table.find("stream");
  if (!name) return;
  const std::vector<StreamId> streams = Directory("stream", show.streams).select(*name);
  if (streams.size() > 1) name->expected("one stream");
  job.stream = streams.front();
  job.first_channel = read_place(table, "first_channel");
}

std::string read_scene_name(Table& table) {
  const Value name = table.need("scene");
  if (name.text().empty() || name.text().size() > control::kLongestName) name.expected("a name of 1 to 64 letters");
  return name.text();
}

}  // namespace

Action read_edits(Table& table, const Show& show, std::optional<Verb> verb) {
  EditRoutes job{.verb = verb};
  table.read("edits", job.edits, 1, control::kMostEdits);
  table.read("together", job.together);
  job.together |= verb == Verb::revert;
  if (verb) job.output = read_place(table, "output");
  if (verb == Verb::add || verb == Verb::swap || verb == Verb::backup) read_source(table, show, job);
  if (verb) table.read("channels", job.channels, 1, kMostOutputs);
  if (verb == Verb::add || verb == Verb::delay) {
    std::int32_t delay = -1;
    read_delay_keys(table, delay);
    if (delay >= 0) job.delay_samples = delay;
  }
  return event_of(table, job);
}

Action read_save_scene(Table& table, const Show&) {
  SaveScene job{read_scene_name(table)};
  table.read("changes", job.changes, 0, 1);
  return event_of(table, job);
}

Action read_delete_scene(Table& table, const Show&) { return event_of(table, DeleteScene{read_scene_name(table)}); }

Action read_withdraw(Table& table, const Show&) { return event_of(table, Withdraw{}); }

Action read_label(Table& table, const Show&) { return event_of(table, SetLabel{}); }

Action read_back_up(Table& table, const Show&) { return event_of(table, BackUp{}); }

Action read_restore(Table& table, const Show&) { return event_of(table, Restore{}); }

Action read_recall_scene(Table& table, const Show&) {
  RecallScene job{read_scene_name(table)};
  table.read("keep_delays", job.keeps_delays);
  return event_of(table, job);
}

Action read_set_outputs(Table& table, const Show&) {
  using enum control::Setting;
  control::OutputEdit edit;
  if (const std::optional<std::uint16_t> output = read_place(table, "output")) {
    edit = {.output = *output, .channels = 1};
    table.read("channels", edit.channels, 1, kMostOutputs);
  }
  SetOutputs job;
  const auto add = [&](control::Setting setting) -> control::OutputEdit& {
    edit.setting = setting;
    return job.settings.emplace_back(edit);
  };
  if (const auto decibels = table.find("gain_db"))
    add(gain).value = static_cast<std::int32_t>(
        std::lround(100 * decibels->number(media::kLeastGain / 100.0, media::kMostGain / 100.0)));
  if (const auto length = table.find("tone"))
    add(tone).tone = {media::kUsualTone.level, media::kUsualTone.hertz, length->duration(0s, media::Tone::kLongest)};
  for (const auto& [key, setting] : {std::pair("muted", mute), {"inverted", polarity}, {"locked", lock}}) {
    std::optional<bool> is_on;
    table.read(key, is_on);
    if (is_on) add(setting).value = *is_on ? 1 : 0;
  }
  return event_of(table, job);
}

Action read_apply_show(Table& table, const Show&) {
  ApplyFile job{read_path(table.need("file"))};
  table.read("remove_routes", job.remove_routes);
  table.read("switched_off", job.switched_off);
  return event_of(table, job);
}

Action read_reset_show(Table& table, const Show&) {
  ApplyFile job{.file = read_path(table.need("file")), .remove_routes = true, .resets = true};
  table.read("switched_off", job.switched_off);
  return event_of(table, job);
}

Action read_keep_show(Table& table, const Show&) {
  KeepShow job;
  table.read("side", job.side);
  return event_of(table, job);
}

Action read_replace(Table& table, const Show&) {
  ReplaceWithSpare job;
  table.read("insist", job.insist);
  return event_of(table, job);
}

}  // namespace corvane::show::file
