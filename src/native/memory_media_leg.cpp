#include "native/memory_media_leg.hpp"

#include "native/host_clock.hpp"
#include "wire/classify.hpp"

namespace corvane::native {
namespace {

/// About what a ring adds to each frame.
constexpr std::size_t kRingOverhead = 24;

/// Of frames, each way. A longer run is found in time as it is read or written.
constexpr std::size_t kMostForecast = 4096;

/// What the engine uses of the stack, below the copies of its frames.
constexpr std::size_t kStackBelowCopies = 2048;

void silence(ports::Bell& bell, std::span<const pollfd> polled) {
  bell.disarm();
  if (is_ready(polled, bell.to_watch())) bell.clear();
}

}  // namespace

TrueTime MemoryMediaLeg::watch(std::vector<pollfd>& watched) {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr || links_.get().joins->is_empty()) return TrueTime::never();
  watched.push_back(link->media_bell().to_watch());
  link->media_bell().arm();
  has_armed_bell_ = true;
  return link->in().media.next_time();
}

Haul MemoryMediaLeg::collect(std::span<const pollfd> polled, Taker& taker) {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr) return {};
  if (std::exchange(has_armed_bell_, false)) silence(link->media_bell(), polled);
  return read(link->in().media, taker);
}

Haul MemoryMediaLeg::collect_as_standby(Taker& taker) {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr) return {};
  link->second_media_reader().skip_committed();
  return collect_all(taker);
}

Haul MemoryMediaLeg::collect_all(Taker& taker) {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr) return {};
  if (!is_standby_) return read(link->in().media, taker);
  ports::FrameReader& reader = link->second_media_reader();
  reader.commit();  // so that a first lane which wakes up does not free what this one is reading
  return read(reader, taker);
}

TrueTime MemoryMediaLeg::oldest_unread() {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr) return TrueTime::never();
  return (is_standby_ ? link->second_media_reader() : link->in().media).next_time();
}

bool MemoryMediaLeg::is_fuller_than(double part) {
  ports::MemoryLink* link = links_.get().link.get();
  return link != nullptr && (is_standby_ ? link->second_media_reader() : link->in().media).fill() > part;
}

std::optional<TrueTime> MemoryMediaLeg::oldest_left_by_first_lane() {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr) return TrueTime::never();
  ports::FrameReader& reader = link->second_media_reader();
  reader.let_go();
  reader.skip_committed();
  return reader.next_time();
}

void MemoryMediaLeg::set_alarm(TrueTime at) {
  if (ports::MemoryLink* link = links_.get().link.get()) link->set_alarm(at);
}

TrueTime MemoryMediaLeg::alarm() const {
  const ports::MemoryLink* link = links_.get().link.get();
  return link != nullptr ? link->alarm() : TrueTime::never();
}

void MemoryMediaLeg::watch_alarm(std::vector<pollfd>& watched) {
  ports::MemoryLink* link = links_.get().link.get();
  if (link == nullptr) return;
  link->second_media_reader().let_go();
  watched.push_back(link->alarm_bell().to_watch());
  link->alarm_bell().arm();
}

void MemoryMediaLeg::end_alarm_watch(std::span<const pollfd> polled) {
  if (ports::MemoryLink* link = links_.get().link.get()) silence(link->alarm_bell(), polled);
}

Haul MemoryMediaLeg::read(ports::FrameReader& reader, Taker& taker) {
  if (reader.is_empty()) return {};
  const std::uint64_t overruns_before = reader.overruns();
  const TrueTime now = taker.begin_batch();
  std::array<std::uint8_t, ArrivalBatch::kMost * wire::kMaxFrameSize> copies;  // side by side, to touch few pages
  stack_ = copies.data();
  std::size_t taken = 0;
  for (bool has_more = true; has_more;) {
    std::size_t used = 0;
    while (arrivals_.size() < ArrivalBatch::kMost) {
      const auto buffer = std::span(copies).subspan(used).first<wire::kMaxFrameSize>();
      const std::optional<ports::TimedFrame> arrival = taken < kRingBatch ? reader.take(buffer, now) : std::nullopt;
      has_more = arrival.has_value();
      if (!has_more) break;
      ++taken;
      bytes_in_ += arrival->bytes.size() + kRingOverhead;
      if (take_arrival(*arrival)) used += arrival->bytes.size();
    }
    copied_ = std::max(copied_, used);
    // The next batch comes from the switch's core while this one is checked and played.
    arrivals_.flush(taker, [&](std::size_t bytes) {
      if (has_more) reader.prefetch_further(bytes + wire::kUdpFrameOverhead + kRingOverhead);
    });
  }
  reader.commit();
  counts().frames_in.add(taken);
  overruns_.add(reader.overruns() - overruns_before);
  return {taken, taken == kRingBatch};
}

/// True if it has joined the batch.
inline bool MemoryMediaLeg::take_arrival(const ports::TimedFrame& arrival) {
  const auto take = [&](const wire::Datagram& datagram) __attribute__((always_inline)) {
    const Links& links = links_.get();
    const bool is_wanted = links.joins->cover(datagram, links.address);
    is_wanted ? arrivals_.add(datagram, arrival.at) : count_discard(false);
    return is_wanted;
  };
  if (wire::is_plain_udp(arrival.bytes)) [[likely]]
    return take(wire::datagram_in(arrival.bytes));
  const std::optional<wire::Frame> frame = wire::parse_frame(arrival.bytes);
  if (frame && frame->content == wire::Content::udp) return take(frame->datagram);
  count_discard(!frame);
  return false;
}

void MemoryMediaLeg::send(const wire::Datagram& datagram, bool /*is_of_a_burst*/) {
  const Links& links = links_.get();
  if (!links.link || links.address == wire::Ipv4{} || !links.link->has_carrier()) return counts().no_carrier.add(1);
  wire::Datagram addressed = datagram;
  addressed.source.address = links.address;
  std::array<std::uint8_t, wire::kUdpFrameOverhead> headers;
  wire::write_udp_headers(headers, addressed);
  const std::size_t size = headers.size() + datagram.payload.size();
  if (!sent_at_) sent_at_ = machine_now();
  (is_standby_ ? links.link->out().standby_media : links.link->out().media).write(*sent_at_, headers, datagram.payload);
  bytes_out_ += size + kRingOverhead;
  counts().frames_out.add(1);
  counts().bytes_out.add(size);
}

void MemoryMediaLeg::flush() {
  const std::shared_ptr<ports::MemoryLink>& link = links_.get().link;
  if (std::exchange(sent_at_, std::nullopt) && link) link->media_bell().ring();
}

void MemoryMediaLeg::forecast(Forecast& forecast) {
  const std::size_t bytes_in = std::min(std::exchange(bytes_in_, 0), kMostForecast);
  const std::size_t bytes_out = std::min(std::exchange(bytes_out_, 0), kMostForecast);
  const Links& links = links_.get();
  forecast.will_use(*this, bytes_in > 0 ? sizeof *this - sizeof arrivals_ / 2 : sizeof *this - sizeof arrivals_);
  if (!links.link) return;
  links.link->forecast(forecast, bytes_in, bytes_out);
  links.joins->forecast(forecast);
  const std::size_t copied = std::min(std::exchange(copied_, 0), kMostForecast);
  if (bytes_in == 0 || arrivals_.leg() != Leg::red) return;
  const auto deepest = reinterpret_cast<std::uintptr_t>(stack_) - kStackBelowCopies;
  forecast.will_read(std::bit_cast<const void*>(deepest), kStackBelowCopies + copied);
}

}  // namespace corvane::native
