#include "netns/probed_node.hpp"

#include <sched.h>
#include <sys/prctl.h>

#include "native/host_clock.hpp"
#include "netns/bridged_network.hpp"
#include "netns/probe_channel.hpp"
#include "rig/briefing.hpp"
#include "rig/record_ring.hpp"
#include "rig/snapshot.hpp"
#include "show/tree.hpp"
#include "worlds/recording_api.hpp"

namespace corvane::netns {
namespace {

class ChannelProbe final : public native::Probe {
 public:
  ChannelProbe(const ProbeChannel& channel, rig::SharedShows shows)
      : wants_samples_(channel.header().wants_samples),
        hardware_{std::move(shows.hardware), channel.header().node},
        inventory_(std::move(shows.inventory)),
        presses_(channel.presses()) {
    for (std::size_t thread = 0; thread < native::kMostThreads; ++thread)
      records_.emplace_back(channel.evidence(thread));
  }

  evidence::Sink& records(std::size_t thread) override { return records_[thread]; }
  const native::OwnShow& hardware() const override { return hardware_; }
  bool wants_samples() const override { return wants_samples_; }

  control::ControllerApi& watch(control::ControllerApi& desk, evidence::Sink& records) override {
    return door_.emplace(hardware_.show, inventory_, desk, records, native::machine_now);
  }

  void before_turn(platform::Panel& panel) override {
    presses_.read([&](Bytes message) { panel.press(rig::take_value<platform::Press>(message)); });
  }

 private:
  bool wants_samples_;
  native::OwnShow hardware_;
  show::Inventory inventory_;
  rig::Ring presses_;
  std::vector<rig::RecordWriter> records_;
  std::optional<worlds::RecordingApi> door_;
};

/// A node's own thread carries what it sends through every bridge. So where nodes far outnumber cores, those that send
/// to all the others go first, then the senders of streams, and then the rest.
void yield_to_busier_nodes(const native::OwnShow& own) {
  if (own.show.nodes.size() <= kFewNodes || own.show.nodes[own.node].role != show::Role::device) return;
  const bool sends = std::ranges::count(own.show.streams, own.node, &show::Stream::sender) > 0;
  std::ignore = nice(sends ? 10 : 17);
}

}  // namespace

Result<> run_probed_node(Descriptor inherited, const assembly::Boot& boot, native::Options options,
                         const std::function<bool()>& stop) {
  prctl(PR_SET_NAME, "corvane");
  const Result<ProbeChannel> channel = ProbeChannel::attach(std::move(inherited));
  if (!channel) return tl::unexpected(channel.error());
  const ProbeChannel::Header& header = channel->header();
  const Result<SharedMemory> snapshot = SharedMemory::map(Descriptor(header.shows));
  if (!snapshot) return tl::unexpected(snapshot.error());
  Result<rig::SharedShows> shows = rig::restore<rig::SharedShows>(snapshot->bytes());
  if (!shows) return tl::unexpected(shows.error());
  ChannelProbe probe(*channel, std::move(*shows));
  options.probe = &probe;
  yield_to_busier_nodes(probe.hardware());

  // The API's and the store's threads start first, and so stay on the machine's loopback, as on a management network.
  Result<std::unique_ptr<assembly::ControllerServices>> office = nullptr;
  if (boot.role == show::Role::controller) {
    office = options.open_services(*boot.file, show::find_box(*boot.file, boot.name).value(), header.store);
    if (!office) return tl::unexpected(office.error());
    options.open_services = [&](const show::Show&, NodeId, assembly::DiskFate) { return std::move(office); };
  }
  if (setns(header.network, CLONE_NEWNET) != 0) return refused("enter the node's network namespace");
  return native::run_node(boot, options, [&] { return header.run_is_over || stop(); });
}

}  // namespace corvane::netns
