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
  Stream stream;  ///< a flow's group may be a unicast address, which stands for whatever address the device has
  bool tells_renumbering = false;  ///< its sender is a device of another show

  std::uint16_t channels() const { return std::get<AudioFormat>(stream.format).channels; }
  bool is_unicast(Leg leg) const { return !stream.flows[leg].group.address.is_multicast(); }

  /// Where it is sent to, such as "239.69.0.3:5004 and 239.2.69.3:5004".
  std::string destinations() const;

  bool operator==(const FeedSource&) const = default;
};

/// As the show has it.
struct ForeignFeed {
  std::string sdp;  ///< as feed_sdp() writes it
  /// From the arrival of a quick packet to the stamp of its samples. If none is given, the sender's jitter decides.
  std::optional<Duration> buffer{};

  /// For one that has been checked, as each is in a show that has been loaded.
  FeedSource source() const;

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
};

constexpr std::string_view name(FeedState state) {
  constexpr std::string_view kNames[] = {"absent", "wrong-format", "timing", "wrong-rate", "playing"};
  return kNames[static_cast<int>(state)];
}

struct FeedStatus {
  Uid stream = 0;  ///< that the feed is sent on as
  FeedState state = FeedState::absent;
  Duration drift{};         ///< how much its clock loses in each second
  Duration buffer{};        ///< in use. Zero unless it is playing
  PerLeg<bool> is_whole{};  ///< of late, that leg has brought at least 99% of it within the buffer
  bool has_rival = false;   ///< another sender's packets have been refused for some seconds, and still are
};

}  // namespace corvane::media
