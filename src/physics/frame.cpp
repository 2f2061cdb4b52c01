#include "physics/frame.hpp"

#include <algorithm>
#include <cstring>

#include "base/assert.hpp"
#include "wire/classify.hpp"

namespace corvane::physics {

FramePool::FramePool(std::size_t reserve, bool crosses_threads) : crosses_threads_(crosses_threads) {
  grow(std::max<std::size_t>(reserve, 4));
}

Frame FramePool::copy(Bytes bytes) {
  CORVANE_ASSERT(bytes.size() <= wire::kMaxFrameSize);
  FrameBuffer& buffer = take();
  buffer.holders.store(1, std::memory_order_relaxed);
  buffer.size = static_cast<std::uint16_t>(bytes.size());
  buffer.traffic = wire::classify(bytes);
  std::memcpy(buffer.bytes.data(), bytes.data(), bytes.size());
  return Frame(&buffer);
}

// Frames are mostly let go in the order in which they were made, so the next buffer round the ring is nearly always
// free. A lap that found under a quarter free would make every search long, so it grows the ring.
FrameBuffer& FramePool::take() {
  // Starting again whenever that is possible keeps to the few buffers that are in the cache.
  if (ring_[0]->holders.load(std::memory_order_relaxed) == 0) next_ = found_held_ = 0;
  for (;;) {
    if (next_ == ring_.size()) {
      if (std::exchange(found_held_, 0) * 4 > ring_.size() * 3) {
        grow(ring_.size());
      } else {
        next_ = 0;
      }
    }
    FrameBuffer& buffer = *ring_[next_++];
    if (buffer.holders.load(std::memory_order_acquire) == 0) return buffer;
    ++found_held_;
  }
}

void FramePool::grow(std::size_t buffers) {
  FrameBuffer* block = blocks_.emplace_back(std::make_unique<FrameBuffer[]>(buffers)).get();
  for (FrameBuffer& buffer : std::span(block, buffers)) {
    buffer.crosses_threads = crosses_threads_;
    ring_.push_back(&buffer);
  }
}

}  // namespace corvane::physics
