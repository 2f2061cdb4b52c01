// Plays a tone into a transport on one JACK server, and checks every sample that comes out of it on another.
//   jack_meter NAME CHANNELS SOURCE_SERVER TO SINK_SERVER FROM START_NS SECONDS PHASES
// TO and FROM are patterns for the transport's ports. From START_NS, by CLOCK_MONOTONIC, it judges PHASES spans of
// SECONDS each, and prints a line for each. Each side declares a delay of one period, as a sound card does.
#include <jack/jack.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <complex>
#include <csignal>
#include <cstdio>
#include <numbers>
#include <span>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

constexpr double kRate = 48'000;
constexpr std::size_t kMillisecond = 48;  ///< frames
constexpr std::size_t kTenth = 4800;
constexpr double kLevel = 0.5;
constexpr double kLeastClick = 5e-4;
constexpr double kTurn = 2 * std::numbers::pi;

/// So many good milliseconds in a row end a break.
constexpr std::size_t kBetweenBreaks = 20;

/// The ports are joined this many seconds before the first phase.
constexpr double kJoinLead = 5;

double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }

void sleep_until(double time) { std::this_thread::sleep_for(std::chrono::duration<double>(time - now())); }

/// Channel N makes 24 + N cycles in a tenth of a second, so the phases of the first two give the delay.
class Tones {
 public:
  Tones() {
    for (std::size_t n = 0; n < kTenth; ++n)
      circle_.push_back(std::polar(1.0, kTurn * static_cast<double>(n) / kTenth));
  }
  std::complex<double> phase(std::size_t channel, std::size_t frame) const {
    return circle_[frame * (24 + channel) % kTenth];
  }

 private:
  std::vector<std::complex<double>> circle_;
};

/// Counts a server's frames, and dates them by the machine's clock, since a server that stalls loses time.
class FrameClock {
 public:
  void begin_period(jack_client_t* client) {
    const auto so_far = static_cast<double>(frames + jack_frames_since_cycle_start(client));
    earliest_ = std::min(earliest_, now() - so_far / kRate);
    if (++periods_ % 16 == 0) origin = std::exchange(earliest_, kNever);
  }

  std::size_t frames = 0;
  std::atomic<double> origin = 0;  ///< when frame 0 was, by the promptest of the last periods

 private:
  static constexpr double kNever = 1e18;

  double earliest_ = kNever;
  std::size_t periods_ = 0;
};

/// One of the meter's two JACK clients. Any failure ends the program.
class Client {
 public:
  Client(const std::string& name, const std::string& server, JackPortFlags direction, std::size_t channels)
      : client_(
            jack_client_open(name.c_str(), JackOptions(JackNoStartServer | JackServerName), nullptr, server.c_str())),
        is_source_(direction == JackPortIsOutput) {
    if (client_ == nullptr) std::_Exit(1);
    while (ports_.size() < channels) {
      const std::string number = std::to_string(ports_.size() + 1);
      ports_.push_back(jack_port_register(client_, number.c_str(), JACK_DEFAULT_AUDIO_TYPE, direction, 0));
    }
    jack_set_latency_callback(
        client_, [](jack_latency_callback_mode_t, void* self) { static_cast<Client*>(self)->declare_delay(); }, this);
  }

  jack_client_t* handle() const { return client_; }
  std::size_t channels() const { return ports_.size(); }
  std::span<float> buffer(std::size_t channel, jack_nframes_t frames) const {
    return {static_cast<float*>(jack_port_get_buffer(ports_[channel], frames)), frames};
  }

  template <class Side>
  void start(Side& side) {
    const auto process = [](jack_nframes_t frames, void* self) {
      static_cast<Side*>(self)->process(frames);
      return 0;
    };
    if (jack_set_process_callback(client_, process, &side) != 0 || jack_activate(client_) != 0) std::_Exit(1);
  }

  /// A source feeds all the ports that match, with its channels in turn. A sink hears only the first.
  void join(const std::string& pattern) const {
    const char** names = jack_get_ports(client_, pattern.c_str(), JACK_DEFAULT_AUDIO_TYPE,
                                        is_source_ ? JackPortIsInput : JackPortIsOutput);
    for (std::size_t n = 0; names != nullptr && names[n] != nullptr && (is_source_ || n < channels()); ++n) {
      const char* own = jack_port_name(ports_[n % channels()]);
      is_source_ ? jack_connect(client_, own, names[n]) : jack_connect(client_, names[n], own);
    }
    jack_free(static_cast<void*>(names));
  }

 private:
  void declare_delay() const {
    jack_latency_range_t period{jack_get_buffer_size(client_), jack_get_buffer_size(client_)};
    for (jack_port_t* port : ports_)
      jack_port_set_latency_range(port, is_source_ ? JackCaptureLatency : JackPlaybackLatency, &period);
  }

  jack_client_t* client_;
  bool is_source_;
  std::vector<jack_port_t*> ports_;
};

struct Source {
  void process(jack_nframes_t frames) {
    clock.begin_period(client.handle());
    for (std::size_t channel = 0; channel < client.channels(); ++channel) {
      std::size_t frame = clock.frames;
      for (float& sample : client.buffer(channel, frames))
        sample = static_cast<float>(kLevel * tones.phase(channel, frame++).real());
    }
    clock.frames += frames;
  }

  const Client& client;
  FrameClock& clock;
  Tones tones{};
};

struct Phase {
  void print() {
    std::ranges::sort(delays);
    const auto delay = [&](std::size_t percent) { return delays.empty() ? 0 : delays[delays.size() * percent / 100]; };
    std::printf("delay %.3f low %.3f high %.3f tenths %zu broken %zu breaks %zu bad_ms %zu\n", delay(50), delay(5),
                delay(95), tenths, tenths - delays.size(), breaks.size(), bad_ms);
    for (const Break& it : breaks) std::printf("break %.3f %zu\n", it.start, it.bad_ms);
  }

