#include "nodes/device.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "nodes/latency_notice.hpp"
#include "platform/lane_schedule.hpp"
#include "wire/frame.hpp"
#include "wire/sap.hpp"

namespace corvane::nodes {
namespace {

constexpr LocalTime kLongAgo{std::numeric_limits<std::int64_t>::min()};

/// Metering reads every sample, so a device does it only while somebody looks.
constexpr Duration kGlanceLasts = 3s;
constexpr Duration kMeterInterval = 100ms;
constexpr std::uint64_t kReadingsToAPicture = 4;

constexpr Duration kNoticeInterval = 200ms;

/// A controller that is running has confirmed a device by then, and it plays nothing for a second.
constexpr Duration kBeforeAskingKeepers = 300ms;

void pace_catching_up(std::vector<MediaEngine::Sending>& senders, media::CatchUpLimits limits) {
  double audio = 0;
  double video = 0;
  const auto rate_of = [&](const media::Sender& sender) -> double& {
    return sender.packetiser().cadence().is_video() ? video : audio;
  };
  for (const MediaEngine::Sending& each : senders) {
    const media::Packetiser& packetiser = each.sender.packetiser();
    const std::size_t bytes = wire::line_size(wire::kUdpFrameOverhead + packetiser.largest_packet());
    rate_of(each.sender) += packetiser.cadence().packets_per_second() * static_cast<double>(8 * bytes);
  }
  for (MediaEngine::Sending& each : senders) each.sender.set_device_rate(rate_of(each.sender), limits);
}

}  // namespace

Device::Device(const DeviceConfig& config, const platform::Platform& platform, platform::Network& network)
    : platform_(platform),
      network_(network),
      uid_(config.uid),
      show_(config.show),
      has_controller_(config.keeper.has_value()),
      timekeeper_(config.timing, platform, network),
      feeds_(network, platform.media_thread, config.feed_disk, platform.clock.now()),
      engine_(config.own_latency.value.value_or(config.latency),
              platform.media_thread ? *platform.media_thread : static_cast<MediaPlatform&>(*this), *this,
              platform.media_thread ? media::Threads::two : media::Threads::one),
      receiver_(engine_.receiver()) {
  platform::MediaThread* standby = platform_.media_thread ? platform_.media_thread->standby() : nullptr;
  if (standby != nullptr) standby->start(engine_.add_standby(*standby));
  receiver_.set_plant_id(platform_.keys.ring().plant_id);
  if (!config.sends_files) latest_.ask_nothing_before(platform_.clock.now() + kBeforeAskingKeepers);
  reconfigure(config);
  if (platform_.media_thread) platform_.media_thread->start(engine_);
}

Device::~Device() {
  if (platform_.media_thread) platform_.media_thread->stop();
}

void Device::shut_down() {
  if (platform_.media_thread) platform_.media_thread->stop();
  if (keeper_) keeper_->end_tones();
  receiver_.leave_all();
  feeds_.follow({});
  announcer_.withdraw_all();
}

Device::Hardware Device::hardware() const {
  Hardware hardware{timekeeper_.clocks(), receiver_.silent_from()};
  if (keeper_) hardware.ceilings = keeper_->hand_over();
  return hardware;
}

void Device::inherit(const Hardware& hardware) {
  timekeeper_.inherit(hardware.clocks);
  receiver_.inherit(hardware.silent_from);
  if (keeper_) keeper_->inherit(hardware.ceilings);
}

void Device::reconfigure(const DeviceConfig& config) {
  at_ease_ = false;
  if (time_kept_) keep_time();
  engine_.set_mutes_when_unlocked(config.mute_when_unlocked);
  timekeeper_.reconfigure(config.timing);
  receiver_.set_has_controller(has_controller_);
  own_latencies_ = config.own_latencies;
  show_version_ = config.show_version;
  sends_files_ = config.sends_files;
  receiver_.set_latency(config.latency, config.latency_change, config.show_version, config.own_latency);
  set_senders(config);
  if (!config.keeper) {
    if (!failovers_) failovers_.emplace(platform_.disk, platform_.clock.now(), platform_.entropy);
    failovers_->set_routes(config.routes, config.streams);
    play_file_routes();
    return;
  }
  const control::RouteClientSettings& agent = config.keeper->routing;
  missed_latency_.note_version(agent.show.digest);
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
  feeds_.follow(config.feeds);
  std::vector<MediaEngine::Sending> senders;
  for (const media::Stream& stream : config.streams) {
    const auto goes_on =
        std::ranges::find(senders_, media::ssrc_of(stream) ^ stream.ssrc_salt,
                          [](const MediaEngine::Sending& it) { return it.sender.packetiser().ssrc(); });
    auto& [sender, port, dscp, feed] =
        senders.emplace_back(goes_on == senders_.end() ? MediaEngine::Sending{{stream, config.latency}} : *goes_on);
    feed = feeds_.input_of(stream.uid);
    sender.reconfigure(stream, config.show_version == 0);
    dscp = sender.packetiser().cadence().is_video() ? network_.marks().video : network_.marks().audio;
  }
  senders_ = std::move(senders);
  pace_catching_up(senders_, live_catch_up_.most_percent > 0 ? live_catch_up_ : config.catch_up);
  key_state_.reset();
  follow_keys();
  publish_senders();

  announcer_.set_streams(config.announced, config.timing.profile.domain, config.labels);
}

void Device::publish_senders() {
  const media::LatencyTracker& tracker = receiver_.latency_tracker();
  const Duration of_show = tracker.of_device() ? tracker.best().latency : receiver_.latency();
  std::vector<platform::MediaThread::SourcePort> ports;
  for (auto& [sender, port, dscp, feed] : senders_) {
    sender.set_latency(of_show, tracker.own(), has_controller_, platform_.keys.ring().plant_id, own_latencies_);
    for (const Leg leg : kLegs) {
      const std::uint16_t groups = sender.stream().flows[leg].group.port;
      ports.push_back({port.value_or(groups), groups});
    }
  }
  if (platform_.media_thread) {
    platform_.media_thread->set_source_ports(std::move(ports));
    // The settings have a new latency well before it is in force.
    platform_.media_thread->set_shortest_latency(own_latencies_.with(of_show).with(tracker.own().latency).shortest);
  }
  make_room();
  engine_.set_senders(senders_);
}

/// True if the keys or this device's addresses have changed, and with them what the senders say.
bool Device::follow_keys() {
  const KeyState state{platform_.keys.revision(), {network_.address(Leg::red), network_.address(Leg::blue)}};
  if (std::exchange(key_state_, state) == state) return false;
  const control::Keyring& ring = platform_.keys.ring();
  const media::TagKeys tag_keys = packet_tag_keys(ring);
  receiver_.set_tag_keys(tag_keys);
  for (auto& [sender, port, dscp, feed] : senders_) {
    sender.set_tag_keys(tag_keys);
    sender.set_tags(source_tags(ring, sender.stream(), state.addresses));
    port.reset();
    if (sender.stream().flows.red.source == wire::Ipv4{}) port = media::pairing_port(state.addresses);
  }
  SourceKeys keys;
  if (ring.is_secret()) {
    for (const control::KeyGeneration& generation : ring.generations) keys.generations.push_back(generation.plant);
  }
  engine_.set_source_keys(std::move(keys));
  return true;
}

void Device::hear_notice(Leg leg, const Notice& notice) {
  const LocalTime now = platform_.clock.now();
  if (notice.back() == kAsksKeepers) return latest_.hear_question(leg, now);
  at_ease_ = false;
  if (failovers_) return failovers_->hear(notice, now);
  begin_turn();
  missed_latency_.hear(notice, now);
  const std::optional<media::LatencyClaim> claim = latency_in(notice);
  if (!claim) return;
  receiver_.hear_neighbour(*claim, now);
  // One device speaks for all that know no better. The others wait for different times, should it stop.
  const std::uint64_t own = receiver_.latency_tracker().own().version;
  if (own == media::LatencyClaim::kFromFile ? claim->version != own : claim->version < own) return;
  next_notice_ = now + kNoticeInterval + notice_delay(uid_);
  owes_notice_ = false;
}

void Device::hear_keeper(const control::proto::LatestStates& page) {
  if (!keeper_ || !keeper_->has_read_disk()) return;
  at_ease_ = false;
  latest_.hear(page, keeper_->table());
}

/// A device that a leader has confirmed asks only if it is out of step with a neighbour, and cannot follow that one.
/// One with no table is silent whatever the keepers know, unless it sends files.
LocalTime Device::ask_keepers() {
  const LocalTime now = platform_.clock.now();
  const bool is_confirmed = keeper_->is_confirmed();
  const bool has_nothing_to_check = !sends_files_ && !keeper_->table().has_rows(control::Table::Kind::kShow);
  if (is_confirmed ? !missed_latency_.is_unresolved(now) : has_nothing_to_check) {
    latest_.rest();
  } else if (const PerLeg<bool> legs = latest_.take_questions(keeper_->has_played(), now); legs.red || legs.blue) {
    send_notice({0, 0, 0, kAsksKeepers}, show_, platform_.keys.ring(), network_, legs);
    has_asked_ = true;
  }
  keeper_->set_outdated((!is_confirmed && latest_.is_table_behind(keeper_->table())) ||
                        latest_.is_latency_behind(receiver_.latency_tracker(), show_version_));
  return latest_.due();
}

void Device::tell_latency(LocalTime now) {
  if (now >= missed_latency_.due()) tell_neighbours(missed_latency_.take_notice());
  time_due_ = std::min(time_due_, missed_latency_.due());
  const bool has_only_a_file = receiver_.latency_tracker().own().version == media::LatencyClaim::kFromFile;
  const bool repeats = (has_controller_ && has_only_a_file) || missed_latency_.has_seen_a_change();
  if (repeats && next_notice_ == LocalTime{}) next_notice_ = now + kNoticeInterval + notice_delay(uid_);
  if (receiver_.take_dispute() && !std::exchange(owes_notice_, true))
    next_notice_ = std::max(next_notice_, now + notice_delay(uid_));
  if (!repeats && !owes_notice_) return;
  if (now < next_notice_) {
    time_due_ = std::min(time_due_, next_notice_);
    return;
  }
  owes_notice_ = false;
  next_notice_ = now + kNoticeInterval;
  tell_neighbours(latency_notice(receiver_.latency_tracker().own()));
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
    return keeper_->on_datagram(leg, datagram);
  }
  if (datagram.destination == wire::kSapGroup) return receiver_.on_announcement(datagram);

