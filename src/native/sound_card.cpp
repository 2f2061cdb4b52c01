#include "native/sound_card.hpp"

#include <spdlog/spdlog.h>

#include "media/packetiser.hpp"
#include "native/alsa_card.hpp"
#include "native/host_clock.hpp"
#include "native/jack_ports.hpp"
#include "show/card_inputs.hpp"
#include "show/latency.hpp"

namespace corvane::native {

using media::kSampleBytes;

namespace {

/// For the shortest packet and its transit.
constexpr Duration kLeastNetworkTime = 250us;

constexpr Duration kCheckInterval = 50ms;

/// A card that is so much later than it may be is not just late.
constexpr Duration kStopped = 250ms;

/// Between tries to open a card that has gone. A JACK client's threads have also ended by the first.
constexpr Duration kRetryInterval = 500ms;

/// A card on word clock has been seen to keep step by then, even if the device's clock was slewing at first.
constexpr int kMostReportsUntilExact = 60;

}  // namespace

Result<std::unique_ptr<SoundCard>> SoundCard::open(const show::Show& show, NodeId node, const CardOptions& options,
                                                   bool must_start, const MakeDriver& make_driver) {
  auto card = std::make_unique<SoundCard>();
  card->latency_ = show::latency_of(show, node);
  card->name_ = options.device.empty() ? "JACK" : options.device;
  if (options.word_clock) {
    card->bridge_.expect_word_clock();
    card->reports_until_exact_ = kMostReportsUntilExact;
  }
  if (make_driver) {
    card->driver_ = make_driver(card->link_);
  } else if (options.device.empty()) {
    card->driver_ = std::make_unique<JackPorts>(show.nodes[node].name, options, card->link_);
  } else {
    card->driver_ = std::make_unique<AlsaCard>(options, card->link_);
  }
  std::vector<control::Input> inputs;
  const std::vector<show::CardInputs> card_inputs = show::card_inputs_of(show);
  for (std::size_t each = 0; each < show.streams.size(); ++each) {
    const show::Stream& stream = show.streams[each];
    if (stream.sender == node)
      inputs.push_back({.source = {stream.name, stream.media},
                        .wav = stream.wav,
                        .card_inputs = card_inputs[each],
                        .labels = stream.labels.texts,
                        .feed = stream.feed});
  }
  const WantedPorts wanted = card->assign(inputs, show.nodes[node].outputs, show.nodes[node].labels.texts);
  const Result<> started = card->start_driver(wanted, must_start ? std::nullopt : std::optional(card->latency_));
  if (!started) return tl::unexpected(started.error());
  card->thread_ = std::jthread(std::bind_front(&SoundCard::run_driver, card.get(), wanted));
  return card;
}

/// Without a latency that it `must_fit_in`, it runs with whatever ports and period it can get.
Result<> SoundCard::start_driver(const WantedPorts& wanted, std::optional<Duration> must_fit_in) {
  if (Result<> opened = driver_->open(); !opened) return opened;
  Result<> made = driver_->make_ports(wanted);
  if (!made && must_fit_in) return made;
  if (!made) spdlog::error(made.error().message);
  const Duration needed = kLeastNetworkTime + bridge_.period_time() + bridge_.lookahead();
  if (must_fit_in && needed >= *must_fit_in && bridge_.inputs() + bridge_.outputs() > 0) {
    return fail(
        "a period of {} frames takes {:.1f} ms of the show's latency of {:.1f} ms; shorten the one or lengthen the "
        "other",
        bridge_.period(), seconds(needed) * 1e3, seconds(*must_fit_in) * 1e3);
  }
  if (Result<> started = driver_->start(); !started) return started;
  driver_->connect(wanted);
  spdlog::info("{} has {} inputs and {} outputs, at {:.0f} Hz in periods of {}", driver_->name(), bridge_.inputs(),
               bridge_.outputs(), bridge_.card_rate(), bridge_.period());
  return {};
}

/// Makes the ports that an apply adds, and opens the card again whenever it has gone.
void SoundCard::run_driver(WantedPorts wanted, const std::stop_token& stop) {
  std::optional<TrueTime> retry_at;
  std::map<std::uint64_t, TrueTime> made_at;  // by the serial of the ports
  const auto drop_missed = [this] {
    bridge_.drop_missed(media::sample_at(ShowTime{machine_now().ns} + link_.show_ahead.load()));
  };
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kCheckInterval)) {
    const bool has_changed = wanted_.update();
    if (has_changed) wanted = wanted_.get();
    if (link_.is_refused()) drop_missed();
    if (retry_at) {
      if (machine_now() < *retry_at) continue;
      driver_->close();
      drop_missed();
      retry_at = start_driver(wanted, {}) ? std::nullopt : std::optional(machine_now() + kRetryInterval);
    } else if (const Result<> running = driver_->check(); !running) {
      spdlog::error("{}, so this device has no sound until it is back", running.error().message);
      retry_at = machine_now() + kRetryInterval;
    } else if (has_changed) {
      const std::size_t before = bridge_.inputs() + bridge_.outputs();
      if (const Result<> made = driver_->make_ports(wanted); !made) spdlog::error(made.error().message);
      driver_->connect(wanted);
      if (bridge_.inputs() + bridge_.outputs() != before)
        spdlog::info("{} now has {} inputs and {} outputs", driver_->name(), bridge_.inputs(), bridge_.outputs());
    }
    if (retry_at) continue;
    if (wanted.serial > parted_serial_) made_at.try_emplace(wanted.serial, machine_now());
    // By then no new stream's packet can be made of what a port carried before it was parted.
    const TrueTime settled = machine_now() - kCheckInterval - 2 * bridge_.period_time();
    for (; !made_at.empty() && made_at.begin()->second < settled; made_at.erase(made_at.begin()))
      parted_serial_ = made_at.begin()->first;
  }
}

