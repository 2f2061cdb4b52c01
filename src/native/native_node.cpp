#include "native/native_node.hpp"

#include <spdlog/spdlog.h>

#include <random>

#include "assembly/assemble.hpp"
#include "native/address_watch.hpp"
#include "native/box_serial.hpp"
#include "native/control_converters.hpp"
#include "native/log_time.hpp"
#include "native/media_lane.hpp"
#include "native/node_log.hpp"
#include "native/own_show.hpp"
#include "native/peer_exit_probe.hpp"
#include "native/reference_clock.hpp"
#include "native/request_recorder.hpp"
#include "native/software_clock.hpp"
#include "native/sound_card.hpp"
#include "native/stream_inputs.hpp"
#include "nodes/combined_host.hpp"
#include "os/build_name.hpp"
#include "os/file_disk.hpp"
#include "os/key_file.hpp"
#include "os/scheduling.hpp"
#include "platform/absent_disk.hpp"
#include "recording/listener.hpp"
#include "recording/status_recorder.hpp"
#include "show/latency.hpp"
#include "show/tree.hpp"
#include "timing/segment.hpp"

namespace corvane::native {
namespace {

constexpr Duration kLinkCheckInterval = 50ms;
constexpr Duration kDeadLinkCheckInterval = 5ms;
constexpr Duration kCountersInterval = 1s;

/// On a large segment and at a long latency, a device looks for timing and control this often, and no message wakes it.
constexpr Duration kControlRest = 25ms;

std::uint64_t entropy() {
  std::random_device source;
  return std::uint64_t{source()} << 32 | source();
}

/// A service locks all its memory, and each of its threads would otherwise have 8 MiB.
void use_small_stacks() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 512 * 1024);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

std::unique_ptr<platform::Disk> mount_disk(const Options& options) {
  if (options.disk) return std::make_unique<os::FileDisk>(*options.disk);
  return std::make_unique<platform::AbsentDisk>("it was started without --disk");
}

std::unique_ptr<platform::Disk> mount_link_disk(const Options& options) {
  return options.disk ? std::make_unique<os::FileDisk>(options.disk->string() + ".links") : nullptr;
}

std::unique_ptr<control::KeyStore> mount_show_keys(const Options& options, const control::Keyring& keys) {
  if (options.key_file.empty()) return std::make_unique<control::KeyStore>();
  const char* state = std::getenv("STATE_DIRECTORY");
  return os::watch_key_file(options.key_file, keys, state ? std::filesystem::path(state) / "used.key" : "");
}

std::unique_ptr<control::KeyStore> mount_keys(const Options& options) {
  if (!options.keys.box.empty()) {
    return os::keep_box_keys(options.disk ? std::optional(options.disk->string() + ".keys") : std::nullopt,
                             options.keys);
  }
  return mount_show_keys(options, options.keys);
}

Result<std::optional<ReferenceClock>> open_reference(const Options& options) {
  if (options.reference.empty()) return std::nullopt;
  return ReferenceClock::open(options.reference).map([](ReferenceClock clock) {
    return std::optional(std::move(clock));
  });
}

const Crystal& choose_crystal(Probe* probe, const HostClock& own) {
  const Crystal* given = probe ? probe->crystal() : nullptr;
  return given ? *given : own;
}

bool uses_rings(const show::Node& node, const Options& options) {
  if (node.outputs == 0 || options.sockets) return false;
  const bool permitted = static_cast<bool>(Descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)));
  spdlog::info("media comes through {}",
               permitted ? "packet rings" : "sockets; with cap_net_raw it would cost far less");
  return permitted;
}

/// A second lane rides out a core that is taken away for some tens of milliseconds. A long latency does that by itself.
std::size_t lanes_of(const show::Show& show, const show::Node& node, const Options& options) {
  constexpr Duration kLongLatency = 30ms;
  if (node.role != show::Role::device) return 0;
  return options.lanes.value_or(os::allowed_cores().size() > 1 && show::latencies(show).shortest < kLongLatency ? 2
                                                                                                                : 1);
}