  if (platform_.media_thread) return platform_.reporter.discarded(port_of(leg), platform::Discard::unwanted);
  begin_turn();
  engine_.on_datagram(leg, datagram, arrived);
}

void Device::on_departure(Leg leg, platform::StampTag tag, LocalTime departed) {
  at_ease_ = false;
  timekeeper_.on_departure(port_of(leg), tag, departed);
}

void Device::on_carrier(Leg leg, bool up) {
  at_ease_ = false;
  timekeeper_.on_carrier(port_of(leg), up);
  if (keeper_) keeper_->incident_log().note_carrier(leg, up);
  if (status_reporter_) status_reporter_->on_carrier(port_of(leg), up);
}

/// A lane that rests would hold up each step of an edit: the new stream's arrival, the switch, and the proof.
void Device::hurry_lane() {
  constexpr Duration kBetweenLooks = 700us;
  const LocalTime now = platform_.clock.now();
  if (now < hurry_after_ || platform::longest_rest(receiver_.latency()) <= 1ms) return;
  hurry_after_ = now + kBetweenLooks;
  platform_.media_thread->hurry();
}

LocalTime Device::run() {
  if (platform_.media_thread && keeper_ && keeper_->is_proving()) hurry_lane();
  if (const auto order = keeper_ ? keeper_->take_order() : std::nullopt) status_reporter_->obey(*order, timekeeper_);
  LocalTime due = keep_time();
  due = std::min(due, run_media());
  if (failovers_) due = std::min(due, play_file_routes());
  if (!feeds_.is_empty()) due = std::min(due, feeds_.run(platform_.clock.now()));
  if (!announcer_.is_idle()) due = std::min(due, announce());
  if (keeper_) {
    due = std::min(due, ask_keepers());
    due = std::min(due, keeper_->run(timekeeper_.samples(), timekeeper_.status(), engine_.mutes_when_unlocked()));
    due = std::min(due, run_herald());
  }
  const bool meters = metered_until_ || (keeper_ && keeper_->watches_feeds());
  engine_.meter_outputs(meters);
  engine_.meter_inputs(metered_until_.has_value());
  at_ease_ = !platform_.media_thread && timekeeper_.samples().count() && receiver_.patched();
  return due;
}

