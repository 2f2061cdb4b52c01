#include "nodes/device.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "nodes/latency_notice.hpp"
#include "wire/frame.hpp"
#include "wire/sap.hpp"

namespace corvane::nodes {
namespace {

/// The soonest that a device asks for its next turn, should its converter's clock be a rounding behind its own.
constexpr Duration kShortestSleep = 100ns;

/// Between looks for a source that is missing.
constexpr Duration kSourceWait = 1ms;

/// Metering reads every sample, so a device does it only while somebody looks.
constexpr Duration kGlanceLasts = 3s;
constexpr Duration kMeterInterval = 100ms;
constexpr std::uint64_t kReadingsToAPicture = 4;

/// A device that has only its file waits for several of these before it plays.
constexpr Duration kNoticeInterval = 200ms;

bool needs_tag(const control::Keyring& ring, const media::Stream& stream, Leg leg) {
  return ring.is_secret() && stream.flows[leg].source == wire::Ipv4{};
}

/// A guest can copy a tag, but source guard keeps it from sending from the address that the tag names.
std::uint32_t source_tag(const control::KeyGeneration& keys, Uid sender, Leg leg, wire::Ipv4 address) {
  std::array<std::uint8_t, 15> purpose{
      's', 'o', 'u', 'r', 'c', 'e', leg == Leg::red ? std::uint8_t{0} : std::uint8_t{1}};
  store_be(&purpose[7], sender);
  store_be(&purpose[11], address.bits);
  const std::string_view text(reinterpret_cast<const char*>(purpose.data()), purpose.size());
  return load_be<std::uint32_t>(control::derive_key(keys.plant, text).data());
}

void pace_catching_up(std::vector<media::Sender>& senders) {
  double bits_per_second = 0;
  for (const media::Sender& sender : senders) {
    const media::Packetiser& packetiser = sender.packetiser();
    if (packetiser.cadence().is_video()) continue;
    const std::size_t bytes = wire::line_size(wire::kUdpFrameOverhead + packetiser.largest_packet());
    bits_per_second += packetiser.cadence().packets_per_second() * static_cast<double>(8 * bytes);
  }
  for (media::Sender& sender : senders) {
    if (!sender.packetiser().cadence().is_video()) sender.set_audio_rate(bits_per_second);
  }
}

}  // namespace

Device::Device(const DeviceConfig& config, const platform::Platform& platform, platform::Network& network)
    : platform_(platform),
      network_(network),
      uid_(config.uid),
      show_(config.keeper ? config.keeper->routing.show.uid : 0),
      has_controller_(config.keeper.has_value()),
      timekeeper_(config.timing, platform, network),
      receiver_(config.latency, *this) {
  platform_.reporter.latency_changed(receiver_.latency(), {}, false);
  receiver_.set_plant_id(platform_.keys.ring().plant_id);
  reconfigure(config);
}

void Device::reconfigure(const DeviceConfig& config) {
  at_ease_ = false;
  if (time_kept_) keep_time();
  mute_when_unlocked_ = config.mute_when_unlocked;
  timekeeper_.reconfigure(config.timing);
  receiver_.set_namings(config.namings, has_controller_, config.known_fingerprints);
  receiver_.set_wrong_inputs(config.wrong_inputs);
  receiver_.set_latency(config.latency, config.latency_change, config.show_version);
  set_senders(config);
  if (!config.keeper) {
    receiver_.patch(config.routes);
    return;
  }
  const control::RouteClientSettings& agent = config.keeper->routing;
  if (keeper_) {
    keeper_->reconfigure(*config.keeper);
    status_reporter_->set_controllers(agent.controllers);
    return;
  }
  keeper_.emplace(*config.keeper, platform_, network_, receiver_);
  status_reporter_.emplace(StatusReporterConfig{agent.node, agent.show.uid, agent.controllers}, 2, platform_,
                           keeper_->outlet());
}

void Device::set_senders(const DeviceConfig& config) {
  std::vector<media::Sender> senders;
  for (const media::Stream& stream : config.streams) {
    const auto goes_on = std::ranges::find_if(senders_, [&](const media::Sender& sender) {
      return sender.packetiser().ssrc() == media::Packetiser(stream).ssrc();
    });
    senders.push_back(goes_on == senders_.end() ? media::Sender(stream, config.latency) : *goes_on);
    senders.back().reconfigure(stream, media::naming_of(stream.uid, config.namings));
  }
  senders_ = std::move(senders);
  pace_catching_up(senders_);
  tagged_keys_.reset();
  fingerprints_ = config.sent_fingerprints;
  fingerprints_.resize(senders_.size());
  is_from_file_ = config.show_version == 0;
  saying_.reset();
  tell_senders();

  if (config.announced.empty()) {
    announcer_.reset();
  } else if (!announcer_ || announcer_->streams() != config.announced ||
             announcer_->ptp_domain() != config.timing.profile.domain) {
    announcer_.emplace(config.announced, config.timing.profile.domain, network_);
  }
}

void Device::tell_senders() {
  const media::LatencyClaim& claim = receiver_.latency_tracker().own();
  for (media::Sender& sender : senders_)
    sender.set_latency(receiver_.latency(), claim, has_controller_, platform_.keys.ring().plant_id);
}

void Device::tag_senders() {
  const control::Keyring& ring = platform_.keys.ring();
  if (!ring.is_secret()) return;
  const PerLeg<wire::Ipv4> addresses{network_.address(Leg::red), network_.address(Leg::blue)};
  if (tagged_keys_ == platform_.keys.revision() && tagged_addresses_ == addresses) return;
  tagged_keys_ = platform_.keys.revision();
  tagged_addresses_ = addresses;
  for (media::Sender& sender : senders_) {
    const media::Stream& stream = sender.stream();
    media::SourceTags tags;
    if (needs_tag(ring, stream, Leg::red) || needs_tag(ring, stream, Leg::blue))
      tags.generations = static_cast<std::uint8_t>(std::min(ring.generations.size(), tags.by_generation.size()));
    for (std::size_t age = 0; age < tags.generations; ++age) {
      for (const Leg leg : kLegs)
        tags.by_generation[age][leg] =
            source_tag(ring.generations[ring.generations.size() - 1 - age], stream.sender, leg, addresses[leg]);
    }
    sender.set_tags(tags);
  }
}

/// A sender says its fingerprints only while it may have missed a rename, so that the usual packet has none.
void Device::follow_contact(LocalTime now) {
  if (timekeeper_.status().state == timing::LockState::unlocked) unlocked_at_ = now;
  const bool expects_to_know = !is_from_file_ && contact_.last > unlocked_at_;
  receiver_.set_expects_to_know_renames(expects_to_know);
  Saying saying = is_from_file_ || expects_to_know ? Saying::all : Saying::all_but_routes;
  if (!is_from_file_ && contact_.steady_until >= now) saying = Saying::nothing;
  if (std::exchange(saying_, saying) == saying) return;
  for (std::size_t each = 0; each < senders_.size(); ++each) {
    media::Fingerprints said{.is_from_file = is_from_file_};
    for (const media::Fingerprint fingerprint : fingerprints_[each]) {
      const bool is_said = saying == Saying::all || (saying != Saying::nothing && !(fingerprint & media::kOfRoutes));
      if (is_said && said.count < said.all.size()) said.all[said.count++] = fingerprint;
    }
    senders_[each].set_fingerprints(said);
  }
}

void Device::hear_notice(const wire::Datagram& datagram) {
  const std::optional<media::LatencyClaim> claim = open_latency_notice(datagram, show_, platform_.keys.ring());
  if (!claim) return;
  const LocalTime now = platform_.clock.now();
  begin_turn();
  receiver_.hear_neighbour(*claim, now);
  // One device speaks for all that know no better. The others wait for different times, should it stop.
  if (claim->version >= receiver_.latency_tracker().own().version)
    next_notice_ = now + kNoticeInterval + (10 + uid_ % 100) * 1ms;
}

void Device::answer_dispute(LocalTime now) {
  if (!receiver_.take_dispute() || now < next_notice_) return;
  next_notice_ = now + kNoticeInterval;
  const wire::Endpoint group{control::kBeaconGroup, control::kUdpPort};
  for (const Leg leg : kLegs) {
    const Blob notice =
        latency_notice(receiver_.latency_tracker().own(), show_, network_.address(leg), platform_.keys.ring());
    network_.send(leg, {{.port = group.port}, group, network_.marks().control, notice}, platform::kNoStamp);
  }
}

bool Device::admits(const media::Stream& stream, Leg leg, wire::Ipv4 address, std::optional<std::uint32_t> tag) {
  const control::Keyring& ring = platform_.keys.ring();
  // Earlier builds refuse a key file that has a plant number.
  if (!needs_tag(ring, stream, leg) || (has_earlier_builds_ && ring.plant_id == 0)) return true;
  return tag && std::ranges::any_of(ring.generations, [&](const control::KeyGeneration& keys) {
           return tag == source_tag(keys, stream.sender, leg, address);
         });
}

/// A host hears its own stream only if it asks for it by source.
wire::Ipv4 Device::source_of(const media::Stream& stream, Leg leg) const {
  const wire::Ipv4 source = stream.flows[leg].source;
  return source == wire::Ipv4{} && stream.sender == uid_ ? platform::kThisHost : source;
}

void Device::on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  if (HostTimekeeper::wants(datagram)) {
    at_ease_ = false;
    return timekeeper_.on_datagram(port_of(leg), datagram, arrived);
  }
  if (RouteOutlet::wants(datagram) && keeper_) {
    at_ease_ = false;
    return is_latency_notice(datagram.payload) ? hear_notice(datagram) : keeper_->on_datagram(leg, datagram);
  }
  if (datagram.destination == wire::kSapGroup) return receiver_.on_announcement(datagram.payload);