/// The lanes have half of the cores each. Devices that share a machine do not all give the same half to their first.
std::vector<os::Core> cores_of_lane(std::size_t lane, const std::vector<os::Core>& all) {
  if (all.size() < 2) return all;
  const auto middle = all.begin() + std::ssize(all) / 2;
  return (lane + getpid()) % 2 == 0 ? std::vector(all.begin(), middle) : std::vector(middle, all.end());
}

void log_port_fault(PortId port, const timing::PortFault& fault, std::uint8_t own_domain) {
  if (fault == timing::PortFault{}) return;
  spdlog::warn("{} gives no time: {}. {}", name(leg_of(port)), cause_of(fault, own_domain), advice_on(fault));
}

/// A node's control side, and its media lanes if it is a device.
class NodeRuntime final : platform::Network, recording::DiscardCounter, Turn {
 public:
  NodeRuntime(assembly::Boot boot, const show::Show& show, const recording::KnownContent* known,
              PerLeg<KernelLeg>& legs, const Options& options, NodeLog& logbook, assembly::ControllerServices* office,
              SoundCard* sound_card, const show::Node& node)
      : legs_(legs),
        office_(office),
        sound_card_(sound_card),
        addresses_(options.interfaces, {legs.red.interface().address(), legs.blue.interface().address()},
                   node.addresses),
        exit_probe_(options.interfaces),
        probe_(options.probe),
        options_(options),
        records_(0, logbook, options.probe),
        witness_(records_, machine_now()),
        host_clock_(options.error_ppm),
        crystal_(choose_crystal(options.probe, host_clock_)),
        clock_(crystal_, from_seconds(options.error_seconds), witness_),
        numbers_(show),
        rings_(legs),
        files_(show, boot.folder,
               {.card = sound_card != nullptr, .program = !options.owns_process(), .known_content = known != nullptr},
               options.disk ? options.disk->string() + ".files" : ""),
        lanes_(
            make_lanes(logbook.threads() - 1,
                       {show, numbers_, known, legs, rings_, files_, sound_card, crystal_, woken_,
                        options.probe ? options.probe->wants_samples() : options.listen.has_value(), options.program},
                       logbook)),
        status_recorder_(show, numbers_, witness_, *this),
        disk_(mount_disk(options)),
        link_disk_(mount_link_disk(options)),
        keys_(mount_keys(options)),
        converters_(lanes_.empty() ? nullptr : &lanes_.front()->converters(), sound_card, clock_, numbers_, witness_),
        platform_{clock_, converters_, status_recorder_, office && !options.controller ? office->store() : *disk_,
                  *keys_, entropy(),   &panel_,          link_disk_.get()} {
    platform_.serial = box_serial(control::holder_of(boot.name), cards(),
                                  options.disk ? std::optional(options.disk->string() + ".box") : std::nullopt);
    converters_.attach(files_, options.program, options.recorder);
    platform_.build = os::build_name();
    if (lanes_.size() > 1) {
      spdlog::info("it has two media lanes");
      lanes_.front()->set_standby(*lanes_.back());
    }
    if (uses_rings(node, options)) rings_.open(node.outputs, show::latency_of(show, node));
    for (const Leg leg : kLegs) {
      if (!lanes_.empty() && !options.sockets) legs_[leg].allow_frames();
    }
    if (!lanes_.empty()) platform_.media_thread = lanes_.front().get();
    clock_.on_steer = [this](const std::optional<Timeline>& count) {
      for (const auto& lane : lanes_) lane->set_sample_clock(count, clock_.sample_map().renumbering / 48 * 1ms);
      files_.set_map(clock_.sample_map());
      if (options_.program) options_.program->set_map(clock_.sample_map());
    };
    status_recorder_.on_name = std::bind_front(&NodeLog::name_stream, &logbook);
    status_recorder_.on_port_fault = log_port_fault;
    boot.on_settings = [this, &logbook, tell = boot.on_settings](const control::NodeSettings& settings) {
      logbook.set_latency(settings.own_latency.value.value_or(settings.latency));
      LogTime::set_time_zone(settings.timing.profile.time_zone_minutes);
      files_.follow(settings);
      if (options_.program) options_.program->follow(settings);
      if (options_.recorder) options_.recorder->follow(settings);
      if (sound_card_) sound_card_->follow(settings);
      for (const control::Input& input : settings.inputs) {
        for (const Leg leg : kLegs) addresses_.set_fixed(leg, input.source.stream.flows[leg].source);
      }
      rests_ = !lanes_.empty() && settings.own_latency.value.value_or(settings.latency) >= Pacer::kLongLatency &&
               std::ranges::any_of(settings.timing.ports, timing::is_large);
      if (tell) tell(settings);
    };
    host_ = options.controller ? combine(boot, options) : assemble(boot, platform_, *this);
    if (desk_ && !options.controller && !options.evidence.folder.empty()) requests_.emplace(*desk_, logbook.input(0));
    if (desk_ && options.probe) desk_ = &options.probe->watch(*desk_, witness_);
  }

