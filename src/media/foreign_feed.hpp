// A feed from another clock, which one device resamples and sends on as one of the show's streams.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.hpp"
#include "base/result.hpp"
#include "base/time.hpp"
#include "media/stream.hpp"

namespace corvane::media {

inline constexpr Duration kShortestFeedBuffer = 2ms;
inline constexpr Duration kLongestFeedBuffer = 1s;

/// What a feed's SDP says.
struct FeedSource {
  Stream stream;                   ///< a flow's group may be a unicast address of the device
  bool tells_renumbering = false;  ///< its sender is a device of another show

  std::uint16_t channels() const { return std::get<AudioFormat>(stream.format).channels; }
  bool is_unicast(Leg leg) const { return !stream.flows[leg].group.address.is_multicast(); }
  bool names_its_sender() const {
    return stream.flows.red.source != wire::Ipv4{} || stream.flows.blue.source != wire::Ipv4{};
  }

  /// Where it is sent to, such as "239.69.0.3:5004 and 239.2.69.3:5004".
  std::string destinations() const;

  bool operator==(const FeedSource&) const = default;
};

/// Those that are not zero, red's first, with `between` them.
std::string addresses_text(PerLeg<wire::Ipv4> addresses, std::string_view between);

/// As the show has it.
struct ForeignFeed {
  std::string sdp;  ///< as feed_sdp() writes it
  /// From the arrival of a quick packet to the stamp of its samples. If none is given, the sender's jitter decides.
  std::optional<Duration> buffer{};
  PerLeg<wire::Ipv4> senders{};  ///< the addresses that it must come from, where the crew has said

  /// For one that has been checked, as each is in a show that has been loaded.
  FeedSource source() const;

  /// `senders`, or else what the SDP says.
  PerLeg<wire::Ipv4> named_sender() const;

  bool operator==(const ForeignFeed&) const = default;
};

/// Leaves out all that does not say how to receive the feed, such as the version and the grandmaster. It fails unless
/// the feed can be taken in.
Result<std::string> feed_sdp(std::string_view text);

Result<FeedSource> feed_source(std::string_view sdp);

/// Whether `own` is audio with the feed's channels.
bool can_carry(const Stream& own, const ForeignFeed& feed);

enum class FeedState : std::uint8_t {
  absent,
  wrong_format,  ///< packets come, and are not as the SDP says
  timing,        ///< its sample rate is being measured
  wrong_rate,
  playing,
  other_sender,   ///< it comes only from a sender that it is not bound to
  two_senders,    ///< and nothing says which is the right one
  repeated,       ///< only packets come that have come before
  other_address,  ///< it is sent by unicast to an address that the device does not have
  port_in_use,    ///< another program has its unicast port
};

constexpr std::string_view name(FeedState state) {
  constexpr std::string_view kNames[] = {"absent",       "wrong-format", "timing",   "wrong-rate",    "playing",
                                         "other-sender", "two-senders",  "repeated", "other-address", "port-in-use"};
  return kNames[static_cast<int>(state)];
}

struct FeedStatus {
  Uid stream = 0;  ///< that the feed is sent on as
  FeedState state = FeedState::absent;
  Duration drift{};                   ///< how much its clock loses in each second
  Duration buffer{};                  ///< in use. Zero unless it is playing
  PerLeg<bool> is_whole{};            ///< of late, that leg has brought at least 99% of it within the buffer
  bool has_rival = false;             ///< another sender's packets have been refused for some seconds, and still are
  PerLeg<wire::Ipv4> senders{};       ///< that it is bound to
  PerLeg<wire::Ipv4> other{};         ///< of a sender whose packets are being refused
  PerLeg<wire::Ipv4> second_other{};  ///< of one more
  bool is_disputed = false;           ///< nothing plays until the show names its sender
};

}  // namespace corvane::media
