#include "worlds/rig/memory_cables.hpp"

namespace corvane::rig {
namespace {

/// A backlog is taken a little at a time, or the node would grow its pool of frames, on fresh pages, to hold it all.
std::size_t batch_bytes(const Ring& ring) { return std::min<std::size_t>(ring.capacity() / 16, 256 * 1024); }

}  // namespace

MemoryCables::MemoryCables(const std::vector<RingPair>& ports) {
  for (const RingPair& port : ports) {
    out_.push_back(attach(port.out));
    in_.push_back(attach(port.in));
  }
}

Ring MemoryCables::attach(int descriptor) {
  const SharedMemory& memory = memories_.emplace_back(SharedMemory::map(Descriptor(descriptor)).value());
  memory.touch();
  return Ring(memory.bytes());
}

bool MemoryCables::receive(FrameSink& sink) {
  bool more = false;
  for (PortId port = 0; port < in_.size(); ++port) {
    const auto hand_over = [&](Bytes message) {
      const auto arrival = take_value<TrueTime>(message);
      sink.arrive(port, message, arrival);
    };
    more |= in_[port].read(hand_over, batch_bytes(in_[port]));
  }
  return more;
}

}  // namespace corvane::rig