  /// What the kernel refuses in the first turn is an error. Later, the show goes on without it.
  Result<> live(Reference* reference, const std::function<bool()>& stop) {
    clock_.set_reference(reference);
    take_turn();
    if (const std::optional<Error> trouble = take_trouble()) return tl::unexpected(*trouble);
    if (lanes_.empty()) {
      os::touch_all_memory(os::Stacks::own);
      run_control(stop);
    } else {
      run_first_lane(stop);
    }
    return {};
  }

 private:
  std::unique_ptr<platform::Host> assemble(const assembly::Boot& boot, const platform::Platform& platform,
                                           platform::Network& network) {
    return assembly::assemble_host(boot, platform, network, assembly::Guests::possible, &desk_);
  }

  std::unique_ptr<platform::Host> combine(const assembly::Boot& device, const Options& options) {
    assembly::Boot controller{options.controller->name, show::Role::controller};
    controller.file = device.file;
    show_keys_ = mount_show_keys(options, options.controller->keys);
    platform::Platform controllers{clock_, converters_, status_recorder_, office_->store(), *show_keys_, entropy()};
    controllers.build = platform_.build;
    return std::make_unique<nodes::CombinedHost>(
        static_cast<platform::Network&>(*this), clock_,
        [&](platform::Network& network) { return assemble(device, platform_, network); },
        [&](platform::Network& network) { return assemble(controller, controllers, network); });
  }

  std::vector<std::unique_ptr<MediaLane>> make_lanes(std::size_t count, const MediaLane::Parts& parts, NodeLog& log) {
    std::vector<std::unique_ptr<MediaLane>> lanes;
    while (lanes.size() < count)
      lanes.push_back(std::make_unique<MediaLane>(parts, ThreadRecords(lanes.size() + 1, log, probe_)));
    return lanes;
  }

  /// The process's own thread carries the media, since that is the one that a service gives its priority and its core.
  void run_first_lane(const std::function<bool()>& stop) {
    std::atomic<bool> has_control_turned = false;
    std::atomic<bool> has_control_ended = false;
    std::jthread control([&, priority = os::real_time_priority()](const std::stop_token& ending) {
      pthread_setname_np(pthread_self(), "control");
      os::set_real_time_priority(priority - 1);
      run_control([&] {
        has_control_turned = true;
        return ending.stop_requested();
      });
      has_control_ended = true;
    });
    const std::vector<os::Core> cores = os::allowed_cores();
    std::jthread standby;
    if (lanes_.size() > 1) {
      standby = std::jthread(
          std::bind_front(&NodeRuntime::run_standby, this, os::real_time_priority(), cores_of_lane(1, cores)));
      os::keep_to(cores_of_lane(0, cores));
    }
    if (options_.owns_process()) os::touch_all_memory(os::Stacks::own);
    os::prefer_short_time_slices();
    os::wake_promptly();
    // `stop` feeds the service's watchdog, so it is asked only while both threads are running.
    while (!(has_control_turned && has_control_turned.exchange(false) && stop())) lanes_.front()->serve();
    // Control's last reading of the clock ends a recording, so the sound goes on until then.
    control.request_stop();
    woken_.raise();
    while (!has_control_ended) lanes_.front()->serve();
    if (standby.joinable()) os::keep_to(cores);
  }

