#include "base/message_ring.hpp"

#include <algorithm>
#include <utility>

namespace corvane {

std::size_t MessageRing::footprint(std::size_t bytes) {
  return sizeof(Shared) + (bytes + alignof(Shared) - 1) / alignof(Shared) * alignof(Shared);
}

MessageRing::MessageRing(MutableBytes memory)
    : shared_(reinterpret_cast<Shared*>(memory.data())), space_(memory.subspan(sizeof(Shared))) {}

bool MessageRing::write(Bytes head, Bytes body) {
  const auto length = static_cast<Length>(head.size() + body.size());
  std::uint64_t written = shared_->written.load(std::memory_order_relaxed);
  const std::uint64_t read = shared_->read.load(std::memory_order_acquire);
  std::size_t offset = written % space_.size();
  if (read == written && offset != 0) {
    written += space_.size() - std::exchange(offset, 0);
    shared_->fresh_start.store(written, std::memory_order_relaxed);
  }
  const std::uint64_t oldest = std::max(read, shared_->fresh_start.load(std::memory_order_relaxed));
  const std::size_t skipped = offset + slot_bytes(length) > space_.size() ? space_.size() - offset : 0;
  const std::uint64_t end = written + skipped + slot_bytes(length);
  if (end - oldest > space_.size()) {
    count_lost();
    return false;
  }
  if (skipped != 0) {
    std::memcpy(&space_[offset], &kSkipToStart, sizeof(Length));
    offset = 0;
  }
  // The reader's core has these lines. The next message is likely to be as long, so they are asked for in good time.
  prefetch_to_write(&space_[offset], std::min(2 * slot_bytes(length) + kCacheLineBytes, space_.size() - offset));
  std::memcpy(&space_[offset], &length, sizeof length);
  copy_bytes(body, copy_bytes(head, space_.data() + offset + sizeof length));
  shared_->written.store(end, std::memory_order_release);
  return true;
}

void MessageRing::foresee_reading(Forecast& forecast, std::size_t bytes) const {
  forecast.will_read(&shared_->written);
  forecast.will_read(space_.data(), bytes);
  if (bytes > 0) forecast.will_write(&shared_->read);
}

void MessageRing::foresee_writing(Forecast& forecast, std::size_t bytes) const {
  forecast.will_read(&shared_->read);
  if (bytes > 0) forecast.will_write(&shared_->written);
  forecast.will_write(space_.data(), bytes);
}

void MessageRing::foresee_appending(Forecast& forecast, std::size_t bytes) const {
  const std::size_t offset = shared_->written.load(std::memory_order_relaxed) % space_.size();
  forecast.will_read(&shared_->read);
  forecast.will_write(&shared_->written);
  forecast.will_write(&space_[offset], std::min(bytes, space_.size() - offset));
}

std::uint64_t MessageRing::prefetch(std::uint64_t from, std::uint64_t until) const {
  if (from >= until) return from;
  for (std::size_t offset = from % space_.size(); from < until; from += alignof(Shared), offset += alignof(Shared)) {
    if (offset >= space_.size()) offset -= space_.size();
    __builtin_prefetch(&space_[offset]);
  }
  return from;
}

Bytes MessageRing::take(std::uint64_t& position) const {
  const std::size_t offset = position % space_.size();
  Bytes slot = space_.subspan(offset);
  const auto length = take_value<Length>(slot);
  if (length == kSkipToStart) return take(position += space_.size() - offset);
  position += slot_bytes(length);
  return slot.first(length);
}

}  // namespace corvane
