#include "rig/node_process.hpp"

#include <malloc.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <fstream>
#include <iterator>
#include <optional>
#include <random>
#include <thread>
#include <utility>

#include "assembly/assemble.hpp"
#include "assembly/timing_settings.hpp"
#include "base/overloaded.hpp"
#include "media/playout.hpp"
#include "migration/convert.hpp"
#include "nodes/managed_host.hpp"
#include "os/build_name.hpp"
#include "os/file_disk.hpp"
#include "os/huge_heap.hpp"
#include "os/key_file.hpp"
#include "physics/chassis.hpp"
#include "physics/draws.hpp"
#include "platform/absent_disk.hpp"
#include "rig/forget.hpp"
#include "rig/lanes.hpp"
#include "rig/listener_rest.hpp"
#include "rig/node_channel.hpp"
#include "rig/paced_disk.hpp"
#include "rig/record_ring.hpp"
#include "rig/roaming.hpp"
#include "rig/shared_run_state.hpp"
#include "rig/sieve.hpp"
#include "rig/snapshot.hpp"
#include "rig/split_cables.hpp"
#include "rig/stream_names.hpp"
#include "rig/threads.hpp"
#include "rig/timing_batch.hpp"
#include "rig/wake_chain.hpp"
#include "rig/wall_socket.hpp"
#include "rig/witnessed_store.hpp"
#include "show/document.hpp"
#include "show/latency.hpp"
#include "show/tree.hpp"
#include "worlds/modelled_node.hpp"
#include "worlds/recording_api.hpp"

