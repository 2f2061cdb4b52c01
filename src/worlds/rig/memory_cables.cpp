#include "worlds/rig/memory_cables.hpp"

namespace corvane::rig {
namespace {

/// A backlog is taken a little at a time, or the node would grow its pool of frames, on fresh pages, to hold it all.
constexpr std::size_t kGulpBytes = 256 << 10;
constexpr std::size_t kSipBytes = 12 << 10;

/// A docket takes a buffer of the pool like any frame, so it counts as one of the usual length.
constexpr std::size_t kDocketWeight = 512;

/// Of a host's rings. Most of a switch's are idle in any one turn.
constexpr std::size_t kForeseenBytes = 512;

}  // namespace

MemoryCables::MemoryCables(const std::vector<RingPair>& ports) {
  for (const RingPair& port : ports) {
    out_.push_back(attach(port.out));
    const Ring in = attach(port.in);
    in_.push_back({in, std::min(in.capacity() / 16, port.sips ? kSipBytes : kGulpBytes)});
  }
}

Ring MemoryCables::attach(int descriptor) {
  const SharedMemory& memory = memories_.emplace_back(SharedMemory::map(Descriptor(descriptor)).value());
  memory.touch();
  return Ring(memory.bytes());
}

void MemoryCables::foresee(Forecast& forecast, bool sends) const {
  const bool host = in_.size() <= kLegs.size();
  forecast.will_read(this, sizeof *this);
  forecast.will_read(in_.data());
  for (const Inlet& inlet : in_) inlet.ring.foresee_reading(forecast, host ? kForeseenBytes : 0);
  if (!sends) return;
  for (const Ring& ring : out_) ring.foresee_writing(forecast, host ? kForeseenBytes : 0);
}

bool MemoryCables::receive(FrameSink& sink) {
  bool more = false;
  for (PortId port = 0; port < in_.size(); ++port) {
    std::size_t taken = 0;
    const auto hand_over = [&](Bytes message) {
      const auto [arrival, docket] = take_value<Waybill>(message);
      taken += docket ? kDocketWeight : message.size();
      docket ? sink.arrive_by_docket(port, message, docket, arrival) : sink.arrive(port, message, arrival);
    };
    const std::size_t batch = in_[port].batch_bytes;
    bool left = false;
    do {
      left = in_[port].ring.read(hand_over, std::min(batch, kSipBytes));
    } while (left && taken + kSipBytes <= batch);
    more |= left;
  }
  return more;
}

}  // namespace corvane::rig
