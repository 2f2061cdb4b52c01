#include "native/jack_ports.hpp"

#include <spdlog/spdlog.h>

#include <functional>

#include "media/packetiser.hpp"
#include "native/host_clock.hpp"
#include "show/card_inputs.hpp"

namespace corvane::native {

using media::kSampleBytes;

namespace {

/// For the shortest packet and its transit.
constexpr Duration kLeastNetworkTime = 250us;

}  // namespace

Result<std::unique_ptr<JackPorts>> JackPorts::open(const show::Show& show, NodeId node, const CardOptions& options,
                                                   bool must_start) {
  auto ports = std::make_unique<JackPorts>();
  ports->options_ = options;
  ports->latency_ = show.latency;
  const std::string& name = show.nodes[node].name;
  jack_set_error_function([](const char* text) { spdlog::debug("JACK: {}", text); });
  ports->client_.reset(jack_client_open(name.c_str(), JackOptions(JackNoStartServer | JackUseExactName), nullptr));
  jack_client_t* client = ports->client_.get();
  if (!client) {
    return fail("--jack: no JACK server takes a client called \"{}\"; start jackd, or run this under pw-jack", name);
  }
  const jack_nframes_t rate = jack_get_sample_rate(client);
  const jack_nframes_t period = jack_get_buffer_size(client);
  CardBridge& bridge = ports->bridge_.emplace(rate, period, 0, 0);
  if (options.word_clock) bridge.expect_word_clock();
  std::vector<control::Input> inputs;
  const std::vector<show::CardInputs> card_inputs = show::card_inputs_of(show);
  for (std::size_t each = 0; each < show.streams.size(); ++each) {
    const show::Stream& stream = show.streams[each];
    if (stream.sender == node)
      inputs.push_back({.source = {stream.name, stream.media}, .wav = stream.wav, .card_inputs = card_inputs[each]});
  }
  const Wanted wanted = ports->assign(inputs, show.nodes[node].outputs);
  Result<> fits = ports->make_ports(wanted);

  const Duration needed = kLeastNetworkTime + std::max(ports->inputs_.size() == 0 ? 0ns : bridge.input_wait(0),
                                                       ports->outputs_.size() == 0 ? 0ns : bridge.output_lead(0));
  if (fits && needed >= show.latency) {
    fits = fail(
        "--jack: a period of {} frames takes {:.1f} ms of the show's latency of {:.1f} ms; shorten the one or lengthen "
        "the other",
        period, seconds(needed) * 1e3, seconds(show.latency) * 1e3);
  }
  if (!fits && !must_start) return tl::unexpected(fits.error());
  if (!fits) spdlog::error(fits.error().message);
  if (!ports->activate()) return fail("--jack: the server would not start the client \"{}\"", name);
  if (options.connect) ports->connect_to_card(wanted, 0);
  ports->thread_ = std::jthread(std::bind_front(&JackPorts::make_later_ports, ports.get()));
  spdlog::info("JACK has {} inputs and {} outputs, at {} Hz in periods of {}", ports->inputs_.size(),
               ports->outputs_.size(), rate, period);
  return ports;
}

bool JackPorts::activate() {
  const auto process = [](jack_nframes_t frames, void* self) {
    static_cast<JackPorts*>(self)->process(frames);
    return 0;
  };
  const auto xrun = [](void* bridge) {
    static_cast<CardBridge*>(bridge)->note_xrun();
    return 0;
  };
  const auto latency = [](jack_latency_callback_mode_t, void* self) { static_cast<JackPorts*>(self)->read_delays(); };
  const auto shutdown = [](void* self) { static_cast<JackPorts*>(self)->server_left_ = true; };
  jack_client_t* client = client_.get();
  jack_set_process_callback(client, process, this);
  jack_set_xrun_callback(client, xrun, &*bridge_);
  jack_set_latency_callback(client, latency, this);
  jack_on_shutdown(client, shutdown, this);
  return jack_activate(client) == 0;
}

void JackPorts::connect_to_card(const Wanted& wanted, std::size_t first_output) {
  const auto ports_of_card = [this](JackPortFlags direction) {
    const std::unique_ptr<const char*[], decltype(&jack_free)> card(
        jack_get_ports(client_.get(), nullptr, JACK_DEFAULT_AUDIO_TYPE, JackPortIsPhysical | direction), jack_free);
    std::vector<std::string> names;
    while (card && card[names.size()]) names.emplace_back(card[names.size()]);
    return names;
  };
  const std::vector<std::string> captures = ports_of_card(JackPortIsOutput);
  for (std::size_t port = 0; port < inputs_.size(); ++port) {
    const std::optional<std::size_t> input = wanted.card_inputs[port];
    const auto old = joined_.find(port);
    if (!input || (old != joined_.end() && old->second == *input)) continue;
    const char* name = jack_port_name(inputs_[port]);
    if (old != joined_.end() && old->second < captures.size())
      jack_disconnect(client_.get(), captures[old->second].c_str(), name);
    joined_[port] = *input;
    if (*input >= captures.size() || jack_connect(client_.get(), captures[*input].c_str(), name) != 0)
      spdlog::warn("the sound card takes only {} inputs, and {} is not joined to input {}", captures.size(), name,
                   *input + 1);
  }
  if (first_output == outputs_.size()) return;
  const std::vector<std::string> playbacks = ports_of_card(JackPortIsInput);
  std::size_t joined = std::min(first_output, playbacks.size());
  for (; joined < std::min(outputs_.size(), playbacks.size()); ++joined) {
    if (jack_connect(client_.get(), jack_port_name(outputs_[joined]), playbacks[joined].c_str()) != 0) break;
  }
  if (joined >= outputs_.size()) return;
  card_outputs_ = std::min(card_outputs_, joined);
  spdlog::warn("the sound card takes only {} of its {} outputs", joined, outputs_.size());
}

// A port that is joined to nothing keeps its last delay, so that pulling it out drops no samples from its stream.
void JackPorts::read_delays() {
  const auto delay_of = [this](jack_port_t* port, jack_latency_callback_mode_t mode) {
    jack_latency_range_t frames{};
    jack_port_get_latency_range(port, mode, &frames);
    return std::lround(static_cast<double>(frames.max) * media::kSampleRate / jack_get_sample_rate(client_.get()));
  };
  for (std::size_t channel = 0; channel < inputs_.size(); ++channel) {
    if (jack_port_connected(inputs_[channel]) == 0) continue;
    bridge_->set_input_delay(channel, delay_of(inputs_[channel], JackCaptureLatency) + options_.input_trim);
  }
  for (std::size_t channel = 0; channel < outputs_.size(); ++channel) {
    if (jack_port_connected(outputs_[channel]) == 0) continue;
    bridge_->set_output_delay(channel, delay_of(outputs_[channel], JackPlaybackLatency) + options_.output_trim);
  }
}

JackPorts::Wanted JackPorts::assign(const std::vector<control::Input>& inputs, std::size_t outputs) {
  feeds_ = {};
  reports_with_time_ = 0;
  std::vector<InputPorts::Stream> streams;
  for (const auto& [source, wav, wav_name, card_inputs] : inputs) {
    const auto* format = std::get_if<media::AudioFormat>(&source.stream.format);
    if (!wav.empty()) feeds_.files.insert(source.stream.uid);
    if (format && wav.empty()) streams.push_back({source.stream.uid, source.name, format->channels, card_inputs});
  }
  std::vector<std::vector<std::size_t>> assigned = input_ports_.assign(streams, is_from_file_);
  for (std::size_t each = 0; each < streams.size(); ++each)
    feeds_.inputs[streams[each].uid] = std::move(assigned[each]);
  for (Published<Feeds>& reader : readers_) reader.publish(feeds_);
  return {input_ports_.names(), outputs, input_ports_.card_inputs()};
}

Published<JackPorts::Feeds>& JackPorts::add_reader() {
  readers_.emplace_back().publish(feeds_);
  return readers_.back();
}

void JackPorts::follow(const control::NodeSettings& settings) {
  latency_ = settings.latency;
  // A node runs its file for a moment while it reads its disk, but its ports were made from the disk.
  if (settings.show.version == 0) return;
  wanted_.push(assign(settings.inputs, settings.outputs));
  is_from_file_ = false;
}

void JackPorts::make_later_ports(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) {
    wanted_.consume_all([this](const Wanted& wanted) {
      const std::size_t inputs = inputs_.size();
      const std::size_t outputs = outputs_.size();
      if (const Result<> made = make_ports(wanted); !made) spdlog::error(made.error().message);
      if (options_.connect) connect_to_card(wanted, outputs);
      if (inputs == inputs_.size() && outputs == outputs_.size()) return;
      spdlog::info("JACK now has {} inputs and {} outputs", inputs_.size(), outputs_.size());
    });
    // Somebody may join such an output to another card or program.
    for (std::size_t output = card_outputs_; output < outputs_.size(); ++output)
      goes_nowhere_[output] = jack_port_connected(outputs_[output]) == 0;
  }
}