  void run_standby(int priority, const std::vector<os::Core>& cores, const std::stop_token& ending) {
    pthread_setname_np(pthread_self(), "standby");
    os::keep_to(cores);
    os::set_real_time_priority(priority);
    os::prefer_short_time_slices();
    os::wake_promptly();
    while (!ending.stop_requested()) lanes_.back()->serve();
  }

  void run_control(const std::function<bool()>& stop) {
    os::wake_promptly();
    while (!stop()) {
      wait();
      collect();
      take_turn();
      if (const std::optional<Error> trouble = take_trouble()) spdlog::warn(trouble->message);
    }
    clock_.write_reading();
  }

  void wait() {
    watched_.assign(1, woken_.to_watch());
    if (rests_) {
      wait_for(watched_, std::min<Duration>(kControlRest, std::min(wake_, links_due_) - clock_.now()));
      for (const Leg leg : kLegs) legs_[leg].watch(watched_);
      return wait_for(watched_, 0ns);
    }
    for (const Leg leg : kLegs) legs_[leg].watch(watched_);
    wait_for(watched_, std::min(wake_, links_due_) - clock_.now() - (machine_now() - witness_.now()));
  }

  void collect() {
    if (watched_.front().revents != 0) woken_.clear();
    for (const pollfd& socket : std::span(watched_).subspan(1)) {
      if (socket.revents == 0) continue;
      for (const Leg leg : kLegs) legs_[leg].collect(socket, *inbox_, *this);
    }
  }

  void take_turn() {
    end_turn();
    clock_.begin_turn();
    if (clock_.now() >= links_due_) check_links();
    if (probe_) probe_->before_turn(panel_);
    if (options_.accepts_cables && options_.accepts_cables->exchange(false)) {
      spdlog::info("it accepts its cables as they are now");
      panel_.press({platform::Button::accept_cable});
    }
    if (office_) office_->attend(*desk_);
    wake_ = host_->run();
    if (options_.program) options_.program->set_clock_status(status_recorder_.last_status());
    if (options_.recorder && !status_recorder_.has_place()) options_.recorder->stand_by();
    if (options_.recorder) options_.recorder->attend(status_recorder_.last_status().utc_offset());
    if (requests_) requests_->record(witness_.now());
    for (const Leg leg : kLegs) legs_[leg].attend_lanes();
    for (const auto& lane : lanes_) lane->mark_progress_if_stopped();
    records_.mark_progress(witness_.now());
  }

  /// A leader cannot tell whether clocks beyond a switch are asking it for the time in vain.
  bool may_have_lost_ptp() const {
    const timing::ClockStatus& status = status_recorder_.last_status();
    return !status.source || status.grandmaster == 0 || status.reason == timing::Reason::no_majority ||
           status.reason == timing::Reason::provisional_time;
  }

