#include "physics/frame.hpp"

#include <algorithm>
#include <cstring>

#include "base/assert.hpp"
#include "wire/classify.hpp"

namespace corvane::physics {

LateReleases::~LateReleases() {
  present_ = nullptr;
  for (const Owed& owed : owed_) owed.pay();
}

void LateReleases::release(FrameBuffer& buffer) {
  if (present_ == nullptr) return Owed{&buffer, 1}.pay();
  Owed& owed = present_->owed_[reinterpret_cast<std::uintptr_t>(&buffer) / alignof(FrameBuffer) % kPlaces];
  if (owed.buffer != &buffer) {
    std::exchange(owed, {&buffer}).pay();
    __builtin_prefetch(&buffer.holders, 1);
  }
  ++owed.shares;
}

Bytes Frame::fetch() const {
  using Body = FrameBuffer::Body;
  if (buffer_->body == Body::left_behind) {
    const bool found = buffer_->office->redeem(docket(), {buffer_->bytes.data(), size()});
    buffer_->body = found ? Body::here : Body::lost;
  }
  return buffer_->body == Body::here ? outline() : Bytes{};
}

FramePool::FramePool(std::size_t reserve, bool crosses_threads)
    : free_list_(crosses_threads ? nullptr : std::make_unique<FrameBuffer*>()) {
  grow(std::max<std::size_t>(reserve, 4));
}

Frame FramePool::copy(Bytes bytes) {
  CORVANE_ASSERT(bytes.size() <= wire::kMaxFrameSize);
  FrameBuffer& buffer = free_list_ ? take_latest() : search();
  buffer.holders.store(1, std::memory_order_relaxed);
  buffer.docket = {};
  buffer.body = FrameBuffer::Body::here;
  buffer.size = static_cast<std::uint16_t>(bytes.size());
  buffer.traffic = wire::classify(bytes);
  std::memcpy(buffer.bytes.data(), bytes.data(), bytes.size());
  buffer.plain_udp = wire::is_plain_udp(bytes);
  return Frame(&buffer);
}

Frame FramePool::copy_outline(Bytes outline, Docket docket, const DocketOffice& office) {
  constexpr std::size_t kIpLengthAt = wire::kEthernetHeaderSize + 2;
  FrameBuffer& buffer = take_latest();
  buffer.holders.store(1, std::memory_order_relaxed);
  buffer.docket = docket;
  buffer.office = &office;
  buffer.body = FrameBuffer::Body::left_behind;
  buffer.size = wire::kEthernetHeaderSize + load_be<std::uint16_t>(&outline[kIpLengthAt]);
  buffer.traffic = wire::classify(outline);
  buffer.plain_udp = true;
  CORVANE_ASSERT(outline.size() == kOutlineBytes && buffer.size <= wire::kMaxFrameSize);
  std::memcpy(buffer.bytes.data(), outline.data(), kOutlineBytes);
  return Frame(&buffer);
}

FrameBuffer& FramePool::take_latest() {
  if (*free_list_ == nullptr) grow(ring_.size());
  return *std::exchange(*free_list_, (*free_list_)->next_free);
}

// Frames are mostly let go in the order in which they were made, so the next buffer round the ring is nearly always
// free. A lap that found under a quarter free would make every search long, so it grows the ring.
FrameBuffer& FramePool::search() {
  // Starting again keeps to the few buffers that are in the cache, but not if it means passing a long delay's again.
  constexpr std::size_t kFewHeld = 8;
  if (found_held_ <= kFewHeld && ring_[0]->holders.load(std::memory_order_relaxed) == 0) next_ = found_held_ = 0;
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
    buffer.free_list = free_list_.get();
    buffer.crosses_threads = !free_list_;
    if (free_list_) buffer.next_free = std::exchange(*free_list_, &buffer);
    ring_.push_back(&buffer);
  }
}

}  // namespace corvane::physics
