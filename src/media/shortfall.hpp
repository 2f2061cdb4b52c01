// The packets that a sender has not sent, or has sent late. A lane adds to this, and control looks now and then.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/shared.hpp"
#include "base/time.hpp"

namespace corvane::media {

class Shortfall {
 public:
  struct Tally {
    ShowTime from;  ///< of the last run
    ShowTime until;
    Duration total{};
    std::uint32_t runs = 0;
  };

  /// For one thread, and safe in real time. The times are those at which the packets were due to be sent.
  void add(ShowTime from, ShowTime until) {
    const ShowTime known = until_.get();
    if (until <= std::max(from, known)) return;
    changes_.set(changes_.get() + 1);
    if (from > known) {
      from_.set(from);
      runs_.set(runs_.get() + 1);
    }
    until_.set(until);
    total_.set(total_.get() + (until - std::max(from, known)));
    changes_.set(changes_.get() + 1);
  }

  /// Empty if the lane is adding to it just now.
  std::optional<Tally> read() const {
    const std::uint32_t before = changes_.get();
    const Tally tally{from_.get(), until_.get(), total_.get(), runs_.get()};
    return before % 2 == 0 && changes_.get() == before ? std::optional(tally) : std::nullopt;
  }

 private:
  Shared<std::uint32_t> changes_;  ///< odd during one
  Shared<ShowTime> from_;
  Shared<ShowTime> until_;
  Shared<Duration> total_;
  Shared<std::uint32_t> runs_;
};

/// Of one stream.
struct Shortfalls {
  Shortfall unsent;
  Shortfall late;
  Shortfall unsent_by_standby;
  Shortfall late_by_standby;
};

}  // namespace corvane::media
