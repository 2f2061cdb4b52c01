#include "rig/node_channel.hpp"

#include <algorithm>

#include "rig/snapshot.hpp"

namespace corvane::rig {
namespace {

/// "corvane3". The digit changes with the layout of any memory that the launcher shares with a node.
constexpr std::uint64_t kMark = 0x3365'6e61'7672'6f63;
constexpr std::size_t kCueBytes = 32 * 1024;

}  // namespace

Result<NodeChannel> NodeChannel::create(const Briefing& briefing, std::size_t evidence_bytes,
                                        std::size_t evidence_reserve, std::size_t tap_bytes, std::size_t name_bytes) {
  const std::vector<std::uint8_t> snapshot = snapshot_of(briefing);
  std::size_t end = sizeof(Head);
  const auto next = [&end](std::size_t size) { return Region{std::exchange(end, end + size), size}; };
  const Region cues = next(Ring::footprint(kCueBytes));
  const Region taps = next(Ring::footprint(tap_bytes));
  const Region names = next(Ring::footprint(name_bytes));
  const Region briefed = next(snapshot.size());
  end += alignof(Head) - end % alignof(Head);
  const Region evidence = next(Ring::footprint(evidence_bytes + evidence_reserve));

  return SharedMemory::create(end).map([&](SharedMemory&& memory) {
    new (memory.bytes().data()) Head{kMark, cues, evidence, taps, names, briefed, evidence_reserve};
    std::ranges::copy(snapshot, &memory.bytes()[briefed.offset]);
    return NodeChannel(std::move(memory));
  });
}

Result<NodeChannel> NodeChannel::attach(Descriptor inherited) {
  return SharedMemory::map(std::move(inherited)).and_then([](SharedMemory&& memory) -> Result<NodeChannel> {
    NodeChannel channel(std::move(memory));
    if (channel.head().mark != kMark)
      return fail("the descriptor is not from a launcher with this build's shared memory");
    return channel;
  });
}

Result<Briefing> NodeChannel::briefing() const { return restore<Briefing>(region(head().briefing)); }

}  // namespace corvane::rig
