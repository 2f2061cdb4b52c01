// The launcher's thread that moves the nodes' records, the faults' records and tapped frames into the run's files.
#pragma once

#include <thread>

#include "netns/frame_socket.hpp"
#include "netns/native_plant.hpp"
#include "rig/latest_status.hpp"
#include "worlds/recorder.hpp"

namespace corvane::netns {

class Collector {
 public:
  /// The references outlive the collector. `tap` has the frames of --pcap.
  Collector(const NativePlant::Parts& parts, const NativePlant& plant, worlds::Recorder& recorder,
            rig::LatestStatus& board, std::optional<FrameSocket> tap);

  /// Collects the last of everything, once the nodes have ended. Returns a sentence for each loss.
  std::vector<std::string> finish();

 private:
  /// One node's records, dated from the start of the run.
  struct NodeFile final : evidence::Sink {
    NodeFile(Collector& owner, NodeId id) : collector(owner), node(id) {}
    void write(const evidence::Record& record) override;

    Collector& collector;
    NodeId node;
    TrueTime latest;
    bool ended = false;
    evidence::RecordMerger threads{native::kMostThreads};
  };

  void collect(bool is_last = false);

  NativePlant::Parts parts_;
  const NativePlant& plant_;
  worlds::Recorder& recorder_;
  rig::LatestStatus& board_;
  std::optional<FrameSocket> tap_;
  std::vector<NodeFile> files_;
  TrueTime seals_due_;
  std::jthread thread_;
};

}  // namespace corvane::netns
