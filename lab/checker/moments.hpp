// Cuts the run into moments, within each of which no fault begins or ends and no clock changes what it says.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "checker/check_context.hpp"
#include "checker/declarations.hpp"
#include "checker/reach.hpp"

namespace corvane::checker {

/// What a node says of its clock. One that is off says nothing, nor does one from its freeze until its next record.
struct Claim {
  bool speaks = false;
  bool has_time = false;
  bool provisional = false;  ///< its time is, so its clock is not set
  timing::LockState state = timing::LockState::unlocked;
  timing::ClockIdentity grandmaster = 0;
  Duration renumbering{};  ///< of its sample clock

  bool locked() const { return speaks && state == timing::LockState::locked; }
  bool operator==(const Claim&) const = default;
};

struct Moment {
  TrueTime from;
  TrueTime until;
  const Reach& reach;
  const Declarations& declarations;
  const std::vector<Claim>& claims;
  bool reach_changed = false;  ///< at `from`
  TrueTime calm_since;         ///< the last fault on timing, or the end of one

  /// By node: when its clock can have slewed away the error that the faults left.
  const std::vector<TrueTime>& slewed_by;

  bool leads(NodeId node) const;

  /// When everything around `node` has had its time to settle.
  TrueTime settled_at(NodeId node) const;
};

class Moments {
 public:
  explicit Moments(CheckContext& context);

  void hear(const ReportedStatus& testimony);

  /// The next moment, cut short at `limit`. Everything from before `limit` must have been heard.
  std::optional<Moment> next(TrueTime limit);

 private:
  struct Saying {
    TrueTime at;
    NodeId node = 0;
    std::optional<timing::ClockStatus> status;  ///< else it is a renumbering, or the first sign of life after a thaw
  };

  void change_reach();
  void allow_for_slewing(bool afresh);
  void narrow_slewing();
  void note_claim(const Saying& saying, const Claim& claim);
  bool is_forced(NodeId leader, Duration served) const;
  Claim claim_after(const Saying& saying) const;
  void compare_bound(const Saying& saying);

  CheckContext& context_;
  Reach reach_;
  Declarations declarations_;
  std::vector<Claim> claims_;
  std::vector<TrueTime> slewed_by_;
  std::vector<TrueTime> next_thaw_;
  std::set<TrueTime> evidence_ends_;                    ///< of the nodes whose machine died
  std::map<timing::ClockIdentity, NodeId> unforeseen_;  ///< grandmasters that lead under a uid which the manifest lacks
  std::vector<Duration> device_times_;                  ///< each show time that a device has begun on, less true time
  TrueTime time_needed_until_;                          ///< when a device last had power and no confirmed time
  std::deque<Saying> sayings_;
  bool sorted_ = true;
  TrueTime now_;
  TrueTime review_at_ = TrueTime::never();  ///< some clock may have been set by then
  TrueTime narrow_at_ = TrueTime::never();  ///< the times that the last fault left have met by then
  TrueTime calm_since_;
};

}  // namespace corvane::checker
