#include "native/jack_ports.hpp"

#include <jack/metadata.h>
#include <spdlog/spdlog.h>

#include "native/host_clock.hpp"

namespace corvane::native {

Result<> JackPorts::open() {
  if (!std::exchange(has_opened_, true))
    jack_set_error_function([](const char* text) { spdlog::debug("JACK: {}", text); });
  client_.reset(jack_client_open(client_name_.c_str(), JackOptions(JackNoStartServer | JackUseExactName), nullptr));
  // JACK cancels its threads at any instruction, so they must never hold the log's lock.
  jack_set_error_function([](const char*) {});
  if (!client_) {
    return fail("--jack: no JACK server takes a client called \"{}\"; start jackd, or run this under pw-jack",
                client_name_);
  }
  server_left_ = false;
  link_.is_freewheeling = false;
  link_.bridge.change_card(jack_get_sample_rate(client_.get()), jack_get_buffer_size(client_.get()));
  return {};
}

Result<> JackPorts::check() {
  if (server_left_) return fail("the JACK server has gone");
  if (has_rate_changed()) return fail("the JACK server's rate has changed");
  for (std::size_t input = 0; input < inputs_.size(); ++input)
    input_connections_[input].check(client_.get(), inputs_[input], periods_);
  for (std::size_t output = 0; output < outputs_.size(); ++output)
    output_connections_[output].check(client_.get(), outputs_[output], periods_);
  join_late_ports();
  note_unjoined_ports();
  return {};
}

/// The card's port for each channel number. JACK may list a new card's ports before the others', so a number keeps the
/// port that it first had. A further card is counted only if it is listed next, and `needed` channels call for it.
const std::vector<std::string>& JackPorts::card_channels(JackPortFlags direction, std::size_t needed) {
  std::vector<std::string>& channels = card_channels_[direction];
  const std::set<std::string> known(channels.begin(), channels.end());
  const std::vector<std::string> listed = ports_of_card(direction);
  for (auto port = listed.begin(); port != listed.end(); ++port) {
    if (known.contains(*port)) continue;
    if (channels.empty() || client_of(*port) == client_of(channels.back()) ||
        (channels.size() < needed && std::equal(listed.begin(), port, channels.begin(), channels.end())))
      channels.push_back(*port);
  }
  return channels;
}

/// Once the card has gone, and the crew has moved all that it served to another, the numbers are that one's channels.
void JackPorts::follow_replaced_card(JackPortFlags direction) {
  std::vector<std::string>& channels = card_channels_[direction];
  std::vector<std::string> listed = ports_of_card(direction);
  if (std::ranges::find_first_of(channels, listed) != channels.end()) return;
  const bool goes_by_inputs = direction == JackPortIsOutput ? !input_connections_.empty() : output_connections_.empty();
  std::optional<std::string> card;
  for (const auto& [port, connections] : goes_by_inputs ? input_connections_ : output_connections_) {
    if (connections.has_lost_card()) return;
    if (!card) card = connections.joined_card();
  }
  std::erase_if(listed, [&](const std::string& port) { return client_of(port) != card; });
  if (!listed.empty()) channels = std::move(listed);
}

/// A card may be plugged in after the device has started. A port that the crew has joined meanwhile stays as it is.
void JackPorts::join_late_ports() {
  if (!unjoined_inputs_.empty()) {
    const std::vector<std::string>& captures = card_channels(JackPortIsOutput);
    std::erase_if(unjoined_inputs_, [&](std::size_t port) {
      if (joined_[port] < captures.size()) input_connections_[port].await_card(captures[joined_[port]]);
      return joined_[port] < captures.size();
    });
  }
  if (card_outputs_ >= outputs_.size()) return;
  const std::vector<std::string>& playbacks = card_channels(JackPortIsInput);
  for (; card_outputs_ < std::min(playbacks.size(), outputs_.size()); ++card_outputs_)
    output_connections_[card_outputs_].await_card(playbacks[card_outputs_]);
}

/// Somebody may join a port that the card lacks to another card or program.
void JackPorts::note_unjoined_ports() {
  for (std::size_t input = 0; input < inputs_.size(); ++input) {
    link_.lacks_input[input] = input_connections_[input].has_lost_peer() ||
                               (unjoined_inputs_.contains(input) && jack_port_connected(inputs_[input]) == 0);
  }
  for (std::size_t output = 0; output < link_.bridge.outputs(); ++output) {
    link_.is_short_of_a_card[output] = output < outputs_.size() && output_connections_[output].is_short_of_a_card();
    link_.goes_nowhere[output] = output >= outputs_.size() || output_connections_[output].has_lost_card() ||
                                 (output >= card_outputs_ && jack_port_connected(outputs_[output]) == 0);
  }
}

void JackPorts::close() {
  // The callbacks read client_ until this call has ended their threads, so reset() would clear it too soon.
  if (client_) jack_client_close(client_.get());
  std::ignore = client_.release();
  inputs_.clear();
  outputs_.clear();
  labels_.clear();
  for (auto* side : {&input_connections_, &output_connections_}) {
    for (auto& [port, connections] : *side) connections.note_restart();
  }
  for (const auto& [port, connections] : input_connections_) {
    if (connections.has_lost_peer()) link_.lacks_input[port] = true;
  }
}

Result<> JackPorts::start() {
  const auto process = [](jack_nframes_t frames, void* self) {
    static_cast<JackPorts*>(self)->process(frames);
    return 0;
  };
  const auto xrun = [](void* bridge) {
    static_cast<CardBridge*>(bridge)->note_xrun();
    return 0;
  };
  const auto latency = [](jack_latency_callback_mode_t, void* self) { static_cast<JackPorts*>(self)->read_delays(); };
  const auto freewheel = [](int has_begun, void* its_link) {
    auto* link = static_cast<CardLink*>(its_link);
    link->bridge.note_xrun();
    link->is_freewheeling = has_begun != 0;
  };
  const auto shutdown = [](void* self) { static_cast<JackPorts*>(self)->server_left_ = true; };
  jack_client_t* client = client_.get();
  jack_set_process_callback(client, process, this);
  jack_set_xrun_callback(client, xrun, &link_.bridge);
  jack_set_latency_callback(client, latency, this);
  jack_set_freewheel_callback(client, freewheel, &link_);
  jack_on_shutdown(client, shutdown, this);
  if (jack_activate(client) != 0) return fail("--jack: the server would not start the client \"{}\"", client_name_);
  return {};
}

std::vector<std::string> JackPorts::ports_of_card(JackPortFlags direction) const {
  const std::unique_ptr<const char*[], decltype(&jack_free)> card(
      jack_get_ports(client_.get(), nullptr, JACK_DEFAULT_AUDIO_TYPE, JackPortIsPhysical | direction), jack_free);
  std::vector<std::string> names;
  while (card && card[names.size()]) names.emplace_back(card[names.size()]);
  return names;
}

/// False if the card is away. The port then waits for it.
bool JackPorts::join(jack_port_t* port, const std::string& channel, JackConnections& connections) {
  const char* own = jack_port_name(port);
  const int failure = (jack_port_flags(port) & JackPortIsInput) != 0
                          ? jack_connect(client_.get(), channel.c_str(), own)
                          : jack_connect(client_.get(), own, channel.c_str());
  const bool is_joined = failure == 0 || failure == EEXIST;
  is_joined ? connections.note(channel) : connections.await_card(channel);
  if (!is_joined) spdlog::warn("{} waits for its sound card", own);
  return is_joined;
}

void JackPorts::connect(const WantedPorts& wanted) {
  if (!options_.connect) return;
  follow_replaced_card(JackPortIsOutput);
  follow_replaced_card(JackPortIsInput);
  // Both directions are numbered now, though the device may have no such ports until an apply.
  const std::vector<std::string>& captures = card_channels(JackPortIsOutput);
  const std::vector<std::string>& playbacks = card_channels(JackPortIsInput);
  for (std::size_t port = 0; port < inputs_.size(); ++port) {
    const std::optional<std::size_t> input = wanted.card_inputs[port];
    const auto old = joined_.find(port);
    if (!input || (old != joined_.end() && old->second == *input)) continue;
    const char* name = jack_port_name(inputs_[port]);
    // The crew may have moved it meanwhile, and JACK would sum the two.
    if (old != joined_.end()) jack_port_disconnect(client_.get(), inputs_[port]);
    joined_[port] = *input;
    input_connections_[port].forget_all();
    if (*input < card_channels(JackPortIsOutput, *input + 1).size()) {
      link_.lacks_input[port] = !join(inputs_[port], captures[*input], input_connections_[port]);
      unjoined_inputs_.erase(port);
    } else {
      link_.lacks_input[port] = true;
      unjoined_inputs_.insert(port);
      spdlog::warn("the sound card takes only {} inputs, and {} is not joined to input {}", captures.size(), name,
                   *input + 1);
    }
  }
  // Each output is offered once. After a restart its connections alone say where it goes, since the crew may part it.
  for (; outputs_offered_ < outputs_.size(); ++outputs_offered_) {
    const std::size_t output = outputs_offered_;
    if (output >= card_channels(JackPortIsInput, output + 1).size()) card_outputs_ = std::min(card_outputs_, output);
    if (output < card_outputs_) join(outputs_[output], playbacks[output], output_connections_[output]);
  }
  const std::size_t taken = std::min({ports_of_card(JackPortIsInput).size(), playbacks.size(), outputs_.size()});
  if (const std::size_t lacking = outputs_.size() - taken; std::exchange(lacking_told_, lacking) < lacking)
    spdlog::warn("the sound card takes only {} of its {} outputs", taken, outputs_.size());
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
    link_.bridge.set_input_delay(channel, delay_of(inputs_[channel], JackCaptureLatency) + options_.input_trim);
  }
  for (std::size_t channel = 0; channel < outputs_.size(); ++channel) {
    if (jack_port_connected(outputs_[channel]) == 0) continue;
    link_.bridge.set_output_delay(channel, delay_of(outputs_[channel], JackPlaybackLatency) + options_.output_trim);
  }
}

