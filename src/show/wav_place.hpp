// Where `corvane deploy` puts a show's WAV files on a machine.
#pragma once

#include <filesystem>
#include <string>

namespace corvane::show {

inline constexpr char kDeployedFolder[] = "/etc/corvane";

/// From that folder. It follows from the file's name in the show alone, so an apply of the same show finds it.
inline std::filesystem::path deployed_name(const std::filesystem::path& wav_name) {
  std::filesystem::path name = (kDeployedFolder / wav_name).lexically_normal().lexically_relative(kDeployedFolder);
  if (*name.begin() != "..") return name;
  name = "wavs";
  for (const std::filesystem::path& part : wav_name.relative_path()) name /= part == ".." ? "_up" : part;
  return name;
}

/// Undoes deployed_name(), unless the show has a folder "wavs" of its own.
inline std::filesystem::path undeployed_name(const std::filesystem::path& name) {
  if (!name.string().starts_with("wavs/")) return name;
  std::filesystem::path original = name.string().starts_with("wavs/_up/") ? "" : "/";
  for (const std::filesystem::path& part : name.lexically_relative("wavs")) original /= part == "_up" ? ".." : part;
  return original;
}

/// Ends a sender's complaint about a file, if it can read nothing in that folder. `show apply` looks for these words.
inline std::string no_such_folder(const std::filesystem::path& folder) {
  return "; the folder \"" + folder.string() + "\" is missing";
}

}  // namespace corvane::show
