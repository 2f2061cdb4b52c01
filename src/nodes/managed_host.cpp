#include "nodes/managed_host.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace corvane::nodes {
namespace {

platform::Platform with_disk(const platform::Platform& platform, platform::Disk& disk) {
  platform::Platform copy{platform.clock, platform.converters, platform.reporter,
                          disk,           platform.keys,       platform.entropy};
  copy.panel = platform.panel;
  copy.serial = platform.serial;
  copy.media_thread = platform.media_thread;
  copy.build = platform.build;
  return copy;
}

bool sends_files(const control::NodeSettings& settings) {
  return settings.has_controller &&
         std::ranges::any_of(settings.inputs, [](const control::Input& it) { return !it.wav.empty(); });
}

}  // namespace

ManagedHost::ManagedHost(ManagedHostConfig config, const platform::Platform& platform, platform::Network& network)
    : network_(network),
      is_grandmaster_(config.show.is_grandmaster),
      announces_(config.announces),
      has_fixed_addresses_(config.controllers.has_value()),
      on_settings_(std::move(config.on_settings)),
      disk_(platform.disk),
      platform_(with_disk(platform, disk_.routes)),
      addresses_(config.controllers.value_or(Peers{})),
      outlet_(addresses_, with_disk(platform, disk_.settings), network),
      client_(std::move(config.show), platform.entropy, outlet_) {
  if (platform.link_disk) platform_.link_disk = &link_disk_.emplace(*platform.link_disk).settings;
  disk_.settings.mount(kDiskPrefix);
  disk_.latest_states.mount(LatestStateKeeper::kDiskPrefix);
  client_.set_controllers(addresses_.peers());
  client_.set_cards(network.cards());
  outlet_.join_beacons();
  if (client_.take_news()) follow(*client_.settings());
}

void ManagedHost::on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  if (datagram.destination.port == control::kUdpPort) [[unlikely]] {
    if (control::ControlTransport::recipient_of(datagram.payload) == control::ControlTransport::kAllControllers) return;
    const bool is_beacon = datagram.destination.address == control::kBeaconGroup;
    if (is_beacon && is_notice(datagram.payload)) return on_notice(leg, datagram);
    if (is_beacon && client_.is_release(datagram.payload)) {
      if (device_) device_->on_datagram(leg, datagram, arrived);
      return;
    }
    if (is_beacon || control::ControlTransport::recipient_of(datagram.payload) == client_.address()) {
      stirred_ = true;
      if (is_beacon ? on_beacon(leg, datagram, arrived) : client_.on_datagram(leg, datagram.payload)) return;
      return platform_.reporter.discarded(port_of(leg), platform::Discard::malformed);
    }
  }
  if (device_) return device_->on_datagram(leg, datagram, arrived);
  if (host_) host_->on_datagram(leg, datagram, arrived);
}

void ManagedHost::on_notice(Leg leg, const wire::Datagram& datagram) {
  if (!running_ || is_page_without(datagram.payload, running_->uid)) return;
  if (const auto notice = open_notice(datagram, running_->show.uid, platform_.keys.ring())) {
    if (notice->back() == kAsksKeepers) latest_.hear_question();
    if (device_) device_->hear_notice(leg, *notice);
  } else if (const auto longer = open_long_notice(datagram, running_->show.uid, platform_.keys.ring())) {
    hear(*longer);
  }
  stirred_ = true;
}

void ManagedHost::hear(const control::proto::LongNotice& notice) {
  const LocalTime now = platform_.clock.now();
  if (notice.has_page() && device_) device_->hear_keeper(notice.page());
  if (notice.has_saved_place()) files_.hear_keeper(notice.saved_place());
  if (!notice.has_files()) return;
  files_.hear_sender(notice.files(), running_->uid, now);
  if (const auto saved = latest_.keeps(running_->show.uid) ? files_.keep(notice.files(), latest_, now) : std::nullopt) {
    control::proto::LongNotice answer;
    *answer.mutable_saved_place() = *saved;
    tell(answer);
  }
}

/// A keeper may be a device too, and no network brings a box its own notice.
void ManagedHost::tell(const control::proto::LongNotice& notice) {
  send_notice(notice, running_->show.uid, platform_.keys.ring(), network_);
  hear(notice);
}

