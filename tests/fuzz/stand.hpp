// One whole node on a test stand. Its tape brings it to mid-show, and its hardware asserts what no input may make it
// do.
#pragma once

#include <set>

#include "control/controller_api.hpp"
#include "fuzz/tape.hpp"
#include "platform/platform.hpp"

namespace corvane::fuzz {

class Stand final : platform::Clock, platform::Converters, platform::Reporter, platform::Disk, platform::Ports {
 public:
  /// The turns at the end of a tape, among which the fuzzer may put its own.
  static constexpr std::size_t kOpenTurns = 100;

  explicit Stand(std::string_view node, Contents disk = {});

  /// Plays the tape but for the open turns.
  Stand& warm_up();

  /// Fewer if the tape ends.
  void play(std::size_t turns);

  /// Plays the rest of the tape, and then leaves the node to its timers, until all of them have run out.
  void play_out();

  /// A turn with this one event.
  void give(const Tape::Event& event);

  void run();

  LocalTime now() const override { return now_; }
  PortId count() const override { return ports_; }
  control::ControllerApi& desk() { return *desk_; }
  const timing::ClockStatus& clock_status() const { return clock_status_; }
  std::size_t blocks_played() const { return fired_.size(); }

 private:
  void deliver(const Tape::Event& event);

  ShowTime calendar() const override { return ShowTime{now_.ns} + tape_.calendar; }
  void steer(const Timeline& timeline) override;
  void steer_samples(const std::optional<Timeline>&, Duration) override {}
  bool capture(const media::Stream&, media::PacketNumber, MutableBytes content) override;
  bool play(const media::Block& block) override;
  void send(PortId port, Bytes frame, platform::StampTag) override;

  void commit(Transaction, LocalTime) override;
  std::optional<platform::DiskEvent> poll(LocalTime) override { return std::exchange(disk_news_, std::nullopt); }
  LocalTime next_poll(LocalTime at) const override { return disk_news_ ? at : LocalTime::never(); }

  void clock_status(const timing::ClockStatus& status) override { clock_status_ = status; }
  void route_started(const media::Route&, media::SampleTime) override {}
  void route_stopped(media::OutputId, media::SampleTime) override {}
  void table_status(const control::TableStatus&) override {}
  void gap(const media::Stream&, const media::Gap& gap) override { CORVANE_ASSERT(gap.packets > 0); }
  void route_stats(const media::Stream&, const media::RouteStats&) override {}
  void discarded(PortId port, platform::Discard) override { CORVANE_ASSERT(port < ports_); }

  const Tape& tape_;
  PortId ports_;
  std::size_t played_ = 0;
  control::KeyStore keys_;
  LocalTime now_;
  std::optional<Timeline> timeline_;
  timing::ClockStatus clock_status_;
  std::set<std::pair<media::OutputId, std::int64_t>> fired_;
  std::optional<platform::DiskEvent> disk_news_;
  control::ControllerApi* desk_ = nullptr;
  std::unique_ptr<platform::Node> node_;
};

}  // namespace corvane::fuzz
