#include "rig/frame_store.hpp"

#include <algorithm>
#include <cstring>

#include "base/prefetch.hpp"

namespace corvane::rig {

using fabric::FrameRef;
using fabric::kOutlineBytes;

FrameStore::FrameStore(MutableBytes memory, Bays own, Duration keep)
    : space_(memory.first(memory.size() / footprint(1) * kBayBytes)),
      labels_(reinterpret_cast<Label*>(memory.data() + space_.size()), space_.size() / kBayBytes),
      own_(own),
      keep_(keep) {
  // It goes on from where its last life stopped.
  const std::span<Label> mine = labels_.subspan(own.first, own.count);
  bay_ = own.first + static_cast<std::uint32_t>(std::ranges::max_element(mine, {}, &Label::kept_until) - mine.begin());
}

FrameRef FrameStore::leave(Bytes frame, TrueTime now) {
  const Bytes body = frame.subspan(kOutlineBytes);
  if (used_ + body.size() > kBayBytes && !open_next_bay(now)) return {};
  const std::size_t at = bay_ * kBayBytes + used_;
  prefetch_to_append(space_.subspan(bay_ * kBayBytes, kBayBytes), used_, body.size());
  std::memcpy(&space_[at], body.data(), body.size());
  used_ += (body.size() + kLineBytes - 1) / kLineBytes * kLineBytes;
  labels_[bay_].kept_until = now + keep_;
  return {static_cast<std::uint32_t>(at / kLineBytes), labels_[bay_].serial.load(std::memory_order_relaxed)};
}

bool FrameStore::open_next_bay(TrueTime now) {
  if (own_.count == 0) return false;
  const std::uint32_t next = own_.first + (bay_ - own_.first + 1) % own_.count;
  if (labels_[next].kept_until > now) return false;
  labels_[next].serial.fetch_add(1);  // before any byte of the bay changes
  std::atomic_thread_fence(std::memory_order_release);
  bay_ = next;
  used_ = 0;
  return true;
}

void FrameStore::prefetch(FrameRef ref, std::size_t size) const {
  const std::uint8_t* body = &space_[ref.place * kLineBytes];
  for (std::size_t at = 0; at < size - kOutlineBytes; at += kLineBytes) __builtin_prefetch(body + at, 0, 2);
}

bool FrameStore::redeem(FrameRef ref, MutableBytes frame) const {
  const std::size_t at = ref.place * kLineBytes;
  std::memcpy(&frame[kOutlineBytes], &space_[at], frame.size() - kOutlineBytes);
  std::atomic_thread_fence(std::memory_order_acquire);
  return labels_[at / kBayBytes].serial.load(std::memory_order_relaxed) == ref.serial;
}

}  // namespace corvane::rig
