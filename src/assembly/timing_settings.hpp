// What a show tells each of its clocks.
#pragma once

#include "show/show.hpp"
#include "timing/settings.hpp"

namespace corvane::assembly {

/// Counts the show's voters and devices once, so that the settings of all its nodes cost one pass over them.
class TimingSource {
 public:
  explicit TimingSource(const show::Show& show);

  timing::Settings of(NodeId node) const;
  const timing::Profile& profile() const { return common_.profile; }

 private:
  const show::Show& show_;
  timing::Settings common_;
  std::vector<timing::ClockIdentity> devices_;  ///< sorted
  std::vector<NodeId> grandmasters_;
  bool has_seatless_spare_ = false;
  bool has_pledgers_ = false;
};

timing::Settings timing_settings(const show::Show& show, NodeId node);

/// The uid of the node at the far end of each of a switch's ports, or zero where the cable has been removed.
std::vector<Uid> neighbours_of(const show::Show& show, NodeId node);

/// The show, with its clocks told what to expect of this kind of stamps.
show::Show with_kernel_stamps(show::Show show);

}  // namespace corvane::assembly