LocalTime Device::play_file_routes() {
  if (receiver_.has_failovers()) failovers_->note_failovers(receiver_.take_failovers());
  const LocalTime now = platform_.clock.now();
  const LocalTime due = failovers_->run(now);
  for (const Notice& notice : failovers_->take_notices()) tell_neighbours(notice);
  const auto routes = failovers_->take_routes();
  if (routes) receiver_.patch(*routes);
  return routes ? std::min(due, now + 100us) : due;
}

LocalTime Device::run_herald() {
  if (keeper_->take_glance()) metered_until_ = platform_.clock.now() + kGlanceLasts;
  if (!status_reporter_->has_news(timekeeper_)) return status_reporter_->due();
  if (metered_until_ < platform_.clock.now()) metered_until_.reset();
  control::StatusReport& report = status_reporter_->report();
  receiver_.take_readings(report.readings, report.sequence % kReadingsToAPicture == 0);
  keeper_->hear(report.readings);
  if (!metered_until_) report.readings.clear();
  engine_.take_input_readings(report.inputs);
  report.feeds = feeds_.statuses();
  report.card = platform_.converters.card();
  status_reporter_->send(metered_until_ ? kMeterInterval : control::kStatusReportInterval);
  return status_reporter_->due();
}

LocalTime Device::announce() {
  const std::optional<Timeline> time = timekeeper_.samples().show_time();
  if (!time) return LocalTime::never();
  const LocalTime now = platform_.clock.now();
  return announcer_.run(now, time->show_time(now), timekeeper_.status().grandmaster);
}

