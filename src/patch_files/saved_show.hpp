// The show in a backup: a show file, and what such a file cannot say.
#pragma once

#include <filesystem>

#include "patch_files/backup_file.hpp"

namespace corvane::patch_files {

Backup backup_of(show::Show running, Snapshot tables, FeedSenders senders = {});

/// The saved show as a file for `running`, in which nothing that an apply would keep is left out.
Result<show::Show> show_in(const Backup& backup, const show::Show& running);

struct ExtractedShow {
  std::string text;
  std::vector<std::string> missing_wavs;  ///< as the text names them
};

/// A show file that is to lie in `folder`.
Result<ExtractedShow> extract_show(const Backup& backup, const std::filesystem::path& folder);

}  // namespace corvane::patch_files
