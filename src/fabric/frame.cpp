#include "fabric/frame.hpp"

#include <cstring>

#include "base/prefetch.hpp"

namespace corvane::fabric {

LateCounts::~LateCounts() {
  present_ = nullptr;
  for (const Owed& owed : owed_) owed.pay();
}

// A share is made only from another in the same slab, whose end is noted in the same place. So a count that is paid
// late is never zero while the thread still has a share.
void LateCounts::count(Slab& slab, std::uint32_t change) {
  if (present_ == nullptr) return Owed{&slab, change}.pay();
  Owed& owed = present_->owed_[reinterpret_cast<std::uintptr_t>(&slab) / alignof(Slab) % kPlaces];
  if (owed.slab != &slab) {
    std::exchange(owed, {&slab}).pay();
    prefetch_to_write(&slab.holders);
  }
  owed.change += change;
}

Bytes Frame::fetch() const {
  Shelf& shelf = *label_->slab().shelf;
  const MutableBytes whole(shelf.fetched.data(), size());
  std::memcpy(whole.data(), label_->bytes(), kOutlineBytes);
  return shelf.office->redeem(ref(), whole) ? whole : Bytes{};
}

}  // namespace corvane::fabric
