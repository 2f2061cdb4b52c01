// PTPv2 messages over UDP (IEEE 1588-2008 clauses 13 and 14, and annex D).
#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "base/byte_cursor.hpp"
#include "wire/datagram.hpp"

namespace corvane::wire::ptp {

inline constexpr Ipv4 kGroup = Ipv4::of(224, 0, 1, 129);
inline constexpr std::uint16_t kEventPort = 319;
inline constexpr std::uint16_t kGeneralPort = 320;

/// Ours, for what must cross other makers' boundary clocks. Switches flood the group, as it is link-local.
inline constexpr Endpoint kVoteGroup{Ipv4::of(224, 0, 0, 200), 5321};

enum class Type : std::uint8_t {
  sync = 0,
  delay_req = 1,
  follow_up = 8,
  delay_resp = 9,
  announce = 11,
  signaling = 12,
  management = 13,
};

enum class Action : std::uint8_t { get, set, response, command, acknowledge };

/// An event message is stamped as it leaves and as it arrives.
constexpr bool is_event(Type type) { return static_cast<std::uint8_t>(type) < 8; }

inline constexpr std::uint16_t kUnicast = 0x0400;
inline constexpr std::uint16_t kTwoStep = 0x0200;
inline constexpr std::uint8_t kPtpTimescale = 0x08;
inline constexpr std::uint8_t kUtcOffsetValid = 0x04;

struct PortIdentity {
  std::uint64_t clock = 0;
  std::uint16_t number = 0;  ///< from 1

  auto operator<=>(const PortIdentity&) const = default;
};

/// As a target, each half stands for all.
inline constexpr PortIdentity kEveryPort{~std::uint64_t{0}, 0xffff};

/// What an Announce says of its grandmaster, in the order in which 9.3.4 compares it. Lower is better.
struct Dataset {
  std::uint8_t priority1 = 255;
  std::uint8_t clock_class = 248;
  std::uint8_t accuracy = 0xfe;
  std::uint16_t variance = 0xffff;
  std::uint8_t priority2 = 255;
  std::uint64_t identity = 0;

  auto operator<=>(const Dataset&) const = default;
};

/// What an Announce says of its grandmaster's time. A boundary clock passes it on unchanged (Table 16).
struct TimeProperties {
  std::uint8_t flags = kPtpTimescale | kUtcOffsetValid;  ///< the second octet of the header's
  std::int16_t utc_offset = 37;
  std::uint8_t source = 0xa0;  ///< an internal oscillator
};

struct Message {
  Type type = Type::sync;
  std::uint8_t domain = 0;
  std::uint16_t flags = 0;
  std::int64_t correction = 0;  ///< in 2⁻¹⁶ ns
  PortIdentity source;
  std::uint16_t sequence = 0;
  std::int8_t log_interval = 0x7f;

  ShowTime timestamp;               ///< of all but Signaling and Management
  PortIdentity target;              ///< of Delay_Resp, Signaling and Management
  Dataset grandmaster;              ///< of Announce
  std::uint16_t steps_removed = 0;  ///< of Announce
  std::int16_t utc_offset = 37;     ///< of Announce
  std::uint8_t time_source = 0xa0;  ///< of Announce

  // Of Management.
  std::uint8_t starting_boundary_hops = 0;
  std::uint8_t boundary_hops = 0;
  Action action = Action::get;

  Bytes tlvs;  ///< for next_tlv()

  Duration corrected_by() const { return Duration{correction >> 16}; }
  TimeProperties time_properties() const { return {static_cast<std::uint8_t>(flags), utc_offset, time_source}; }
};

/// Empty when malformed. A type that is not listed above comes back with its header alone.
std::optional<Message> parse(Bytes payload);

/// Writes a message up to its TLVs. Append those, then call finish().
void begin(ByteWriter& out, const Message& message);
Bytes finish(ByteWriter& out);

enum class TlvType : std::uint16_t {
  management = 1,
  management_error_status = 2,
  organization_extension = 3,
  path_trace = 8
};

struct Tlv {
  TlvType type{};
  Bytes value;
};

/// Takes the first TLV off `tlvs`. Empty when there is no whole one.
std::optional<Tlv> next_tlv(Bytes& tlvs);

/// Appends a TLV whose value `fill` writes, padded to an even length.
template <class Fill>
void write_tlv(ByteWriter& out, TlvType type, Fill fill) {
  out(type);
  const MutableBytes length = out.take(2);
  const std::size_t start = out.written().size();
  fill();
  out.skip(out.written().size() % 2);
  store_be(length.data(), static_cast<std::uint16_t>(out.written().size() - start));
}

}  // namespace corvane::wire::ptp
