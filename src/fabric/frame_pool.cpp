#include "fabric/frame_pool.hpp"

#include <algorithm>
#include <cstring>

#include "base/assert.hpp"
#include "base/prefetch.hpp"
#include "fabric/snooping.hpp"
#include "wire/stream_group.hpp"

namespace corvane::fabric {
namespace {

bool is_stream(const FrameLabel& label, Bytes frame) {
  if (!label.plain_udp || !wire::is_media(label.traffic)) return false;
  const wire::Endpoint to = wire::datagram_in(frame).destination;
  return wire::is_stream(to) && is_only_for_members(to.address);
}

}  // namespace

FramePool::FramePool(std::size_t reserve, bool crosses_threads)
    : crosses_threads_(crosses_threads),
      shelf_(std::make_unique<Shelf>()),
      kept_(crosses_threads ? 0 : kRememberedKept) {
  const std::size_t slabs = reserve / kFewestInASlab + 1;
  while (slabs_.size() < slabs) grow(std::min(slabs - slabs_.size(), kSlabsInABlock));
  change_slab(passing_);
}

[[gnu::always_inline]] inline void FramePool::make_room(Filling& filling, std::size_t size) {
  CORVANE_ASSERT(size <= wire::kMaxFrameSize);
  const bool all_let_go = filling.slab->holders.load(std::memory_order_acquire) + filling.made == Filling::kCharge;
  if (all_let_go) {
    filling.slab->holders.store(Filling::kCharge, std::memory_order_relaxed);
    filling.used = filling.made = 0;
  }
  if (filling.used + sizeof(FrameLabel) + size > Slab::kRoom) change_slab(filling);
}

[[gnu::always_inline]] inline FrameLabel& FramePool::place(Filling& filling, std::size_t size, std::size_t stored) {
  constexpr std::size_t kLine = alignof(Slab);
  const auto into_slab = static_cast<std::uint16_t>(offsetof(Slab, room) + filling.used);
  void* at = &filling.slab->room[filling.used];
  filling.used += static_cast<std::uint32_t>((sizeof(FrameLabel) + stored + kLine - 1) / kLine * kLine);
  ++filling.made;
  return *new (at)
      FrameLabel{.size = static_cast<std::uint16_t>(size), .crosses_threads = crosses_threads_, .into_slab = into_slab};
}

std::span<std::uint8_t, wire::kMaxFrameSize> FramePool::next_place() {
  make_room(passing_, wire::kMaxFrameSize);
  return std::span(passing_.slab->room).subspan(passing_.used + sizeof(FrameLabel)).first<wire::kMaxFrameSize>();
}

Frame FramePool::copy(Filling& filling, Bytes bytes) {
  const bool is_in_place = bytes.data() == filling.slab->room.data() + filling.used + sizeof(FrameLabel) &&
                           filling.used + sizeof(FrameLabel) + bytes.size() <= Slab::kRoom;
  if (!is_in_place) {
    make_room(filling, bytes.size());
    prefetch_to_append(filling.slab->room, filling.used, sizeof(FrameLabel) + bytes.size());
  }
  FrameLabel& label = place(filling, bytes.size(), bytes.size());
  label.traffic = wire::classify(bytes, marks_);
  label.is_bulk = label.traffic == wire::Traffic::control && wire::is_bulk(bytes, marks_);
  label.plain_udp = wire::is_plain_udp(bytes);
  label.is_stream = is_stream(label, bytes);
  if (!is_in_place) std::memcpy(label.bytes(), bytes.data(), bytes.size());
  return Frame(&label);
}

Frame FramePool::copy_outline(Bytes outline, FrameRef ref, const FrameRefResolver& office) {
  constexpr std::size_t kIpLengthAt = wire::kEthernetHeaderSize + 2;
  CORVANE_ASSERT(outline.size() == kOutlineBytes && !crosses_threads_);
  const std::size_t size = wire::kEthernetHeaderSize + load_be<std::uint16_t>(&outline[kIpLengthAt]);
  // The whole frame must fit though less is stored, since its outline() is as long as it is.
  make_room(passing_, std::max(size, kOutlineBytes));
  prefetch_to_append(passing_.slab->room, passing_.used, sizeof(FrameLabel) + kOutlineBytes);
  FrameLabel& label = place(passing_, std::max(size, kOutlineBytes), kOutlineBytes);
  shelf_->office = &office;
  label.ref = ref;
  label.traffic = wire::classify(outline, marks_);
  label.plain_udp = true;
  label.is_stream = is_stream(label, outline);
  std::memcpy(label.bytes(), outline.data(), kOutlineBytes);
  return Frame(&label);
}

// Only the simulator passes frames from pool to pool. There a slab holds one sender's frames, and no more.
Frame FramePool::keep(Frame frame) {
  if (crosses_threads_ || frame.label_->slab().shelf != shelf_.get()) return frame;
  Kept& known = kept_[reinterpret_cast<std::uintptr_t>(frame.label_) / alignof(Slab) % kept_.size()];
  if (known.passing.label_ == frame.label_) return known.kept;
  const Bytes bytes = frame.bytes();
  if (bytes.empty()) return frame;
  if (waiting_.slab == nullptr) change_slab(waiting_);
  known.kept = copy(waiting_, bytes);
  known.passing = std::move(frame);
  return known.kept;
}

void FramePool::change_slab(Filling& filling) {
  if (Slab* full = filling.slab) {
    const std::uint32_t refund = filling.made - Filling::kCharge;
    crosses_threads_ ? void(full->holders.fetch_add(refund, std::memory_order_acq_rel)) : full->count(refund);
  }
  filling = {crosses_threads_ ? &search() : &take_latest()};
  filling.slab->holders.store(Filling::kCharge, std::memory_order_relaxed);
}

Slab& FramePool::take_latest() {
  if (shelf_->free == nullptr) grow(std::min(slabs_.size(), kSlabsInABlock));
  Slab& slab = *std::exchange(shelf_->free, shelf_->free->next_free);
  prefetch_to_write(shelf_->free);
  return slab;
}

// Slabs are mostly let go in the order in which they were filled, so the next one round is nearly always free. A lap
// that found under a quarter free would make every search long, so it grows the pool.
Slab& FramePool::search() {
  // Starting again keeps to the few slabs that are in the cache, but not if it means passing a long delay's again.
  constexpr std::size_t kFewHeld = 8;
  if (found_held_ <= kFewHeld && slabs_[0]->holders.load(std::memory_order_relaxed) == 0) next_ = found_held_ = 0;
  for (;;) {
    if (next_ == slabs_.size()) {
      if (std::exchange(found_held_, 0) * 4 > slabs_.size() * 3) {
        grow(slabs_.size());
      } else {
        next_ = 0;
      }
    }
    Slab& slab = *slabs_[next_++];
    if (slab.holders.load(std::memory_order_acquire) == 0) return slab;
    ++found_held_;
  }
}

void FramePool::grow(std::size_t slabs) {
  Slab* block = blocks_.emplace_back(std::make_unique<Slab[]>(slabs)).get();
  for (Slab& slab : std::span(block, slabs)) {
    slab.shelf = shelf_.get();
    if (!crosses_threads_) slab.next_free = std::exchange(shelf_->free, &slab);
    slabs_.push_back(&slab);
  }
}

}  // namespace corvane::fabric
