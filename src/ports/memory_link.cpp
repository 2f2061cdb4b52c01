#include "ports/memory_link.hpp"

#include "base/assert.hpp"

namespace corvane::ports {
namespace {

constexpr std::size_t kRingsEachWay = 3;
constexpr std::size_t kMediaRing = 1;

/// The flags and every ring's positions, since a switch looks at hundreds of links and each page costs it a cold miss.
constexpr std::size_t kHeaderBytes = 4096;

}  // namespace

/// What one end writes. A turn changes only the first line, so it costs the other end one miss.
struct MemoryLink::Flags {
  alignas(64) std::array<std::atomic<FrameRing::Position>, kRingsEachWay> written;
  std::array<std::atomic<FrameRing::Position>, kRingsEachWay> read;
  std::atomic<FrameRing::Position> read_by_standby;
  std::atomic<TrueTime> alarm;

  alignas(64) std::atomic<std::uint32_t> is_disabled;
  Bell::Flag media_armed;
  Bell::Flag alarm_armed;
  std::atomic<FrameRing::Position> no_second_reader;
  std::atomic<Duration> latency;
  std::atomic<TrueTime> greeted;

  alignas(64) Bell::Flag control_armed;
};

std::size_t MemoryLink::footprint(std::size_t blocks) {
  return kHeaderBytes + 2 * kRingsEachWay * blocks * FrameRing::kBlockBytes;
}

MemoryLink::MemoryLink(End end, SharedMemory memory, std::size_t blocks, Descriptor control_socket,
                       Descriptor media_socket, Descriptor alarm_socket)
    : own_(end),
      peer_(end == End::jack ? End::plug : End::jack),
      memory_(std::move(memory)),
      blocks_(blocks),
      control_socket_(control_socket.number()),
      control_bell_(std::move(control_socket), flags_of(own_).control_armed, flags_of(peer_).control_armed),
      media_bell_(std::move(media_socket), flags_of(own_).media_armed, flags_of(peer_).media_armed),
      alarm_bell_(std::move(alarm_socket), flags_of(own_).alarm_armed, flags_of(peer_).alarm_armed),
      out_(rings<FrameWriter>(own_)),
      in_(rings<FrameReader>(peer_)),
      second_media_reader_(ring(peer_, kMediaRing), FrameReader::Place::second) {
  CORVANE_ASSERT(memory_.bytes().size() == footprint(blocks));
  if (end == End::jack) return;
  for (FrameReader* reader : {&in_.media, &second_media_reader_}) reader->keep_what_is_whole();
}

MemoryLink::Flags& MemoryLink::flags_of(End end) const {
  return reinterpret_cast<Flags*>(memory_.bytes().data())[static_cast<std::size_t>(end)];
}

FrameRing MemoryLink::ring(End writer, std::size_t which) const {
  static_assert(2 * sizeof(Flags) <= kHeaderBytes);
  Flags& reader = flags_of(writer == own_ ? peer_ : own_);
  const std::size_t number = static_cast<std::size_t>(writer) * kRingsEachWay + which;
  return {{&flags_of(writer).written.at(which), &reader.read.at(which),
           which == kMediaRing ? &reader.read_by_standby : &reader.no_second_reader},
          &memory_.bytes()[kHeaderBytes + number * FrameRing::kBlockBytes],
          blocks_,
          2 * kRingsEachWay};
}

template <class Side>
MemoryLink::Rings<Side> MemoryLink::rings(End writer) const {
  return {Side(ring(writer, 0)), Side(ring(writer, kMediaRing)), Side(ring(writer, kMediaRing + 1))};
}

void MemoryLink::set_alarm(TrueTime at) { flags_of(own_).alarm.store(at, std::memory_order_relaxed); }

TrueTime MemoryLink::alarm() const { return flags_of(own_).alarm.load(std::memory_order_relaxed); }

TrueTime MemoryLink::peers_alarm() const { return flags_of(peer_).alarm.load(std::memory_order_relaxed); }

void MemoryLink::set_latency(Duration latency) { flags_of(own_).latency.store(latency, std::memory_order_relaxed); }

Duration MemoryLink::peers_latency() const { return flags_of(peer_).latency.load(std::memory_order_relaxed); }

void MemoryLink::set_time_of_greeting(TrueTime at) { flags_of(End::jack).greeted.store(at, std::memory_order_relaxed); }

TrueTime MemoryLink::time_of_greeting() const { return flags_of(End::jack).greeted.load(std::memory_order_relaxed); }

bool MemoryLink::has_carrier() const {
  return is_enabled_ && flags_of(peer_).is_disabled.load(std::memory_order_relaxed) == 0;
}

void MemoryLink::set_enabled(bool enabled) {
  if (std::exchange(is_enabled_, enabled) == enabled) return;
  flags_of(own_).is_disabled.store(enabled ? 0 : 1, std::memory_order_relaxed);
  control_bell_.ring();
}

void MemoryLink::list_lines(LineList& to_receive, LineList& to_send) const {
  for (LineList* lines : {&to_receive, &to_send}) {
    lines->add(&own_, &is_enabled_);
    lines->add(&flags_of(peer_).written, &flags_of(peer_).latency);
  }
  for (const FrameReader* reader : {&in_.control, &in_.media, &in_.standby_media}) to_receive.add(reader);
  to_send.add(&out_.media, sizeof out_.media);
}

void MemoryLink::prefetch_to_send(std::size_t bytes) const { out_.media.prefetch(bytes); }

void MemoryLink::forecast(Forecast& forecast, std::size_t bytes_in, std::size_t bytes_out) const {
  forecast.will_read(&own_, &is_enabled_);
  forecast.will_write(&flags_of(own_).alarm);
  in_.media.forecast(forecast, bytes_in);
  if (bytes_out == 0) return;
  forecast.will_read(&flags_of(peer_).is_disabled);
  out_.media.forecast(forecast, bytes_out);
}

bool MemoryLink::has_hung_up() const {
  pollfd socket{.fd = control_socket_, .events = POLLRDHUP};
  return poll(&socket, 1, 0) > 0;
}

}  // namespace corvane::ports