namespace corvane::rig {
namespace {

constexpr Duration kStandbyPoll = 10ms;
constexpr Duration kLateTurn = 5ms;

/// One that holds this many frames has routes or ports enough for a second huge page.
constexpr std::size_t kFramesOfABusyNode = 1200;

/// Senders clear a backlog in a third of the time that it took to build.
constexpr Duration kLongestCatchUp = 100ms;

/// With less, a busy node's share of a slow core is smaller than its load, and it never catches up.
constexpr Duration kSlice = 3ms;

/// As the whole plant starts. It is below every turn, and above the machine's other work, which would otherwise share
/// with the last nodes to boot the little time that the first leave over.
constexpr int kBootPriority = 1;

assembly::DiskFate fate_of_disk(const Briefing& briefing, const physics::PowerUp& power_up) {
  return {power_up.disk, physics::draws(briefing.options.seed, physics::Draw::disk, briefing.node, power_up.life)};
}

bool is_box(const show::Node& node) { return node.role == show::Role::device || node.role == show::Role::grandmaster; }
bool has_link_disk(const show::Node& node) { return show::keeps_time(node.role) && !node.forwards_ptp(); }

/// A box has its blank disks before it has power. Files in one folder are created one at a time, so hundreds of nodes
/// that made theirs as they booted would wait for one another, for seconds (journal/wake-chain.md).
void make_blank_disks(const show::Node& node, const worlds::RunOptions& options) {
  std::error_code reported_at_boot;
  std::filesystem::create_directories(options.disks, reported_at_boot);
  const auto make = [&](const char* suffix) {
    std::ofstream(options.disks / (node.name + suffix), std::ios::app).close();
  };
  if (is_box(node)) make(".disk");
  if (node.role != show::Role::controller && options.keys.is_secret()) make(".keys");
  if (has_link_disk(node)) make(".links");
}

std::unique_ptr<platform::Disk> mount_disk(const show::Show& show, const Briefing& briefing,
                                           const physics::PowerUp& power_up) {
  const show::Node& node = show.nodes[briefing.node];
  if (!is_box(node)) return std::make_unique<platform::AbsentDisk>();
  const assembly::DiskFate fate = fate_of_disk(briefing, power_up);
  return std::make_unique<os::FileDisk>(briefing.options.disks / (node.name + ".disk"), fate.state, fate.random);
}

std::optional<control::SettingsRecord> settings_on_disk(const show::Node& node, const std::filesystem::path& disks) {
  return control::ShowClient::stored_record(migration::read_disk(disks / (node.name + ".disk")),
                                            nodes::ManagedHost::kDiskPrefix);
}

/// The name on the box that an earlier night left on the node's cables: its disk tells, or else the show file.
std::string box_on_cables(const show::Show& show, const show::Node& node, const std::filesystem::path& disks) {
  const std::optional<control::SettingsRecord> own = settings_on_disk(node, disks);
  const auto place = std::ranges::find(show.nodes, own ? own->settings.uid : 0, &show::Node::uid);
  if (!own || place == show.nodes.end()) return node.box;
  if (place->uid == node.uid) return own->box;
  // The box may have been moved to these cables. But if it is on its own too, this disk is only a copy of that box's.
  const std::optional<control::SettingsRecord> theirs = settings_on_disk(*place, disks);
  const bool is_copy = own->box == (theirs ? theirs->box : place->box.empty() ? place->name : place->box);
  return is_copy ? node.box : own->box;
}

assembly::Boot with_own_box(assembly::Boot boot, const show::Show& show, const show::Node& node,
                            const std::filesystem::path& disks) {
  if (!boot.file || !is_box(node)) return boot;
  if (const std::string box = box_on_cables(show, node, disks); !box.empty())
    boot.place = std::exchange(boot.name, box);
  return boot;
}

std::unique_ptr<platform::Disk> mount_link_disk(const show::Node& node, const Briefing& briefing,
                                                const physics::PowerUp& power_up) {
  if (!has_link_disk(node)) return nullptr;
  const assembly::DiskFate fate = fate_of_disk(briefing, power_up);
  return std::make_unique<os::FileDisk>(briefing.options.disks / (node.name + ".links"), fate.state, fate.random);
}

std::unique_ptr<control::KeyStore> mount_keys(const show::Node& node, const assembly::Boot& boot,
                                              const worlds::RunOptions& options, const physics::PowerUp& power_up) {
  control::Keyring given = worlds::keys_given_to(boot, options.keys);
  if (!given.box.empty()) {
    return os::keep_box_keys(options.disks / (node.name + ".keys"), given, power_up.disk != show::DiskState::kept);
  }
  if (options.key_file.empty()) return std::make_unique<control::KeyStore>(given);
  return os::watch_key_file(options.key_file, given);
}

std::unique_ptr<Cables> plug_in(const Briefing& briefing, const std::optional<HostClocks>& kernel_stamps,
                                const std::optional<Lockstep>& lockstep = {}) {
  const bool rings = !briefing.rings.empty();
  if (kernel_stamps) {
    if (rings) return std::make_unique<SplitCables>(briefing.rings, briefing.wiring, *kernel_stamps);
    return std::make_unique<SocketCables>(briefing.wiring, *kernel_stamps);
  }
  if (rings) return std::make_unique<MemoryCables>(briefing.rings);
  if (lockstep) return std::make_unique<SocketCables>(briefing.wiring, *lockstep, briefing.node);
  return std::make_unique<SocketCables>(briefing.wiring);
}

physics::ChassisSpec measured_spec(const show::Show& show, const Briefing& briefing, const physics::PowerUp& power_up) {
  physics::ChassisSpec spec = worlds::chassis_spec(show, briefing.options, briefing.node, power_up);
  spec.build = os::build_name();
  if (spec.stamps == physics::Stamps::kernel) spec.kernel_lateness = measure_kernel_lateness();
  // Disks outlive a run, so a controller must not draw the sessions, tickets and versions of an earlier one again.
  if (show.nodes[briefing.node].role == show::Role::controller) spec.salt = Random(std::random_device()()).next();
  return spec;
}

/// A block of its own pages would go back to the kernel when it is freed.
Blob touched_heap(std::size_t bytes) {
  constexpr int kUsualMostMappings = 65536;
  mallopt(M_MMAP_MAX, 0);
  Blob block(bytes);
  mallopt(M_MMAP_MAX, kUsualMostMappings);
  return block;
}

/// The bulk of a node's memory, touched while it stands by. When a whole machine powers up at once, that takes half a
/// second.
struct Kit {
  Kit(const show::Show& show, const Briefing& briefing, MutableBytes run_state)
      : frames(briefing.frames),
        chain(wake_table_in(run_state, show.nodes.size()), briefing.node, briefing.wiring),
        spare_heap(touched_heap(briefing.heap_bytes)) {
    if (briefing.lockstep) lockstep = lockstep_in(run_state);
    if (briefing.options.stamps != physics::Stamps::kernel) cables = plug_in(briefing, std::nullopt, lockstep);
    if (briefing.freight) freight.emplace(*briefing.freight, show::latencies(show).longest + kStaleMedia);
  }

