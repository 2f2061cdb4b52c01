#include "worlds/rig/memory_cables.hpp"

namespace corvane::rig {
namespace {

constexpr std::size_t kMostBytesFromAPort = 256 * 1024;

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
    more |= in_[port].read(hand_over, kMostBytesFromAPort);
  }
  return more;
}

}  // namespace corvane::rig