  struct Break {
    double start = 0;  ///< in seconds from the first phase's
    std::size_t bad_ms = 0;
  };

  std::vector<double> delays;  ///< in milliseconds, of each tenth that was whole
  std::size_t tenths = 0;
  std::vector<Break> breaks;
  std::size_t bad_ms = 0;  ///< that had a click, or were silent
};

class Sink {
 public:
  Sink(const Client& client, const FrameClock& source, double start, double seconds, std::size_t phases)
      : client_(client),
        source_(source),
        start_(start),
        seconds_(seconds),
        channels_(client.channels()),
        phases_(phases) {
    for (Phase& phase : phases_) {
      phase.delays.reserve(static_cast<std::size_t>(seconds) * 20);
      phase.breaks.reserve(static_cast<std::size_t>(seconds) * 1000 / kBetweenBreaks);
    }
  }

  void process(jack_nframes_t frames) {
    clock_.begin_period(client_.handle());
    for (std::size_t done = 0; done < frames;) {
      const std::size_t count = std::min(frames - done, kMillisecond - clock_.frames % kMillisecond);
      for (std::size_t index = 0; index < channels_.size(); ++index)
        check(index, client_.buffer(index, frames).subspan(done, count));
      done += count;
      clock_.frames += count;
      if (clock_.frames % kMillisecond == 0) end_millisecond();
      if (clock_.frames % kTenth == 0) end_tenth();
    }
  }

  void print() {
    for (Phase& phase : phases_) phase.print();
    std::ignore = std::fflush(stdout);
  }

 private:
  struct Channel {
    double last = 0;
    double before = 0;
    std::complex<double> tone;  ///< summed over this tenth
  };

  /// Each sample of a tone follows from the two before it.
  void check(std::size_t index, std::span<const float> samples) {
    Channel& channel = channels_[index];
    const double step = 2 * tones_.phase(index, 1).real();
    std::size_t frame = clock_.frames;
    for (const double sample : samples) {
      has_click_ |= std::abs(sample - step * channel.last + channel.before) > kLeastClick;
      has_sound_ |= std::abs(sample) > kLevel / 10;
      channel = {sample, channel.last, channel.tone + sample * tones_.phase(index, frame++)};
    }
  }

  Phase* phase_now() {
    const double index = (now() - start_) / seconds_;
    return index >= 0 && index < static_cast<double>(phases_.size()) ? &phases_[static_cast<std::size_t>(index)]
                                                                     : nullptr;
  }

  void end_millisecond() {
    const bool is_bad = has_click_ || !has_sound_;
    has_click_ = has_sound_ = false;
    is_broken_ |= is_bad;
    if (Phase* phase = is_bad ? phase_now() : nullptr) {
      ++phase->bad_ms;
      if (good_ms_ >= kBetweenBreaks || phase->breaks.empty()) phase->breaks.push_back({.start = now() - start_});
      ++phase->breaks.back().bad_ms;
    }
    good_ms_ = is_bad ? 0 : good_ms_ + 1;
  }

  void end_tenth() {
    const double delay = std::arg(channels_[1].tone / channels_[0].tone) / kTurn / 10 + clock_.origin - source_.origin;
    for (Channel& channel : channels_)
      is_broken_ |= std::abs(std::abs(std::exchange(channel.tone, 0)) * 2 / kTenth - kLevel) > 0.01;
    if (Phase* phase = phase_now()) {
      ++phase->tenths;
      // The tones repeat in each tenth, so the delay is taken to be from -10 to 90 ms.
      if (!is_broken_) phase->delays.push_back(std::remainder(delay - 0.04, 0.1) * 1e3 + 40);
    }
    is_broken_ = false;
  }

  const Client& client_;
  const FrameClock& source_;
  double start_;
  double seconds_;
  std::vector<Channel> channels_;
  std::vector<Phase> phases_;
  Tones tones_;
  FrameClock clock_;
  bool has_click_ = false;  ///< in this millisecond
  bool has_sound_ = false;
  bool is_broken_ = false;  ///< this tenth
  std::size_t good_ms_ = kBetweenBreaks;
};

template <class Side>
void run(Client& client, Side& side, const std::string& pattern, double start, double end) {
  client.start(side);
  sleep_until(start - kJoinLead);
  client.join(pattern);
  sleep_until(end + 0.2);
}

}  // namespace

// It ends by _Exit(), since JACK's threads are still using both sides.
int main(int count, char** arguments) {
  const std::vector<std::string> words(arguments, arguments + count);
  if (words.size() != 10 || std::stoul(words[2]) < 2) return 2;
  const std::size_t channels = std::stoul(words[2]);
  const double start = std::stod(words[7]) / 1e9;
  const double seconds = std::stod(words[8]);
  const double end = start + seconds * std::stod(words[9]);
  // libjack serves one server in a process, so the source is a child.
  void* shared = mmap(nullptr, sizeof(FrameClock), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  FrameClock& source_clock = *new (shared) FrameClock;
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    Client client("source-" + words[1], words[3], JackPortIsOutput, channels);
    Source source{client, source_clock};
    run(client, source, words[4], start, end + 1);
    std::_Exit(0);
  }
  Client client("sink-" + words[1], words[5], JackPortIsInput, channels);
  Sink sink(client, source_clock, start, seconds, std::stoul(words[9]));
  run(client, sink, words[6], start, end);
  sink.print();
  std::_Exit(0);
}
