// Plays a tone on each of the JACK ports "source:N", and checks every sample that comes back on "sink:N".
//   jack_meter CHANNELS SECONDS_TO_SETTLE SECONDS
// Each side declares a delay of one period, as a sound card does. bench/sound-cards runs it.
#include <jack/jack.h>

#include <algorithm>
#include <atomic>
#include <complex>
#include <cstdio>
#include <numbers>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr std::size_t kTenth = 4800;  ///< frames
constexpr double kLevel = 0.5;
constexpr double kLeastClick = 5e-4;
constexpr double kTurn = 2 * std::numbers::pi;

/// In each tenth of a second. The first two channels differ by one, so their phases give the delay.
std::size_t cycles_of(std::size_t channel) { return 24 + channel; }

struct Side {
  jack_client_t* client = nullptr;
  jack_latency_callback_mode_t mode = JackCaptureLatency;
  std::vector<jack_port_t*> ports;
  std::size_t frames = 0;  ///< since both sides began to count
};

struct Channel {
  double last = 0;
  double before = 0;
  std::complex<double> tone;  ///< summed over this tenth
};

class Meter {
 public:
  Meter(std::size_t channels, std::size_t first_tenth, std::size_t tenths)
      : channels_(channels), first_tenth_(first_tenth), tenths_(tenths) {
    for (std::size_t n = 0; n < kTenth; ++n) circle_.push_back(std::polar(1.0, kTurn * n / kTenth));
    delays_.reserve(tenths);
  }

  bool start() {
    if (!open(source_, "source", JackPortIsOutput) || !open(sink_, "sink", JackPortIsInput)) return false;
    jack_set_process_callback(
        source_.client, [](jack_nframes_t frames, void* self) { return static_cast<Meter*>(self)->play(frames); },
        this);
    jack_set_process_callback(
        sink_.client, [](jack_nframes_t frames, void* self) { return static_cast<Meter*>(self)->check(frames); }, this);
    jack_set_xrun_callback(
        sink_.client, [](void* self) { return static_cast<Meter*>(self)->count_xrun(); }, this);
    if (jack_activate(source_.client) != 0 || jack_activate(sink_.client) != 0) return false;
    first_frame_ = jack_frame_time(sink_.client) + 5 * kTenth;
    return true;
  }

  void report_when_done() {
    while (judged_ < tenths_) std::this_thread::sleep_for(std::chrono::milliseconds(100));
    std::ranges::sort(delays_);
    const double median = delays_.empty() ? 0 : delays_[delays_.size() / 2];
    std::printf("delay %.3f ms, broken %zu of %zu, xruns %d\n", median, tenths_ - delays_.size(), tenths_,
                xruns_.load());
    std::fflush(stdout);
  }

 private:
  bool open(Side& side, const char* name, JackPortFlags direction) const {
    side.client = jack_client_open(name, JackNoStartServer, nullptr);
    if (!side.client) return false;
    side.mode = direction == JackPortIsOutput ? JackCaptureLatency : JackPlaybackLatency;
    while (side.ports.size() < channels_.size()) {
      const std::string number = std::to_string(side.ports.size() + 1);
      side.ports.push_back(jack_port_register(side.client, number.c_str(), JACK_DEFAULT_AUDIO_TYPE, direction, 0));
    }
    const auto declare = [](jack_latency_callback_mode_t /*mode*/, void* self) {
      const Side& own = *static_cast<Side*>(self);
      jack_latency_range_t period{jack_get_buffer_size(own.client), jack_get_buffer_size(own.client)};
      for (jack_port_t* port : own.ports) jack_port_set_latency_range(port, own.mode, &period);
    };
    return side.ports.back() && jack_set_latency_callback(side.client, declare, &side) == 0;
  }

  int play(jack_nframes_t frames) {
    if (jack_last_frame_time(source_.client) < first_frame_) return 0;
    for (std::size_t channel = 0; channel < channels_.size(); ++channel) {
      auto* out = static_cast<float*>(jack_port_get_buffer(source_.ports[channel], frames));
      for (std::size_t n = 0; n < frames; ++n) out[n] = kLevel * phase(channel, source_.frames + n).real();
    }
    source_.frames += frames;
    return 0;
  }

  /// Each sample of a tone follows from the two before it.
  int check(jack_nframes_t frames) {
    if (jack_last_frame_time(sink_.client) < first_frame_) return 0;
    for (std::size_t done = 0; done < frames;) {
      const std::size_t count = std::min(frames - done, kTenth - sink_.frames % kTenth);
      for (std::size_t index = 0; index < channels_.size(); ++index) {
        const float* in = static_cast<float*>(jack_port_get_buffer(sink_.ports[index], frames)) + done;
        Channel& channel = channels_[index];
        for (std::size_t n = 0; n < count; ++n) {
          is_broken_ |= std::abs(in[n] - 2 * phase(index, 1).real() * channel.last + channel.before) > kLeastClick;
          channel = {in[n], channel.last, channel.tone + double{in[n]} * phase(index, sink_.frames + n)};
        }
      }
      done += count;
      sink_.frames += count;
      if (sink_.frames % kTenth == 0) end_tenth();
    }
    return 0;
  }

  void end_tenth() {
    const double delay_ms = std::arg(channels_[1].tone / channels_[0].tone) / kTurn * 100;
    for (Channel& channel : channels_) {
      is_broken_ |= std::abs(std::abs(channel.tone) * 2 / kTenth - kLevel) > 0.01;
      channel.tone = 0;
    }
    if (sink_.frames / kTenth > first_tenth_ && judged_ < tenths_) {
      if (!is_broken_) delays_.push_back(delay_ms);
      ++judged_;
    }
    is_broken_ = false;
  }

  int count_xrun() {
    xruns_ += judged_ > 0 && judged_ < tenths_;
    return 0;
  }

  std::complex<double> phase(std::size_t channel, std::size_t frame) const {
    return circle_[frame * cycles_of(channel) % kTenth];
  }

  std::vector<Channel> channels_;
  std::size_t first_tenth_;
  std::size_t tenths_;
  std::vector<std::complex<double>> circle_;
  Side source_;
  Side sink_;
  std::atomic<jack_nframes_t> first_frame_ = ~jack_nframes_t{};
  bool is_broken_ = false;
  std::vector<double> delays_;  ///< in milliseconds, of each tenth that was whole
  std::atomic<std::size_t> judged_ = 0;
  std::atomic<int> xruns_ = 0;
};

}  // namespace

int main(int count, char** words) {
  if (count != 4 || std::stoul(words[1]) < 2) return 2;
  Meter meter(std::stoul(words[1]), 10 * std::stoul(words[2]), 10 * std::stoul(words[3]));
  if (!meter.start()) return 1;
  meter.report_when_done();
  std::_Exit(0);  // JACK's threads are still using the meter
}
