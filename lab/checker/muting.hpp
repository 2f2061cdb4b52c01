// When one life of a device said unlocked, and when its outputs were muted.
#pragma once

#include "checker/spans.hpp"
#include "evidence/records.hpp"

namespace corvane::checker {

struct Muting {
  void hear(TrueTime at, const evidence::Fact& fact) {
    if (const auto* status = std::get_if<timing::ClockStatus>(&fact)) {
      const Span later = between(at, TrueTime::never());
      status->state == timing::LockState::unlocked ? unlocked += later : unlocked -= later;
    } else if (const auto* change = std::get_if<evidence::Muted>(&fact)) {
      const Span later{change->from.n, kForever};
      change->on ? muted += later : muted -= later;
    }
  }

  Spans unlocked;  ///< in true time
  Spans muted;     ///< in the samples of its own count
};

}  // namespace corvane::checker