LocalTime Device::run_media() {
  const std::optional<Timeline>& clock = timekeeper_.samples().count();
  const LocalTime now = platform_.clock.now();
  if (follow_keys()) publish_senders();
  if (keeper_ && keeper_->catch_up() != live_catch_up_) {
    live_catch_up_ = keeper_->catch_up();
    pace_catching_up(senders_, live_catch_up_);
    publish_senders();
  }
  if (clock) tell_latency(now);
  const LocalTime engine_due = platform_.media_thread ? LocalTime::never() : engine_.run();
  const ShowTime receiver_due = receiver_.run();
  if (clock && receiver_due != ShowTime::never())
    time_due_ = std::min(time_due_, clock->local_time(receiver_due) + 2ns);
  if (receiver_.latency() != room_made_for_) make_room();
  take_findings();
  return std::min(engine_due, time_due_);
}

void Device::take_gaps() {
  engine_.findings().gaps.consume_all([this](const media::Gap& gap) {
    if (keeper_) keeper_->incident_log().note_gap(gap);
  });
}

void Device::take_findings() {
  take_gaps();
  if (engine_.standby()) platform_.media_thread->note_takeovers(engine_.standby()->takeovers());
  if (!keeper_) return;
  MediaEngine::Findings& findings = engine_.findings();
  auto& log = keeper_->incident_log();
  if (engine_.standby()) log.note_lane_takeovers(engine_.standby()->takeovers());
  if (findings.gaps_can_wait != log.is_in_storm) findings.gaps_can_wait = log.is_in_storm;
  const std::uint64_t lost = findings.gaps_lost.get();
  log.note_lost(lost - std::exchange(gaps_lost_, lost));
  for (; differing_copies_ < findings.differing_copies.get(); ++differing_copies_) log.note_differing_copy();
  if (findings.has_stats && findings.has_stats.exchange(false))
    receiver_.take_stats([&](const media::RouteStats& stats) { log.note_stats(stats); });
}

// After a pause the lock state is stale, and it must be true before the first block is marked with it.
void Device::begin_turn() {
  const LocalTime now = platform_.clock.now();
  if (time_kept_ == now) return;
  if (at_ease_ && now < time_due_) {
    time_kept_ = now;
    return engine_.begin_turn(now);
  }
  keep_time();
}

LocalTime Device::keep_time() {
  at_ease_ = false;
  time_due_ = timekeeper_.run();
  time_kept_ = platform_.clock.now();
  const timing::SampleClock& samples = timekeeper_.samples();
  if (!samples.count()) return time_due_;
  const bool is_unlocked = timekeeper_.status().state == timing::LockState::unlocked;
  // Should control stall, the engine takes the lock to have lapsed.
  const LocalTime unlocked_from = is_unlocked ? kLongAgo : std::max(time_due_, *time_kept_ + timing::kLeaderTimeout);
  receiver_.set_clock(*samples.count(), *time_kept_, samples.renumbering(),
                      {timekeeper_.knows_show_time(), !timekeeper_.follows_stock_clock(), timekeeper_.time_name(),
                       timekeeper_.has_latest_time_unbacked(), timekeeper_.estimate_error(), unlocked_from,
                       samples.off_course_until()});
  if (!platform_.media_thread) {
    engine_.begin_turn(*time_kept_);
  } else if (std::exchange(was_unlocked_, is_unlocked) != is_unlocked) {
    platform_.media_thread->wake();
  }
  return time_due_;
}

void Device::make_room() {
  room_made_for_ = receiver_.latency();
  if (!platform_.media_thread) return;
  std::size_t packets = 0;
  const auto add = [&](const media::Stream& stream) {
    const media::Cadence cadence(stream.format);
    packets +=
        platform::packets_to_hold(cadence.packets_per_second(), receiver_.latency()) + cadence.packets_per_frame() - 1;
  };
  receiver_.for_each_stream(add);
  feeds_.for_each_source(add);
  for (const MediaEngine::Sending& each : senders_) add(each.sender.stream());
  platform_.media_thread->make_room_for(packets);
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

}  // namespace corvane::nodes
