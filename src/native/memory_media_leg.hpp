// A memory port as a media lane has it. Both lanes read one ring, and each writes its own.
#pragma once

#include <memory>

#include "base/published.hpp"
#include "native/arrival_batch.hpp"
#include "native/stream_joins.hpp"
#include "ports/memory_link.hpp"

namespace corvane::native {

class MemoryMediaLeg final : public MediaLeg {
 public:
  struct Links {
    std::shared_ptr<ports::MemoryLink> link;  ///< null while the leg is not plugged in
    wire::Ipv4 address;
    std::shared_ptr<const StreamJoins> joins;
  };

  MemoryMediaLeg(Leg leg, bool is_standby) : is_standby_(is_standby), arrivals_(leg) {}

  // For control.

  void publish(Links links) { links_.publish(std::move(links)); }

  /// How often this lane has found that unread frames were overwritten.
  std::uint64_t overruns() const { return overruns_.get(); }

  // For the lane.

  void update(TrueTime /*now*/) override { links_.update(); }
  TrueTime watch(std::vector<pollfd>& watched) override;
  Haul collect(std::span<const pollfd> polled, Taker& taker) override;
  Haul collect_as_standby(Taker& taker) override;
  Haul collect_all(Taker& taker) override;
  TrueTime oldest_unread() override;
  bool is_fuller_than(double part) override;
  std::optional<TrueTime> oldest_left_by_first_lane() override;
  void set_alarm(TrueTime at) override;
  TrueTime alarm() const override;
  void watch_alarm(std::vector<pollfd>& watched) override;
  void end_alarm_watch(std::span<const pollfd> polled) override;
  void send(const wire::Datagram& datagram, bool is_of_a_burst) override;
  void flush() override;
  void forecast(Forecast& forecast) override;

 private:
  Haul read(ports::FrameReader& reader, Taker& taker);
  bool take_arrival(const ports::TimedFrame& arrival);

  bool is_standby_;
  bool has_armed_bell_ = false;
  std::optional<TrueTime> sent_at_;  ///< of the frames since the last flush()
  std::size_t bytes_in_ = 0;         ///< of its rings, since the last forecast()
  std::size_t bytes_out_ = 0;
  std::size_t copied_ = 0;               ///< the most that a batch took of the stack, likewise
  const std::uint8_t* stack_ = nullptr;  ///< where read() last had its copies. It is never read
  Relaxed<std::uint64_t> overruns_;
  Published<Links> links_;
  ArrivalBatch arrivals_;
};

}  // namespace corvane::native
