// One direction of an ALSA card, moved a period at a time as floating-point channels.
#pragma once

#include <alsa/asoundlib.h>

#include <memory>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "base/time.hpp"

namespace corvane::native {

/// All but open() are safe in real time. Where they return an int, it is negative for one of ALSA's errors.
class AlsaPcm {
 public:
  /// With all the card's channels, its widest samples, and the rate and period that are nearest to 48 kHz and `period`.
  /// The error is -ENOENT if the device has no such direction.
  static tl::expected<AlsaPcm, int> open(const std::string& device, snd_pcm_stream_t direction, std::size_t period);

  snd_pcm_t* handle() const { return pcm_.get(); }
  unsigned rate() const { return rate_; }
  std::size_t period() const { return period_; }
  std::size_t channels() const { return channels_; }
  float* channel(std::size_t index) { return &samples_[index * period_]; }

  struct Level {
    snd_pcm_sframes_t held = 0;   ///< frames in its buffer
    snd_pcm_sframes_t delay = 0;  ///< those, and the frames that its driver knows to be beyond the buffer
  };
  int read_level(Level& level) const;

  /// Until a period has been captured, or only one is left to play.
  int await_period(Level& level);

  /// Between the card and channel(). write() waits for room, since playback may run a little behind capture.
  int read();
  int write();

  void silence();

 private:
  /// Until `frames` can be read or written.
  int await_available(snd_pcm_uframes_t frames, Level& level);
  int choose_format();
  int set_thresholds() const;
  void make_buffers();
  int result_of(snd_pcm_sframes_t moved) const;

  std::unique_ptr<snd_pcm_t, decltype(&snd_pcm_close)> pcm_{nullptr, snd_pcm_close};
  bool is_capture_ = false;
  bool is_interleaved_ = true;
  snd_pcm_format_t format_ = SND_PCM_FORMAT_UNKNOWN;
  unsigned rate_ = 48'000;
  unsigned channels_ = 0;
  snd_pcm_uframes_t period_ = 0;
  snd_pcm_uframes_t buffer_ = 0;
  std::vector<float> samples_;
  std::vector<std::uint8_t> bytes_;  ///< a period in the card's format
  std::vector<void*> starts_;        ///< of each channel in bytes_
  std::size_t stride_ = 0;           ///< bytes from one sample of a channel to the next
  std::vector<pollfd> watched_;
};

}  // namespace corvane::native