Result<> JackPorts::make_ports(const WantedPorts& wanted) {
  for (const std::size_t input : wanted.given_up) {
    if (input < inputs_.size() && jack_port_connected(inputs_[input]) > 0)
      jack_port_disconnect(client_.get(), inputs_[input]);
    input_connections_.erase(input);
    unjoined_inputs_.erase(input);
    joined_.erase(input);
  }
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
  for (std::size_t input = 0; input < inputs_.size(); ++input)
    label(inputs_[input], wanted.input_labels.contains(input) ? wanted.input_labels.at(input) : "");
  for (std::size_t output = 0; output < outputs_.size(); ++output)
    label(outputs_[output], output < wanted.output_labels.size() ? wanted.output_labels[output] : "");
  return added;
}

/// A port keeps its name, by which others' saved connections find it. Patch bays show its pretty name.
void JackPorts::label(jack_port_t* port, const std::string& text) {
  if (std::exchange(labels_[port], text) == text) return;
  const jack_uuid_t id = jack_port_uuid(port);
  const int failed = text.empty()
                         ? jack_remove_property(client_.get(), id, JACK_METADATA_PRETTY_NAME)
                         : jack_set_property(client_.get(), id, JACK_METADATA_PRETTY_NAME, text.c_str(), "text/plain");
  if (failed != 0) spdlog::warn("the JACK server would not take the label of {}", jack_port_name(port));
}

