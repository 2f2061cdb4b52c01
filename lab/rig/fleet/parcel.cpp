#include "rig/fleet/parcel.hpp"

#include <xxhash.h>

#include "base/byte_cursor.hpp"
#include "wire/ethernet.hpp"

namespace corvane::fleet {
namespace {

constexpr std::size_t kEntryHeaderBytes = 11;
constexpr std::size_t kCopyBytes = 7;

constexpr std::size_t kFrameBytes = 512 << 10;
constexpr std::size_t kMostCopies = 16 << 10;
constexpr std::size_t kHashSlots = 16 << 10;

}  // namespace

Packer::Packer(std::size_t parcel_bytes, trunk::Post ship)
    : ship_(std::move(ship)),
      parcel_(parcel_bytes),
      frames_(kFrameBytes),
      entries_(kMostCopies),
      copies_(kMostCopies),
      by_hash_(kHashSlots, kNone) {
  entries_.clear();
  copies_.clear();
}

void Packer::add(LinkId link, Bytes frame, TrueTime arrival) {
  if (used_ + frame.size() > frames_.size() || copies_.size() == kMostCopies) flush();
  const std::size_t slot = XXH3_64bits(frame.data(), frame.size()) % by_hash_.size();
  const auto shares = [&](const Entry& entry) {
    return entry.copies < 255 && abs(arrival - entry.arrival) < 2s && std::ranges::equal(entry.frame, frame);
  };
  if (by_hash_[slot] == kNone || !shares(entries_[by_hash_[slot]])) {
    by_hash_[slot] = static_cast<std::uint32_t>(entries_.size());
    copy_bytes(frame, &frames_[used_]);
    entries_.push_back({Bytes(frames_).subspan(used_, frame.size()), arrival, slot});
    used_ += frame.size();
  }
  Entry& entry = entries_[by_hash_[slot]];
  copies_.push_back({link, static_cast<std::int32_t>((arrival - entry.arrival).count()), entry.last_copy});
  entry.last_copy = static_cast<std::uint32_t>(copies_.size() - 1);
  ++entry.copies;
}

std::size_t Packer::size_of(const Entry& entry) const {
  return kEntryHeaderBytes + entry.frame.size() + entry.copies * kCopyBytes;
}

void Packer::flush() {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    ByteWriter out(parcel_);
    out(Contents::frames);
    for (; entry != entries_.end() && out.written().size() + size_of(*entry) <= parcel_.size(); ++entry) {
      out(static_cast<std::uint16_t>(entry->frame.size()), entry->copies, entry->arrival);
      copy_bytes(entry->frame, out.take(entry->frame.size()).data());
      for (std::uint32_t copy = entry->last_copy; copy != kNone; copy = copies_[copy].previous) {
        out.sized<3>(copies_[copy].link);
        out(copies_[copy].later);
      }
      by_hash_[entry->slot] = kNone;
    }
    ship_(out.written());
  }
  entries_.clear();
  copies_.clear();
  used_ = 0;
}

void unpack(Bytes parcel, const std::function<void(LinkId, Bytes, TrueTime)>& each) {
  for (ByteReader in(parcel.subspan(1)); !in.rest().empty();) {
    std::uint16_t length = 0;
    std::uint8_t copies = 0;
    TrueTime arrival;
    in(length, copies, arrival);
    const Bytes frame = in.take(length);
    if (length == 0 || length > wire::kMaxFrameSize || arrival < TrueTime{} || arrival >= TrueTime::never()) return;
    for (; copies > 0; --copies) {
      LinkId link = 0;
      std::int32_t later = 0;
      in.sized<3>(link);
      in(later);
      if (!in.ok()) return;
      each(link, frame, arrival + Duration{later});
    }
  }
}

}  // namespace corvane::fleet
