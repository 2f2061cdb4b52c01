// A machine's two network cards and their driver, on virtual time, with faults that a test can set.
#pragma once

#include <fcntl.h>
#include <linux/ptp_clock.h>

#include <map>
#include <span>

#include "base/random.hpp"
#include "base/timeline.hpp"
#include "native/leg_stamper.hpp"

namespace corvane::native {

struct ModelledCard {
  std::optional<int> number;  ///< of its clock, while the driver offers one
  int life = 0;               ///< rises with each new clock. Descriptors of earlier ones fail
  Duration origin{};
  double ppm = 0;
  bool is_on = false;
  bool stamps_arrivals = true;
  bool stamps_departures = true;
  Duration read_time{};  ///< if zero, the driver has PTP_SYS_OFFSET_PRECISE
  double latch = 0.5;    ///< where in a reading its time is latched
  double scatter = 0;    ///< of that, either way

  std::int64_t reading(TrueTime at) const { return at.ns + (origin + share_of(Duration{at.ns}, ppm / 1e6)).count(); }
};

/// The machine's crystal is true time, and reading a slow card's clock takes some of it.
class ModelledCards final : public ClockCalls {
 public:
  ModelledCards(TrueTime& now, Random random) : now_(now), random_(random) {
    for (const Leg leg : kLegs) register_clock(leg);
  }

  PerLeg<ModelledCard> cards;

  /// With any number that is free, another time, and its stamping off.
  void register_clock(Leg leg) {
    ModelledCard& card = cards[leg];
    do card.number = static_cast<int>(random_.below(3));
    while (card.number == cards[other(leg)].number);
    ++card.life;
    card.origin = from_seconds(random_.uniform(1, 1e6));
    card.ppm = random_.uniform(-50, 50);
    card.is_on = false;
  }

  LegStamper::Ask driver(Leg leg) {
    return [&card = cards[leg]](CardSetup) {
      card.is_on = card.number.has_value();
      std::promise<CardOffer> answer;
      answer.set_value({card.number});
      return answer.get_future();
    };
  }

  /// The kernel stamps an arrival only when the card's interrupt comes.
  Stamped arrival(Leg leg, TrueTime at) {
    return {.by_kernel = kernel_stamp(at + from_seconds(random_.uniform(5e-6, 40e-6))),
            .by_card = cards[leg].stamps_arrivals ? card_stamp(leg, at) : timespec{}};
  }

  /// Like some drivers, it gives no stamp at all if the card was asked and fails.
  std::optional<Stamped> departure(Leg leg, Stamper asked, TrueTime at) {
    const timespec by_kernel = kernel_stamp(at - from_seconds(random_.uniform(2e-6, 10e-6)));
    if (asked == Stamper::kernel) return Stamped{.by_kernel = by_kernel};
    const timespec by_card = card_stamp(leg, at);
    if (!cards[leg].stamps_departures || by_card.tv_sec == 0) return std::nullopt;
    return Stamped{.by_kernel = asked == Stamper::both ? by_kernel : timespec{}, .by_card = by_card};
  }

  int open_to_read(const char* path) override {
    errno = ENOENT;
    for (const Leg leg : kLegs) {
      if (!cards[leg].number || path != fmt::format("/dev/ptp{}", *cards[leg].number)) continue;
      const int device = ::open("/dev/null", O_RDONLY | O_CLOEXEC);
      opened_[device] = {leg, cards[leg].life};
      return device;
    }
    return -1;
  }

  int clock_gettime(clockid_t clock, timespec* time) override {
    const bool is_time_of_day = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
    *time = to_timespec(now_.ns + (is_time_of_day ? kUtc : 0));
    return clock < 0 ? -1 : 0;
  }

  int ioctl(int device, unsigned long request, void* answer) override {
    const auto [leg, life] = opened_.at(device);
    const ModelledCard& card = cards[leg];
    if (!card.number || card.life != life) return -1;
    if (request == PTP_SYS_OFFSET_PRECISE) {
      *static_cast<ptp_sys_offset_precise*>(answer) = {.device = to_ptp(card.reading(now_)),
                                                       .sys_monoraw = to_ptp(now_.ns)};
      return card.read_time == 0ns ? 0 : -1;
    }
    auto& tries = *static_cast<ptp_sys_offset_extended*>(answer);
    for (auto& [before, latched, after] : std::span(tries.ts).first(tries.n_samples)) {
      const double latch = std::clamp(card.latch + random_.uniform(-card.scatter, card.scatter), 0.0, 1.0);
      before = to_ptp(kUtc + now_.ns);
      latched = to_ptp(card.reading(now_ + share_of(card.read_time, latch)));
      now_ += card.read_time;
      after = to_ptp(kUtc + now_.ns);
    }
    return 0;
  }

  int read_ntp_state(ntptimeval*) override { return TIME_OK; }

 private:
  static constexpr std::int64_t kUtc = 1'800'000'000'000'000'000;

  static timespec to_timespec(std::int64_t ns) { return {ns / 1'000'000'000, ns % 1'000'000'000}; }
  static ptp_clock_time to_ptp(std::int64_t ns) {
    return {ns / 1'000'000'000, static_cast<std::uint32_t>(ns % 1'000'000'000)};
  }
  static timespec kernel_stamp(TrueTime at) { return to_timespec(kUtc + at.ns); }

  timespec card_stamp(Leg leg, TrueTime at) {
    if (!cards[leg].number || !cards[leg].is_on) return {};
    return to_timespec(cards[leg].reading(at + from_seconds(random_.uniform(-20e-9, 20e-9))));
  }

  TrueTime& now_;
  Random random_;
  std::map<int, std::pair<Leg, int>> opened_;
};

}  // namespace corvane::native