  void check_links() {
    const bool joins_due = clock_.now() >= joins_due_;
    if (joins_due) joins_due_ = clock_.now() + KernelLeg::kJoinCheckInterval;
    const bool tick_due = clock_.now() >= tick_due_;
    if (tick_due) tick_due_ = clock_.now() + KernelLeg::kQuietAfter;
    const bool counters_due = clock_.now() >= counters_due_;
    if (counters_due) counters_due_ = clock_.now() + kCountersInterval;
    if (counters_due && sound_card_) sound_card_->report();
    for (const Leg leg : kLegs) {
      if (addresses_.address(leg) != address(leg)) legs_[leg].move_to(addresses_.address(leg));
      const bool changed = legs_[leg].check_link();
      clock_.set_stamp_quality(leg, legs_[leg].stamper().quality());
      if (changed) host_->on_carrier(leg, legs_[leg].counters().carrier);
      if (changed || counters_due) witness_.write(legs_[leg].all_counters());
      if (tick_due) legs_[leg].tick();
      if (joins_due) legs_[leg].find_local_listeners();
      if (joins_due && !changed) legs_[leg].repeat_silent_joins(may_have_lost_ptp());
      legs_[leg].report_through_silent_cut();
    }
    const bool both_up = std::ranges::all_of(
        kLegs, [&](Leg leg) { return legs_[leg].counters().carrier && !legs_[leg].is_silently_cut(); });
    links_due_ = clock_.now() + (both_up ? kLinkCheckInterval : kDeadLinkCheckInterval);
  }

  std::optional<Error> take_trouble() {
    const std::optional<Error> red = legs_.red.take_trouble();
    return red ? red : legs_.blue.take_trouble();
  }

  void begin() override {
    end_turn();
    clock_.begin_turn();
    in_turn_ = true;
  }
  void end_turn() {
    if (std::exchange(in_turn_, false)) wake_ = host_->run();
  }
  void arrived(Leg leg, const wire::Datagram& datagram, TrueTime at) override {
    host_->on_datagram(leg, datagram, clock_.stamp(at));
  }
  void departed(Leg leg, platform::StampTag tag, TrueTime at) override {
    host_->on_departure(leg, tag, clock_.stamp(at));
  }

  wire::Ipv4 address(Leg leg) const override { return legs_[leg].interface().address(); }
  void send(Leg leg, const wire::Datagram& datagram, platform::StampTag tag) override {
    legs_[leg].send(datagram, tag);
  }
  void join(Leg leg, wire::Endpoint group, wire::Ipv4 source) override { legs_[leg].join(group, source); }
  void leave(Leg leg, wire::Endpoint group, wire::Ipv4 source) override { legs_[leg].leave(group, source); }
  void listen(std::uint16_t udp_port) override {
    for (const Leg leg : kLegs) legs_[leg].listen(udp_port);
  }
  PerLeg<std::uint64_t> cards() const override {
    return {legs_.red.interface().hardware_address(), legs_.blue.interface().hardware_address()};
  }
  bool has_stopped(PerLeg<wire::Ipv4> addresses, PerLeg<std::uint64_t> cards) override {
    return exit_probe_.has_stopped(addresses, cards, clock_.now());
  }

  void count_discard(PortId port, platform::Discard why) override {
    evidence::PortCounters& counters = legs_[leg_of(port)].counters();
    ++(why == platform::Discard::malformed ? counters.malformed : counters.unwanted);
  }

  PerLeg<KernelLeg>& legs_;
  assembly::ControllerServices* office_;  ///< a controller's
  SoundCard* sound_card_;
  AddressWatch addresses_;
  PeerExitProbe exit_probe_;
  Probe* probe_;
  const Options& options_;
  control::ControllerApi* desk_ = nullptr;
  ThreadRecords records_;
  recording::Witness witness_;
  HostClock host_clock_;
  const Crystal& crystal_;
  SoftwareClock clock_;
  evidence::StreamNumbers numbers_;
  RingSizer rings_;
  InputFiles files_;
  WakeEvent woken_;  ///< by a lane
  std::vector<std::unique_ptr<MediaLane>> lanes_;
  recording::StatusRecorder status_recorder_;
  std::unique_ptr<platform::Disk> disk_;
  std::unique_ptr<platform::Disk> link_disk_;
  std::unique_ptr<control::KeyStore> keys_;
  std::unique_ptr<control::KeyStore> show_keys_;  ///< of a controller beside the device
  platform::Panel panel_;
  ControlConverters converters_;
  platform::Platform platform_;
  std::unique_ptr<Inbox> inbox_ = std::make_unique<Inbox>();
  std::vector<pollfd> watched_;
  bool in_turn_ = false;
  bool rests_ = false;
  LocalTime wake_;
  LocalTime links_due_;
  LocalTime joins_due_;
  LocalTime tick_due_;
  LocalTime counters_due_;
  std::optional<RequestRecorder> requests_;
  std::unique_ptr<platform::Host> host_;
};

