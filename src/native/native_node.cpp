#include "native/native_node.hpp"

#include <spdlog/spdlog.h>

#include <random>

#include "assembly/assemble.hpp"
#include "native/address_watch.hpp"
#include "native/box_serial.hpp"
#include "native/jack_ports.hpp"
#include "native/kernel_leg.hpp"
#include "native/node_log.hpp"
#include "native/own_show.hpp"
#include "native/pacer.hpp"
#include "native/peer_exit_probe.hpp"
#include "native/request_recorder.hpp"
#include "native/software_clock.hpp"
#include "native/stream_inputs.hpp"
#include "os/file_disk.hpp"
#include "os/key_file.hpp"
#include "os/scheduling.hpp"
#include "platform/absent_disk.hpp"
#include "recording/listener.hpp"
#include "recording/status_recorder.hpp"

namespace corvane::native {
namespace {

constexpr Duration kLinkCheckInterval = 50ms;
constexpr Duration kDeadLinkCheckInterval = 5ms;
constexpr Duration kCountersInterval = 1s;

std::uint64_t entropy() {
  std::random_device source;
  return std::uint64_t{source()} << 32 | source();
}

/// A node touches all its memory before it starts, and each of its threads would otherwise have 8 MiB.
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

std::unique_ptr<routing::KeyStore> mount_keys(const Options& options) {
  if (!options.keys.box.empty()) {
    return os::keep_box_keys(options.disk ? std::optional(options.disk->string() + ".keys") : std::nullopt,
                             options.keys);
  }
  if (options.key_file.empty()) return std::make_unique<routing::KeyStore>();
  return os::watch_key_file(options.key_file, options.keys);
}

Result<std::optional<ReferenceClock>> open_reference(const Options& options) {
  if (options.reference.empty()) return std::nullopt;
  return ReferenceClock::open(options.reference).map([](ReferenceClock clock) {
    return std::optional(std::move(clock));
  });
}

/// The node's records go to its log, and in a rehearsal to the probe as well.
struct Records final : evidence::Sink {
  Records(NodeLog& log, Probe* attached) : logbook(log), probe(attached) {}

  void write(const evidence::Record& record) override {
    if (probe) probe->write(record);
    if (!probe || !std::holds_alternative<evidence::Tapped>(record.fact)) logbook.write(record);
  }

  NodeLog& logbook;
  Probe* probe;
};

class NodeRuntime final : platform::Network, recording::DiscardCounter, Turn {
 public:
  NodeRuntime(assembly::Boot boot, const show::Show& show, const recording::KnownContent* known,
              PerLeg<KernelLeg>& legs, const Options& options, NodeLog& logbook, assembly::ControllerServices* office,
              JackPorts* jack, PerLeg<wire::Ipv4> fixed)
      : legs_(legs),
        office_(office),
        jack_(jack),
        addresses_(options.interfaces, {legs.red.interface().address(), legs.blue.interface().address()}, fixed),
        exit_probe_(options.interfaces),
        pacer_(show.latency),
        records_(logbook, options.probe),
        witness_(records_, machine_now()),
        clock_(HostClock(options.error_ppm), from_seconds(options.error_seconds), witness_),
        numbers_(show),
        converters_(numbers_, known, clock_, witness_,
                    options.probe ? options.probe->wants_samples() : options.listen.has_value()),
        through_jack_(converters_, jack),
        inputs_(through_jack_, show, boot.folder, {.card = jack != nullptr, .known_content = known != nullptr}),
        status_recorder_(show, numbers_, witness_, *this),
        disk_(mount_disk(options)),
        link_disk_(mount_link_disk(options)),
        keys_(mount_keys(options)),
        platform_{clock_, inputs_,   status_recorder_, office ? office->store() : *disk_,
                  *keys_, entropy(), &panel_,          link_disk_.get()} {
    platform_.serial = box_serial(routing::holder_of(boot.name), cards(),
                                  options.disk ? std::optional(options.disk->string() + ".box") : std::nullopt);
    status_recorder_.on_name = std::bind_front(&NodeLog::name_stream, &logbook);
    boot.on_settings = [this, tell = boot.on_settings](const routing::NodeSettings& settings) {
      inputs_.follow(settings);
      if (jack_) jack_->follow(settings);
      for (const routing::Input& input : settings.inputs) {
        for (const Leg leg : kLegs) addresses_.set_fixed(leg, input.source.stream.flows[leg].source);
      }
      if (tell) tell(settings);
    };
    boot.has_card = options.card.connect;
    host_ = assembly::assemble_host(boot, platform_, *this, assembly::Guests::possible, &desk_);
    if (desk_ && !options.evidence.folder.empty()) requests_.emplace(*desk_, logbook);
    if (desk_ && options.probe) desk_ = &options.probe->watch(*desk_, witness_);
  }

