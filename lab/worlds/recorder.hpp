// Everything that a run leaves in its folder as it goes: the evidence, and the files of --listen and --pcap.
#pragma once

#include <map>
#include <memory>
#include <string_view>

#include "scenario/scenario.hpp"
#include "worlds/pcap_file.hpp"
#include "worlds/run.hpp"
#include "worlds/writer.hpp"

namespace corvane::worlds {

/// It writes to the disk, so a real-time world keeps it out of the nodes. Each sink may have a thread of its own.
class Recorder {
 public:
  /// `world` is "sim", "rig", "lockstep" or "native".
  static Result<std::unique_ptr<Recorder>> open(std::string_view world, const show::Show& show,
                                                const show::Scenario& scenario, const RunOptions& options);

  evidence::Sink& node(NodeId node) { return listened_.contains(node) ? listened_.at(node) : writer_->node(node); }
  evidence::Sink& conductor() { return writer_->conductor(); }

  /// Writes out all that one witness has said so far. For the thread of its sink.
  void seal(NodeId node) { writer_->seal(node); }
  void sync(NodeId node) { writer_->sync(node); }
  void seal_conductor() { writer_->seal_conductor(); }

  /// What Surroundings::tap() was given. The two ends of one link may not call this at the same time.
  void tap(NodeId node, PortId port, TrueTime arrives, Bytes frame);

  Result<> finish(const RunOutcome& outcome);

 private:
  struct Tee final : evidence::Sink {
    Tee(evidence::Sink& to, std::unique_ptr<evidence::Sink> also) : evidence(to), listener(std::move(also)) {}
    void write(const evidence::Record& record) override;

    evidence::Sink& evidence;
    std::unique_ptr<evidence::Sink> listener;
  };

  explicit Recorder(const show::Show& show) : show_(show) {}

  const show::Show& show_;
  std::unique_ptr<evidence::Writer> writer_;
  std::map<NodeId, Tee> listened_;
  std::map<LinkId, PcapFile> captures_;
};

}  // namespace corvane::worlds
