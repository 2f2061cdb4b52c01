#include "control/table/table_changes.hpp"

#include "control/codec.hpp"
#include "control/stored.hpp"

namespace corvane::control {
namespace {

using Kind = Table::Kind;

}  // namespace

void TableChanges::note(TableChange change) {
  table_.collect_garbage();
  const std::set<Table::Key> keys = attachment_.stamp_changes();
  for (const auto& [kind, id] : keys) {
    if (kind == Kind::kReceipt) unsaved_receipts_[id] = false;
    if (kind == Kind::kReceipt && !table_.find(kind, id)) unsaved_receipts_.erase(id);
    must_name_ |= kind == Kind::kSource;
    if (kind == Kind::kOutputs || kind == Kind::kOutgoing || kind == Kind::kCue || kind == Kind::kShow)
      driver_.note_change();
  }
  if (!keys.empty()) tell(change);
}

void TableChanges::note_unproved_edit(TableChange change, LocalTime now) {
  window_.open(now);
  note_step_of_edit(change, now);
}

void TableChanges::note_step_of_edit(TableChange change, LocalTime now) {
  const bool was_holding = are_held(now);
  const bool may_hold = was_holding || (attachment_.is_as_at_snapshot() && is_proving(now));
  note(change);
  if (may_hold) window_.hold(table_, was_holding);
}

void TableChanges::note_fired_scene(TableChange change, LocalTime now) {
  const bool may_hold = attachment_.is_as_at_snapshot();
  note(change);
  if (may_hold) window_.hold_scene(table_, now);
}

void TableChanges::note_new_table(TableCause cause) {
  tell({cause});
  driver_.note_change();
  unsaved_receipts_.clear();
  must_name_ = true;
}

void TableChanges::tell(TableChange change) const {
  if (!observer_) return;
  const bool is_empty = table_.stamp().ByteSizeLong() == 0;
  change.table = is_empty ? 0 : digest_of(encode(table_.stamp()));
  observer_->table_changed(change);
}

void TableChanges::name_streams(const Table& table) const {
  if (!observer_) return;
  for (const auto& [key, source] : table.sources()) observer_->stream_named(*source);
}

void TableChanges::name_new_streams() {
  if (std::exchange(must_name_, false)) name_streams(table_);
}

void TableChanges::mark_unsaved_receipts() {
  for (const auto& [id, is_being_saved] : unsaved_receipts_) mark_unsaved(id, true);
  note();
}

void TableChanges::begin_save() {
  for (auto& [id, is_being_saved] : unsaved_receipts_) is_being_saved = true;
}

void TableChanges::end_save() {
  std::erase_if(unsaved_receipts_, [](const auto& each) { return each.second; });
  for (const std::uint64_t id : std::set(table_.open_receipts())) {
    if (!unsaved_receipts_.contains(id)) mark_unsaved(id, false);
  }
  note();
}

void TableChanges::mark_unsaved(std::uint64_t id, bool unsaved) {
  const proto::Row* row = table_.find(Kind::kReceipt, id);
  if (!row || row->receipt().unsaved() == unsaved) return;
  proto::Row marked = *row;
  marked.mutable_receipt()->set_unsaved(unsaved);
  table_.put(std::move(marked));
}

}  // namespace corvane::control
