// The two requests that a restore is made of: one for the show, if that differs, and one for the receivers' tables.
#pragma once

#include "patch_files/backup_file.hpp"

namespace corvane::patch_files {

/// For Backup::show.
std::string text_to_save(show::Show running);

struct Restore {
  /// It leaves boxes in the places that they have now, and the file's routes as they are, so it patches nothing.
  std::optional<control::ApplyShow> edit;
  /// Gives every receiver exactly its saved routes, settings and scenes. The routes switch on one sample.
  control::Patch patch;
  std::vector<show::Difference> changes_of_show;
};

Result<Restore> restore_of(const Backup& backup, const show::Show& running);

/// The live tables under the names that `restore` gives their receivers and streams back.
Snapshot renamed(Snapshot live, const Restore& restore);

}  // namespace corvane::patch_files
