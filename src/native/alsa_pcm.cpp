#include "native/alsa_pcm.hpp"

#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

#include "native/system.hpp"

namespace corvane::native {
namespace {

static_assert(std::endian::native == std::endian::little);

/// A plug-in that converts between any numbers of channels claims more than this.
constexpr unsigned kMostChannels = 1024;

/// Best first.
constexpr std::array kFormats{SND_PCM_FORMAT_S32_LE,  SND_PCM_FORMAT_S24_3LE,  SND_PCM_FORMAT_S24_LE,
                              SND_PCM_FORMAT_S24_3BE, SND_PCM_FORMAT_FLOAT_LE, SND_PCM_FORMAT_S16_LE};

template <int kBytes, int kBits, std::endian kOrder = std::endian::little>
struct Integers {
  static float load(const std::uint8_t* from) {
    std::uint32_t level = 0;
    std::memcpy(&level, from, kBytes);
    level = kOrder == std::endian::big ? __builtin_bswap32(level) : level << (32 - kBits);
    return static_cast<float>(static_cast<std::int32_t>(level)) * 0x1p-31F;
  }

  static void store(float sample, std::uint8_t* to) {
    constexpr double kFullScale = std::int64_t{1} << (kBits - 1);
    std::uint32_t level =
        static_cast<std::int32_t>(std::rint(std::clamp(sample * kFullScale, -kFullScale, kFullScale - 1)));
    if constexpr (kOrder == std::endian::big) level = __builtin_bswap32(level << (32 - kBits));
    std::memcpy(to, &level, kBytes);
  }
};

struct Floats {
  static float load(const std::uint8_t* from) {
    float sample = 0;
    std::memcpy(&sample, from, sizeof sample);
    return sample;
  }

