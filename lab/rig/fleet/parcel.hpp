// Packs the frames for one other machine into parcels. A frame that several cables carry is packed once.
//
//   parcel:  contents (1)  entry...
//   entry:   length (2)  copies (1)  arrival (8)  frame  copy...
//   copy:    link (3)  arrival, less the entry's (4)
#pragma once

#include <functional>
#include <vector>

#include "base/ids.hpp"
#include "evidence/true_time.hpp"
#include "trunk/tunnel.hpp"

namespace corvane::fleet {

/// The first byte of a parcel.
enum class Contents : std::uint8_t { frames, minutes };

/// Nothing here allocates after it is made.
class Packer {
 public:
  Packer(std::size_t parcel_bytes, trunk::Post ship);

  void add(LinkId link, Bytes frame, TrueTime arrival);

  /// Ships all that has been added.
  void flush();

 private:
  static constexpr std::uint32_t kNone = ~0U;

  struct Entry {
    Bytes frame;
    TrueTime arrival;
    std::size_t slot = 0;
    std::uint8_t copies = 0;
    std::uint32_t last_copy = kNone;
  };
  struct Copy {
    LinkId link;
    std::int32_t later;
    std::uint32_t previous;
  };

  std::size_t size_of(const Entry& entry) const;

  trunk::Post ship_;
  std::vector<std::uint8_t> parcel_;
  std::vector<std::uint8_t> frames_;
  std::size_t used_ = 0;
  std::vector<Entry> entries_;
  std::vector<Copy> copies_;
  std::vector<std::uint32_t> by_hash_;  ///< entries. A collision only means that a frame is packed twice
};

/// Calls `each` for every copy. It stops at an entry that makes no sense.
void unpack(Bytes parcel, const std::function<void(LinkId, Bytes frame, TrueTime arrival)>& each);

}  // namespace corvane::fleet