  std::optional<Lockstep> lockstep;
  std::unique_ptr<Cables> cables;  ///< those with kernel stamps must wait for the epoch
  std::optional<Freight> freight;
  fabric::FramePool frames;
  WakeChain chain;
  Blob spare_heap;  ///< freed before the first turn, so that starting its routes takes no page faults
};

class Life final : physics::Surroundings, FrameSink {
 public:
  Life(const show::Show& show, const show::Inventory& inventory, const assembly::Boot& boot,
       const physics::Sources& sources, const Briefing& briefing, const NodeChannel& channel, Kit& kit,
       const Start& start, const SharedRunState& run_state, assembly::ControllerServices* office)
      : briefing_(briefing),
        office_(office),
        is_device_(show.nodes[briefing.node].role == show::Role::device),
        only_listens_(Settings::only_listens(show, briefing.node)),
        chain_(std::move(kit.chain)),
        lockstep_(kit.lockstep),
        clock_(lockstep_ ? RigClock(*lockstep_) : RigClock(start.epoch, &run_state.correction)),
        due_(start.power_up.at),
        sieve_(*this, start.power_up.at, show::latencies(show).longest + kStaleMedia),
        vitals_(channel.vitals()),
        witnessed_(office && briefing.witnessed ? std::make_unique<WitnessedStore>(office->store(), vitals_) : nullptr),
        cues_(channel.cues()),
        taps_(channel.taps()),
        names_(channel.names()),
        evidence_(channel.evidence()),
        cables_(kit.cables ? std::move(kit.cables) : plug_in(briefing, HostClocks::of(clock_))),
        freight_(kit.freight),
        frames_(kit.frames),
        disk_(mount_disk(show, briefing, start.power_up)),
        link_disk_(mount_link_disk(show.nodes[briefing.node], briefing, start.power_up)),
        keys_(mount_keys(show.nodes[briefing.node], boot, briefing.options, start.power_up)),
        spare_heap_(kit.spare_heap),
        chassis_(show, sources, measured_spec(show, briefing, start.power_up), *this, evidence_, frames_) {
    chassis_.ports().reserve(briefing.frames / chassis_.ports().count());
    if (lockstep_ && is_device_) chassis_.witness_arrivals();
    if (briefing.timing_slots) timing_ = std::make_unique<TimingBatch>(*briefing.timing_slots);
    const show::Node& node = show.nodes[briefing.node];
    control::ControllerApi* desk = nullptr;
    chassis_.seat(node.role == show::Role::wall_socket
                      ? std::make_unique<native::WallSocket>(node.name, chassis_.platform(), chassis_.ports())
                      : worlds::boot_node(show, briefing.node, worlds::wired_to(chassis_.converters(), boot, inventory),
                                          chassis_.platform(), chassis_.ports(), &desk));
    if (desk) recording_api_.emplace(show, inventory, *desk, evidence_, [this] { return clock_.now(); });
  }

  void live() {
    const Forecast forecast = foresee_turns();
    take_seat();
    if (lockstep_) lockstep_->await_turn(briefing_.node, due_);
    if (lanes_) {
      lanes_->run([this](TrueTime wanted) { return take_turn_in_lane(wanted); }, forecast);
    } else {
      while (const std::optional<Next> next = catch_up())
        lockstep_ ? await_step(next->wanted) : await_call(next->call, forecast);
    }
    read_time();
    if (is_device_ && !lockstep_) take_last_turn();
    chassis_.finish(now_);
    // Giving its memory back takes milliseconds, and its neighbours are still playing.
    if (vitals_.real_time) os::set_priority(os::Priority::ordinary);
  }

 private:
  struct Next {
    TrueTime call;    ///< by the timetable
    TrueTime wanted;  ///< by the chassis
  };

  /// A receiver reports a gap only some time after its deadline, and the host may have kept it waiting besides.
  void take_last_turn() {
    clock_.sleep_until(now_ + media::kSettleAfter);
    read_time();
    chassis_.turn(now_, now_);
  }

  Forecast foresee_turns() const {
    Forecast forecast;
    forecast.will_write(&vitals_);
    cues_.foresee_reading(forecast, 0);
    clock_.foresee(forecast);
    foresee_code(forecast);
    cables_->foresee(forecast, !only_listens_);
    evidence_.foresee(forecast);
    forecast.will_read(&briefing_.seat);
    forecast.will_read(&briefing_.timetable);
    forecast.will_read(briefing_.timetable.calls.data());
    forecast.will_read(this, sizeof *this);
    return forecast;
  }