LocalTime ManagedHost::keep_latest_states(LocalTime now) {
  const std::optional<control::proto::ShowDirective> directive = client_.take_latest();
  if (directive) latest_.take(directive->latest(), directive->sequence());
  const bool has_opened = disk_.latest_states.next_poll(now) <= now && !latest_.has_read_disk();
  const LocalTime due = latest_.run(running_ ? running_->show.uid : 0, now, [this](const auto& page) {
    control::proto::LongNotice notice;
    *notice.mutable_page() = page;
    tell(notice);
  });
  if (directive || has_opened) client_.note_latest(latest_.receipt());
  return due;
}

LocalTime ManagedHost::place_files(LocalTime now) {
  using enum media::FileStanding;
  const std::optional<media::FileReport> report = platform_.converters.place_files(client_.take_file_place());
  client_.note_files(report);
  if (!sends_files_ || !device_) return LocalTime::never();
  if (!report) files_.rest();
  if (auto told = report ? files_.run(*report, running_->uid, now) : std::nullopt) {
    control::proto::LongNotice notice;
    *notice.mutable_files() = std::move(*told);
    tell(notice);
  }
  const media::SampleTime command =
      running_->transport ? running_->transport->last_command().from : media::SampleTime{};
  const media::FileStanding standing = device_->has_missed_a_command(command)            ? missed_a_command
                                       : files_.has_missed_a_jump(now)                   ? missed_a_jump
                                       : device_->has_played() && !client_.is_answered() ? unconfirmed
                                                                                         : confirmed;
  if (std::exchange(file_standing_, standing) != standing) platform_.converters.set_file_standing(standing);
  return files_.due();
}

bool ManagedHost::on_beacon(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  const auto heard = client_.open_beacon(datagram.payload);
  if (!heard || has_fixed_addresses_) return false;
  const auto& [controller, beacon] = *heard;
  const bool is_new = !beacons_.contains(controller);
  if (beacon.is_replayed(leg, datagram.source.address.bits)) return false;
  if (is_new && beacons_.size() == kMostControllers) return false;
  addresses_.learn(controller, leg, datagram.source.address, std::min(arrived, platform_.clock.now()));
  const bool has_restarted = std::exchange(beacons_[controller], beacon).life != beacon.life;
  if (has_restarted) client_.prompt(platform_.clock.now());
  if (!is_new) return true;
  client_.set_controllers(addresses_.peers());
  if (running_) follow(*running_);
  return true;
}

void ManagedHost::on_departure(Leg leg, platform::StampTag tag, LocalTime departed) {
  if (host_) host_->on_departure(leg, tag, departed);
}

void ManagedHost::on_carrier(Leg leg, bool up) {
  carrier_[leg] = up;
  if (host_) host_->on_carrier(leg, up);
}

LocalTime ManagedHost::run() {
  stirred_ = false;
  const LocalTime now = platform_.clock.now();
  disk_.poll(now);
  if (link_disk_) link_disk_->poll(now);
  outlet_.poll_disk(client_);
  if (auto trouble = disk_.take_trouble()) client_.note_disk_trouble(std::move(*trouble));
  client_.note_card_trouble(platform_.converters.card_trouble());
  client_.note_recording_trouble(platform_.converters.recording_trouble());
  if (client_.take_news()) client_.settings() && !client_.stands_by() ? follow(*client_.settings()) : stop();
  const bool is_opening = platform_.converters.is_opening_sources();  // asked first, as a failure ends it
  client_.note_input_trouble(platform_.converters.source_trouble(), is_opening);
  LocalTime notices_due = std::min(keep_latest_states(now), place_files(now));
  const std::pair runs = running_ ? std::pair(running_->show.digest, running_->uid) : std::pair(std::uint64_t{}, Uid{});
  if (client_.has_read_disk() && std::exchange(reported_, runs) != runs)
    platform_.reporter.show_running(runs.first, runs.second, client_.box());
  const LocalTime host_due = host_ ? host_->run() : LocalTime::never();
  if (device_ && device_->take_question() && latest_.keeps(running_->show.uid)) {
    latest_.hear_question();
    stirred_ = true;
    notices_due = now;
  }
  if (const control::FeedSenders* senders = device_ ? device_->take_feed_senders() : nullptr)
    client_.note_feed_senders(*senders);
  const LocalTime client_due = client_.run(now);
  return std::min({host_due, client_due, notices_due, disk_.next_poll(now),
                   link_disk_ ? link_disk_->next_poll(now) : LocalTime::never()});
}

