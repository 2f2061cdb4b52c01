#include "installed/probed_node.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include "installed/core_plan.hpp"
#include "installed/modelled_hardware.hpp"
#include "native/host_clock.hpp"
#include "rig/record_ring.hpp"
#include "rig/snapshot.hpp"
#include "rig/stream_names.hpp"
#include "rig/threads.hpp"
#include "show/document.hpp"
#include "show/tree.hpp"
#include "worlds/recording_api.hpp"

namespace corvane::installed {
namespace {

constexpr Duration kLongestSleepOfControl = 50ms;

class ChannelProbe final : public native::Probe {
 public:
  ChannelProbe(const ProbeChannel& channel, SharedRun run)
      : header_(channel.header()),
        modelled_(run.is_modelled ? std::make_unique<ModelledHardware>(run, header_.node, header_.power_up) : nullptr),
        hardware_{std::move(run.hardware), header_.node},
        inventory_(std::move(run.inventory)),
        orders_(channel.orders()),
        names_(channel.names()) {
    for (std::size_t thread = 0; thread < native::kMostThreads; ++thread) {
      records_.emplace_back(channel.evidence(thread));
      runs_.push_back(&channel.runs(thread));
      timers_.push_back(channel.turn_timer(thread));
    }
  }

  evidence::Sink& records(std::size_t thread) override { return records_[thread]; }
  std::pair<evidence::PacketRuns*, const MessageRing*> runs(std::size_t thread) override {
    return {runs_[thread], &records_[thread].ring()};
  }
  const native::OwnShow& hardware() const override { return hardware_; }
  bool wants_samples() const override { return header_.wants_samples; }
  const native::Crystal* crystal() override { return modelled_ ? &modelled_->crystal() : nullptr; }
  native::PortStamps* port_stamps() override { return modelled_.get(); }
  native::Reference* reference() override { return modelled_.get(); }
  native::TurnObserver* turn_observer(std::size_t thread) override {
    return timers_[thread] ? &*timers_[thread] : nullptr;
  }

  control::ControllerApi& watch(control::ControllerApi& desk, evidence::Sink& records) override {
    return recording_api_.emplace(hardware_.show, inventory_, desk, records, native::machine_now);
  }

  void place_thread(std::size_t thread) override {
    if (thread == 0) is_placed_ = true;
    if (header_.priority == os::Priority::ordinary) return;
    const bool gives_way = thread == 0 && hardware_.show.nodes[hardware_.node].role == show::Role::device;
    const os::Priority own = thread == 2 && !header_.standby.empty() ? header_.standby_priority : header_.priority;
    header_.real_time = os::set_priority(gives_way ? kControlPriority : own);
    if (!header_.standby.empty() || thread == 0) (thread == 2 ? header_.standby : header_.cores).enter();
    if (thread == 0) header_.control = gettid();
  }

  void before_turn(platform::Panel& panel) override {
    const TrueTime now = native::machine_now();
    header_.turned.store(now, std::memory_order_relaxed);
    if (!std::exchange(has_booted_, true)) header_.unpinned.enter_with_all_threads();
    // The first turn is taken by the thread that will be the first lane.
    if (timers_[0] && is_placed_) timers_[0]->begin_turn(timers_[0]->last_began() + kLongestSleepOfControl, now);
    orders_.read([&](Bytes message) {
      const physics::Order order = rig::take_value<NodeOrder>(message).order;
      if (const auto* press = std::get_if<platform::Press>(&order)) panel.press(*press);
      if (modelled_) modelled_->obey(order, now);
    });
    if (modelled_) modelled_->crystal().look_ahead(now);
    if (recording_api_) tell_names();
  }

 private:
  void tell_names() {
    if (recording_api_->show() == named_ || recording_api_->may_have_old_show()) return;
    named_ = recording_api_->show();
    names_.write(rig::pack_stream_names(recording_api_->hardware(), show::from_document(named_->document).value()));
  }

  ProbeChannel::Header& header_;
  std::unique_ptr<ModelledHardware> modelled_;
  native::OwnShow hardware_;
  show::Inventory inventory_;
  rig::Ring orders_;
  rig::Ring names_;
  std::vector<rig::RecordWriter> records_;
  std::vector<evidence::PacketRuns*> runs_;
  std::vector<std::optional<TurnTimer>> timers_;
  bool has_booted_ = false;
  bool is_placed_ = false;  ///< control is
  std::optional<worlds::RecordingApi> recording_api_;
  std::shared_ptr<const control::StoredShow> named_;  ///< the show whose names the launcher was last told
};

/// On bridges, a node's own thread carries what it sends through every one. So where nodes far outnumber cores, those
/// that send to all the others go first, then the senders of streams, and then the rest.
void yield_to_busier_nodes(const native::OwnShow& own) {
  if (own.show.nodes.size() <= kFewNodes || own.show.nodes[own.node].role != show::Role::device) return;
  const bool sends = std::ranges::count(own.show.streams, own.node, &show::Stream::sender) > 0;
  std::ignore = nice(sends ? 10 : 17);
}

/// The API's and the store's threads start first, and so stay on the machine's loopback, as on a management network.
Result<> enter_namespace(const ProbeChannel::Header& header, const native::OwnShow& own) {
  if (header.network < 0) return {};
  yield_to_busier_nodes(own);
  return setns(header.network, CLONE_NEWNET) == 0 ? Result<>{} : refused("enter the node's network namespace");
}

}  // namespace

Result<> run_probed_node(Descriptor inherited, const assembly::Boot& boot, native::Options options,
                         const std::function<bool()>& stop) {
  prctl(PR_SET_NAME, "corvane");
  const Result<ProbeChannel> channel = ProbeChannel::attach(std::move(inherited));
  if (!channel) return tl::unexpected(channel.error());
  const ProbeChannel::Header& header = channel->header();
  // The threads that it now starts keep these cores. A device waits for some of them, so it becomes ordinary too.
  header.background.enter();
  if (boot.role == show::Role::device) os::set_priority(os::Priority::ordinary);
  Result<SharedRun> run = SharedMemory::map(Descriptor(header.run)).and_then([](const SharedMemory& memory) {
    return rig::restore<SharedRun>(memory.bytes());
  });
  if (!run) return tl::unexpected(run.error());
  ChannelProbe probe(*channel, std::move(*run));
  options.probe = &probe;

  Result<std::unique_ptr<assembly::ControllerServices>> office = nullptr;
  if (boot.role == show::Role::controller) {
    office = options.open_services(*boot.file, show::find_box(*boot.file, boot.name).value(), header.store);
    if (!office) return tl::unexpected(office.error());
    // On a box of its own, its store would not wait behind hundreds of devices that are booting.
    if (header.priority != os::Priority::ordinary) {
      for (const int thread : rig::threads_of(getpid())) setpriority(PRIO_PROCESS, thread, PRIO_MIN);
    }
    options.open_services = [&](const show::Show&, NodeId, assembly::DiskFate) { return std::move(office); };
  }
  Result<> lived = enter_namespace(header, probe.hardware()).and_then([&] {
    return native::run_node(boot, options, [&] { return header.run_is_over || stop(); });
  });
  // Giving its memory back takes milliseconds, and its neighbours may still be playing.
  os::set_priority(os::Priority::ordinary);
  return lived;
}

}  // namespace corvane::installed