  /// What the kernel refuses in the first turn is an error. Later, the show goes on without it.
  Result<> live(const ReferenceClock* reference, const std::function<bool()>& stop) {
    clock_.set_reference(reference);
    take_turn();
    if (const std::optional<Error> trouble = take_trouble()) return tl::unexpected(*trouble);
    os::touch_all_memory();
    os::wake_promptly();
    while (!stop()) {
      const bool resting = wait();
      const Haul haul = collect();
      if (!resting) pacer_.note(clock_.now(), haul.packets, !haul.full);
      take_turn();
      if (const std::optional<Error> trouble = take_trouble()) spdlog::warn(trouble->message);
    }
    clock_.write_reading();
    return {};
  }

 private:
  /// True if it left the media alone.
  bool wait() {
    pacer_.set_latency(status_recorder_.latency());
    const LocalTime rest_ends = pacer_.rest_ends(clock_.now());
    const bool resting = rest_ends != LocalTime::never();
    watched_.clear();
    for (const Leg leg : kLegs) legs_[leg].watch(watched_, !resting);
    const LocalTime until = std::min({wake_, links_due_, rest_ends});
    const Duration left = std::max(0ns, until - clock_.now() - (machine_now() - witness_.now()));
    const timespec timeout{left / 1s, (left % 1s).count()};
    ppoll(watched_.data(), watched_.size(), &timeout, nullptr);
    return resting;
  }

  Haul collect() {
    Haul all;
    for (const pollfd& socket : watched_) {
      if (socket.revents == 0) continue;
      for (const Leg leg : kLegs) {
        const Haul haul = legs_[leg].collect(socket, *inbox_, *this);
        all = {all.packets + haul.packets, all.full || haul.full};
      }
    }
    return all;
  }

  void take_turn() {
    end_turn();
    clock_.begin_turn();
    if (clock_.now() >= links_due_) check_links();
    if (records_.probe) records_.probe->before_turn(panel_);
    if (office_) office_->attend(*desk_);
    wake_ = host_->run();
    if (requests_) requests_->record(witness_.now());
    if (jack_) jack_->set_time(clock_.tick());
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
    if (counters_due && jack_) jack_->report();
    for (const Leg leg : kLegs) {
      if (addresses_.address(leg) != address(leg)) legs_[leg].move_to(addresses_.address(leg));
      const bool changed = legs_[leg].check_link();
      clock_.set_stamp_quality(leg, legs_[leg].stamp_quality());
      if (changed) host_->on_carrier(leg, legs_[leg].counters().carrier);
      if (changed || counters_due) witness_.write(legs_[leg].counters());
      if (tick_due) legs_[leg].tick();
      if (joins_due && !changed) legs_[leg].repeat_silent_joins(may_have_lost_ptp());
      if (legs_[leg].is_silently_cut()) legs_[leg].report_quiet_streams();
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
  JackPorts* jack_;
  AddressWatch addresses_;
  PeerExitProbe exit_probe_;
  Pacer pacer_;
  routing::Desk* desk_ = nullptr;
  Records records_;
  recording::Witness witness_;
  SoftwareClock clock_;
  evidence::StreamNumbers numbers_;
  recording::Converters converters_;
  JackConverters through_jack_;
  StreamInputs inputs_;
  recording::StatusRecorder status_recorder_;
  std::unique_ptr<platform::Disk> disk_;
  std::unique_ptr<platform::Disk> link_disk_;
  std::unique_ptr<routing::KeyStore> keys_;
  platform::Panel panel_;
  platform::Platform platform_;
  std::unique_ptr<Inbox> inbox_ = std::make_unique<Inbox>();
  std::vector<pollfd> watched_;
  bool in_turn_ = false;
  LocalTime wake_;
  LocalTime links_due_;
  LocalTime joins_due_;
  LocalTime tick_due_;
  LocalTime counters_due_;
  std::optional<RequestRecorder> requests_;
  std::unique_ptr<platform::Host> host_;
};

/// Room for a tenth of a second of stereo streams, and for a good many pictures' packets. Zero for sockets.
std::size_t ring_frames(const show::Node& node, const Options& options) {
  if (node.outputs == 0 || options.sockets) return 0;
  const bool permitted = static_cast<bool>(Descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)));
  spdlog::info("media comes through {}",
               permitted ? "packet rings" : "sockets; with cap_net_raw it would cost far less");
  return permitted ? std::max<std::size_t>(8192, 50 * std::size_t{node.outputs}) : 0;
}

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
  const std::size_t frames = ring_frames(show.nodes[node], options);
  PerLeg<KernelLeg> legs{KernelLeg(Leg::red, std::move(*red), frames), KernelLeg(Leg::blue, std::move(*blue), frames)};
  show::Show loaded = show;
  const auto known = options.load_known_content ? options.load_known_content(loaded) : nullptr;