WantedPorts SoundCard::assign(const std::vector<control::Input>& inputs, std::size_t outputs,
                              const std::vector<std::string>& output_labels) {
  feeds_ = {};
  reports_with_time_ = 0;
  std::vector<InputPorts::Stream> streams;
  for (const control::Input& input : inputs) {
    const control::Source& source = input.source;
    const auto* format = std::get_if<media::AudioFormat>(&source.stream.format);
    if (!input.is_from_converter()) feeds_.files.insert(source.stream.uid);
    if (format && input.is_from_converter())
      streams.push_back({source.stream.uid, source.name, format->channels, input.card_inputs});
  }
  input_ports_.note_parted(parted_serial_);
  std::vector<std::vector<std::size_t>> assigned = input_ports_.assign(streams, is_from_file_);
  for (std::size_t each = 0; each < streams.size(); ++each)
    feeds_.inputs[streams[each].uid] = std::move(assigned[each]);
  for (Published<Feeds>& reader : readers_) reader.publish(feeds_);
  WantedPorts wanted{
      input_ports_.names(), outputs, input_ports_.card_inputs(), {}, output_labels, input_ports_.given_up(),
      input_ports_.serial()};
  for (const control::Input& input : inputs) {
    const auto ports = feeds_.inputs.find(input.source.stream.uid);
    if (ports == feeds_.inputs.end()) continue;
    for (std::size_t channel = 0; channel < std::min(input.labels.size(), ports->second.size()); ++channel)
      wanted.input_labels[ports->second[channel]] = input.labels[channel];
  }
  return wanted;
}

Published<SoundCard::Feeds>& SoundCard::add_reader() {
  readers_.emplace_back().publish(feeds_);
  return readers_.back();
}

void SoundCard::follow(const control::NodeSettings& settings) {
  latency_ = settings.own_latency.value.value_or(settings.latency);
  // A node runs its file for a moment while it reads its disk, but its ports were made from the disk.
  if (settings.show.version == 0) return;
  wanted_.publish(assign(settings.inputs, settings.outputs, settings.output_labels));
  is_from_file_ = false;
}

void SoundCard::set_time(recording::WordClock::Tick tick) {
  if (tick.reading != ShowTime{}) link_.show_ahead = Duration{tick.reading.ns - tick.at.ns};
}

bool SoundCard::is_awaited(const Feeds& feeds, const media::Stream& stream, media::PacketNumber packet) const {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
  const auto found = feeds.inputs.find(stream.uid);
  if (!audio || found == feeds.inputs.end()) return false;
  const media::SampleTime end{(packet + 1) * audio->samples_per_packet};
  return bridge_.is_undelivered(found->second, end) && !bridge_.is_overdue(machine_now());
}

std::uint64_t SoundCard::missing_channels(const Feeds& feeds, const media::Stream& stream) const {
  const auto found = feeds.inputs.find(stream.uid);
  std::uint64_t missing = 0;
  for (std::size_t channel = 0; found != feeds.inputs.end() && channel < found->second.size(); ++channel) {
    const std::size_t input = found->second[channel];
    if (input < bridge_.inputs() && link_.lacks_input[input]) missing |= std::uint64_t{1} << channel;
  }
  return missing;
}

