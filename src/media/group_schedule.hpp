// Which group of a stream's routes, if any, the first lane may give a packet to.
#pragma once

#include "media/playout.hpp"
#include "media/route_group.hpp"

namespace corvane::media {

/// It has the last patch's group, and the one before for the packets before that patch's stamp. Safe in real time.
class GroupSchedule {
 public:
  struct Entry {
    RouteGroup* group = nullptr;
    Playout* first = nullptr;  ///< of RouteGroup::first
    PacketNumber from = RouteGroup::kNever;
    PacketNumber until = RouteGroup::kNever;
  };

  /// A patch has begun, which changes the routes from `packet` on.
  void end_at(PacketNumber packet) {
    previous_ = std::exchange(current_, {});
    previous_.until = packet;
  }

  /// The patch has been carried out. Its routes play whole packets from `packet` on.
  void begin(RouteGroup& group, Playout& first, PacketNumber packet) {
    current_ = {&group, &first};
    patched_from_ = packet;
    is_reviewed_ = false;
  }

  /// A route has come, or has begun.
  void note_change() { is_reviewed_ = false; }

  /// A route may no longer play the packets that it did.
  void withdraw();

  /// Some route has reported or noticed what became of the packets before `end`.
  void note_judged(PacketNumber end) { judged_until_ = std::max(judged_until_, end); }

  const Entry* find(PacketNumber packet, PlayoutList<MergedStream>& playouts) {
    if (current_.group == nullptr && previous_.group == nullptr) return nullptr;
    if (!is_reviewed_) [[unlikely]]
      review(playouts);
    if (packet < judged_until_) return nullptr;
    if (packet >= current_.from) return &current_;
    return packet >= previous_.from && packet < previous_.until ? &previous_ : nullptr;
  }

  void forecast(Forecast& forecast, PacketNumber packet) const {
    if (current_.group == nullptr) return;
    const RouteGroup& group = *current_.group;
    forecast.will_read(&group.members, &group.claims);
    forecast.will_read(group.members.data(), group.members.size() * sizeof(RouteGroup::Member));
    if (group.claims) group.claims->forecast(forecast, packet);
  }

  void note_played(PacketNumber packet) { newest_ = std::max(newest_, packet); }

  /// That a group has played. Negative if there is none.
  PacketNumber newest() const { return newest_; }

 private:
  void review(PlayoutList<MergedStream>& playouts);

  Entry current_;
  Entry previous_;
  PacketNumber patched_from_ = 0;
  PacketNumber judged_until_ = 0;
  PacketNumber newest_ = -1;
  bool is_reviewed_ = true;
};

}  // namespace corvane::media