  for (const Leg leg : kLegs) {
    const KernelLeg& each = legs[leg];
    const wire::Ipv4 address = each.interface().address();
    spdlog::info("{} is {} on {}, stamped by the {}", name(leg),
                 address == wire::Ipv4{} ? "waiting for an address" : dotted(address), each.interface().name(),
                 each.stamper() == Stamper::card ? "card" : "kernel");
  }
  Result<std::unique_ptr<assembly::ControllerServices>> office = nullptr;
  if (show.nodes[node].role == show::Role::controller) office = options.open_services(show, node, {});
  if (!office) return tl::unexpected(office.error());
  Result<std::unique_ptr<JackPorts>> jack = nullptr;
  if (options.jack) jack = JackPorts::open(show, node, options.card, own.is_told());
  if (!jack) return tl::unexpected(jack.error());
  const Result<std::optional<ReferenceClock>> reference = open_reference(options);
  if (!reference) return fail("--reference: {}", reference.error().message);
  Result<Sinks> sinks = open_sinks(numbered, segment_header(own, numbered), options);
  if (!sinks) return tl::unexpected(sinks.error());
  NodeLog logbook(show, node, std::move(*sinks));
  return NodeRuntime(boot, loaded, known.get(), legs, options, logbook, office->get(), jack->get(),
                     show.nodes[node].addresses)
      .live(*reference ? &**reference : nullptr, stop);
}

/// Rings, JACK ports and the listener are sized by the node's settings, so one that has none first runs without them.
Result<std::optional<routing::NodeSettings>> ask_for_settings(assembly::Boot boot, Options options,
                                                              const std::function<bool()>& stop) {
  constexpr Duration kTimeToSave = 50ms;
  spdlog::info("it has no settings yet, and waits for a controller whose show has a place for it");
  std::optional<routing::NodeSettings> given;
  TrueTime ends = TrueTime::never();
  boot.on_settings = [&](const routing::NodeSettings& settings) {
    given = settings;
    ends = machine_now() + kTimeToSave;
  };
  options.listen.reset();
  options.evidence.folder.clear();
  options.jack = false;
  return run_as(boot, own_show(boot, {}), options, [&] { return stop() || machine_now() >= ends; }).map([&] {
    return given;
  });
}

}  // namespace

Result<> run_node(const assembly::Boot& boot, const Options& options, const std::function<bool()>& stop) {
  if (boot.role == show::Role::controller) return run_as(boot, own_show(boot, {}), options, stop);
  use_small_stacks();
  Result<std::optional<routing::NodeSettings>> settings = starting_settings(boot, options.disk);
  if (!*settings) settings = ask_for_settings(boot, options, stop);
  if (!settings) return tl::unexpected(settings.error());
  if (stop()) return {};
  const routing::NodeSettings& first = **settings;
  spdlog::info("it is {} in \"{}\", by {}", first.name, first.show_name,
               first.show.version == 0 ? "its file" : "what a controller told it");
  return run_as(boot, own_show(boot, first), options, stop);
}

}  // namespace corvane::native
