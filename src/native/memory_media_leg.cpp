#include "native/memory_media_leg.hpp"

#include "native/host_clock.hpp"
#include "wire/classify.hpp"

namespace corvane::native {
namespace {

std::optional<wire::Frame> open_frame(Bytes bytes) {
  return wire::is_plain_udp(bytes) ? wire::open_plain_udp(bytes) : wire::parse_frame(bytes);
}

}  // namespace

TrueTime MemoryMediaLeg::watch(std::vector<pollfd>& watched) {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr || links_.get().joins->list().empty()) return TrueTime::never();
  watched.push_back(link->media_bell().to_watch());
  link->media_bell().arm();
  has_armed_bell_ = true;
  return link->in().media.next_time();
}

Haul MemoryMediaLeg::collect(std::span<const pollfd> polled, Taker& taker) {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr) return {};
  if (std::exchange(has_armed_bell_, false)) {
    ports::Bell& bell = link->media_bell();
    bell.disarm();
    if (is_ready(polled, bell.to_watch())) bell.clear();
  }
  return read(link->in().media, taker);
}

Haul MemoryMediaLeg::collect_as_standby(Taker& taker) {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr) return {};
  ports::FrameReader& reader = link->second_media_reader();
  reader.skip_committed();
  reader.commit();  // so that a first lane which wakes up does not free what this one is reading
  return read(reader, taker);
}

std::optional<TrueTime> MemoryMediaLeg::oldest_left_by_first_lane() {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr) return TrueTime::never();
  ports::FrameReader& reader = link->second_media_reader();
  reader.let_go();
  reader.skip_committed();
  return reader.next_time();
}

Haul MemoryMediaLeg::read(ports::FrameReader& reader, Taker& taker) {
  if (reader.is_empty()) return {};
  const std::uint64_t overruns_before = reader.overruns();
  const TrueTime now = taker.begin_batch();
  std::array<wire::FrameBuffer, ArrivalBatch::kMost> buffers;
  std::size_t taken = 0;
  for (; taken < kRingBatch; ++taken) {
    const std::optional<ports::TimedFrame> arrival = reader.take(buffers[arrivals_.size()], now);
    if (!arrival) break;
    take_arrival(*arrival, taker);
  }
  arrivals_.flush(taker);
  reader.commit();
  counts().frames_in.add(taken);
  overruns_.add(reader.overruns() - overruns_before);
  return {taken, taken == kRingBatch};
}

void MemoryMediaLeg::take_arrival(const ports::TimedFrame& arrival, Taker& taker) {
  const Links& links = links_.get();
  const std::optional<wire::Frame> frame = open_frame(arrival.bytes);
  if (!frame || frame->content != wire::Content::udp || !links.joins->cover(frame->datagram, links.address))
    return count_discard(!frame);
  arrivals_.add(frame->datagram, arrival.at, taker);
}

void MemoryMediaLeg::send(const wire::Datagram& datagram, bool /*is_of_a_burst*/) {
  const Links& links = links_.get();
  if (!links.link || links.address == wire::Ipv4{} || !links.link->has_carrier()) return counts().no_carrier.add(1);
  wire::Datagram addressed = datagram;
  addressed.source.address = links.address;
  wire::FrameBuffer buffer;
  const Bytes frame = wire::build_udp_frame(buffer, addressed);
  if (!sent_at_) sent_at_ = machine_now();
  (is_standby_ ? links.link->out().standby_media : links.link->out().media).write(*sent_at_, frame);
  counts().frames_out.add(1);
  counts().bytes_out.add(frame.size());
}

void MemoryMediaLeg::flush() {
  const std::shared_ptr<ports::MemoryLink>& link = links_.get().link;
  if (std::exchange(sent_at_, std::nullopt) && link) link->media_bell().ring();
}

}  // namespace corvane::native