Result<> JackPorts::make_ports(const Wanted& wanted) {
  // Two ports may swap names, so each first gives its own up.
  for (const bool finally : {false, true}) {
    for (std::size_t input = 0; input < inputs_.size(); ++input) {
      if (jack_port_short_name(inputs_[input]) == wanted.inputs[input]) continue;
      const std::string name = finally ? wanted.inputs[input] : fmt::format("renaming.{}", input + 1);
      jack_port_rename(client_.get(), inputs_[input], name.c_str());
    }
  }
  Result<> added;
  while (added && inputs_.size() < wanted.inputs.size())
    added = add_port(wanted.inputs[inputs_.size()], JackPortIsInput);
  while (added && outputs_.size() < wanted.outputs)
    added = add_port(fmt::format("output_{}", outputs_.size() + 1), JackPortIsOutput);
  return added;
}

Result<> JackPorts::add_port(const std::string& name, JackPortFlags direction) {
  PortList& list = direction == JackPortIsInput ? inputs_ : outputs_;
  if (list.size() == CardBridge::kMostChannels) return fail("--jack: there is no room for a port \"{}\"", name);
  jack_port_t* port =
      jack_port_register(client_.get(), name.c_str(), JACK_DEFAULT_AUDIO_TYPE, direction | JackPortIsTerminal, 0);
  if (!port) return fail("--jack: the server refuses a port \"{}\"; if it has too few, raise its --port-max", name);
  direction == JackPortIsInput ? bridge_->add_input() : bridge_->add_output();
  list.add(port);
  return {};
}

