#include "control/table/conditions.hpp"

#include <algorithm>

#include "control/request.hpp"

namespace corvane::control {
namespace {

constexpr auto kChanged = static_cast<std::uint32_t>(Refusal::changed);

}  // namespace

bool has_changed_since(const Table& table, const proto::Op& op) {
  const auto is_about_to = [&](const proto::Cue* cue) {
    return cue->fired() == 0 && !cue->scheduled() && cue->version() > op.if_version();
  };
  return op.has_if_version() &&
         (table.head().routes_version() > op.if_version() || std::ranges::any_of(table.cues(), is_about_to));
}

void note_condition(const proto::Op& op, proto::Receipt& receipt) {
  if (op.has_if_version() && op.scheduled()) receipt.set_refusal(kChanged);
}

void drop_conditional_cues(Table& table) {
  std::vector<proto::Receipt> dropped;
  for (const proto::Cue* cue : table.cues()) {
    if (cue->fired() > 0 || cue->version() >= table.head().routes_version()) continue;
    const proto::Receipt* receipt = table.receipt(cue->request());
    if (receipt && receipt->refusal() == kChanged) dropped.push_back(*receipt);
  }
  for (proto::Receipt& receipt : dropped) {
    table.erase(Table::Kind::kCue, receipt.request());
    receipt.clear_refusal();
    receipt.clear_outputs();
    receipt.set_result(proto::Receipt::SUPERSEDED);
    receipt.set_reason("the routes changed before its time, so it did not switch");
    table.put(receipt);
  }
}

}  // namespace corvane::control
