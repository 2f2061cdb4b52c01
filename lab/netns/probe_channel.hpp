// The shared memory between the launcher and one node. It serves all the node's boots, so a SIGKILL loses no record.
#pragma once

#include <atomic>

#include "assembly/controller_services.hpp"
#include "native/node_log.hpp"
#include "os/shared_memory.hpp"
#include "rig/ring.hpp"

namespace corvane::netns {

class ProbeChannel {
 public:
  /// The launcher writes this before each boot.
  struct alignas(64) Header {
    NodeId node = 0;
    int shows = -1;    ///< the descriptor of shared memory with a snapshot of the rig::SharedShows
    int network = -1;  ///< and of the node's network namespace
    bool wants_samples = false;
    assembly::DiskFate store;  ///< of a controller
    std::atomic<bool> run_is_over;
  };

  static Result<ProbeChannel> create(std::size_t evidence_bytes) {
    return SharedMemory::create(evidence_offset() + native::kMostThreads * rig::Ring::footprint(evidence_bytes))
        .map(&wrap);
  }
  static Result<ProbeChannel> attach(Descriptor inherited) {
    return SharedMemory::map(std::move(inherited)).map(&wrap);
  }

  int descriptor() const { return memory_.descriptor(); }
  Header& header() const { return *reinterpret_cast<Header*>(memory_.bytes().data()); }

  /// Each message is a platform::Press, for the node.
  rig::Ring presses() const { return rig::Ring(memory_.bytes().first(evidence_offset()).subspan(sizeof(Header))); }

  /// One thread's records, dated by machine_now(), for the launcher. The launcher writes here only while the node has
  /// no process.
  rig::Ring evidence(std::size_t thread) const {
    const std::size_t bytes = (memory_.bytes().size() - evidence_offset()) / native::kMostThreads / 64 * 64;
    return rig::Ring(memory_.bytes().subspan(evidence_offset() + thread * bytes, bytes));
  }

 private:
  explicit ProbeChannel(SharedMemory memory) : memory_(std::move(memory)) {}
  static ProbeChannel wrap(SharedMemory&& memory) { return ProbeChannel(std::move(memory)); }
  static std::size_t evidence_offset() { return sizeof(Header) + rig::Ring::footprint(4096); }

  SharedMemory memory_;
};

}  // namespace corvane::netns