  begin_turn();
  using Verdict = media::Receiver::Verdict;
  const Verdict verdict = receiver_.on_datagram(leg, datagram, arrived);
  if (verdict == Verdict::taken) return;
  platform_.reporter.discarded(
      port_of(leg), verdict == Verdict::malformed ? platform::Discard::malformed : platform::Discard::unwanted);
}

void Device::on_departure(Leg leg, platform::StampTag tag, LocalTime departed) {
  at_ease_ = false;
  timekeeper_.on_departure(port_of(leg), tag, departed);
}

void Device::on_carrier(Leg leg, bool up) {
  at_ease_ = false;
  timekeeper_.on_carrier(port_of(leg), up);
  if (keeper_) keeper_->logbook().note_carrier(leg, up);
  if (status_reporter_) status_reporter_->on_carrier(port_of(leg), up);
}

LocalTime Device::run() {
  if (const auto order = keeper_ ? keeper_->take_order() : std::nullopt) status_reporter_->obey(*order, timekeeper_);
  LocalTime due = keep_time();
  due = std::min(due, run_media());
  if (announcer_) due = std::min(due, announce());
  if (keeper_) due = std::min({due, keeper_->run(timekeeper_.samples(), timekeeper_.status()), run_herald()});
  at_ease_ = timekeeper_.samples().count() && receiver_.patched();
  return due;
}

