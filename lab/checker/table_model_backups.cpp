// What edits and versions of the show do to the backup sources in a TableModel.
#include <algorithm>

#include "checker/table_model.hpp"

namespace corvane::checker {

using control::Verb;

/// Returns the outputs that were set. A backup that does not fit all its routes does nothing.
Spans TableModel::run_backup_edit(const Edit& edit, const Request* request, Outputs& outputs) {
  const bool means_all = edit.count == control::kAllOutputs.count;
  if (!means_all && edit.output + std::max<std::int64_t>(edit.count, 1) > std::ssize(outputs)) return {};
  const Span span = means_all         ? Span{0, std::ssize(outputs)}
                    : edit.count == 0 ? route_at(outputs, edit.output)
                                      : Span{edit.output, edit.output + edit.count};
  const std::int64_t width = edit.is_cut && edit.width > 0 ? edit.uncut_width : edit.width;
  Spans touched;
  Outputs next = outputs;
  std::set<StreamId> firsts;
  for (std::int64_t output = span.lower(); output < span.upper(); ++output) {
    const Output& had = outputs[output];
    if (had.is_locked() && edit.is_stopped_by_a_lock()) return {};
    if (edit.verb != Verb::backup) {
      if (had.stream && had.backup) touched += output;
      if (edit.verb == Verb::remove_backup) next[output].backup.reset();
      continue;
    }
    if (!had.stream && means_all) continue;
    if (!had.stream || had.stream == edit.stream) return {};
    touched += output;
    firsts.insert(*had.stream);
    const Span route = route_at(outputs, output) & span;
    const std::int64_t channel = edit.channel != control::kSameChannels ? edit.channel + output - first(touched)
                                 : length(route) == width               ? output - route.lower()
                                                                        : had.channel;
    if (channel >= width || (means_all && firsts.size() > 1)) return {};
    if (channel >= edit.width) continue;
    next[output].backup = {edit.stream, static_cast<std::int32_t>(channel - output)};
    next[output].backed_up_by = request;
  }
  outputs = std::move(next);
  return touched;
}

/// An output whose new backup has been cut keeps its old one, if it keeps its first source.
void TableModel::undo_cut_backup(const Outputs& uncut, Span span, Outputs& outputs) {
  for (std::int64_t output = span.lower(); output < span.upper(); ++output) {
    const Output had = output < std::ssize(uncut) ? uncut[output] : Output{};
    Output& has = outputs[output];
    has.backup = had.stream == has.stream && had.channel == has.channel ? had.backup : std::nullopt;
  }
}

void TableModel::cut_backups(const ShowChange& change) {
  for (std::vector<Change>* changes : {&armed_, &made_}) {
    for (Change& each : *changes) {
      for (Edit edit : std::exchange(each.edits, {})) {
        const std::int64_t end = edit.output + edit.count;
        if (const std::int64_t kept = change.end_of_backup(edit.backup, {edit.output, end}) - edit.output;
            kept > 0 && kept < edit.count) {
          each.edits.emplace_back(edit).count = kept;
          edit.output += kept;
          edit.channel += kept;
          edit.count -= kept;
        }
        Edit& rest = each.edits.emplace_back(edit);
        change.cut_backup(rest.backup, end);
        rest.has_lost_backup |= edit.backup && !rest.backup;
      }
    }
  }
}

/// For the outputs that had a file's route `before` it was applied. They keep their backup, unless the file has a new
/// one, or drops the very one that they have.
std::vector<TableModel::Edit> TableModel::backups_of_file(const ShowChange& change, const Outputs& before,
                                                          const Outputs& after) {
  std::vector<Edit> edits;
  for (std::int64_t output = 0; output < std::ssize(before); ++output) {
    const Output& had = before[output];
    if (!had.stream) continue;
    const auto backups = change.backups_in_files(output, *had.stream, had.channel);
    if (!backups) continue;
    const auto& [was, is] = *backups;
    const std::optional<Feed::Backup> wanted = is != was && (is || had.backup == was) ? is : had.backup;
    if (wanted == after[output].backup) continue;
    edits.push_back(Edit::backing_up(output, wanted));
    edits.back().overrides_lock = true;
  }
  return edits;
}

}  // namespace corvane::checker
