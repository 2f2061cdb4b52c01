// Turns what the chassis tap into the files that --pcap and --listen promise.
#pragma once

#include <memory>

#include "base/result.hpp"
#include "worlds/run.hpp"

namespace corvane::worlds {

/// It writes to the disk, so a real-time world keeps it out of the nodes. For one thread at a time.
class TapFiles {
 public:
  TapFiles(const show::Show& show, const RunOptions& options);
  ~TapFiles();

  void write(NodeId node, const physics::Tapped& what, Bytes bytes);
  Result<> close();

 private:
  struct Files;
  std::unique_ptr<Files> files_;
};

}  // namespace corvane::worlds
