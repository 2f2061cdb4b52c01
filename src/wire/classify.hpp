// A glance at a frame, with no checksum verified: enough for a queue or a cable to tell what it carries.
#pragma once

#include <optional>

#include "wire/frame.hpp"
#include "wire/ptp.hpp"

namespace corvane::wire {

/// PTP and control are known by their ports, since a mark alone is ambiguous: AES67 gives 46 to the clock, and much
/// installed gear gives it to audio. The rest go by the show's marks, or else by the default mark at or below theirs.
constexpr Traffic traffic_of(std::uint8_t dscp, std::uint16_t udp_port, const Marks& marks = kDefaultMarks) {
  if (udp_port == ptp::kEventPort || udp_port == ptp::kGeneralPort || udp_port == ptp::kVoteGroup.port)
    return Traffic::timing;
  if (udp_port == kControlPort) return Traffic::control;
  if (dscp == marks.audio) return Traffic::audio;
  if (dscp == marks.video) return Traffic::video;
  if (dscp >= kDefaultMarks.control && dscp < kDefaultMarks.timing) return Traffic::control;
  if (dscp >= kDefaultMarks.audio) return Traffic::audio;
  return dscp >= kDefaultMarks.video ? Traffic::video : Traffic::other;
}

constexpr Traffic classify(Bytes frame, const Marks& marks = kDefaultMarks) {
  constexpr std::size_t kProtocolAt = 23;
  constexpr std::uint8_t kIgmp = 2;
  constexpr std::uint8_t kUdp = 17;
  if (frame.size() < kUdpFrameOverhead) return Traffic::other;
  const auto ether_type = load_be<std::uint16_t>(&frame[12]);
  if (ether_type != kEtherTypeIpv4) return ether_type == kEtherTypeArp ? Traffic::control : Traffic::other;
  if (frame[kProtocolAt] == kIgmp) return Traffic::control;
  const bool has_port = frame[14] == 0x45 && frame[kProtocolAt] == kUdp;
  return traffic_of(frame[15] >> 2, has_port ? load_be<std::uint16_t>(&frame[36]) : 0, marks);
}

/// Of a frame that is known to be laid out as build_udp_frame() does it.
constexpr Datagram datagram_in(Bytes frame) {
  return {{{load_be<std::uint32_t>(&frame[26])}, load_be<std::uint16_t>(&frame[34])},
          {{load_be<std::uint32_t>(&frame[30])}, load_be<std::uint16_t>(&frame[36])},
          static_cast<std::uint8_t>(frame[15] >> 2),
          frame.subspan(kUdpFrameOverhead)};
}

/// The datagram in a frame, if that is how it is laid out.
constexpr std::optional<Datagram> peek_udp(Bytes frame) {
  if (frame.size() < kUdpFrameOverhead || load_be<std::uint16_t>(&frame[12]) != kEtherTypeIpv4) return {};
  if (frame[14] != 0x45 || frame[23] != 17) return {};
  return datagram_in(frame);
}

/// Of a sound IP frame.
constexpr bool is_first_fragment(Bytes frame) { return (load_be<std::uint16_t>(&frame[20]) & 0x3fff) == 0x2000; }

/// Whether a frame of control traffic has video's mark, as a device's handover does, and so waits behind audio.
constexpr bool is_bulk(Bytes control_frame, const Marks& marks) {
  const std::optional<Datagram> datagram = peek_udp(control_frame);
  return datagram && datagram->dscp != marks.control && traffic_of(datagram->dscp, 0, marks) == Traffic::video;
}

/// What parse_frame() gives for a frame that is_plain_udp().
constexpr Frame open_plain_udp(Bytes frame) {
  return {
      {load_be<std::uint64_t, 6>(&frame[0])}, {load_be<std::uint64_t, 6>(&frame[6])}, Content::udp, datagram_in(frame)};
}

}  // namespace corvane::wire
