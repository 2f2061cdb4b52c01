#include "media/group_schedule.hpp"

#include <algorithm>

namespace corvane::media {
namespace {

void set_from(GroupSchedule::Entry& entry, PacketNumber from) {
  if (entry.group != nullptr) entry.group->from.set(entry.from = from);
}

bool is_member(const Playout& playout) { return playout.whole().is_grouped && !playout.stopped(); }

}  // namespace

void GroupSchedule::withdraw() {
  set_from(current_, RouteGroup::kNever);
  set_from(previous_, RouteGroup::kNever);
  is_reviewed_ = false;
}

void GroupSchedule::review(PlayoutList<MergedStream>& playouts) {
  is_reviewed_ = true;
  PacketNumber from = patched_from_;
  for (const Playout& playout : playouts) {
    if (!is_member(playout)) continue;
    from = std::max(from, playout.first_whole_packet());
    // A route that waits begins with any packet, even one from before its patch.
    if (!playout.begun()) set_from(previous_, RouteGroup::kNever);
  }
  if (current_.group == nullptr || from == RouteGroup::kNever) return;
  for (Playout& playout : playouts) {
    if (is_member(playout)) playout.join_group(from);
  }
  set_from(current_, from);
}

}  // namespace corvane::media
