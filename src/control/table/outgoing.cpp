#include "control/table/outgoing.hpp"

#include <algorithm>

#include "control/table/backup_edit.hpp"

namespace corvane::control {
namespace {

/// Whether `next` brings no stream in place of the one that `old` sounds. To take a backup away brings none.
bool gives_way_at_once(const OutputState& old, const OutputState& next) {
  if (old.stream() != next.stream()) return old.stream() == 0;
  return !old.on_backup() || old.backup() == next.backup() || (next.backup() == 0 && same_source(old, next));
}

/// A revert, or the removal of a backup, is meant for the route that is heard too.
void edit_backups(const Outputs& outputs, const EditResult& change, Outputs& heard) {
  for (const auto& [verb, span] : change.backup_edits) {
    for (int index = span.first; index < span.end(); ++index) {
      if (change.sourced[index]) continue;
      if (verb == proto::Edit::REVERT) heard[index].set_on_backup(false);
      if (verb == proto::Edit::REMOVE_BACKUP && outputs[index].backup() == 0) set_backup(heard[index]);
    }
  }
}

}  // namespace

Outputs sounding(Outputs outputs, const Outputs& outgoing) {
  for (const Span span : route_spans(outputs)) {
    if (std::ranges::none_of(std::span(outgoing).subspan(span.first, span.count), &OutputState::stream)) continue;
    for (int index = span.first; index < span.end(); ++index) {
      const OutputSettings settings = sounding_settings(outputs[index], outgoing[index]);
      (outputs[index] = outgoing[index]).settings() = settings;
    }
  }
  return outputs;
}

OutputSettings sounding_settings(const OutputState& output, const OutputState& outgoing) {
  const bool keeps_its_sources =
      same_source(output, outgoing) && (outgoing.backup() == 0 || same_backup(output, outgoing));
  return outgoing.stream() == 0 || keeps_its_sources ? output.settings()
                                                     : no_louder(output.settings(), outgoing.settings());
}

Outputs outgoing_after(const Outputs& outputs, Outputs heard, const EditResult& change, bool is_cue) {
  edit_backups(outputs, change, heard);
  for (std::size_t index = 0; is_cue && index < outputs.size(); ++index) {
    if (change.sourced[index]) heard[index] = outputs[index];
  }
  Outputs outgoing(outputs.size());
  for (const Span span : route_spans(outputs)) {
    const auto old = std::span(heard).subspan(span.first, span.count);
    if (!std::ranges::equal(old, std::span(outputs).subspan(span.first, span.count), gives_way_at_once))
      std::ranges::copy(old, outgoing.begin() + span.first);
  }
  return outgoing;
}

}  // namespace corvane::control
