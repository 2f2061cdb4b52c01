// Runs the steps of a restore or an import: an apply, and then a patch. Each is an ordinary request, whose id follows
// from the file's. Nothing else is stored, so any leader can go on.
#pragma once

#include "control/controller_api.hpp"
#include "patch_files/early_patch.hpp"
#include "patch_files/sheet_patch.hpp"

namespace corvane::patch_files {

/// Begins the id of the apply.
inline constexpr std::string_view kEditIdPrefix = "show-before-";

enum class Step : std::uint8_t { apply, patch };
inline constexpr const char* kStepWords[] = {"apply", "patch"};

struct FileSteps {
  control::Request request;                ///< the patch, which has a purpose. Its outcome is the file's
  std::optional<control::ApplyShow> edit;  ///< empty if the show is as the patch needs it
  control::ShowVersion base = 0;           ///< the version from which both were worked out
  std::vector<std::string> switched_off{};
  /// The log's last order when the crew asked. A restore lifts no mute that came after that.
  std::optional<std::uint64_t> asked_after{};
  std::optional<EarlyPatch> early{};  ///< goes before `edit`
  bool is_edit_checked = false;       ///< so that each try need not do that again
  UnnamedDelays unnamed_delays{};
  std::string mistake{};           ///< why nothing could be worked out. It is refused for that, unless it is a retry
  std::string why_not_to_apply{};  ///< likewise, but only until a step has been made
  std::string why_not_to_begin{};  ///< likewise, but only until a restore has begun
};

struct StepReply {
  Step step = Step::patch;  ///< that it has come to
  control::Reply reply;  ///< `unavailable` while that waits, and `superseded` if it fails after another has been made
};

/// Goes as far as it can at this moment, on the controller's thread. Call it again until the outcome is final.
StepReply go_on(control::ControllerApi& desk, FileSteps& steps);

struct MutedOutputs {
  std::string receiver;
  control::Span outputs;

  bool operator==(const MutedOutputs&) const = default;
};

/// The later mutes that a restore has kept, once it has been carried out.
std::vector<MutedOutputs> mutes_left(const control::ControllerApi& desk, const FileSteps& steps,
                                     control::Outcome outcome);

/// The reply's reason, with the step at which it has stopped and the mutes.
std::string in_words(const StepReply& standing, const std::vector<MutedOutputs>& muted);

}  // namespace corvane::patch_files
