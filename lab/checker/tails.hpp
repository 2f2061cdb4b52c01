// The sources that an output has lost, and for how long their delayed samples went on sounding.
#pragma once

#include <vector>

#include "checker/rack.hpp"

namespace corvane::checker {

struct Tail {
  TrueTime stopped;       ///< when its receiver said so
  Spans sounding{};       ///< for as long as it surely did
  TrueTime known_over{};  ///< by when its receiver must know that it has ended
};

std::vector<Tail> tails_of(const CheckContext& context, const Rack& rack, std::int64_t output);

/// A time in which a source played on, though the table had another for the output, whose stream had not come.
struct Wait {
  Tail tail;                ///< `stopped` is when the table lost that source
  bool is_resumed = false;  ///< the route began so, and the box had not played it last, so its level is not known
};

std::vector<Wait> waits_of(const CheckContext& context, const Rack& rack, std::int64_t output);

/// A table has raised the output's level at `raised`. The output may keep its old level until this.
TrueTime latest_rise(const CheckContext& context, const Rack& rack, std::int64_t output, TrueTime raised);

}  // namespace corvane::checker
