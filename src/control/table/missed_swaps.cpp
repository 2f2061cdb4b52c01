#include "control/table/missed_swaps.hpp"

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

/// The routes of `stream` on the outputs that the request set.
std::vector<Span> routes_set_by(const Table& table, const proto::Receipt& receipt, StreamKey stream) {
  const Outputs outputs = table.outputs();
  std::vector<Span> spans = route_spans(outputs);
  std::erase_if(spans, [&](const Span& span) {
    const auto has_it = [&](const proto::OutputRange& it) {
      return it.first() <= span.first && span.first < it.first() + it.count();
    };
    return outputs[span.first].stream() != stream || std::ranges::none_of(receipt.outputs(), has_it);
  });
  return spans;
}

}  // namespace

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

void end_swaps(Table& table, const proto::Arrival& arrival) {
  const proto::Receipt* receipt = table.receipt(arrival.request());
  if (!receipt) return;
  Outputs outgoing = table.outgoing();
  for (const auto [first, count] : routes_set_by(table, *receipt, arrival.stream()))
    std::fill_n(outgoing.begin() + first, count, proto::Output{});
  table.put_pages(Table::Kind::kOutgoing, outgoing);
}

bool has_proved(const Table& table, RequestKey request, StreamKey stream) {
  const proto::Receipt* receipt = table.receipt(request);
  return receipt && (receipt->result() == proto::Receipt::DONE || receipt->result() == proto::Receipt::UNPROTECTED) &&
         !routes_set_by(table, *receipt, stream).empty();
}

}  // namespace corvane::control