/// One network is enough. The other is taken up when it comes.
Result<Interface> find_interface(Leg leg, const PerLeg<std::string>& names, PerLeg<wire::Ipv4> fixed) {
  Result<Interface> found = Interface::find(names[leg], fixed[leg]);
  if (found) return found;
  const std::string trouble = fmt::format("--{}: {}", name(leg), found.error().message);
  if (const Result<Interface> rest = Interface::find(names[other(leg)], fixed[other(leg)]); !rest)
    return fail("{}; --{}: {}", trouble, name(other(leg)), rest.error().message);
  spdlog::warn("it starts on {} alone; {}", name(other(leg)), trouble);
  return Interface::named(names[leg], fixed[leg]);
}

using Sinks = std::vector<std::unique_ptr<evidence::Sink>>;

Result<Sinks> open_sinks(const OwnShow& own, evidence::SegmentHeader header, const Options& options) {
  Sinks sinks;
  if (options.program) sinks.push_back(options.program->open_sink());
  if (options.listen && own.is_told() && own.show.nodes[own.node].outputs == 0) {
    spdlog::warn("--listen: the show gives it no outputs, so nothing is recorded");
  } else if (options.listen) {
    Result<std::unique_ptr<evidence::Sink>> listener = recording::open_listener(own.show, own.node, *options.listen);
    if (!listener) return tl::unexpected(listener.error());
    sinks.push_back(std::move(*listener));
  }
  if (options.evidence.folder.empty()) return sinks;
  spdlog::info("it keeps up to {:g} MiB of evidence in {}",
               static_cast<double>(options.evidence.most_bytes) / (1 << 20), options.evidence.folder.string());
  header.boot_id = entropy();
  header.booted = machine_now();
  header.booted_calendar = machine_calendar() + from_seconds(options.error_seconds);
  sinks.push_back(std::make_unique<EvidenceKeeper>(own.show, options.evidence, std::move(header)));
  return sinks;
}

