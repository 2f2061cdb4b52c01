// A native node's steerable clock: a straight line over the crystal, kept in this process. No real clock is ever set.
#pragma once

#include <functional>

#include "native/host_clock.hpp"
#include "native/sample_map.hpp"
#include "platform/clock.hpp"
#include "recording/clock_pair.hpp"
#include "recording/witness.hpp"

namespace corvane::native {

/// What the machine believes TAI to be.
ShowTime machine_calendar();

class SoftwareClock final : public platform::Clock {
 public:
  SoftwareClock(const Crystal& crystal, Duration calendar_error, recording::Witness& witness)
      : crystal_(crystal), calendar_error_(calendar_error), witness_(witness), clocks_(witness) {}

  LocalTime now() const override { return crystal_.read(witness_.now()); }
  ShowTime calendar() const override;
  void steer(const Timeline& timeline) override;
  void steer_samples(const std::optional<Timeline>& count, Duration renumbering) override;

  /// Gets what the converters are to run on, whenever that may have changed.
  std::function<void(const std::optional<Timeline>&)> on_steer;
  const std::optional<Timeline>& samples() const { return clocks_.samples(); }
  /// False while the samples go by a provisional time.
  bool is_set() const { return is_set_; }
  SampleMap sample_map() const { return {media::samples_in(clocks_.renumbering())}; }

  timing::StampQuality stamp_quality(PortId port) const override { return stamps_[leg_of(port)]; }
  void set_stamp_quality(Leg leg, const timing::StampQuality& quality) { stamps_[leg] = quality; }

  std::optional<timing::ReferenceReading> read_reference() override;
  void set_reference(Reference* reference) { reference_ = reference; }

  /// `present` is by machine_now(), and not before the last turn.
  void begin_turn(TrueTime present = machine_now());

  /// A stamp, which is never later than the turn that hears of it.
  LocalTime stamp(TrueTime at) const { return crystal_.read(std::min(at, witness_.now())); }

  void write_reading();

  /// Gets the readings that a stall has left out, once that is over.
  void set_probe(evidence::Sink& probe) { probe_ = &probe; }

 private:
  static constexpr Duration kReadingInterval = 250ms;

  void fill_in_readings(TrueTime until);

  const Crystal& crystal_;
  Duration calendar_error_;
  recording::Witness& witness_;
  recording::ClockPair clocks_;
  PerLeg<timing::StampQuality> stamps_;
  Reference* reference_ = nullptr;
  evidence::Sink* probe_ = nullptr;
  bool is_set_ = false;
  TrueTime reading_due_ = TrueTime::never();
};

}  // namespace corvane::native
