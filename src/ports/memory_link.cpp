#include "ports/memory_link.hpp"

#include "base/assert.hpp"

namespace corvane::ports {
namespace {

constexpr std::size_t kRingsEachWay = 3;
constexpr std::size_t kMediaRing = 1;

/// The flags and every ring's positions, since a switch looks at hundreds of links and each page costs it a cold miss.
constexpr std::size_t kHeaderBytes = 4096;

}  // namespace

struct MemoryLink::Flags {
  alignas(64) std::atomic<std::uint32_t> is_disabled;
  alignas(64) Bell::Flag control_armed;
  alignas(64) Bell::Flag media_armed;
};

std::size_t MemoryLink::footprint(std::size_t blocks) {
  return kHeaderBytes + 2 * kRingsEachWay * blocks * FrameRing::kBlockBytes;
}

MemoryLink::MemoryLink(End end, SharedMemory memory, std::size_t blocks, Descriptor control_socket,
                       Descriptor media_socket)
    : own_(end),
      peer_(end == End::jack ? End::plug : End::jack),
      memory_(std::move(memory)),
      blocks_(blocks),
      control_socket_(control_socket.number()),
      control_bell_(std::move(control_socket), flags_of(own_).control_armed, flags_of(peer_).control_armed),
      media_bell_(std::move(media_socket), flags_of(own_).media_armed, flags_of(peer_).media_armed),
      out_(rings<FrameWriter>(own_)),
      in_(rings<FrameReader>(peer_)),
      second_media_reader_(ring(peer_, kMediaRing), FrameReader::Place::second) {
  CORVANE_ASSERT(memory_.bytes().size() == footprint(blocks));
}

MemoryLink::Flags& MemoryLink::flags_of(End end) const {
  return reinterpret_cast<Flags*>(memory_.bytes().data())[static_cast<std::size_t>(end)];
}

FrameRing MemoryLink::ring(End writer, std::size_t which) const {
  constexpr std::size_t kPositions = FrameRing::footprint(0);
  static_assert(2 * (sizeof(Flags) + kRingsEachWay * kPositions) <= kHeaderBytes);
  const std::size_t each = blocks_ * FrameRing::kBlockBytes;
  const std::size_t number = static_cast<std::size_t>(writer) * kRingsEachWay + which;
  return {memory_.bytes().subspan(2 * sizeof(Flags) + number * kPositions, kPositions),
          memory_.bytes().subspan(kHeaderBytes + number * each, each)};
}

template <class Side>
MemoryLink::Rings<Side> MemoryLink::rings(End writer) const {
  return {Side(ring(writer, 0)), Side(ring(writer, kMediaRing)), Side(ring(writer, kMediaRing + 1))};
}

bool MemoryLink::has_carrier() const {
  return is_enabled_ && flags_of(peer_).is_disabled.load(std::memory_order_relaxed) == 0;
}

void MemoryLink::set_enabled(bool enabled) {
  if (std::exchange(is_enabled_, enabled) == enabled) return;
  flags_of(own_).is_disabled.store(enabled ? 0 : 1, std::memory_order_relaxed);
  control_bell_.ring();
}

bool MemoryLink::has_hung_up() const {
  pollfd socket{.fd = control_socket_, .events = POLLRDHUP};
  return poll(&socket, 1, 0) > 0;
}

}  // namespace corvane::ports
