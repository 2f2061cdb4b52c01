// Where `corvane deploy` puts a show's WAV files on a machine.
#pragma once

#include <filesystem>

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

}  // namespace corvane::show
