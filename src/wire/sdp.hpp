// The session description of one RTP stream (RFC 8866), as AES67 and ST 2110 use it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.hpp"
#include "wire/datagram.hpp"

namespace corvane::wire {

inline constexpr std::size_t kLongestSdp = 16 * 1024;

/// For messages about a stream that no route can play.
inline constexpr std::string_view kTakeInCommand = "`corvane stream add NAME --from DEVICE --sdp FILE`";

/// L16 or L24, at 48 kHz.
struct SdpAudio {
  std::uint8_t bits = 24;
  std::uint16_t channels = 1;
  std::optional<std::uint16_t> samples_per_packet;  ///< from a=ptime

  bool operator==(const SdpAudio&) const = default;
};

/// Progressive YCbCr 4:2:2 (RFC 4175).
struct SdpVideo {
  std::uint8_t bits = 10;
  std::uint16_t width = 0;
  std::uint16_t height = 0;
  std::uint32_t rate_numerator = 0;
  std::uint32_t rate_denominator = 1;

  bool operator==(const SdpVideo&) const = default;
};

/// a=ts-refclk:ptp (RFC 7273, 4.8).
struct SdpPtpClock {
  std::optional<std::uint64_t> grandmaster;  ///< else "traceable"
  std::uint8_t domain = 0;

  bool operator==(const SdpPtpClock&) const = default;
};

/// What the copies of a stream have in common.
struct SdpMedia {
  std::variant<SdpAudio, SdpVideo> format;
  std::uint8_t payload_type = 96;
  std::optional<SdpPtpClock> ptp;
  std::optional<std::uint32_t> clock_offset;  ///< a=mediaclk:direct: the timestamp at the clock's epoch

  bool operator==(const SdpMedia&) const = default;
};

/// One copy of the stream: an m= section, or one of that section's two sources.
struct SdpPath {
  Endpoint group;
  Ipv4 source;                                 ///< from a=source-filter. Zero for any
  std::string mid;                             ///< may be empty
  std::optional<std::uint8_t> payload_type{};  ///< if it is not SdpMedia's
  bool is_inactive = false;                    ///< a=inactive (RFC 8866, 6.7.4): the sender has turned this copy off

  bool operator==(const SdpPath&) const = default;
};

struct Sdp {
  std::string name;  ///< UTF-8 of 64 bytes at most, with no control characters
  Ipv4 origin;
  std::uint64_t session = 0;
  std::uint64_t version = 0;
  SdpMedia media;
  std::vector<SdpPath> paths;  ///< one, or the two of RFC 7104: in the order of a=group:DUP, or of the sources
  bool is_sent_twice = false;  ///< a lone path carries both copies (RFC 7104's temporal redundancy). It is not written
  std::vector<std::string> extensions{};  ///< the values of a=extmap (RFC 8285, 5)
  std::string information{};              ///< of each m= section: its i= line, if not empty. It is not read
  std::uint32_t plant = 0;  ///< a=x-corvane-plant: the number in the keys of the sender's plant. Zero if there is none

  bool operator==(const Sdp&) const = default;
};

/// Only one device can receive a unicast stream, so no route can have it.
enum class Unicast : std::uint8_t { refused, allowed };

/// Safe on any text. The error names the line, and quotes nothing but plain characters.
Result<Sdp> parse_sdp(std::string_view text, Unicast unicast = Unicast::refused);

std::string write_sdp(const Sdp& sdp);

/// An o= line (RFC 8866, 5.2).
struct SdpOrigin {
  std::string session;  ///< all its words but the version, which together identify the session
  bool has_id = false;  ///< false if the session id is 0, as ffmpeg's always is
  std::uint64_t version = 0;
};

/// The first o= line of any text, such as a SAP deletion or an SDP that cannot be played.
std::optional<SdpOrigin> parse_origin(std::string_view text);

std::string write_origin(const Sdp& sdp);

}  // namespace corvane::wire
