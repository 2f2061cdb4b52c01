// Holds a reset back from its new voters until the old ones can no longer make a quorum without them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/show/box_directory.hpp"
#include "control/show/register.hpp"

namespace corvane::control {

/// A split may come at any moment of a reset. The old voters beyond it lock for as long as most of them lack the reset.
/// So no quorum of the new voters may have it until half of the old ones do.
class VoterHandover {
 public:
  VoterHandover(const CompiledShow& show, const BoxDirectory& boxes, const Register& shared)
      : show_(show), boxes_(boxes), register_(shared) {}

  /// The running show is about to be reset, in that version. An earlier handover that is unfinished goes on instead.
  void begin(ShowVersion version);

  /// True if it has just ended, or may let further voters go, because of what `box` has reported.
  bool hear(const Box& box);

  /// Whether `box` must wait for these settings of the published version.
  bool holds_back(const Box& box, const NodeSettings& settings) const;

  /// An old voter that it waits for. Empty if there is none.
  std::string waits_for() const;

 private:
  struct Voter {
    std::string name;
    std::optional<Holder> box;  ///< unless it has never been heard
  };

  bool is_under_way() const;
  bool has_left(const Voter& voter) const;

  const CompiledShow& show_;
  const BoxDirectory& boxes_;
  const Register& register_;
  ShowVersion version_ = 0;
  std::uint32_t old_list_ = 0;
  std::vector<Voter> old_voters_;
};

}  // namespace corvane::control
