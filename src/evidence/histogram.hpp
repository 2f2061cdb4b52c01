// A distribution of durations in bounded memory, which may overstate a value by 1.6% and never understates one.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "evidence/records.hpp"

namespace corvane::evidence {

class Histogram {
 public:
  void add(Duration value, std::uint64_t count = 1) {
    const std::size_t index = bucket_of(value);
    if (index >= buckets_.size()) buckets_.resize(index + 1);
    buckets_[index].ready = std::max(buckets_[index].ready, value);
    buckets_[index].packets += count;
    total_ += count;
  }

  std::uint64_t total() const { return total_; }

  /// In rising order, each with the greatest value that fell in it. Some are empty.
  const std::vector<ReadyTally>& buckets() const { return buckets_; }

  /// A value that at least `share` of all lie at or below. At 1 it is exactly the greatest.
  Duration at(double share) const {
    std::uint64_t seen = 0;
    for (const ReadyTally& bucket : buckets_) {
      seen += bucket.packets;
      if (seen > 0 && static_cast<double>(seen) >= share * static_cast<double>(total_)) return bucket.ready;
    }
    return {};
  }

  void clear() {
    buckets_.clear();
    total_ = 0;
  }

  /// 64 to each octave, counted in units of about a microsecond.
  static std::size_t bucket_of(Duration value) {
    const auto units = static_cast<std::uint64_t>(std::max<std::int64_t>(value.count(), 0)) >> 10;
    const auto octave = static_cast<std::size_t>(std::bit_width(units >> 7));
    return octave * 64 + (units >> octave);
  }

 private:
  std::vector<ReadyTally> buckets_;
  std::uint64_t total_ = 0;
};

}  // namespace corvane::evidence
