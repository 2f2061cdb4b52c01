// The patch that goes before a restore's apply, if that apply would cut routes that play, or lack room for them.
#pragma once

#include "patch_files/restored_show.hpp"
#include "patch_files/snapshot.hpp"

namespace corvane::patch_files {

struct EarlyPatch {
  /// Under the running show's names. It restores each output whose saved sources the running show has already.
  control::Patch patch;
  /// It removes a foreign route that has the group of a saved stream. Otherwise it only saves a gap.
  bool is_needed = false;
  /// The apply may leave too little room for the later routes that this removes.
  bool frees_room = false;
  /// If it frees room: these remove the later routes from the outputs that `patch` cannot restore yet.
  std::vector<control::Edit> clearing{};
};

/// `edit`, as it is to be checked before `early` has been made.
control::ApplyShow after(const std::optional<EarlyPatch>& early, control::ApplyShow edit);

/// `saved` is the patch that follows the apply. Empty unless `live` plays a stream that the apply removes, a foreign
/// one whose group the apply gives to another, or one for which the saved show may have no room.
std::optional<EarlyPatch> early_patch(const control::Patch& saved, const Snapshot& live, const show::Show& running,
                                      const RestoredShow& restored);

}  // namespace corvane::patch_files