  /// Until now the process has had a low priority, so that a node which boots in mid-show holds nobody up.
  void take_seat() {
    if (!office_) os::touch_all_memory();
    spare_heap_ = Blob();
    os::wake_promptly();
    os::sleep_lightly();
    const Seat& seat = briefing_.seat;
    if (seat.priority != os::Priority::ordinary) {
      for (const int thread : threads_of(getpid())) {
        if (thread != getpid()) os::keep_to(briefing_.backstage, thread);
      }
    }
    if (seat.is_first_backstage) {
      for (const int thread : threads_of(getpid())) setpriority(PRIO_PROCESS, thread, PRIO_MIN);
    }
    if (chain_) lanes_.emplace(chain_.table(), chain_.own(), seat, clock_);
    // The priority comes first, or the node would wait behind all that are already running on its core.
    vitals_.real_time = seat.priority != os::Priority::ordinary && os::set_priority(seat.priority);
    os::keep_to(seat.cores);
    vitals_.due = clock_.now();
    vitals_.waiting = false;
    vitals_.process = getpid();
  }

  /// False when the run is over.
  bool obey_cues() {
    bool over = false;
    cues_.read([&](Bytes message) {
      std::visit(Overloaded{[&](const physics::Order& order) { chassis_.obey(order, read_time()); },
                            [&](Finish) { over = true; }, [](const Start&) {}},
                 take_value<Cue>(message));
    });
    return !over;
  }

  TrueTime read_time() {
    now_ = clock_.now();
    if (now_ > lock_lapses_at_) chassis_.lapse_lock(std::exchange(lock_lapses_at_, TrueTime::never()));
    return now_;
  }

  /// Takes turns until the cables are empty. Nothing when the run is over.
  std::optional<Next> catch_up() {
    for (; obey_cues(); share_core()) {
      if (const std::optional<Next> next = take_turn()) return next;
    }
    return std::nullopt;
  }

  /// Nothing if it left frames in the cables.
  std::optional<Next> take_turn() {
    read_time();
    vitals_.ran.store(now_, std::memory_order_relaxed);
    if (now_ - due_ > kLateTurn) allow_for_stall(std::min(now_ - due_, kLongestCatchUp));
    if (briefing_.roams) roaming_.note_turn(due_, now_);
    const bool more = sieve_.receive(*cables_, clock_);
    read_time();
    if (timing_) timing_->release_if_due(now_, chassis_);
    const TrueTime next = next_call();
    TrueTime wanted = chassis_.turn(now_, next);
    if (is_device_ && !lockstep_) lock_lapses_at_ = now_ + recording::kLockLapse;
    if (office_) {
      office_->attend(*recording_api_);
      wanted = chassis_.turn(now_, next);
      tell_names();
    }
    if (witnessed_) witnessed_->ask_for_sync();
    cables_->flush(next);
    if (chain_) chain_.tell_neighbours();
    if (more) return std::nullopt;
    note_vitals();
    return Next{next, wanted};
  }

  void await_call(TrueTime next, const Forecast& forecast) {
    due_ = next;
    vitals_.due.store(next, std::memory_order_relaxed);
    leave_core([&] {
      clock_.sleep_until(next);
      forecast.fetch();
    });
  }

  void tell_names() {
    if (recording_api_->show() == named_ || recording_api_->may_have_old_show()) return;
    named_ = recording_api_->show();
    names_.write(pack_stream_names(recording_api_->hardware(), show::from_document(named_->document).value()));
  }

  std::optional<Lanes::Pause> take_turn_in_lane(TrueTime wanted) {
    due_ = wanted;
    const TrueTime began = clock_.now();
    running_since_.reset();
    const std::optional<Next> next = catch_up();
    if (!next) return std::nullopt;
    chain_.own().expect_frame(chassis_.ports().next_delivery());
    const TrueTime ended = clock_.now();
    if (!only_listens_ || has_sent_media_) return Lanes::Pause{next->call, ended + briefing_.timetable.rest};
    const TrueTime rested = ended + listener_rest_.after(began - wanted);
    return Lanes::Pause{std::max(next->call, rested), rested};
  }

  void await_step(TrueTime wanted) {
    lockstep_->await_turn(briefing_.node, wanted);
    due_ = std::min(wanted, clock_.now());
  }

  void allow_for_stall(Duration spell) {
    chassis_.ports().allow_for_stall(now_ + spell);
    const TrueTime counted = std::max(now_, lenient_until_);
    lenient_until_ = std::max(counted, now_ + spell);
    vitals_.lenient = vitals_.lenient.load() + (lenient_until_ - counted);
  }

