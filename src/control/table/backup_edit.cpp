#include "control/table/backup_edit.hpp"

#include <algorithm>
#include <utility>

#include "control/table/backup_fit.hpp"

namespace corvane::control {
namespace {

Result<> give_backup(const proto::Edit& edit, Span span, const Table& table, Outputs& outputs, std::vector<bool>& set) {
  const proto::Route& asked = edit.route();
  const proto::ShowPart& show = table.show();
  const Source* backup = table.source(asked.stream());
  if (!backup) return fail("its stream has been removed from the show");
  Feeds routes = table.feeds({outputs.begin() + span.first, outputs.begin() + span.end()});
  for (Feed& route : routes) route.outputs.first += span.first;
  if (asked.count() == kAllOutputs.count) {
    std::erase_if(routes, [&](const Feed& it) {
      return it.outputs.first >= show.first_display() && it.outputs.first < show.first_display() + show.displays();
    });
    if (routes.empty()) return fail("nothing feeds the audio outputs of {}: add a route", show.name());
    if (std::ranges::count(routes, routes.front().stream, &Feed::stream) < std::ssize(routes))
      return fail("{} plays several streams: name the outputs that {} is to back up", show.name(), backup->name);
  }
  Source as_armed = *backup;
  if (auto* audio = std::get_if<media::AudioFormat>(&as_armed.stream.format); audio && asked.backup_channel() != 0)
    audio->channels = static_cast<std::uint16_t>(asked.backup_channel());
  for (Feed& route : routes) {
    const std::uint32_t skipped =
        asked.channel() == kSameChannels ? 0 : route.outputs.first - routes.front().outputs.first;
    const Result<std::uint16_t> channel =
        fit_backup(route, *table.source(outputs[route.outputs.first].stream()), as_armed, asked.channel() + skipped);
    if (!channel) return tl::unexpected(channel.error());
    route.backup = {.first_channel = *channel};
  }
  bool all_fit = true;
  for (const Feed& route : routes) {
    for (int each = 0; each < route.outputs.count; ++each) {
      const std::uint32_t channel = route.backup->first_channel + each;
      const bool fits = channel < channels_of(backup->stream) && (!edit.has_cut_to() || channel < edit.cut_to());
      if (fits) set_backup(outputs[route.outputs.first + each], asked.stream(), channel);
      set[route.outputs.first + each] = true;
      all_fit &= fits;
    }
  }
  if (!all_fit) return fail("an edit of the show took away some channels of {}", backup->name);
  return {};
}

}  // namespace

void set_backup(OutputState& output, StreamKey stream, std::uint32_t channel) {
  output.set_backup(stream);
  output.set_backup_channel(stream == 0 ? 0 : channel);
  output.set_on_backup(false);
}

Result<> run_backup_edit(const proto::Edit& edit, Span span, const Table& table, Outputs& outputs,
                         std::vector<bool>& set) {
  const proto::Route& route = edit.route();
  if (edit.verb() == proto::Edit::BACKUP) return give_backup(edit, span, table, outputs, set);
  for (int index = span.first; index < span.end(); ++index) {
    OutputState& output = outputs[index];
    if (output.backup() == 0) continue;
    set[index] = true;
    if (edit.verb() == proto::Edit::REMOVE_BACKUP) set_backup(output);
    if (edit.verb() == proto::Edit::REVERT) output.set_on_backup(false);
    if (edit.verb() == proto::Edit::FAIL_OVER && output.stream() == route.stream() && output.backup() == route.backup())
      output.set_on_backup(true);
  }
  return {};
}

std::string failover_key(const media::Route& route) {
  return fmt::format("{}{}/{:08x}:{}/{:08x}:{}", kFailoverPrefix, route.output, route.stream.uid, route.first_channel,
                     route.backup->stream.uid, route.backup->first_channel);
}

BackupSelection::BackupSelection(const Outputs& before) {
  for (std::size_t index = 0; index < before.size(); ++index) {
    if (before[index].backup() != 0) with_backups_.emplace_back(index, before[index]);
  }
}

void BackupSelection::revert(Span span) {
  for (auto& [index, before] : with_backups_) {
    if (index >= span.first && std::cmp_less(index, span.end())) before.set_on_backup(false);
  }
}

void BackupSelection::restore(Outputs& after, const std::vector<bool>& sourced) const {
  if (std::ranges::none_of(with_backups_, [](const auto& it) { return it.second.on_backup(); })) return;
  std::vector<bool> has_selected(after.size());
  for (const auto& [index, before] : with_backups_) {
    has_selected[index] = same_source(before, after[index]) && same_backup(before, after[index]);
    if (has_selected[index] && before.on_backup()) after[index].set_on_backup(true);
  }
  Outputs patched(after.size());
  for (std::size_t index = 0; index < after.size(); ++index) {
    if (sourced[index]) (patched[index] = after[index]).set_on_backup(false);
  }
  for (const Span span : route_spans(patched)) {
    if (std::ranges::none_of(std::span(after).subspan(span.first, span.count), &OutputState::on_backup)) continue;
    for (int index = span.first; index < span.end(); ++index) {
      if (!has_selected[index]) after[index].set_on_backup(true);
    }
  }
}

}  // namespace corvane::control