void JackPorts::process(jack_nframes_t frames) {
  const auto buffer = [frames](jack_port_t* port) { return static_cast<float*>(jack_port_get_buffer(port, frames)); };
  const std::span in(input_buffers_.begin(), std::ranges::transform(inputs_.all(), input_buffers_.begin(), buffer).out);
  const std::span out(output_buffers_.begin(),
                      std::ranges::transform(outputs_.all(), output_buffers_.begin(), buffer).out);
  const Duration ahead = show_ahead_;
  if (ahead == 0ns) {
    for (float* output : out) std::fill_n(output, frames, 0.0F);
    return;
  }

  // Not the server's smoothed time: after one late period, that is out for seconds.
  const Duration since =
      Duration{1s} * jack_frames_since_cycle_start(client_.get()) / jack_get_sample_rate(client_.get());
  const TrueTime began = machine_now() - since;
  bridge_->exchange(began, ahead, frames, in, out);
  if (in.empty()) return;
  wake_.raise();
  quickest_callback_ = std::min(quickest_callback_.load(), machine_now() - began);
}

void JackPorts::set_time(recording::WordClock::Tick tick) {
  if (tick.reading != ShowTime{}) show_ahead_ = Duration{tick.reading.ns - tick.at.ns};
}

bool JackPorts::is_awaited(const Feeds& feeds, const media::Stream& stream, media::PacketNumber packet) const {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
  const auto found = feeds.inputs.find(stream.uid);
  if (!audio || found == feeds.inputs.end()) return false;
  const media::SampleTime end{(packet + 1) * audio->samples_per_packet};
  return std::ranges::any_of(found->second, [&, now = machine_now()](std::size_t input) {
    return input < inputs_.size() && bridge_->is_awaited(input, end, now);
  });
}

bool JackPorts::capture(const Feeds& feeds, const media::Stream& stream, media::PacketNumber packet,
                        MutableBytes content) {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
  if (!audio || feeds.files.contains(stream.uid)) return true;
  // A new port takes a few periods to be made and to begin. With a server that has died, it never does.
  const bool has_waited = reports_with_time_ > 2;
  const auto found = feeds.inputs.find(stream.uid);
  if (found == feeds.inputs.end() || found->second.size() != audio->channels ||
      std::ranges::max(found->second) >= inputs_.size()) {
    if (has_waited) {
      ++lost_packets_;
      return false;
    }
    std::ranges::fill(content, 0);
    return true;
  }
  bool is_whole = true;
  media::SampleTime stamp{packet * audio->samples_per_packet};
  for (std::size_t at = 0; at < content.size(); ++stamp.n) {
    bool is_expected = has_waited;
    bool has_come = false;
    for (const std::size_t input : found->second) {
      const std::optional<std::int32_t> level = bridge_->captured(input, stamp);
      if (level && !has_begun_[input]) has_begun_[input] = true;
      has_come |= level.has_value();
      is_expected = is_expected || has_begun_[input];
      store_be<std::uint32_t, kSampleBytes>(&content[at], static_cast<std::uint32_t>(level.value_or(0)));
      at += kSampleBytes;
    }
    is_whole = is_whole && (has_come || !is_expected);
  }
  if (!is_whole) ++lost_packets_;
  return is_whole;
}

