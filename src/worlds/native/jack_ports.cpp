#include "worlds/native/jack_ports.hpp"

#include <spdlog/spdlog.h>

#include "media/packetiser.hpp"
#include "worlds/native/crystal.hpp"

namespace corvane::native {

using media::kSampleBytes;

Result<std::unique_ptr<JackPorts>> JackPorts::open(const show::Show& show, NodeId node) {
  auto ports = std::make_unique<JackPorts>();
  const std::string& name = show.nodes[node].name;
  jack_set_error_function([](const char* text) { spdlog::debug("JACK: {}", text); });
  ports->client_.reset(jack_client_open(name.c_str(), JackOptions(JackNoStartServer | JackUseExactName), nullptr));
  jack_client_t* client = ports->client_.get();
  if (!client) {
    return fail("--jack: no JACK server takes a client called \"{}\"; start jackd, or run this under pw-jack", name);
  }
  if (const Result<> registered = ports->register_ports(show, node); !registered)
    return tl::unexpected(registered.error());

  const jack_nframes_t rate = jack_get_sample_rate(client);
  const jack_nframes_t period = jack_get_buffer_size(client);
  const Duration slack = ports->bridge_.emplace(rate, ports->inputs_.size(), ports->outputs_.size()).slack(period);
  if (!ports->outputs_.empty() && slack + 1ms >= show.latency) {
    return fail(
        "--jack: a period of {} frames takes {:.1f} ms of the show's latency of {:.1f} ms; shorten the one or lengthen "
        "the other",
        period, seconds(slack + 1ms) * 1e3, seconds(show.latency) * 1e3);
  }

  const auto process = [](jack_nframes_t frames, void* self) {
    static_cast<JackPorts*>(self)->process(frames);
    return 0;
  };
  const auto xrun = [](void* bridge) {
    static_cast<CardBridge*>(bridge)->note_xrun();
    return 0;
  };
  jack_set_process_callback(client, process, ports.get());
  jack_set_xrun_callback(client, xrun, &*ports->bridge_);
  jack_on_shutdown(
      client, [](void* self) { static_cast<JackPorts*>(self)->server_left_ = true; }, ports.get());
  if (jack_activate(client) != 0) return fail("--jack: the server would not start the client \"{}\"", name);
  spdlog::info("JACK has {} inputs and {} outputs, at {} Hz in periods of {}", ports->inputs_.size(),
               ports->outputs_.size(), rate, period);
  return ports;
}

Result<> JackPorts::register_ports(const show::Show& show, NodeId node) {
  for (const show::Stream& stream : show.streams) {
    const auto* format = std::get_if<media::AudioFormat>(&stream.media.format);
    if (!stream.wav.empty()) files_.insert(stream.media.uid);
    if (stream.sender != node || !format || !stream.wav.empty()) continue;
    feeds_[stream.media.uid] = {inputs_.size(), *format};
    for (int channel = 1; channel <= format->channels; ++channel) {
      if (Result<> added = add_port(fmt::format("{}_{}", stream.name, channel), JackPortIsInput); !added) return added;
    }
  }
  for (int output = 1; output <= show.nodes[node].outputs; ++output) {
    if (Result<> added = add_port(fmt::format("output_{}", output), JackPortIsOutput); !added) return added;
  }
  input_buffers_.resize(inputs_.size());
  output_buffers_.resize(outputs_.size());
  return {};
}

Result<> JackPorts::add_port(const std::string& name, JackPortFlags direction) {
  jack_port_t* port =
      jack_port_register(client_.get(), name.c_str(), JACK_DEFAULT_AUDIO_TYPE, direction | JackPortIsTerminal, 0);
  if (!port) return fail("--jack: the server refuses a port \"{}\"; if it has too few, raise its --port-max", name);
  (direction == JackPortIsInput ? inputs_ : outputs_).push_back(port);
  return {};
}

void JackPorts::process(jack_nframes_t frames) {
  const auto buffer = [frames](jack_port_t* port) { return static_cast<float*>(jack_port_get_buffer(port, frames)); };
  std::ranges::transform(inputs_, input_buffers_.begin(), buffer);
  std::ranges::transform(outputs_, output_buffers_.begin(), buffer);
  const Duration ahead = show_ahead_;
  if (ahead == 0ns) {
    for (float* output : output_buffers_) std::fill_n(output, frames, 0.0F);
    return;
  }

  // Not the server's smoothed time: after one late period, that is out for seconds.
  const Duration since =
      Duration{1s} * jack_frames_since_cycle_start(client_.get()) / jack_get_sample_rate(client_.get());
  bridge_->exchange(ShowTime{machine_now().ns} + ahead - since, frames, input_buffers_, output_buffers_);
}

void JackPorts::set_time(physics::WordClock::Tick tick) {
  if (tick.reading != ShowTime{}) show_ahead_ = Duration{tick.reading.ns - tick.at.ns};
}

void JackPorts::capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
  if (!audio || files_.contains(stream.uid)) return;
  const auto found = feeds_.find(stream.uid);
  if (found == feeds_.end() || found->second.format != *audio) return void(std::ranges::fill(content, 0));
  const auto& [first_input, format] = found->second;
  const media::SampleTime stamp{packet * format.samples_per_packet};
  for (std::size_t index = 0; index < content.size() / kSampleBytes; ++index) {
    SoundRing& ring = bridge_->input(first_input + index % format.channels);
    const std::optional<std::int32_t> level = ring.take(stamp + static_cast<std::int64_t>(index / format.channels));
    inputs_began_ = inputs_began_ || level;
    if (inputs_began_ && !level) ++missed_;
    store_be<std::uint32_t, kSampleBytes>(&content[index * kSampleBytes],
                                          static_cast<std::uint32_t>(level.value_or(0)));
  }
}

bool JackPorts::play(const media::Block& block) {
  const media::Route& route = block.route;
  const auto* format = std::get_if<media::AudioFormat>(&route.stream.format);
  if (!format) return true;
  const Duration lag = block.displacement.lag;
  if (lag < 0ns && block.fire + media::samples_in(lag) < bridge_->horizon()) return false;
  if (block.fire < bridge_->horizon()) return false;
  for (std::size_t channel = 0; channel < route.channels && route.output + channel < outputs_.size(); ++channel) {
    SoundRing& ring = bridge_->output(route.output + channel);
    const auto add = [&](media::SampleTime sample, std::int32_t level) { ring.add(sample, level); };
    media::SampleTime sample = block.fire;
    for (std::size_t at = (route.first_channel + channel) * kSampleBytes; at < block.content.size(); ++sample.n) {
      media::spread(&block.content[at], sample, media::lag_after(lag, sample - block.fire), add);
      at += format->channels * kSampleBytes;
    }
  }
  return true;
}

void JackPorts::report() {
  spdlog::debug("show time runs {:.1f} ppm faster than the sound card", bridge_->drift_ppm());
  if (server_left_.exchange(false))
    spdlog::error("the JACK server has gone, and its ports are silent until this device is restarted");
  if (const std::uint64_t missed = std::exchange(missed_, 0))
    spdlog::warn("JACK was late with {} samples, which were sent as silence", missed);
  if (const std::uint64_t jumps = bridge_->jumps(); std::exchange(jumps_told_, jumps) != jumps) {
    spdlog::warn("the sound card lost time, and has jumped back into step");
  }
}

}  // namespace corvane::native
