#include "control/table/missed_swaps.hpp"

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/step.hpp"

namespace corvane::control {

void end_overtaken_swaps(Table& table, const proto::Op& op) {
  Outputs outgoing = table.outgoing();
  if (std::ranges::none_of(outgoing, &proto::Output::stream)) return;
  Table later = table.draft();
  step(later, op);
  const Outputs before = table.outputs();
  Outputs after = later.outputs();
  after.resize(before.size());
  const auto is_not_swapped = [](const proto::Output& old, const proto::Output& next) {
    return next.stream() == 0 || next.stream() == old.stream();
  };
  for (const auto [first, count] : route_spans(before)) {
    if (!std::equal(&before[first], &before[first] + count, &after[first], is_not_swapped))
      std::fill_n(outgoing.begin() + first, count, proto::Output{});
  }
  table.put_pages(Table::Kind::kOutgoing, outgoing);
}

}  // namespace corvane::control
