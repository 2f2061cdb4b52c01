// Finds out whether a path carries datagrams of a trunk's MTU, by padded trials that the far end echoes (RFC 8899).
// ICMP is no help, since many paths drop that too.
#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <utility>

#include "base/time.hpp"
#include "trunk/channel.hpp"

namespace corvane::trunk {

class PathWidth {
 public:
  static constexpr std::array<std::size_t, 5> kUsualSizes{9000, 1500, 1400, 1280, kLeastMtu};

  /// Calls `send` with the size of each trial that is due, IP header included.
  template <class Send>
  void tend(std::size_t mtu, Duration round_trip, LocalTime now, const Send& send) {
    if (now < due_) return;
    due_ = now + kBetweenTrialsInDoubt + (awaits_echo_ ? 0ns : round_trip);
    send(mtu);
    if (!std::exchange(awaits_echo_, true)) return;
    for (const std::size_t size : kUsualSizes) {
      if (size < mtu) send(size);
    }
  }

  void hear_echo(std::size_t size, std::size_t mtu, LocalTime now) {
    if (size == mtu) {
      echoes_ = {};
      awaits_echo_ = false;
      due_ = now + kBetweenTrials;
    }
    for (std::size_t n = 0; n < kUsualSizes.size(); ++n) echoes_[n] += awaits_echo_ && size == kUsualSizes[n] ? 1 : 0;
  }

  /// The largest size that gets through, once a smaller one has done so for too long to be luck and the MTU never.
  std::optional<std::size_t> narrower() const {
    if (std::ranges::max(echoes_) < kEchoesOfProof) return std::nullopt;
    return kUsualSizes[std::ranges::find_if(echoes_, [](int count) { return count > 0; }) - echoes_.begin()];
  }

 private:
  static constexpr Duration kBetweenTrials = 1s;
  static constexpr Duration kBetweenTrialsInDoubt = 100ms;
  static constexpr int kEchoesOfProof = 16;

  LocalTime due_{std::numeric_limits<std::int64_t>::min()};
  bool awaits_echo_ = false;
  std::array<int, kUsualSizes.size()> echoes_{};
};

}  // namespace corvane::trunk