  static void store(float sample, std::uint8_t* to) {
    sample = std::clamp(sample, -1.0F, 1.0F);
    std::memcpy(to, &sample, sizeof sample);
  }
};

/// Calls `convert` with the type that loads and stores such samples.
void with_format(snd_pcm_format_t format, auto convert) {
  switch (format) {
    case SND_PCM_FORMAT_S32_LE:
      return convert(Integers<4, 32>{});
    case SND_PCM_FORMAT_S24_LE:
      return convert(Integers<4, 24>{});
    case SND_PCM_FORMAT_S24_3LE:
      return convert(Integers<3, 24>{});
    case SND_PCM_FORMAT_S24_3BE:
      return convert(Integers<3, 24, std::endian::big>{});
    case SND_PCM_FORMAT_FLOAT_LE:
      return convert(Floats{});
    default:
      return convert(Integers<2, 16>{});
  }
}

}  // namespace

tl::expected<AlsaPcm, int> AlsaPcm::open(const std::string& device, snd_pcm_stream_t direction, std::size_t period) {
  snd_pcm_t* handle = nullptr;
  if (const int error = snd_pcm_open(&handle, device.c_str(), direction,
                                     SND_PCM_NONBLOCK | SND_PCM_NO_AUTO_RESAMPLE | SND_PCM_NO_AUTO_CHANNELS);
      error < 0)
    return tl::unexpected(error == -EINVAL ? -ENOENT : error);  // as ALSA's plug-ins say it
  AlsaPcm pcm;
  pcm.pcm_.reset(handle);
  pcm.is_capture_ = direction == SND_PCM_STREAM_CAPTURE;
  pcm.period_ = period;
  if (const int error = pcm.choose_format(); error < 0) return tl::unexpected(error);
  if (const int error = pcm.set_thresholds(); error < 0) return tl::unexpected(error);
  pcm.make_buffers();
  return pcm;
}

int AlsaPcm::choose_format() {
  snd_pcm_t* pcm = handle();
  snd_pcm_hw_params_t* choice = nullptr;
  snd_pcm_hw_params_alloca(&choice);
  if (const int error = snd_pcm_hw_params_any(pcm, choice); error < 0) return error;
  is_interleaved_ = snd_pcm_hw_params_set_access(pcm, choice, SND_PCM_ACCESS_RW_INTERLEAVED) == 0;
  if (!is_interleaved_ && snd_pcm_hw_params_set_access(pcm, choice, SND_PCM_ACCESS_RW_NONINTERLEAVED) < 0)
    return -EINVAL;
  // The channels come first, since a card may have its widest samples on only two of them.
  snd_pcm_hw_params_set_rate_near(pcm, choice, &rate_, nullptr);
  snd_pcm_hw_params_get_channels_max(choice, &channels_);
  if (channels_ > kMostChannels) channels_ = 2;
  snd_pcm_hw_params_set_channels_near(pcm, choice, &channels_);
  for (const auto format : kFormats) {
    if (format_ == SND_PCM_FORMAT_UNKNOWN && snd_pcm_hw_params_set_format(pcm, choice, format) == 0) format_ = format;
  }
  if (format_ == SND_PCM_FORMAT_UNKNOWN) return -EINVAL;
  if (const int error = snd_pcm_hw_params_set_period_size_near(pcm, choice, &period_, nullptr); error < 0) return error;
  buffer_ = 2 * period_;
  if (const int error = snd_pcm_hw_params_set_buffer_size_min(pcm, choice, &buffer_); error < 0) return error;
  if (const int error = snd_pcm_hw_params_set_buffer_size_first(pcm, choice, &buffer_); error < 0) return error;
  return snd_pcm_hw_params(pcm, choice);
}

int AlsaPcm::set_thresholds() const {
  snd_pcm_t* pcm = handle();
  snd_pcm_sw_params_t* choice = nullptr;
  snd_pcm_sw_params_alloca(&choice);
  snd_pcm_sw_params_current(pcm, choice);
  snd_pcm_sw_params_set_start_threshold(pcm, choice, 2 * buffer_);  // so that it never starts by itself
  snd_pcm_sw_params_set_avail_min(pcm, choice, is_capture_ ? period_ : buffer_ - period_);
  return snd_pcm_sw_params(pcm, choice);
}

void AlsaPcm::make_buffers() {
  const std::size_t width = snd_pcm_format_physical_width(format_) / 8;
  samples_.resize(channels_ * period_);
  bytes_.resize(samples_.size() * width);
  stride_ = is_interleaved_ ? channels_ * width : width;
  for (std::size_t each = 0; each < channels_; ++each)
    starts_.push_back(&bytes_[each * width * (is_interleaved_ ? 1 : period_)]);
  watched_.resize(std::max(0, snd_pcm_poll_descriptors_count(handle())));
}

int AlsaPcm::read_level(Level& level) const {
  snd_pcm_sframes_t available = 0;
  if (const int error = snd_pcm_avail_delay(handle(), &available, &level.delay); error < 0) return error;
  level.held = is_capture_ ? available : static_cast<snd_pcm_sframes_t>(buffer_) - available;
  return snd_pcm_state(handle()) == SND_PCM_STATE_RUNNING ? 0 : -EPIPE;
}

int AlsaPcm::await_period(Level& level) { return await_available(is_capture_ ? period_ : buffer_ - period_, level); }

int AlsaPcm::await_available(snd_pcm_uframes_t frames, Level& level) {
  constexpr int kMostWaits = 20;
  for (int waits = 0; waits < kMostWaits; ++waits) {
    if (const int error = read_level(level); error < 0) return error;
    if (is_capture_ ? std::cmp_greater_equal(level.held, frames) : std::cmp_less_equal(level.held, buffer_ - frames))
      return 0;
    snd_pcm_poll_descriptors(handle(), watched_.data(), watched_.size());
    wait_for(watched_, 100ms);
    unsigned short events = 0;
    snd_pcm_poll_descriptors_revents(handle(), watched_.data(), watched_.size(), &events);
  }
  return -ETIMEDOUT;
}

int AlsaPcm::result_of(snd_pcm_sframes_t moved) const {
  if (moved < 0) return static_cast<int>(moved);
  return static_cast<snd_pcm_uframes_t>(moved) == period_ ? 0 : -EPIPE;
}

int AlsaPcm::read() {
  const int result = result_of(is_interleaved_ ? snd_pcm_readi(handle(), bytes_.data(), period_)
                                               : snd_pcm_readn(handle(), starts_.data(), period_));
  with_format(format_, [this]<class Samples>(Samples) {
    for (std::size_t each = 0; each < channels_; ++each) {
      const auto* from = static_cast<const std::uint8_t*>(starts_[each]);
      for (float& sample : std::span(channel(each), period_)) {
        sample = Samples::load(from);
        from += stride_;
      }
    }
  });
  return result;
}

int AlsaPcm::write() {
  with_format(format_, [this, stride = stride_]<class Samples>(Samples) {
    for (std::size_t each = 0; each < channels_; ++each) {
      auto* to = static_cast<std::uint8_t*>(starts_[each]);
      for (const float sample : std::span(channel(each), period_)) {
        Samples::store(sample, to);
        to += stride;
      }
    }
  });
  if (Level level; std::cmp_less(snd_pcm_avail_update(handle()), period_)) {
    if (const int error = await_available(period_, level); error < 0) return error;
  }
  return result_of(is_interleaved_ ? snd_pcm_writei(handle(), bytes_.data(), period_)
                                   : snd_pcm_writen(handle(), starts_.data(), period_));
}

void AlsaPcm::silence() { std::ranges::fill(samples_, 0); }

}  // namespace corvane::native
