#include "worlds/rig/ring.hpp"

#include <algorithm>

namespace corvane::rig {

std::size_t Ring::footprint(std::size_t bytes) {
  return sizeof(Shared) + (bytes + alignof(Shared) - 1) / alignof(Shared) * alignof(Shared);
}

Ring::Ring(MutableBytes memory)
    : shared_(reinterpret_cast<Shared*>(memory.data())), space_(memory.subspan(sizeof(Shared))) {}

bool Ring::write(Bytes head, Bytes body) {
  const auto length = static_cast<Length>(head.size() + body.size());
  const std::uint64_t written = shared_->written.load(std::memory_order_relaxed);
  std::size_t offset = written % space_.size();
  const std::size_t skipped = offset + slot_bytes(length) > space_.size() ? space_.size() - offset : 0;
  const std::uint64_t end = written + skipped + slot_bytes(length);
  if (end - shared_->read.load(std::memory_order_acquire) > space_.size()) {
    shared_->lost.fetch_add(1, std::memory_order_release);
    return false;
  }
  if (skipped != 0) {
    std::memcpy(&space_[offset], &kSkipToStart, sizeof(Length));
    offset = 0;
  }
  std::memcpy(&space_[offset], &length, sizeof length);
  copy_bytes(body, copy_bytes(head, space_.data() + offset + sizeof length));
  shared_->written.store(end, std::memory_order_release);
  return true;
}

Bytes Ring::take(std::uint64_t& position) const {
  const std::size_t offset = position % space_.size();
  Bytes slot = space_.subspan(offset);
  const auto length = take_value<Length>(slot);
  if (length == kSkipToStart) return take(position += space_.size() - offset);
  position += slot_bytes(length);
  return slot.first(length);
}

}  // namespace corvane::rig
