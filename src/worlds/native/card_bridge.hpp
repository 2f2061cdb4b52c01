// Carries sound between a card, which runs on its own crystal, and show time, by resampling it.
#pragma once

#include <samplerate.h>

#include <array>
#include <deque>
#include <memory>
#include <span>

#include "worlds/native/drift_loop.hpp"
#include "worlds/native/sound_ring.hpp"

namespace corvane::native {

/// The card's thread calls exchange(), and the node's uses the rest. All are safe in real time.
class CardBridge {
 public:
  CardBridge(double card_rate, std::size_t inputs, std::size_t outputs);

  /// One period, which began at `now`.
  void exchange(ShowTime now, std::size_t frames, std::span<const float* const> in, std::span<float* const> out);

  /// The card has missed a period. If it lost time by that, it is back in step within half a second. From any thread.
  void note_xrun() { xrun_ = true; }

  SoundRing& input(std::size_t channel) { return inputs_[channel].ring; }
  SoundRing& output(std::size_t channel) { return outputs_[channel].ring; }

  /// The first sample that the card has not yet been given.
  media::SampleTime horizon() const { return {horizon_.load()}; }

  /// How far ahead of its time a sample may be taken, and how much later than its period an input is stamped.
  Duration slack(std::size_t frames) const;

  double drift_ppm() const { return drift_ppm_; }

  /// How often the card was so far out of step that it had to jump, which is heard.
  std::uint64_t jumps() const { return jumps_; }

 private:
  struct Channel {
    explicit Channel(int ring_bits) : ring(ring_bits) {}

    SoundRing ring;
    media::SampleTime next;
    std::unique_ptr<SRC_STATE, decltype(&src_delete)> resampler{nullptr, src_delete};
    std::array<float, 16> chunk{};
  };

  static long pull(void* output, float** samples);
  static void record(Channel& input, std::span<const float> frames, double ratio);
  void restart(ShowTime now, std::size_t frames);

  double card_rate_;
  std::deque<Channel> inputs_;
  std::deque<Channel> outputs_;
  DriftLoop loop_;
  std::size_t period_ = 0;
  std::atomic<bool> xrun_ = false;
  std::atomic<std::int64_t> horizon_ = 0;
  std::atomic<double> drift_ppm_ = 0;
  std::atomic<std::uint64_t> jumps_ = 0;
};

}  // namespace corvane::native