  TrueTime next_call() const {
    if (lockstep_) return now_ + *briefing_.lockstep;
    const Timetable& timetable = briefing_.timetable;
    // Its next packets will usually wake it sooner.
    if (chain_ && only_listens_ && !has_sent_media_) return now_ + timetable.period * 3 / 2;
    return timetable.next_call(now_, timetable.keeps_show_time ? chassis_.next_beat(timetable.period) : TrueTime{});
  }

  /// At real-time priority, nothing else would let its neighbours run while it clears a backlog.
  void share_core() {
    if (lockstep_) return std::this_thread::yield();
    if (office_) return;
    if (!running_since_) running_since_ = now_;
    if (clock_.now() - *running_since_ < kSlice) return;
    if (chain_) chain_.wake_next(now_);
    leave_core(std::this_thread::yield);
  }

  [[gnu::always_inline]] void leave_core(const auto& wait) {
    vitals_.waiting.store(true, std::memory_order_relaxed);
    wait();
    vitals_.waiting.store(false, std::memory_order_relaxed);
    running_since_.reset();
  }

  void note_vitals() {
    const CableTotals totals = cables_->take_totals();
    vitals_.turns += 1;
    if (now_ - due_ > kLateTurn) vitals_.late_turns += 1;
    if (totals.junk != 0) vitals_.junk += totals.junk;
    if (totals.unsent != 0) vitals_.unsent += totals.unsent;
  }

  void arrive(PortId port, Bytes bytes, TrueTime arrival) override {
    if (is_device_ && chassis_.deliver_in_place(port, bytes, arrival, now_)) return;
    if (timing_ && wire::classify(bytes) == wire::Traffic::timing)
      return timing_->add(port, frames_.copy(bytes), arrival, chassis_);
    chassis_.receive(port, freight_ ? freight_->receive(frames_, port, bytes, now_) : frames_.copy(bytes), arrival);
  }
  void arrive_by_ref(PortId port, Bytes outline, fabric::FrameRef ref, TrueTime arrival) override {
    chassis_.receive(port, freight_->receive(frames_, outline, ref), arrival);
  }

  control::KeyStore& keys() override { return *keys_; }
  platform::Disk* link_disk() override { return link_disk_.get(); }
  platform::Disk& disk() override {
    if (witnessed_) return *witnessed_;
    platform::Disk& real = office_ ? office_->store() : *disk_;
    // etcd's leases keep the wall clock, and a standby's store does not open at all.
    if (!lockstep_ || (office_ && briefing_.options.has_leased_store)) return real;
    return paced_disk_ ? *paced_disk_ : paced_disk_.emplace(real, *lockstep_);
  }

  void carry(PortId port, physics::Departure&& departure) override {
    if (lockstep_) lockstep_->request_turn(briefing_.wiring.far_ends[port].node, departure.arrives);
    if (chain_) chain_.note_sent(port, departure.arrives);
    has_sent_media_ |= departure.frame.is_media();
    if (freight_ && departure.frame.is_media()) {
      if (!freight_->send(*cables_, port, departure.frame, departure.arrives, now_)) vitals_.unsent += 1;
      return;
    }
    if (briefing_.options.stamps == physics::Stamps::phy || departure.frame.is_media() ||
        !is_timed(departure.frame.bytes())) {
      return cables_->send(port, departure.frame.bytes(), departure.arrives);
    }
    // The real datagram is the last of the frame's journey, and the modelled cable came before it.
    const std::optional<TrueTime> left = cables_->send_stamped(port, departure.frame.bytes());
    if (left && departure.tag != 0) chassis_.stamp_departure(port, departure.tag, *left - departure.on_cable);
  }

  TrueTime fresh_time(TrueTime /*turn_began*/) override { return clock_.now(); }
  void tap(PortId port, TrueTime arrives, Bytes frame) override {
    taps_.write(bytes_of(TappedFrame{arrives, port}), frame);
  }

