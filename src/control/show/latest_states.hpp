// Tells the keepers what each device's disk must hold, so that a device which starts with no controller can ask them.
// Nothing waits for a keeper to have it. See nodes/latest_state_keeper.hpp for the other end.
#pragma once

#include <map>
#include <set>

#include "control/leader/mirror.hpp"
#include "control/show/box_directory.hpp"

namespace corvane::control {

class LatestStates {
 public:
  LatestStates(const CompiledShow& show, const BoxDirectory& boxes, ControlTransport& transport, Random random)
      : show_(show), boxes_(boxes), transport_(transport), random_(random) {}

  /// The device's mirror may have changed.
  void note_table(Uid device) { changed_.insert(device); }
  void hear(const Box& box, const ShowId& running);

  /// Only while the store has the `running` version.
  LocalTime run(const Mirrors& mirrors, const ShowId& running, LocalTime now);

 private:
  struct Entry {
    proto::LatestState state;
    std::uint64_t revision = 0;
  };
  struct Sent {
    std::pair<std::uint64_t, std::uint64_t> revisions;  ///< the box's, and this list's
    LocalTime at = LocalTime::never();
  };

  void follow_show(const Mirrors& mirrors);
  void update(const Mirror& mirror);
  LocalTime send(const Box& box, Sent& sent, LocalTime now);

  const CompiledShow& show_;
  const BoxDirectory& boxes_;
  ControlTransport& transport_;
  Random random_;

  ShowId in_force_;  ///< the last version that a device has saved. Until one has, nobody can be out of step with it
  ShowId followed_;
  std::set<Uid> changed_;
  std::uint64_t list_ = 0;
  std::uint64_t revision_ = 0;
  proto::LatestPlayback playback_;
  std::map<Uid, Entry> entries_;
  std::map<std::uint64_t, Uid> by_revision_;
  std::map<Holder, Sent> keepers_;  ///< and the boxes that were keepers, and have yet to forget
};

/// Of `states`, as many as fit in one datagram.
inline bool is_full(const proto::LatestStates& states) { return states.ByteSizeLong() > 1100; }

}  // namespace corvane::control
