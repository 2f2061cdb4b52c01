#include "control/leader/late_retry.hpp"

#include <algorithm>

#include "control/leader/receiver_list.hpp"
#include "control/table/edit.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

using proto::Receipt;

/// A receiver that has both requests knows their order. Without one, only their times can tell.
bool is_later(const Receipt& other, const Mailbox::Entry& retry, const Mirrors& mirrors, const Plant& plant) {
  // A scheduled change belongs at its sample, whenever it was asked for.
  if (retry.op.scheduled()) return std::max(other.version(), version_at({other.at()})) > version_at({retry.op.at()});
  bool is_earlier = false;
  for (const Uid uid : unpack_receivers(retry.op.receivers(), retry.op.list(), plant)) {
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

/// Whether `other` may be of the save or the deletion of a scene that `op` needs. Older receipts name no scene.
bool may_share_a_scene(const Receipt& other, const proto::Op& op) {
  if (!other.outputs().empty() || other.settings() != 0 || other.has_at() || other.result() == Receipt::SUPERSEDED)
    return false;
  if (op.has_patch()) return op.patch().restores();
  const std::string& scene = op.has_save() ? op.save().scene() : op.has_recall() ? op.recall() : op.erase();
  return other.scene() == 0 || other.scene() == key_of(scene);
}

}  // namespace

bool is_overtaken(const Mailbox::Entry& retry, const Mirror& mirror, const Mirrors& mirrors, const Plant& plant) {
  const proto::Op& op = retry.op;
  if (op.has_end() || op.has_withdraw()) return false;
  Table draft = mirror.table().draft();
  for (const auto& [number, entry] : mirror.mailbox().entries()) {
    if (&entry == &retry) break;
    foresee(draft, entry.op);
  }
  // A packed list that can no longer be read may have had it.
  const auto is_listed = [&](const Table& table, const Receipt& receipt) {
    const std::vector<Uid> list = unpack_receivers(receipt.receivers(), table.receivers(receipt), plant);
    return list.empty() ? !table.receivers(receipt).runs().empty()
                        : std::ranges::binary_search(list, mirror.device().uid);
  };
  std::map<Version, Receipt, std::greater<>> taken;
  for (const Table* table : {&std::as_const(draft), &mirror.table()}) {
    for (const proto::Row* row : table->rows(Table::Kind::kReceipt)) {
      const Receipt& it = row->receipt();
      const proto::Cue* cue = draft.cue(it.request());
      // A cue that is still scheduled keeps its own place, and a receipt outside its list only bears witness.
      if (it.result() != Receipt::REFUSED && it.withdraws() == 0 && it.withdrawn_by() == 0 &&
          !(cue && cue->scheduled()) && (is_of_a_version(it) || is_listed(*table, it)))
        taken.emplace(it.version(), it);
    }
  }
  const Outputs before = draft.outputs();
  foresee(draft, op);
  const Outputs after = draft.outputs();
  const Receipt* own = draft.receipt(op.request(), op.digest());
  std::vector<bool> patched(before.size());
  for (const proto::OutputRange& range : (own ? *own : Receipt::default_instance()).outputs()) {
    for (std::size_t output = range.first(); output < patched.size() && output - range.first() < range.count();
         ++output)
      patched[output] = true;
  }
  for (const auto& [version, other] : taken) {
    const bool clashes = may_share_a_scene(other, op) ||
                         (op.has_save() && !op.save().has_routes() && !other.outputs().empty()) ||
                         lists_any(other, patched) || has_changed_settings(other, before, after);
    if (!clashes) continue;
    if (is_later(other, retry, mirrors, plant)) return true;
    if (version <= retry.first_tried) break;
  }
  return false;
}

}  // namespace corvane::control
