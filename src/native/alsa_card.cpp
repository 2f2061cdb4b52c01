#include "native/alsa_card.hpp"

#include <spdlog/spdlog.h>

#include <functional>

#include "native/host_clock.hpp"
#include "os/scheduling.hpp"

namespace corvane::native {
namespace {

/// Above the media lanes.
constexpr int kPriority = 70;

/// In place of one of ALSA's errors: the device moves sound as fast as it is given it, as "null" does.
constexpr int kHasNoClock = 1;

/// Times its nominal rate. A card that is opened at 44.1 kHz may be clocked at 384.
constexpr int kFastestCard = 10;

/// ALSA would print several lines at each try to open a card that has gone.
void ignore_message(const char* /*file*/, int /*line*/, const char* /*function*/, int /*error*/, const char* /*format*/,
                    ...) {}

}  // namespace

auto AlsaCard::refusal(int error) const {
  return fail("--card: cannot open \"{}\": {}; /proc/asound/cards lists the cards", options_.device,
              error == -EINVAL ? "it has no layout of samples that corvane knows, so name it with plughw:"
                               : snd_strerror(error));
}

Result<> AlsaCard::open() {
  snd_lib_error_set_handler(ignore_message);
  unopened_.clear();
  for (const snd_pcm_stream_t direction : {SND_PCM_STREAM_CAPTURE, SND_PCM_STREAM_PLAYBACK}) {
    tl::expected<AlsaPcm, int> pcm = AlsaPcm::open(options_.device, direction, options_.period);
    if (pcm) (direction == SND_PCM_STREAM_CAPTURE ? capture_ : playback_) = std::move(*pcm);
    if (!pcm) unopened_[direction] = pcm.error();
  }
  if (!capture_ && !playback_) {
    const int error = unopened_[SND_PCM_STREAM_PLAYBACK];
    return refusal(error == -ENOENT ? unopened_[SND_PCM_STREAM_CAPTURE] : error);
  }
  if (playback_ && (playback_->rate() != leader().rate() || playback_->period() != leader().period()))
    return fail("--card: \"{}\" cannot capture and play at one rate and period; try another --period", options_.device);
  is_linked_ = capture_ && playback_ && snd_pcm_link(capture_->handle(), playback_->handle()) == 0;
  silence_ = unheard_ = std::vector<float>(leader().period());
  for (std::size_t output = 0; output < output_buffers_.size(); ++output) {
    link_.goes_nowhere[output] = !playback_ || output >= playback_->channels();
    output_buffers_[output] = link_.goes_nowhere[output] ? unheard_.data() : playback_->channel(output);
  }
  link_.bridge.change_card(leader().rate(), leader().period());
  return {};
}

Result<> AlsaCard::make_ports(const WantedPorts& wanted) {
  const std::size_t inputs = std::min(wanted.inputs.size(), CardBridge::kMostChannels);
  const std::size_t captured = capture_ ? capture_->channels() : 0;
  for (std::size_t port = 0; port < inputs; ++port) {
    const std::optional<std::size_t> input = wanted.card_inputs[port];
    sources_[port] = input && *input < captured ? capture_->channel(*input) : silence_.data();
    link_.lacks_input[port] = input >= captured;
    if (input >= captured) {
      spdlog::warn("the sound card takes only {} inputs, and {} is not joined to input {}", captured,
                   wanted.inputs[port], *input + 1);
    }
  }
  if (const std::size_t played = playback_ ? playback_->channels() : 0; played < wanted.outputs)
    spdlog::warn("the sound card takes only {} of its {} outputs", played, wanted.outputs);
  while (link_.bridge.inputs() < inputs) link_.bridge.add_input();
  while (link_.bridge.outputs() < std::min(wanted.outputs, CardBridge::kMostChannels)) link_.bridge.add_output();
  if (inputs < wanted.inputs.size()) return fail("--card: there is no room for \"{}\"", wanted.inputs[inputs]);
  awaited_.reset();
  if (!capture_ && inputs > 0) awaited_ = SND_PCM_STREAM_CAPTURE;
  if (!playback_ && wanted.outputs > 0) awaited_ = SND_PCM_STREAM_PLAYBACK;
  if (awaited_ && unopened_[*awaited_] != -ENOENT) return refusal(unopened_[*awaited_]);
  return {};
}

Result<> AlsaCard::start() {
  error_ = 0;
  thread_ = std::jthread(std::bind_front(&AlsaCard::run, this));
  return {};
}

/// A card's two directions do not appear at one instant, and another program may hold one for a while.
bool AlsaCard::has_gained_a_direction() {
  if (!awaited_ || machine_now() < next_try_) return false;
  next_try_ = machine_now() + 500ms;
  const tl::expected<AlsaPcm, int> pcm = AlsaPcm::open(options_.device, *awaited_, options_.period);
  return pcm && pcm->rate() == leader().rate() && pcm->period() == leader().period();
}

Result<> AlsaCard::check() {
  if (has_gained_a_direction()) return fail("the sound card can now both capture and play, and is being restarted");
  if (error_ == 0) return {};
  return fail("the sound card has stopped ({})", error_ == kHasNoClock ? "it has no clock" : snd_strerror(error_));
}

void AlsaCard::close() {
  thread_ = {};
  capture_.reset();
  playback_.reset();
}

void AlsaCard::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "card");
  os::set_real_time_priority(kPriority);
  int error = start_streams();
  while (!stop.stop_requested() && error == 0) {
    error = run_period();
    if (error != -EPIPE && error != -ESTRPIPE) continue;
    link_.bridge.note_restart();
    if (periods_ < 2) std::this_thread::sleep_for(1ms);  // a card that fails at once must not take the whole core
    error = start_streams();
  }
  error_ = error;
}