Result<> run_as(const assembly::Boot& boot, const OwnShow& own, const Options& options,
                const std::function<bool()>& stop) {
  const OwnShow& numbered = options.probe ? options.probe->hardware() : own;
  const show::Show& show = numbered.show;
  const NodeId node = numbered.node;
  Result<Interface> red = find_interface(Leg::red, options.interfaces, show.nodes[node].addresses);
  if (!red) return tl::unexpected(red.error());
  Result<Interface> blue = find_interface(Leg::blue, options.interfaces, show.nodes[node].addresses);
  if (!blue) return tl::unexpected(blue.error());
  const std::array claims{red->claim(Leg::red), blue->claim(Leg::blue)};
  for (const Result<Descriptor>& claim : claims) {
    if (!claim) return tl::unexpected(claim.error());
  }
  PerLeg<KernelLeg> legs{KernelLeg(Leg::red, std::move(*red)), KernelLeg(Leg::blue, std::move(*blue))};
  show::Show loaded = show;
  const auto known = options.load_known_content ? options.load_known_content(loaded) : nullptr;

  for (const Leg leg : kLegs) {
    const KernelLeg& each = legs[leg];
    const wire::Ipv4 address = each.interface().address();
    spdlog::info("{} is {} on {}, stamped by the {}", name(leg),
                 address == wire::Ipv4{} ? "waiting for an address" : dotted(address), each.interface().name(),
                 each.stamper().state() == StampState::card ? "card" : "kernel");
  }
  Result<std::unique_ptr<assembly::ControllerServices>> office = nullptr;
  if (show.nodes[node].role == show::Role::controller) office = options.open_services(show, node, {});
  // The store's and the server's threads must not inherit the priority of the media.
  if (options.controller) {
    std::jthread([&] {
      const sched_param ordinary{};
      pthread_setschedparam(pthread_self(), SCHED_OTHER, &ordinary);
      office = options.open_services(*boot.file, show::find_box(*boot.file, options.controller->name).value(), {});
    }).join();
  }
  if (!office) return tl::unexpected(office.error());
  Result<std::unique_ptr<SoundCard>> sound_card = nullptr;
  if (options.card.has_sound()) sound_card = SoundCard::open(show, node, options.card, own.is_told());
  if (!sound_card) return tl::unexpected(sound_card.error());
  Result<std::optional<ReferenceClock>> reference = open_reference(options);
  if (!reference) return fail("--reference: {}", reference.error().message);
  Result<Sinks> sinks = open_sinks(numbered, segment_header(own, numbered), options);
  if (!sinks) return tl::unexpected(sinks.error());
  NodeLog logbook(show, node, 1 + lanes_of(show, show.nodes[node], options), std::move(*sinks));
  return NodeRuntime(boot, loaded, known.get(), legs, options, logbook, office->get(), sound_card->get(),
                     show.nodes[node])
      .live(*reference      ? &**reference
            : options.probe ? options.probe->reference()
                            : nullptr,
            stop);
}

/// Rings, a sound card and the listener are sized by the node's settings, so one that has none first runs without them.
Result<std::optional<control::NodeSettings>> ask_for_settings(assembly::Boot boot, Options options,
                                                              const std::function<bool()>& stop) {
  constexpr Duration kTimeToSave = 50ms;
  spdlog::info("it has no settings yet, and waits for a controller whose show has a place for it");
  std::optional<control::NodeSettings> given;
  std::atomic<TrueTime> ends = TrueTime::never();  // control sets it, and a lane reads it
  boot.on_settings = [&](const control::NodeSettings& settings) {
    given = settings;
    ends = machine_now() + kTimeToSave;
  };
  options.listen.reset();
  ProgramPorts unseen(ProgramPorts::User::recorder);
  if (options.program) options.program = &unseen;
  options.evidence.folder.clear();
  options.card = {.connect = options.card.has_fixed_inputs()};
  return run_as(boot, own_show(boot, {}), options, [&] { return stop() || machine_now() >= ends.load(); }).map([&] {
    return given;
  });
}

}  // namespace

Result<> run_node(const assembly::Boot& boot, const Options& options, const std::function<bool()>& stop) {
  if (boot.role == show::Role::controller) return run_as(boot, own_show(boot, {}), options, stop);
  if (options.record && !options.recorder) {
    TakeRecorder recorder(*options.record);
    Options with_recorder = options;
    with_recorder.recorder = &recorder;
    with_recorder.program = &recorder.ports();
    return run_node(boot, with_recorder, stop);
  }
  if (options.owns_process() && !options.controller) use_small_stacks();
  Result<std::optional<control::NodeSettings>> settings = starting_settings(boot, options.disk);
  if (!*settings) {
    settings = ask_for_settings(boot, options, stop);
    if (!settings) return tl::unexpected(settings.error());
    if (stop()) return {};
  }
  const control::NodeSettings& first = **settings;
  spdlog::info("it is {} in \"{}\", by {}", first.name, first.show_name,
               first.show.version == 0 ? "its file" : "what a controller told it");
  return run_as(boot, own_show(boot, first), options, stop);
}

}  // namespace corvane::native
