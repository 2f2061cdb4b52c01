// The launcher's threads that move the records and the tapped frames from the channels into the run's files.
#pragma once

#include <mutex>
#include <thread>

#include "installed/arrival_log.hpp"
#include "installed/native_plant.hpp"
#include "rig/latest_status.hpp"
#include "worlds/recorder.hpp"

namespace corvane::installed {

class Collector {
 public:
  /// The references outlive the collector. Without a `recorder`, records reach only the board.
  Collector(NativePlant& plant, worlds::Recorder* recorder, rig::LatestStatus& board);

  /// Collects the last of everything, once the plant has finished. Returns a sentence for each loss.
  std::vector<std::string> finish();

 private:
  /// One node's records, dated from the start of the run.
  struct NodeFile final : evidence::Sink {
    NodeFile(Collector& owner, NodeId id) : collector(owner), node(id) {}
    void write(const evidence::Record& record) override;

    Collector& collector;
    NodeId node;
    TrueTime latest;
    evidence::RecordMerger threads{native::kMostThreads};
    std::mutex mutex;
    std::vector<HostRecord> reported;  ///< by switches. Guarded by the mutex
    ArrivalLog arrivals;
  };

  void collect_from_switches();
  void collect(NodeFile& file, bool is_last);
  bool is_device(NodeId node) const { return show_.nodes[node].role == show::Role::device; }
  bool is_switch(NodeId node) const { return show_.nodes[node].role == show::Role::network_switch; }

  NativePlant& plant_;
  const show::Show& show_;
  worlds::Recorder* recorder_;
  rig::LatestStatus& board_;
  std::deque<NodeFile> files_;
  std::vector<std::jthread> threads_;
};

}  // namespace corvane::installed
