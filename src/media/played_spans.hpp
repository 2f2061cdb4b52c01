// The last few runs of packets that were played, for as long ago as they reach.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/shared.hpp"
#include "media/route.hpp"

namespace corvane::media {

/// One thread adds, and any may ask. Either may stall at any instruction. Safe in real time.
class PlayedSpans {
 public:
  void add(PacketNumber packet) {
    const auto [first, end] = decode(spans_[last_].get(), packet);
    if (packet >= first && packet < end) return;
    if (packet == end && end - first < kLongest) {
      spans_[last_].set(spans_[last_].get() + 1);
    } else {
      last_ = (last_ + 1) % spans_.size();
      spans_[last_].set(static_cast<std::uint64_t>(packet) << kLengthBits | 1);
    }
    end_.raise_to(packet + 1);
  }

  /// The first run of played packets from `first` on, cut to end by `end`. It is empty, at `end`, if there is none.
  std::pair<PacketNumber, PacketNumber> first_within(PacketNumber first, PacketNumber end) const {
    std::pair found{end, end};
    if (first >= end_.get()) return found;
    for (const Shared<std::uint64_t>& span : spans_) {
      const auto [from, until] = decode(span.get(), first);
      const std::pair cut{std::max(from, first), std::min(until, end)};
      if (cut.first < cut.second) found = std::min(found, cut);
    }
    return found;
  }

 private:
  static constexpr int kLengthBits = 24;
  static constexpr PacketNumber kLongest = (1 << kLengthBits) - 1;

  /// A span has the low 40 bits of its first packet, and then its length.
  static std::pair<PacketNumber, PacketNumber> decode(std::uint64_t span, PacketNumber near) {
    const std::uint64_t length = span & kLongest;
    const auto ahead = static_cast<std::int64_t>(span - length - (static_cast<std::uint64_t>(near) << kLengthBits));
    const PacketNumber first = near + (ahead >> kLengthBits);
    return {first, first + static_cast<PacketNumber>(length)};
  }

  struct Span : Shared<std::uint64_t> {
    Span() : Shared(0) {}
  };

  std::array<Span, 32> spans_;
  Shared<PacketNumber> end_{0};
  std::size_t last_ = 0;
};

}  // namespace corvane::media
