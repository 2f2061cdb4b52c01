#include "control/leader/late_retry.hpp"

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

using proto::Receipt;

/// A receiver that has both requests knows their order. Without one, only their times can tell.
bool is_later(const Receipt& other, const Mailbox::Entry& retry, const Mirrors& mirrors) {
  // A scheduled change belongs at its sample, whenever it was asked for.
  if (retry.op.scheduled()) return std::max(other.version(), version_at({other.at()})) > version_at({retry.op.at()});
  bool is_earlier = false;
  for (const Uid uid : retry.op.list().receivers()) {
    const Mirror* witness = mirrors.contains(uid) ? &mirrors.at(uid) : nullptr;
    const Receipt* own = witness ? witness->receipt(retry.op.request(), retry.op.digest()) : nullptr;
    if (!own) continue;
    const Receipt* its = witness->receipt(other.request(), other.digest());
    if (its ? its->version() > own->version() : witness->mailbox().find(other.request(), other.digest()) != nullptr)
      return true;
    is_earlier |= its != nullptr;
  }
  return !is_earlier && other.version() > retry.first_tried;
}

void mark(const google::protobuf::RepeatedPtrField<proto::OutputRange>& ranges, std::vector<bool>& marked, bool value) {
  for (const proto::OutputRange& range : ranges) {
    for (std::size_t output = range.first(); output < marked.size() && output - range.first() < range.count(); ++output)
      marked[output] = value;
  }
}

void drop_settings_of(const Receipt& later, std::size_t outputs, proto::Op::Patch& patch) {
  for (proto::Edit& edit : std::exchange(*patch.mutable_edits(), {})) {
    if (edit.verb() != proto::Edit::SET || !has_set(later, static_cast<Setting>(edit.setting()))) {
      *patch.add_edits() = edit;
      continue;
    }
    std::vector<bool> left(outputs);
    for (std::size_t output = edit.route().output(); output < outputs; ++output)
      left[output] = output - edit.route().output() < edit.route().count();
    mark(later.adjusted(), left, false);
    for (const Span span : spans_of(left)) {
      *edit.mutable_route() = make_route(span);
      *patch.add_edits() = edit;
    }
  }
}

}  // namespace

bool fit_behind_later_requests(Mailbox::Entry& retry, const Mirror& mirror, const Mirrors& mirrors) {
  proto::Op& op = retry.op;
  if (op.has_end() || op.has_withdraw()) return true;
  Table draft = mirror.table().draft();
  for (const auto& [number, entry] : mirror.mailbox().entries()) {
    if (&entry == &retry) break;
    foresee(draft, entry.op);
  }
  std::map<Version, Receipt, std::greater<>> taken;
  for (const Table* table : {&std::as_const(draft), &mirror.table()}) {
    for (const proto::Row* row : table->rows(Table::Kind::kReceipt)) {
      const Receipt& it = row->receipt();
      const proto::Cue* cue = draft.cue(it.request());
      // A cue that is still scheduled keeps its own place, and a receipt outside its list only bears witness.
      if (it.result() != Receipt::REFUSED && it.withdraws() == 0 && it.withdrawn_by() == 0 &&
          !(cue && cue->scheduled()) && std::ranges::binary_search(table->receivers(it), mirror.device().uid))
        taken.emplace(it.version(), it);
    }
  }
  foresee(draft, op);
  std::vector<bool> patched(mirror.device().outputs);
  if (const Receipt* own = draft.receipt(op.request(), op.digest())) mark(own->outputs(), patched, true);

  for (const auto& [version, other] : taken) {
    // A receipt does not name its scene, so the save or deletion of any counts.
    const bool is_of_a_scene =
        other.outputs().empty() && other.settings() == 0 && !other.has_at() && other.result() != Receipt::SUPERSEDED;
    const bool clashes =
        op.has_save() || op.has_erase()
            ? is_of_a_scene || (op.has_save() && !op.save().has_routes() && !other.outputs().empty())
            : lists_any(other, patched) || (is_of_a_scene && (op.has_recall() || op.patch().restores()));
    if (!clashes && !(op.has_patch() && other.settings() != 0)) continue;
    if (is_later(other, retry, mirrors)) {
      if (clashes) return false;
      drop_settings_of(other, patched.size(), *op.mutable_patch());
    } else if (version <= retry.first_tried) {
      break;
    }
  }
  return !op.has_patch() || !op.patch().edits().empty();
}

}  // namespace corvane::control
