#include "control/table/table_player.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "control/table/backup_edit.hpp"
#include "control/table/edit.hpp"
#include "control/table/outgoing.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

using Kind = Table::Kind;

Table table_of(std::uint16_t count, const std::vector<FileRoute>& file_routes) {
  proto::Op op;
  proto::ShowPart& show = *op.mutable_show();
  show.set_id(1);
  show.set_outputs(count);
  Table table;
  step(table, op);
  Outputs outputs(count);
  for (const auto& [name, route, backup_name] : file_routes) {
    if (!table.source(stream_key(route.stream))) table.put(Source{name, route.stream});
    if (route.backup) table.put(Source{backup_name, route.backup->stream});
    for (int each = 0; each < route.channels && route.output + each < count; ++each) {
      OutputState& output = outputs[route.output + each];
      output.set_stream(stream_key(route.stream));
      output.set_channel(route.first_channel + each);
      output.set_continues(each > 0);
      output.set_delay(route.delay_samples);
      if (route.backup) set_backup(output, stream_key(route.backup->stream), route.backup->first_channel + each);
    }
  }
  table.put_pages(Kind::kOutputs, outputs);
  return table;
}

}  // namespace

TablePlayer::TablePlayer(const TableParts& parts, Playout& playout)
    : table_(parts.table),
      attachment_(parts.attachment),
      inbox_(parts.inbox),
      changes_(parts.changes),
      start_up_(parts.start_up),
      switcher_(parts.switcher),
      driver_(parts.driver),
      prover_(parts.prover),
      health_(parts.health),
      saver_(parts.saver),
      playout_(playout) {}

void TablePlayer::configure(std::uint16_t outputs, const std::vector<FileRoute>& file_routes) {
  if (Table file = table_of(outputs, file_routes); file.head().checksum() != file_table_.head().checksum()) {
    file_table_ = std::move(file);
    driver_.note_change();
    // The controller that sent these settings is about to send the real table, so the outputs wait for that.
    if (is_blank(table_) && !std::exchange(must_follow_, true)) start_up_.wait_again();
  }
  must_follow_ |= std::exchange(has_outputs_, outputs > 0) != has_outputs_;
}

bool TablePlayer::set_outdated(bool is_outdated) {
  if (std::exchange(is_outdated_, is_outdated) == is_outdated) return false;
  follow_soon();
  return true;
}

void TablePlayer::follow_table() {
  if (!std::exchange(must_follow_, false)) return;
  // A new leader does not call a device that has left the show, so that device falls silent by its settings alone.
  const Table& played = is_blank(table_) || !has_outputs_ ? file_table_ : table_;
  &played == &file_table_ ? changes_.name_streams(played) : changes_.name_new_streams();
  if (std::exchange(lacks_table_, &played == &file_table_ || is_outdated_) && !lacks_table_) driver_.forget_levels();
  playout_.set_lacks_table(lacks_table_);
  switcher_.follow(played);
  must_prove_ = true;
}

LocalTime TablePlayer::drive_outputs(LocalTime now) {
  // The levels of a table that is about to end a silence are set as it does, with no ramp.
  if (switcher_.revision() == 0 || (lacks_table_ && must_follow_)) return LocalTime::never();
  const LocalTime next = driver_.run(is_blank(table_) ? file_table_ : table_, switcher_, now);
  must_prove_ |= driver_.take_news();
  if (auto lists = driver_.take_mute_lists()) {
    Status& status = health_.status();
    if (status.held_mutes != lists->outputs || status.held_requests != lists->requests) health_.hurry();
    status.held_mutes = std::move(lists->outputs);
    status.held_requests = std::move(lists->requests);
    saver_.keep_mutes(std::move(lists->to_keep));
  }
  if (auto tones = driver_.take_tones()) {
    health_.incidents.line_check().tones = std::move(*tones);
    health_.hurry();
  }
  return next;
}

void TablePlayer::save_switch(LocalTime now) {
  if (!switcher_.has_patched(table_)) return;
  const std::pair state{switcher_.last().serial, table_.digest_of_sound()};
  if (std::exchange(saved_switch_, state) == state) return;
  // A cue is patched shortly before it fires. Until then the table is not the one that the switcher has decided for.
  const bool is_behind = std::ranges::any_of(table_.cues(), [&](const proto::Cue* cue) {
    return cue->fired() == 0 && cue->at() <= switcher_.last().cues_until.n;
  });
  Outputs outgoing = is_behind ? table_.outgoing() : switcher_.outgoing();
  for (const Span span : switcher_.takeovers()) std::fill_n(outgoing.begin() + span.first, span.count, OutputState{});
  table_.put_pages(Kind::kOutgoing, outgoing);
  CORVANE_ASSERT(is_behind || table_.routes(sounding(table_.outputs(), table_.outgoing())) == switcher_.patched());
  if (table_.digest_of_sound() == state.second) return;
  saved_switch_.second = table_.digest_of_sound();
  changes_.note_step_of_edit({TableCause::other}, now);
  // An outgoing route that never played leaves nothing to stay quiet for.
  drive_outputs(now);
}

bool TablePlayer::note_switches(LocalTime now, std::optional<media::SampleTime> sample) {
  if (must_follow_) return false;
  save_switch(now);
  must_prove_ |= switcher_.take_news();
  const bool proves = sample && std::exchange(must_prove_, false);
  if (proves) {
    prover_.run(table_, {attachment_.reports_sent(), inbox_.heard_on_both()}, now, *sample);
    changes_.note();
    if (prover_.wanted_report() > attachment_.reports_sent()) attachment_.hurry();
  }
  start_up_.note_playing(switcher_);
  return proves;
}

}  // namespace corvane::control
