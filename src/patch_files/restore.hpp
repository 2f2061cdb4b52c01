// What a restore asks for: an edit of the show, if that differs, and a patch for the receivers' tables.
#pragma once

#include "patch_files/backup_file.hpp"
#include "patch_files/early_patch.hpp"

namespace corvane::patch_files {

struct Restore {
  /// It cuts out what the saved show lacks, and each stream that gets another sound. It patches nothing.
  control::ApplyShow edit;
  bool needs_edit = false;  ///< else `edit` serves only to check the patch
  /// Gives every receiver exactly its saved routes, settings and scenes. The routes switch on one sample.
  control::Patch patch;
  std::vector<show::Difference> changes_of_show;
  std::vector<std::string> notes{};
  std::optional<EarlyPatch> early{};
};

Result<Restore> restore_of(const Backup& backup, const show::Show& running, const HeardBoxes& heard,
                           const Snapshot& live = {});

/// The file of a backup that has just been made of `running`, if restoring that file at once would change nothing.
Result<std::string> write_and_read_back(const Backup& backup, const show::Show& running);

/// The live tables under the names that `restore` gives their receivers and streams back.
Snapshot renamed(Snapshot live, const Restore& restore);

}  // namespace corvane::patch_files