bool SoundCard::capture(const Feeds& feeds, const media::Stream& stream, media::PacketNumber packet,
                        MutableBytes content) {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
  if (!audio || feeds.files.contains(stream.uid)) return true;
  if (link_.is_refused()) return false;
  // A new port takes a few periods to be made and to begin. With a server that has died, it never does.
  const bool has_waited = reports_with_time_ > 2;
  const auto found = feeds.inputs.find(stream.uid);
  if (found == feeds.inputs.end() || found->second.size() != audio->channels ||
      std::ranges::max(found->second) >= bridge_.inputs()) {
    if (has_waited) {
      has_lacked_port_ = true;
      ++lost_packets_;
    }
    return false;
  }
  const auto lacking =
      std::ranges::count_if(found->second, [&](std::size_t it) { return link_.lacks_input[it].load(); });
  if (lacking > 0) has_lacked_input_ = true;
  if (lacking == audio->channels) return false;
  media::SampleTime stamp{packet * audio->samples_per_packet};
  const bool is_captured = bridge_.capture_whole(found->second, stamp, content);
  if (bridge_.has_splice(found->second, {stamp, stamp + audio->samples_per_packet})) {
    ++lost_packets_;
    return false;
  }
  if (is_captured) {
    for (const std::size_t input : found->second) {
      if (!has_begun_[input]) has_begun_[input] = true;
    }
    return true;
  }
  // The card's thread may have stalled between two channels.
  bool is_whole = std::ranges::none_of(found->second, [&](std::size_t input) {
    return has_begun_[input] && bridge_.is_short_of(input, stamp + audio->samples_per_packet);
  });
  bool is_expected = has_waited;
  for (std::size_t at = 0; at < content.size(); ++stamp.n) {
    bool has_come = false;
    for (const std::size_t input : found->second) {
      const std::optional<std::int32_t> level = bridge_.captured(input, stamp);
      if (level && !has_begun_[input]) has_begun_[input] = true;
      has_come |= level.has_value();
      is_expected = is_expected || has_begun_[input];
      store_be<std::uint32_t, kSampleBytes>(&content[at], static_cast<std::uint32_t>(level.value_or(0)));
      at += kSampleBytes;
    }
    is_whole = is_whole && has_come;
  }
  if (!is_whole && is_expected) ++lost_packets_;
  return is_whole;
}

Duration SoundCard::capture_delay(const Feeds& feeds, const media::Stream& stream) const {
  const auto found = feeds.inputs.find(stream.uid);
  const auto slowest = found == feeds.inputs.end() ? std::nullopt : bridge_.slowest_input(found->second);
  return slowest ? input_wait(*slowest) : 0ns;
}

bool SoundCard::play(const media::Block& block) {
  const media::Route& route = block.route;
  const auto* format = std::get_if<media::AudioFormat>(&route.stream.format);
  if (!format) return true;
  const media::RouteGroup::Member alone{route.output, route.channels, route.first_channel};
  const std::span members = block.group != nullptr ? block.group->members : std::span(&alone, 1);
  if (members.back().output + members.back().channels > bridge_.outputs()) return false;
  std::int64_t least_delay = std::numeric_limits<std::int64_t>::max();
  std::int64_t most_delay = std::numeric_limits<std::int64_t>::min();
  bool lacks_output = false;
  for (const media::RouteGroup::Member& member : members) {
    for (std::size_t output = member.output; output < member.output + member.channels; ++output) {
      const std::int64_t delay = member.later_by - bridge_.output_delay(output);
      least_delay = std::min(least_delay, delay);
      most_delay = std::max(most_delay, delay);
      lacks_output |= link_.goes_nowhere[output].load(std::memory_order_relaxed);
    }
  }
  const auto is_late = [&] { return block.fire + least_delay < bridge_.horizon(); };
  if (block.is_late_for_all != nullptr) *block.is_late_for_all = block.fire + most_delay < bridge_.horizon();
  if (is_late() || (lacks_output && block.group != nullptr)) return false;
  if (block.precedence == media::Precedence::fallback) {
    for (std::size_t channel = 0; channel < route.channels; ++channel)
      bridge_.output(route.output + channel).put(block, channel);
  } else {
    write(members, block, format->channels * kSampleBytes);
  }
  bridge_.publish_outputs();
  // A route's other channels still sound.
  return !is_late() && !lacks_output;
}