Duration JackPorts::capture_delay(const Feeds& feeds, const media::Stream& stream) const {
  const auto found = feeds.inputs.find(stream.uid);
  Duration longest{};
  if (found == feeds.inputs.end()) return longest;
  for (const std::size_t input : found->second) {
    if (input < inputs_.size()) longest = std::max(longest, input_wait(input));
  }
  return longest;
}

bool JackPorts::play(const media::Block& block) {
  const media::Route& route = block.route;
  const auto* format = std::get_if<media::AudioFormat>(&route.stream.format);
  if (!format) return true;
  const std::size_t channels = route.channels;
  if (route.output + channels > outputs_.size()) return false;
  const auto is_late = [&] {
    for (std::size_t channel = 0; channel < channels; ++channel) {
      if (block.fire < bridge_->horizon(route.output + channel)) return true;
    }
    return false;
  };
  if (is_late()) return false;
  for (std::size_t channel = 0; channel < channels; ++channel) {
    SoundRing& ring = bridge_->output(route.output + channel);
    media::SampleTime sample = block.fire;
    for (std::size_t at = (route.first_channel + channel) * kSampleBytes; at < block.content.size(); ++sample.n) {
      ring.put(sample, load_be<std::uint32_t, 3>(&block.content[at]));
      at += format->channels * kSampleBytes;
    }
  }
  bridge_->publish_outputs();
  if (is_late()) return false;
  // The route's other channels still sound.
  return std::ranges::none_of(std::span(goes_nowhere_).subspan(route.output, channels), [](bool it) { return it; });
}

void JackPorts::report_delays() {
  // Other clients may come before ours in each period. The quickest callback shows that, and hides the host's stalls.
  const Duration quickest = quickest_callback_.exchange(Duration::max());
  if (quickest < bridge_->period_time() && abs(quickest - usual_callback_.load()) > 100us) usual_callback_ = quickest;
  Duration in{};
  Duration out{};
  for (std::size_t channel = 0; channel < inputs_.size(); ++channel) in = std::max(in, input_wait(channel));
  for (std::size_t channel = 0; channel < outputs_.size(); ++channel)
    out = std::max(out, bridge_->output_lead(channel));
  input_wait_ = in;
  output_lead_ = out;
  if (const std::array delays{in, out, latency_}; std::exchange(delays_told_, delays) == delays) return;
  const bool fits = std::max(in, out) + kLeastNetworkTime < latency_;
  spdlog::log(
      fits ? spdlog::level::info : spdlog::level::err,
      "of the show's latency of {:.1f} ms, the sound system takes {:.1f} ms coming in and {:.1f} ms going out{}",
      seconds(latency_) * 1e3, seconds(in) * 1e3, seconds(out) * 1e3,
      fits ? "" : "; that leaves no time to play, so shorten its period or lengthen the latency");
}

void JackPorts::report() {
  report_delays();
  spdlog::debug("show time runs {:.1f} ppm faster than the sound card", bridge_->drift_ppm());
  if (const bool exact = bridge_->is_bit_exact(); std::exchange(exact_told_, exact) != exact) {
    exact ? spdlog::info("the sound card keeps to show time, so its samples pass unchanged")
          : spdlog::warn("the sound card has left show time, and is resampled; check its word clock");
  }
  if (server_left_.exchange(false))
    spdlog::error("the JACK server has gone, and its ports are silent until this device is restarted");
  if (show_ahead_.load() != 0ns) reports_with_time_ = std::min(reports_with_time_ + 1, 3);
  has_starved_inputs_ = lost_packets_ > 0;
  if (has_starved_inputs_)
    spdlog::warn("JACK was late with {} packets, which were not sent", lost_packets_.exchange(0));
  if (const std::uint64_t jumps = bridge_->jumps(); std::exchange(jumps_told_, jumps) != jumps) {
    spdlog::warn("the sound card lost time, and has jumped back into step");
  }
}

}  // namespace corvane::native