int AlsaCard::start_streams() {
  periods_ = 0;
  started_ = machine_now();
  for (const std::optional<AlsaPcm>* pcm : {&capture_, &playback_}) {
    if (!*pcm) continue;
    snd_pcm_drop((*pcm)->handle());
    if (const int error = snd_pcm_prepare((*pcm)->handle()); error < 0) return error;
  }
  if (playback_) {
    playback_->silence();
    for (int period = 0; period < 2; ++period) {
      if (const int error = playback_->write(); error < 0) return error;
    }
  }
  if (const int error = snd_pcm_start(leader().handle()); error < 0) return error;
  return capture_ && playback_ && !is_linked_ ? snd_pcm_start(playback_->handle()) : 0;
}

int AlsaCard::run_period() {
  const auto period = static_cast<long>(leader().period());
  const auto time_of = [&](long frames) { return from_seconds(static_cast<double>(frames) / leader().rate()); };
  AlsaPcm::Level level;
  if (const int error = leader().await_period(level); error < 0) return error;
  const TrueTime now = machine_now();  // after the level, so that a period is only ever noticed late
  if (time_of(static_cast<long>(periods_) * period) > kFastestCard * (now - started_) + 200ms) return kHasNoClock;

  if (periods_ < seen_.size()) {
    const long own = period + level.delay - level.held;
    AlsaPcm::Level other;
    if (const int error = capture_ && playback_ ? playback_->read_level(other) : 0; error < 0) return error;
    note_delays(capture_ ? Delays{own, level.delay + other.delay - own} : Delays{0, own});
  }
  ++periods_;
  const TrueTime began = now - time_of(capture_ ? level.delay - delays_.in : delays_.out - level.delay);

  if (const int error = capture_ ? capture_->read() : 0; error < 0) return error;
  const std::span in = std::span(input_buffers_).first(link_.bridge.inputs());
  std::copy_n(sources_.begin(), in.size(), in.begin());
  const std::span out = std::span(output_buffers_).first(link_.bridge.outputs());
  give_delays(in.size(), out.size());
  link_.process(began, period, in, out);
  if (const int error = playback_ ? playback_->write() : 0; error < 0) return error;
  link_.bridge.note_receipt();
  return 0;
}

// A driver's figures are noisy, and each change of a delay is heard. So the median of the first periods stands until
// the next start.
void AlsaCard::note_delays(Delays seen) {
  seen_[periods_] = seen;
  const auto median = [this](long Delays::*side) {
    const std::span all = std::span(seen_).first(periods_ + 1);
    std::ranges::sort(all, {}, side);
    return all[all.size() / 2].*side;
  };
  delays_ = {median(&Delays::in), median(&Delays::out)};
}

// In every period, so that a channel which has just been added has its delay from the start.
void AlsaCard::give_delays(std::size_t inputs, std::size_t outputs) {
  const double samples_a_frame = static_cast<double>(media::kSampleRate) / leader().rate();
  const long in = std::lround(static_cast<double>(delays_.in) * samples_a_frame) + options_.input_trim;
  const long out = std::lround(static_cast<double>(delays_.out) * samples_a_frame) + options_.output_trim;
  for (std::size_t input = 0; input < inputs; ++input) link_.bridge.set_input_delay(input, in);
  for (std::size_t output = 0; output < outputs; ++output) link_.bridge.set_output_delay(output, out);
}

}  // namespace corvane::native
