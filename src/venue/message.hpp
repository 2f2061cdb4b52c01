// What the two ends of a network test say to each other. A responder answers each message with at most one.
#pragma once

#include <array>
#include <optional>

#include "base/byte_cursor.hpp"
#include "base/ids.hpp"
#include "wire/datagram.hpp"

namespace corvane::venue {

/// Test groups are in 239.77.0.0/16, where no show has any, and share no Ethernet address with a show's.
constexpr wire::Ipv4 test_group(std::uint16_t number) { return {wire::Ipv4::of(239, 77, 0, 0).bits | number}; }

/// The clock identity of a test's PTP messages is this, with the test's session in the low half.
inline constexpr std::uint64_t kTestClock = 0x024356fe'00000000;

struct Message {
  enum class Kind : std::uint8_t {
    hello,  ///< is answered by `here`
    here,
    probe,  ///< is answered by `heard`
    heard,
    heard_ptp,   ///< the answer to a test's Sync or Follow_Up
    send_probe,  ///< is answered by a probe to `to`, or to the tester's own address if that is no group
    join,        ///< has the responder join the group `to` in place of the last
    send_sync,   ///< is answered by a Sync in the domain `group`
    send_follow_up
  };

  Kind kind = Kind::hello;
  std::uint32_t session = 0;   ///< the tester's
  std::uint32_t tag = 0;       ///< an answer repeats it
  std::uint16_t group = 0;     ///< of `heard_ptp`, the UDP port that it was heard on
  std::uint8_t dscp = 0;       ///< of a probe, as it was sent; of `heard`, as the probe arrived
  std::uint8_t corrected = 0;  ///< of `heard_ptp`: its correctionField had been changed
  Leg sent_on = Leg::red;      ///< as the sender of this message names its interfaces
  wire::Endpoint to{};

  static constexpr std::uint32_t kMagic = 0x43564e33;  // "CVN3"
  static constexpr std::size_t kSize = 24;

  /// The rest of `room` stays as it is, as padding.
  void write(MutableBytes room) const {
    ByteWriter{room}(kMagic, kind, session, tag, group, dscp, corrected, static_cast<std::uint8_t>(sent_on),
                     to.address.bits, to.port);
  }

  std::array<std::uint8_t, kSize> bytes() const {
    std::array<std::uint8_t, kSize> room{};
    write(room);
    return room;
  }

  static std::optional<Message> parse(Bytes payload) {
    ByteReader in(payload);
    std::uint32_t magic = 0;
    std::uint8_t leg = 0;
    Message it;
    in(magic, it.kind, it.session, it.tag, it.group, it.dscp, it.corrected, leg, it.to.address.bits, it.to.port);
    if (!in.ok() || magic != kMagic || it.kind > Kind::send_follow_up || it.dscp > 63 || leg > 1) return std::nullopt;
    it.sent_on = static_cast<Leg>(leg);
    return it;
  }
};

}  // namespace corvane::venue
