// Endings: an operation that has one changes nothing at its receiver, and leaves only a receipt.
#pragma once

#include <string>
#include <utility>

#include "control/request.hpp"
#include "control/table/table.hpp"

namespace corvane::control {

inline proto::Op::End ending_of(proto::Receipt::Result result, std::string reason = {}) {
  proto::Op::End end;
  end.set_result(result);
  end.set_reason(std::move(reason));
  return end;
}

inline proto::Op::End refusal_of(Refusal refusal, std::string reason) {
  proto::Op::End end = ending_of(proto::Receipt::REFUSED, std::move(reason));
  end.set_refusal(static_cast<std::uint32_t>(refusal));
  return end;
}

inline void set_ending(proto::Op& op, const proto::Op::End& end) {
  *op.mutable_end() = end;
  op.clear_at();
  op.clear_scheduled();
  op.clear_sources();
}

}  // namespace corvane::control
