// The one copy of what a switch's way with frames takes from the show, from its file and then from its controller.
#pragma once

#include "control/show/show_messages.hpp"

namespace corvane::nodes {

/// Nodes change over some time after a switch hears of a version. So what a version allows is allowed at once, and what
/// it no longer allows stays so for a while.
class ForwardingInForce {
 public:
  static constexpr Duration kOverlap = 5s;

  /// Its lines are by PortId, and they stay so.
  explicit ForwardingInForce(const control::Forwarding& of_file) : in_force_(of_file), wanted_(of_file) {}

  /// A port for which `next` has no line keeps the one that it has.
  void follow(const control::Forwarding& next, LocalTime now);

  /// Returns when it next needs a turn.
  LocalTime run(LocalTime now);

  const control::Forwarding& get() const { return in_force_; }

  /// Grows with each change.
  std::uint64_t revision() const { return revision_; }

 private:
  control::Forwarding in_force_;
  control::Forwarding wanted_;
  LocalTime overlap_ends_ = LocalTime::never();
  std::uint64_t revision_ = 0;
};

}  // namespace corvane::nodes
