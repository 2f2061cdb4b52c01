// What a leader does about the mutes that its receivers hold for requests which it does not have.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/leader/outcomes.hpp"

namespace corvane::control {

/// One whose request has ended is lifted. Any other is saved by a request of the leader's own, so that it is in the
/// log and in backups, and passes to a spare.
class HeldMutes {
 public:
  HeldMutes(Receivers& receivers, const Outcomes& outcomes, KeyServer& sender, Random random)
      : receivers_(receivers), outcomes_(outcomes), sender_(sender), random_(random) {}

  /// Looks at the statuses that have come since the last call.
  void run(LocalTime now);

  /// Call it for every request. A status from before an unmute must not bring the mute back.
  void note(const Request& request, LocalTime now);

  /// Whether a receiver has held a mute of that request.
  bool has_acted(RequestKey request, std::uint64_t digest) const {
    return std::ranges::count(acted_, std::pair(request, digest)) > 0;
  }

  /// The request that saves those which have waited long enough for their own.
  std::optional<Request> take_request();

 private:
  void review(const Mirror& mirror, LocalTime now);

  Receivers& receivers_;
  const Outcomes& outcomes_;
  KeyServer& sender_;
  Random random_;
  std::deque<std::pair<RequestKey, std::uint64_t>> acted_;        ///< with their digests
  std::map<Uid, std::map<RequestKey, LocalTime>> waiting_since_;  ///< by receiver
  std::map<Uid, std::vector<OutputEdit>> to_save_;
  std::optional<LocalTime> last_unmute_;
};

}  // namespace corvane::control
