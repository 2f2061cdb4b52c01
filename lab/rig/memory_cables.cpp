#include "rig/memory_cables.hpp"

#include "wire/classify.hpp"

namespace corvane::rig {
namespace {

/// A backlog is taken a little at a time, or the node would grow its pool of frames, on fresh pages, to hold it all.
constexpr std::size_t kGulpBytes = 256 << 10;
constexpr std::size_t kSipBytes = 12 << 10;

/// A frame reference takes a buffer of the pool like any frame, so it counts as one of the usual length.
constexpr std::size_t kFrameRefWeight = 512;

/// Of a host's rings. Most of a switch's are idle in any one turn.
constexpr std::size_t kForeseenBytes = 512;

/// A shorter ring is emptied in a turn or two.
constexpr std::size_t kShortestRingWithALane = 1 << 20;
constexpr std::size_t kLaneBytes = 32 << 10;
constexpr std::size_t kPageBytes = 4096;

}  // namespace

MemoryCables::MemoryCables(const std::vector<RingPair>& ports) {
  for (const RingPair& port : ports) {
    out_.push_back(attach(port.out, port.out_size));
    const Lanes in = attach(port.in, port.in_size);
    in_.push_back({in, std::min(in.size.usual / 16, port.sips ? kSipBytes : kGulpBytes)});
  }
}

// The main ring comes first, because that is where the launcher looks for what was lost.
MemoryCables::Lanes MemoryCables::attach(int descriptor, RingSize size) {
  const SharedMemory& memory = memories_.emplace_back(SharedMemory::map(Descriptor(descriptor)).value());
  const MutableBytes bytes = memory.bytes();
  size.usual = std::min(size.usual, bytes.size());
  memory.touch(0, size.usual);
  if (size.usual < kShortestRingWithALane) return {Ring(bytes), std::nullopt, size};
  const std::size_t lane = Ring::footprint(kLaneBytes);
  const std::size_t main = bytes.size() - lane;
  memory.touch(main - main % kPageBytes, lane + main % kPageBytes);
  return {Ring(bytes.first(main)), Ring(bytes.last(lane)), size};
}

void MemoryCables::Lanes::write(const Waybill& waybill, Bytes frame) {
  if (main.backlog() <= size.usual) {
    reserve_until = TrueTime::never();
  } else if (reserve_until == TrueTime::never()) {
    reserve_until = waybill.arrival + size.longest_backlog;
  } else if (waybill.arrival > reserve_until) {
    return main.count_lost();
  }
  main.write(bytes_of(waybill), frame);
}

void MemoryCables::send(PortId port, Bytes frame, TrueTime arrival) {
  Lanes& lanes = out_[port];
  const Waybill waybill{arrival};
  const bool timing = lanes.timing && wire::classify(frame) == wire::Traffic::timing;
  if (!timing || !lanes.timing->write(bytes_of(waybill), frame)) lanes.write(waybill, frame);
}

void MemoryCables::foresee(Forecast& forecast, bool sends) const {
  const bool host = in_.size() <= kLegs.size();
  forecast.will_read(this, sizeof *this);
  forecast.will_read(in_.data());
  for (const Inlet& inlet : in_) {
    inlet.lanes.main.foresee_reading(forecast, host ? kForeseenBytes : 0);
    if (inlet.lanes.timing) inlet.lanes.timing->foresee_reading(forecast, 0);
  }
  if (!sends) return;
  for (const Lanes& lanes : out_) lanes.main.foresee_writing(forecast, host ? kForeseenBytes : 0);
}

bool MemoryCables::receive(FrameSink& sink) {
  bool more = false;
  for (PortId port = 0; port < in_.size(); ++port) {
    std::size_t taken = 0;
    const auto hand_over = [&](Bytes message) {
      const auto [arrival, ref] = take_value<Waybill>(message);
      taken += ref ? kFrameRefWeight : message.size();
      ref ? sink.arrive_by_ref(port, message, ref, arrival) : sink.arrive(port, message, arrival);
    };
    Lanes& lanes = in_[port].lanes;
    if (lanes.timing) lanes.timing->read(hand_over);
    const std::size_t batch = in_[port].batch_bytes;
    bool left = false;
    do {
      left = lanes.main.read(hand_over, std::min(batch, kSipBytes));
    } while (left && taken + kSipBytes <= batch);
    more |= left;
  }
  return more;
}

}  // namespace corvane::rig