LocalTime Device::run_herald() {
  if (keeper_->take_glance()) metered_until_ = platform_.clock.now() + kGlanceLasts;
  if (!status_reporter_->has_news(timekeeper_)) return status_reporter_->due();
  if (metered_until_ < platform_.clock.now()) metered_until_.reset();
  control::StatusReport& bulletin = status_reporter_->bulletin();
  meter_.take(bulletin.readings, bulletin.sequence % kReadingsToAPicture == 0);
  status_reporter_->send(metered_until_ ? kMeterInterval : control::kStatusReportInterval);
  return status_reporter_->due();
}

LocalTime Device::announce() {
  const std::optional<Timeline> time = timekeeper_.samples().show_time();
  if (!time) return LocalTime::never();
  const LocalTime now = platform_.clock.now();
  return announcer_->run(now, time->show_time(now), timekeeper_.status().grandmaster);
}

LocalTime Device::run_media() {
  const std::optional<Timeline>& clock = timekeeper_.samples().count();
  if (!clock) return LocalTime::never();

  const LocalTime local_now = platform_.clock.now();
  const ShowTime now = clock->show_time(local_now);
  ShowTime media_due = ShowTime::never();
  tag_senders();
  follow_contact(local_now);
  answer_dispute(local_now);
  for (media::Sender& sender : senders_) media_due = std::min(media_due, send_due(sender, now));
  media_due = std::min(media_due, receiver_.run());
  if (media_due == ShowTime::never()) return LocalTime::never();
  // local_time() may round to just before the instant, which would cost a second turn.
  return std::max(clock->local_time(media_due) + 2ns, local_now + kShortestSleep);
}

// After a pause the lock state is stale, and it must be true before the first block is marked with it.
void Device::begin_turn() {
  const LocalTime now = platform_.clock.now();
  if (time_kept_ == now) return;
  if (at_ease_ && now < time_due_) {
    time_kept_ = now;
    return receiver_.move_to(now);
  }
  keep_time();
}