  const Briefing& briefing_;
  assembly::ControllerServices* office_;  ///< a controller's
  bool is_device_;
  bool only_listens_;
  bool has_sent_media_ = false;
  WakeChain chain_;
  std::optional<Lanes> lanes_;
  ListenerRest listener_rest_{briefing_.timetable.rest};
  std::optional<worlds::RecordingApi> recording_api_;
  std::optional<Lockstep> lockstep_;
  RigClock clock_;
  TrueTime due_;
  TrueTime lenient_until_;
  TrueTime now_;
  TrueTime lock_lapses_at_ = TrueTime::never();
  std::optional<TrueTime> running_since_;
  Sieve sieve_;
  Roaming roaming_{briefing_.seat};
  Vitals& vitals_;
  std::unique_ptr<WitnessedStore> witnessed_;
  Ring cues_;
  Ring taps_;
  Ring names_;
  std::shared_ptr<const control::StoredShow> named_;  ///< the show whose names the launcher was last told
  RecordWriter evidence_;
  std::unique_ptr<Cables> cables_;
  std::optional<Freight>& freight_;
  fabric::FramePool& frames_;
  std::unique_ptr<platform::Disk> disk_;
  std::optional<PacedDisk> paced_disk_;
  std::unique_ptr<platform::Disk> link_disk_;
  std::unique_ptr<control::KeyStore> keys_;
  std::unique_ptr<TimingBatch> timing_;
  Blob& spare_heap_;
  physics::Chassis chassis_;
};

void take_boot_priority(const Seat& seat, const Vitals& vitals) {
  if (seat.is_first_backstage) os::set_real_time_priority(kBootPriority + 1);
  const bool is_first_life = vitals.turns == 0;
  if (is_first_life && seat.priority != os::Priority::ordinary) os::set_real_time_priority(kBootPriority);
}

/// Nothing, if the run ends before this node has had power.
std::optional<Start> stand_by(const NodeChannel& channel) {
  channel.vitals().standing_by = true;
  std::optional<Cue> cue;
  for (; !cue; channel.cues().read([&](Bytes message) { cue = take_value<Cue>(message); }, 1)) {
    sleep_until(next_tick(host_now(), kStandbyPoll));
  }
  if (const Start* start = std::get_if<Start>(&*cue)) return *start;
  return std::nullopt;
}

}  // namespace

Result<> run_node(Descriptor inherited, const assembly::OpenServices& open_services) {
  prctl(PR_SET_NAME, "corvane");
  const Result<NodeChannel> channel = NodeChannel::attach(std::move(inherited));
  if (!channel) return tl::unexpected(channel.error());
  const Result<std::size_t> frames = channel->briefing().map([](const Briefing& it) { return it.frames; });
  if (!frames) return tl::unexpected(frames.error());
  os::move_heap_to_huge_pages(*frames < kFramesOfABusyNode ? 1 : 2);
  const Briefing briefing = *channel->briefing();
  Result<SharedShows> shows = SharedMemory::map(Descriptor(briefing.show)).and_then([](const SharedMemory& memory) {
    return restore<SharedShows>(memory.bytes());
  });
  if (!shows) return tl::unexpected(shows.error());
  show::Show* const show = &shows->hardware;
  const Result<physics::Sources> sources = physics::Sources::load(*show, briefing.options.keys.plant_id);
  if (!sources) return tl::unexpected(sources.error());
  const Result<SharedMemory> run_state = SharedMemory::map(Descriptor(briefing.run_state));
  if (!run_state) return tl::unexpected(run_state.error());

  make_blank_disks(show->nodes[briefing.node], briefing.options);
  channel->touch();
  run_state->touch(0, run_state->bytes().size());
  Kit kit(*show, briefing, run_state->bytes());
  if (kit.lockstep) assembly::take_office_time_from(kit.lockstep->time());
  take_boot_priority(briefing.seat, channel->vitals());
  const std::optional<Start> start = stand_by(*channel);
  if (!start) return {};
  Result<std::unique_ptr<assembly::ControllerServices>> office = nullptr;
  const assembly::Boot boot = with_own_box(worlds::boot_of(*show, shows->inventory, briefing.node, start->power_up),
                                           *show, show->nodes[briefing.node], briefing.options.disks);
  const bool is_spare = start->power_up.spare.front() != 0 || (!boot.place.empty() && boot.place != boot.name);
  channel->vitals().spare = is_spare ? control::holder_of(boot.name) : 0;
  if (boot.role == show::Role::controller) {
    office =
        open_services(*boot.file, *show::find_node(*boot.file, boot.name), fate_of_disk(briefing, start->power_up));
  }
  if (!office) return tl::unexpected(office.error());
  *show = worlds::allowing_for(briefing.options.stamps, std::move(*show));
  const auto& shared = *reinterpret_cast<const SharedRunState*>(run_state->bytes().data());
  Life life(*show, shows->inventory, boot, *sources, briefing, *channel, kit, *start, shared, office->get());
  if (!*office) {
    forget_plant(*show);
    shows->inventory = {};
  }
  life.live();
  return {};
}

}  // namespace corvane::rig
