#include "native/reference_clock.hpp"

#include "wire/ptp.hpp"

namespace corvane::native {
namespace {

/// How far a daemon's servo moves each kind of clock about.
constexpr Duration kCardError = 100ns;
constexpr Duration kSystemError = 1us;

}  // namespace

Result<ReferenceClock> ReferenceClock::open(const std::string& name, ClockCalls& calls) {
  if (name == "system") return ReferenceClock(StampClock(calls), calls);
  return StampClock::of_card(name, calls).map([&](StampClock card) { return ReferenceClock(std::move(card), calls); });
}

std::optional<ReferenceClock::Reading> ReferenceClock::read() {
  const std::optional<StampClock::Comparison> now = clock_.read_both();
  if (!now) return std::nullopt;
  if (clock_.is_card()) return Reading{now->machine, {now->reading_ns}, kCardError + now->window / 2};

  ntptimeval state{};
  const int status = calls_->read_ntp_state(&state);
  if (status < 0 || status == TIME_ERROR) return std::nullopt;
  // Until a daemon tells the kernel of the leap seconds, it counts none.
  const std::chrono::seconds leap{state.tai > 1 ? state.tai : wire::ptp::TimeProperties{}.utc_offset};
  return Reading{now->machine, ShowTime{now->reading_ns} + leap, kSystemError + now->window / 2};
}

}  // namespace corvane::native
