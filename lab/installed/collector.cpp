#include "installed/collector.hpp"

#include <sys/resource.h>

#include "rig/record_ring.hpp"

namespace corvane::installed {
namespace {

constexpr Duration kRound = 20ms;
constexpr int kNiceness = -15;  ///< each thread keeps up with the logs of hundreds of nodes, or their rings fill
constexpr std::size_t kNodesForEachThread = 200;

/// A look at a device's rings costs more than its few records, and a lane closes its runs no more often than this.
constexpr std::size_t kRoundsBetweenLooks = 5;

/// A switch that keeps no time has no records but of harm, so nothing else would close the last run of those.
constexpr std::size_t kRoundsBetweenSeals = 50;

}  // namespace

Collector::Collector(NativePlant& plant, worlds::Recorder* recorder, rig::LatestStatus& board)
    : plant_(plant), show_(plant.parts().show), recorder_(recorder), board_(board) {
  for (NodeId node = 0; node < show_.nodes.size(); ++node) files_.emplace_back(*this, node);
  const std::size_t count = files_.size() / kNodesForEachThread + 1;
  for (std::size_t first = 0; first < count; ++first) {
    threads_.emplace_back([=, this](const std::stop_token& stop) {
      pthread_setname_np(pthread_self(), "collector");
      os::keep_to(plant_.parts().cores.ordinary);
      setpriority(PRIO_PROCESS, gettid(), kNiceness);
      for (std::size_t round = 1; !stop.stop_requested(); ++round, std::this_thread::sleep_for(kRound)) {
        if (first == 0) collect_from_switches();
        for (std::size_t node = first; node < files_.size(); node += count) {
          const std::size_t turn = round + node / count;
          if (turn % kRoundsBetweenLooks == 0 || !is_device(node)) collect(files_[node], false);
          if (recorder_ && round % kRoundsBetweenSeals == 0 && is_switch(node)) recorder_->seal(node);
        }
      }
    });
  }
}

void Collector::NodeFile::write(const evidence::Record& record) {
  latest = std::max(latest, collector.plant_.clock().from_machine(record.at));
  const evidence::Record dated{latest, record.fact};
  collector.board_.note(node, dated);
  if (collector.recorder_) collector.recorder_->node(node).write(dated);
  if (std::holds_alternative<evidence::Boot>(record.fact)) arrivals.repeat(record.at, *this);
}

void Collector::collect_from_switches() {
  plant_.relay();
  for (NodeId node = 0; node < files_.size(); ++node) {
    if (!is_switch(node)) continue;
    plant_.channel(node).host_records().read([this](Bytes message) {
      const auto record = rig::take_value<HostRecord>(message);
      const std::scoped_lock lock(files_[record.node].mutex);
      files_[record.node].reported.push_back(record);
    });
    plant_.channel(node).taps().read([&](Bytes message) {
      const auto tapped = rig::take_value<TappedFrame>(message);
      recorder_->tap(node, tapped.port, plant_.clock().from_machine(tapped.arrives), message);
    });
  }
}

void Collector::collect(NodeFile& file, bool is_last) {
  const ProbeChannel& channel = plant_.channel(file.node);
  for (bool has_more = true; has_more; file.threads.release(file)) {
    std::size_t taken = 0;
    for (std::size_t thread = 0; thread < native::kMostThreads; ++thread)
      taken += file.threads.read(thread, channel.evidence(thread));
    has_more = taken > 0 && file.threads.has_read_ahead();
  }
  for (std::size_t thread = 0; thread < native::kMostThreads && is_last; ++thread)
    file.threads.read(thread, channel.evidence(thread), true);
  if (is_last) file.threads.release(file, true);
  if (show_.nodes[file.node].role == show::Role::controller)
    channel.names().read([this](Bytes message) { board_.note(rig::unpack_stream_names(message)); });

  std::unique_lock lock(file.mutex);
  const std::vector<HostRecord> reported = std::exchange(file.reported, {});
  lock.unlock();
  // A harm is placed by its packet's timestamp. A host's is dated as its last record, since its next may be earlier.
  // A bridge writes no records of its own.
  const TrueTime at = is_switch(file.node) ? native::machine_now() : plant_.clock().to_machine(file.latest);
  for (const HostRecord& each : reported) {
    if (const auto* harmed = std::get_if<evidence::Harmed>(&each.fact)) file.write({at, *harmed});
    if (const auto* flow = std::get_if<evidence::Arriving>(&each.fact)) file.arrivals.add(each.at, *flow);
  }
  file.arrivals.release(at, file);
}

std::vector<std::string> Collector::finish() {
  threads_.clear();
  collect_from_switches();
  std::vector<std::string> losses;
  for (NodeFile& file : files_) {
    collect(file, true);
    if (const std::optional<TrueTime> end = plant_.end_of(file.node))
      file.write({plant_.clock().to_machine(*end), evidence::End{}});
    const ProbeChannel& channel = plant_.channel(file.node);
    const auto note = [&](std::uint64_t lost, std::string_view what) {
      if (lost == 0) return;
      losses.push_back(fmt::format("{} {} of {} are missing, because the launcher could not write them fast enough",
                                   lost, what, show_.nodes[file.node].name));
    };
    for (std::size_t thread = 0; thread < native::kMostThreads; ++thread)
      note(channel.evidence(thread).lost(), "records");
    note(channel.host_records().lost(), "records");
    note(channel.taps().lost(), "frames of --pcap");
  }
  return losses;
}

}  // namespace corvane::installed