DeviceConfig ManagedHost::device_config(const control::NodeSettings& settings) const {
  DeviceConfig config{settings.timing, settings.latency, settings.mute_when_unlocked};
  config.uid = settings.uid;
  config.show = settings.show.uid;
  config.show_version = settings.show.version;
  config.sends_files = sends_files(settings);
  config.catch_up = settings.catch_up;
  config.own_latency = settings.own_latency;
  config.own_latencies = settings.own_latencies;
  config.latency_change = settings.latency_change;
  for (const control::Input& input : settings.inputs) {
    config.streams.push_back(input.source.stream);
    if (const media::Stream& stream = input.source.stream; input.feed) {
      const bool has_only_a_file = settings.has_controller && settings.show.version == 0;
      config.feeds[stream.uid] = {*input.feed, input.skew_window, control::feed_key(stream),
                                  has_only_a_file && input.feed->named_sender() == PerLeg<wire::Ipv4>{}};
    }
    if (announces_) config.announced.push_back(input.source);
    if (announces_ && !input.labels.empty()) config.labels[input.source.stream.uid] = input.labels;
  }
  if (settings.has_controller) {
    const control::ShowVersion saved = client_.is_saved() ? settings.show.version : 0;
    config.keeper = {
        {settings.uid, addresses_.peers(), settings.outputs, settings.file_routes, settings.show, saved, settings.name},
        &addresses_};
  } else {
    for (const control::FileRoute& each : settings.file_routes) config.routes.push_back(each.route);
  }
  return config;
}

void ManagedHost::follow(control::NodeSettings settings) {
  network_.set_marks(settings.dscp.value_or(wire::kDefaultMarks));
  if (settings.retired) return stop();
  settings.timing.is_from_file =
      settings.has_controller ? settings.show.version == 0 : client_.may_have_had_other_voters();
  // A file is known to be behind only once the disk has shown other voters.
  settings.timing.is_catching_up = settings.timing.is_from_file && !settings.has_controller && client_.has_read_disk();
  if (!running_ || running_->show != settings.show || running_->uid != settings.uid) {
    if (on_settings_) on_settings_(settings);
  }
  const bool is_same_node = running_ && running_->show.uid == settings.show.uid && running_->uid == settings.uid &&
                            running_->has_controller == settings.has_controller;
  if (!is_same_node || running_->timing.identity != settings.timing.identity) {
    start(settings);
  } else if (device_) {
    device_->reconfigure(device_config(settings));
  } else {
    grandmaster_->reconfigure(settings.timing, addresses_.peers());
  }
  sends_files_ = sends_files(settings);
  if (!sends_files_) files_.rest();
  running_ = std::move(settings);
}

void ManagedHost::stop() {
  if (device_) {
    device_->shut_down();
    former_ = device_->hardware();
  }
  if (grandmaster_) former_ = Device::Hardware{grandmaster_->timekeeper().clocks(), {}};
  // Nothing steers its clock any more, so a lock must not be its last word.
  if (host_) platform_.reporter.clock_status({});
  if (host_) platform_.reporter.place_changed(0, 0);
  // The controllers must take it for a new power-up.
  if (host_) platform_.entropy = Random(platform_.entropy).next();
  host_ = nullptr;
  device_.reset();
  grandmaster_.reset();
  running_.reset();
}

std::string ManagedHost::routes_prefix(Uid show, Uid node) { return fmt::format("{:08x}/{:08x}/", show, node); }

void ManagedHost::start(const control::NodeSettings& settings) {
  stop();
  if (former_) platform_.reporter.place_changed(settings.uid, settings.timing.identity);
  disk_.routes.show_others(fmt::format("{:08x}/", settings.show.uid), control::InheritedReceipts::kPrefix);
  disk_.routes.mount(routes_prefix(settings.show.uid, settings.uid));
  if (link_disk_) link_disk_->settings.mount("");
  if (is_grandmaster_) {
    const StatusReporterConfig herald{settings.uid, settings.show.uid, addresses_.peers()};
    host_ =
        (grandmaster_ = std::make_unique<Grandmaster>(settings.timing, herald, addresses_, platform_, network_)).get();
  } else {
    DeviceConfig config = device_config(settings);
    disk_.feeds.mount(fmt::format("feeds/{:08x}/", settings.show.uid));
    config.feed_disk = &disk_.feeds;
    host_ = (device_ = std::make_unique<Device>(config, platform_, network_)).get();
  }
  if (former_) device_ ? device_->inherit(*former_) : grandmaster_->timekeeper().inherit(former_->clocks);
  for (const Leg leg : kLegs) {
    if (carrier_[leg]) host_->on_carrier(leg, true);
  }
}

}  // namespace corvane::nodes