void SoundCard::write(std::span<const media::RouteGroup::Member> routes, const media::Block& block,
                      std::size_t stride) {
  using Six = SoundRing::Six;
  const std::size_t frames = block.content.size() / stride;
  const auto for_each_channel = [&](const media::RouteGroup::Member& route, std::size_t frame, const auto& put) {
    const std::uint8_t* bytes = block.content.data() + frame * stride + route.first_channel * kSampleBytes;
    for (std::size_t output = route.output, end = output + route.channels; output < end;
         ++output, bytes += kSampleBytes)
      put(bridge_.output(output), bytes);
  };
  std::size_t done = 0;
  for (; done + Six::kFrames <= frames; done += Six::kFrames) {
    const media::SampleTime fire = block.fire + static_cast<std::int64_t>(done);
    for (auto route = routes.begin(); route != routes.end();) {
      const std::int32_t later_by = route->later_by;
      const Six six = bridge_.output(0).six_from(fire + later_by);
      for (; route != routes.end() && route->later_by == later_by; ++route)
        for_each_channel(*route, done,
                         [&](SoundRing& ring, const std::uint8_t* bytes) { ring.put(six, bytes, stride); });
    }
  }
  if (done == frames) return;
  for (const media::RouteGroup::Member& route : routes) {
    const media::SampleTime fire = block.fire + static_cast<std::int64_t>(done) + route.later_by;
    for_each_channel(route, done,
                     [&](SoundRing& ring, const std::uint8_t* bytes) { ring.put(fire, bytes, stride, frames - done); });
  }
}

std::string SoundCard::description() const {
  return fmt::format("{:.64}, {:.0f} Hz, {} frames", name_, bridge_.card_rate(), bridge_.period());
}

void SoundCard::report_delays() {
  // Other clients may come before ours in each period. The quickest callback shows that, and hides the host's stalls.
  const Duration quickest = link_.quickest_callback.exchange(Duration::max());
  if (quickest < bridge_.period_time() && abs(quickest - usual_callback_.load()) > 100us) usual_callback_ = quickest;
  Duration in{};
  Duration out{};
  for (std::size_t channel = 0; channel < bridge_.inputs(); ++channel) in = std::max(in, input_wait(channel));
  for (std::size_t channel = 0; channel < bridge_.outputs(); ++channel)
    out = std::max(out, bridge_.output_lead(channel));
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

void SoundCard::report_trouble() {
  const std::uint64_t late = lost_packets_.exchange(0);
  const bool has_stopped = has_lacked_port_.exchange(false) || bridge_.is_overdue(machine_now() - kStopped);
  input_trouble_ = has_lacked_input_.exchange(false) ? "its sound card lacks an input that a stream is taken from" : "";
  if (late > 0 && has_stopped) input_trouble_ = "its sound server has stalled or gone";
  if (late > 0) spdlog::warn("{} was late with {} packets, which were not sent", driver_->name(), late);

  card_trouble_ = late > 0 && !has_stopped ? "It was late with some packets, which were not sent" : "";
  if (const std::optional<double> rate = bridge_.wrong_rate()) {
    card_trouble_ = fmt::format("It runs at {:.1f} kHz and not at {:.1f}, so it is silenced", *rate / 1000,
                                bridge_.card_rate() / 1000);
  }
  if (link_.is_freewheeling) card_trouble_ = "Its JACK server is freewheeling, so it is silenced";
  if (const bool is_refused = link_.is_refused(); std::exchange(refusal_told_, is_refused) != is_refused)
    is_refused ? spdlog::error("the sound card is of no use. {}", card_trouble_)
               : spdlog::info("the sound card runs at its rate again");
}

void SoundCard::report() {
  report_delays();
  spdlog::debug("show time runs {:.1f} ppm faster than the sound card", bridge_.drift_ppm());
  if (const bool exact = bridge_.word_clock() == CardClock::proved; std::exchange(exact_told_, exact) != exact) {
    exact ? spdlog::info("the sound card keeps to show time, so its samples pass unchanged")
          : spdlog::warn("the sound card has left show time, and is resampled; check its word clock");
  }
  if (exact_told_) reports_until_exact_ = 0;
  if (link_.show_ahead.load() != 0ns) {
    reports_with_time_ = std::min(reports_with_time_ + 1, 3);
    if (reports_until_exact_ > 0 && --reports_until_exact_ == 0)
      spdlog::warn("the sound card does not keep to show time at 48 kHz, so it is resampled; check its word clock");
  }
  report_trouble();
  if (const std::uint64_t jumps = bridge_.jumps(); std::exchange(jumps_told_, jumps) != jumps) {
    spdlog::warn("the sound card lost time, and has jumped back into step");
  }
}

}  // namespace corvane::native
