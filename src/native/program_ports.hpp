// What a device shares with a program in its own process: show time, status, and its inputs and outputs.
#pragma once

#include "evidence/records.hpp"
#include "native/program_inputs.hpp"
#include "native/program_outputs.hpp"
#include "native/sample_map.hpp"
#include "native/wake_event.hpp"
#include "recording/converters.hpp"

namespace corvane::native {

/// It outlives the node. Unlike a sound card it has no crystal of its own, so nothing is resampled.
class ProgramPorts {
 public:
  /// A recorder supplies no inputs, wants no pictures, and is not silenced by the crew's mutes.
  enum class User : std::uint8_t { program, recorder };

  explicit ProgramPorts(User user) : user_(user) {}

  bool is_recorder() const { return user_ == User::recorder; }
  bool supplies_inputs() const { return user_ == User::program; }

  // For the node.

  void follow(const control::NodeSettings& settings);
  void set_level(media::OutputId output, media::OutputLevel level, bool is_ramped);
  void set_muted(bool muted, media::SampleTime from);  ///< for want of a lock, which does not reach a take
  void set_time(recording::WordClock::Tick tick);
  void set_map(SampleMap map);
  void set_clock_status(const timing::ClockStatus& status);

  /// Only the first caller is given it.
  WakeEvent* take_wake_event() { return std::exchange(is_wake_taken_, true) ? nullptr : &wake; }

  /// For the node's records.
  std::unique_ptr<evidence::Sink> open_sink();

  // For any thread. Safe in real time.

  bool has_time() const { return count_ahead_.load() != 0ns; }

  /// The present sample, in the count by which `inputs` and `outputs` go. Zero until the device has a time.
  media::SampleTime count() const;
  SampleMap map() const { return map_; }
  /// The count at which the map last changed.
  media::SampleTime mapped_from() const { return mapped_from_; }

  /// A lock lapses if the node's control side has stalled.
  timing::LockState lock_state() const;

  ProgramInputs inputs;
  ProgramOutputs outputs;
  WakeEvent wake;                        ///< the first lane's
  std::atomic<bool> is_awaited = false;  ///< a lane has found that the program has yet to write a packet that is due
  std::atomic<Duration> latency{};
  std::atomic<Duration> shortest_latency{};  ///< of any receiver
  std::atomic<Duration> longest_latency{};   ///< of any receiver
  std::atomic<Duration> bound = Duration::max();
  std::array<std::atomic<bool>, 2> has_carrier{};  ///< by port
  std::atomic<std::uint64_t> gap_packets = 0;

 private:
  User user_;
  bool is_wake_taken_ = false;
  std::atomic<Duration> count_ahead_{};  ///< of the crystal. Zero until the clock is set
  std::atomic<SampleMap> map_{};
  std::atomic<media::SampleTime> mapped_from_{};
  std::atomic<timing::LockState> state_ = timing::LockState::unlocked;
  std::atomic<TrueTime> state_told_at_{};
};

/// Converters whose media comes from and goes to `ports`, where there are any, as well as to the `rest`.
class ProgramConverters final : public platform::Converters {
 public:
  ProgramConverters(platform::Converters& rest, ProgramPorts* ports) : rest_(rest), ports_(ports) {}

  bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) override;
  bool has_lost_capture() const override { return has_lost_capture_ || rest_.has_lost_capture(); }
  bool has_source(const media::Stream& stream) const override;
  std::uint64_t missing_channels(const media::Stream& stream) const override { return rest_.missing_channels(stream); }
  std::optional<media::SampleTime> written_until(const media::Stream& stream) const override;
  std::string_view source_trouble() const override;
  Duration capture_delay(const media::Stream& stream) const override;
  control::SoundSystem sound_system() const override { return rest_.sound_system(); }
  bool play(const media::Block& block) override;
  bool keeps_muted_sound() const override { return ports_->is_recorder(); }
  media::SampleTime set_muted(bool muted, media::SampleTime from) override;
  std::optional<ShowTime> read_clock() override { return rest_.read_clock(); }
  std::optional<media::Outage> take_outage(media::SampleTime now) override { return rest_.take_outage(now); }

  /// What a lane is to use: these converters, or else the rest with nothing between.
  platform::Converters& if_needed() { return ports_ ? *this : rest_; }

 private:
  platform::Converters& rest_;
  ProgramPorts* ports_;
  bool has_lost_capture_ = false;
};

}  // namespace corvane::native