LocalTime Device::keep_time() {
  at_ease_ = false;
  time_due_ = timekeeper_.run();
  time_kept_ = platform_.clock.now();
  const timing::SampleClock& samples = timekeeper_.samples();
  if (!samples.count()) return time_due_;
  receiver_.set_clock(*samples.count(), *time_kept_, samples.renumbering());
  receiver_.note_whether_time_is_known(timekeeper_.knows_show_time(), !timekeeper_.follows_stock_clock());
  receiver_.note_time_name(timekeeper_.time_name(), timekeeper_.has_latest_time_unbacked());
  receiver_.note_clock_error(timekeeper_.estimate_error());
  const bool muted = mute_when_unlocked_ && timekeeper_.status().state == timing::LockState::unlocked;
  if (std::exchange(muted_, muted) != muted) {
    const ShowTime from = samples.count()->show_time(*time_kept_) + (muted ? receiver_.mute_notice() : 0ns);
    receiver_.note_muted(muted, platform_.converters.set_muted(muted, media::sample_at(from)));
  }
  return time_due_;
}

ShowTime Device::send_due(media::Sender& sender, ShowTime now) {
  const media::Stream& stream = sender.stream();
  const bool video = sender.packetiser().cadence().is_video();
  const std::uint8_t dscp = video ? network_.marks().video : network_.marks().audio;
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer;

  if (!platform_.converters.has_source(stream)) return now + kSourceWait;
  const Duration delay = platform_.converters.capture_delay(stream);
  std::optional<std::uint16_t> port;
  if (stream.flows.red.source == wire::Ipv4{})
    port = media::pairing_port({network_.address(Leg::red), network_.address(Leg::blue)});
  while (const auto packet = sender.due(now - delay)) {
    if (sender.is_behind(now) && !sender.keeps_up(platform_.converters.read_clock().value_or(now), delay)) continue;
    const media::Packetiser::Blank blank =
        sender.packetiser().begin(*packet, buffer, sender.tell(receiver_.renumbering()), sender.info());
    if (!platform_.converters.capture(stream, *packet, blank.content)) {
      if (!platform_.converters.has_lost_capture()) break;
      sender.leave_out();
      continue;
    }
    for (const Leg leg : kLegs) {
      const wire::Endpoint group = stream.flows[leg].group;
      network_.send(leg, {{.port = port.value_or(group.port)}, group, dscp, blank.packet}, platform::kNoStamp);
    }
    sender.sent();
  }
  return sender.next_time() + delay;
}

void Device::join(const media::Stream& stream) {
  for (const Leg leg : kLegs) {
    if (stream.flows[leg].exists()) network_.join(leg, stream.flows[leg].group, source_of(stream, leg));
    if (stream.is_foreign_on_show_time()) network_.join(leg, wire::kSapGroup, {});
  }
}

void Device::leave(const media::Stream& stream) {
  for (const Leg leg : kLegs) {
    if (stream.flows[leg].exists()) network_.leave(leg, stream.flows[leg].group, source_of(stream, leg));
    if (stream.is_foreign_on_show_time()) network_.leave(leg, wire::kSapGroup, {});
  }
}

media::HandOver Device::play(media::Block block) {
  const bool unlocked = timekeeper_.status().state == timing::LockState::unlocked;
  if (muted_ == true) return media::HandOver::muted;
  block.unlocked |= unlocked || timekeeper_.samples().is_off_course(platform_.clock.now());
  // A block that a sound card refuses may still sound on the outputs that the card has.
  if (metered_until_) meter_.measure(block);
  if (!platform_.converters.play(block)) return media::HandOver::too_late;
  return media::HandOver::played;
}

void Device::route_started(const media::Route& route, media::SampleTime from) {
  platform_.reporter.route_started(route, from);
}

void Device::route_stopped(media::OutputId output, media::SampleTime from) {
  platform_.reporter.route_stopped(output, from);
}

void Device::route_renumbered(const media::Route& route, media::SampleTime from, media::SampleTime to) {
  platform_.reporter.route_renumbered(route, from, to);
}

void Device::latency_changed(Duration latency, media::SampleTime from) {
  at_ease_ = false;
  platform_.reporter.latency_changed(latency, from, receiver_.latency_tracker().is_overruled());
  tell_senders();
}

void Device::copies_differ(const media::Stream& /*stream*/) {
  if (keeper_) keeper_->logbook().note_differing_copy();
}

void Device::gap(const media::Gap& gap) {
  at_ease_ = false;
  platform_.reporter.gap(gap);
  if (keeper_) keeper_->logbook().note_gap(gap);
}

void Device::route_stats(const media::RouteStats& stats) {
  platform_.reporter.route_stats(stats);
  if (keeper_) keeper_->logbook().note_stats(stats);
}

}  // namespace corvane::nodes
