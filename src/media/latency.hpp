// The latency that a device plays at: what its settings say, unless its senders' packets show that they know better.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.hpp"
#include "media/sample_time.hpp"

namespace corvane::media {

inline constexpr Duration kLongestLatency = 2s;

/// The last live change of a latency. All zeros if there has been none.
struct LatencyChange {
  std::uint64_t version = 0;  ///< of the show that made it
  ShowTime from{};            ///< the first stamp with the new latency, a whole millisecond
  Duration before{};

  bool operator==(const LatencyChange&) const = default;
};

/// What a device plays at in place of the show's latency.
struct OwnLatency {
  std::optional<Duration> value{};
  LatencyChange change{};  ///< the last that gave, altered or took away `value`

  bool operator==(const OwnLatency&) const = default;
};

/// All zeros if it is empty.
struct LatencyRange {
  Duration shortest{};
  Duration longest{};

  LatencyRange with(Duration latency) const {
    return {longest == 0ns ? latency : std::min(shortest, latency), std::max(longest, latency)};
  }

  bool operator==(const LatencyRange&) const = default;
};

/// A latency, and on whose authority. A later version of the show outranks an earlier one.
struct LatencyClaim {
  static constexpr std::uint64_t kFromFile = 0;
  static constexpr std::uint64_t kNeverChanged = 1;  ///< the first version that a controller stores

  Duration latency{};
  std::uint64_t version = kFromFile;
  ShowTime from{};
  std::optional<Duration> before{};  ///< if it has ever been changed

  bool operator==(const LatencyClaim&) const = default;
};

class LatencyTracker {
 public:
  explicit LatencyTracker(Duration latency) : own_{latency} {}

  /// From settings of `show_version`, which is zero for a file.
  void configure(Duration latency, const LatencyChange& change, std::uint64_t show_version,
                 const OwnLatency& of_device = {});

  /// From a sender's packet. True if best() may have changed.
  bool hear(const LatencyClaim& theirs, LocalTime now);

  /// From a neighbour that went from these very settings to that claim. It lasts until the settings change.
  void take_from_successor(const LatencyClaim& theirs);
  bool is_behind(const LatencyClaim& theirs) const { return theirs.version > std::max(best().version, show_version_); }

  /// What the settings say of the show's latency. A device passes on only this, so a forged packet cannot spread.
  const LatencyClaim& own() const { return own_; }
  const LatencyClaim& best() const { return heard_ ? *heard_ : own_; }

  /// What the outputs play at in place of best(): the device's own latency, or its change back to the show's.
  std::optional<LatencyClaim> of_device() const;

  /// Whether the settings have missed a change that may have been of this device's own latency, which no sender tells.
  bool is_in_doubt() const;

  /// Whether a sender has overruled the settings.
  bool is_overruled() const { return samples_in(best().latency) != samples_in(own_.latency); }

 private:
  LatencyClaim own_;
  OwnLatency of_device_;
  std::uint64_t show_version_ = 0;
  std::optional<LatencyClaim> heard_;
  LocalTime heard_at_;
  bool is_from_successor_ = false;
};

}  // namespace corvane::media