Result<> JackPorts::add_port(const std::string& name, JackPortFlags direction) {
  PortList& list = direction == JackPortIsInput ? inputs_ : outputs_;
  if (list.size() == CardBridge::kMostChannels) return fail("--jack: there is no room for a port \"{}\"", name);
  jack_port_t* port =
      jack_port_register(client_.get(), name.c_str(), JACK_DEFAULT_AUDIO_TYPE, direction | JackPortIsTerminal, 0);
  if (!port) return fail("--jack: the server refuses a port \"{}\"; if it has too few, raise its --port-max", name);
  if (direction == JackPortIsInput && list.size() == link_.bridge.inputs()) link_.bridge.add_input();
  if (direction == JackPortIsOutput && list.size() == link_.bridge.outputs()) link_.bridge.add_output();
  list.add(port);
  return {};
}

void JackPorts::process(jack_nframes_t frames) {
  const auto buffer = [frames](jack_port_t* port) { return static_cast<float*>(jack_port_get_buffer(port, frames)); };
  const std::span in(input_buffers_.begin(), std::ranges::transform(inputs_.all(), input_buffers_.begin(), buffer).out);
  const std::span out(output_buffers_.begin(),
                      std::ranges::transform(outputs_.all(), output_buffers_.begin(), buffer).out);
  if (has_rate_changed()) {
    for (float* output : out) std::fill_n(output, frames, 0.0F);
    return;
  }
  // Not the server's smoothed time: after one late period, that is out for seconds.
  const Duration since =
      Duration{1s} * jack_frames_since_cycle_start(client_.get()) / jack_get_sample_rate(client_.get());
  link_.process(machine_now() - since, frames, in, out);
  ++periods_;
}

}  // namespace corvane::native
