// A patch that needs an edit of the show first, as one request with one id.
#pragma once

#include "control/controller_api.hpp"

namespace corvane::patch_files {

/// Begins the id of the edit. No client is told of that request, and none sends it again once it is not needed.
inline constexpr std::string_view kEditIdPrefix = "show-before-";

struct ShowThenPatch {
  control::Request request;                ///< a patch that has a purpose
  std::optional<control::ApplyShow> edit;  ///< empty if the show is as the patch needs it
  control::ShowVersion base = 0;           ///< the version from which both were worked out
  std::string mistake{};                   ///< why neither could be. It is refused for that, unless it is a retry
  std::string why_not_to_begin{};          ///< likewise, but only until the edit has been taken
  std::uint64_t edit_order = 0;            ///< set by submit(): the edit's place in the log, once it has been taken
  std::string encoded{};                   ///< `request`, if it has been encoded ahead to spare the controller's thread
  std::vector<control::OutputEdit> falls{};  ///< levels of the patch that the edit's sound must not come before
};

/// On the controller's thread. Until the edit is in force the reply is `unavailable`, with a reason that begins with
/// control::kHeld: call it again. A retry of a patch that has been taken never edits the show again.
control::Reply submit(control::ControllerApi& desk, ShowThenPatch& steps);

/// How the edit stands. Empty if it has not been taken.
std::optional<control::Reply> look_up_edit(control::ControllerApi& desk, ShowThenPatch& steps);

/// It may still wait for receivers to prove their routes, and the patch will too.
bool is_in_force(const control::Reply& edit);

}  // namespace corvane::patch_files
