// Keeps count of the room on the links: what each receiver takes, and what that leaves for more streams.
#pragma once

#include <functional>
#include <map>

#include "control/leader/freshness.hpp"
#include "control/leader/served_version.hpp"
#include "control/table/admission.hpp"

namespace corvane::control {

class LinkRoom {
 public:
  LinkRoom(const Plant& plant, const Mirrors& mirrors, const ServedVersion& version, const Freshness& freshness)
      : plant_(plant), mirrors_(mirrors), version_(version), freshness_(freshness), admission_(plant) {}

  /// A new version of the show has `device` in the place of `mirror`, which has yet to follow it.
  void note_device(const Mirror& mirror, const Plant::Device& device);
  /// The plant has changed. Every receiver must claim() again.
  void reset() { admission_.reset(); }
  void note_status(Uid device, const Status& status) {
    admission_.set_sound_system(device, status.health.sound_system);
  }

  /// To be called whenever the streams that a receiver plays, or is about to, may have changed.
  void claim(const Mirror& mirror);

  /// Removed receivers that may still be playing keep their room on the links.
  void keep_room_of(const std::function<std::map<Uid, Streams>()>& leaving);
  bool is_kept_for_removed() const { return !leaving_.empty(); }

  /// Whether the links have room for these streams. If they may not, because of unheard receivers, `unheard` says so.
  struct Room {
    Result<> known;
    Result<> unheard;
  };
  Room room_for(const std::map<Uid, Streams>& more) const;

  /// If it works the limits out again, it calls `on_limited` with each sender that has one. Returns when to call again.
  LocalTime update_catch_up(LocalTime now, const std::function<void(Uid sender)>& on_limited);
  media::CatchUpLimits catch_up_of(const Mirror& mirror) const;

 private:
  const Plant& plant_;
  const Mirrors& mirrors_;
  const ServedVersion& version_;
  const Freshness& freshness_;
  Admission admission_;
  std::map<Uid, Streams> leaving_;
  std::map<Uid, media::CatchUpLimits> catch_up_;  ///< of the heavy senders
  std::uint64_t catch_up_revision_ = 0;
  LocalTime catch_up_due_;
};

}  // namespace corvane::control
