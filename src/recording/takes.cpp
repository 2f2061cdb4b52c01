#include "recording/takes.hpp"

#include <fnmatch.h>

#include <algorithm>
#include <vector>

#include "base/text.hpp"

namespace corvane::recording {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kWavHeaderBytes = 44;

std::vector<fs::path> files_like(const fs::path& folder, const std::string& pattern) {
  std::vector<fs::path> files;
  if (!is_directory(folder)) return files;
  for (const fs::directory_entry& each : fs::directory_iterator(folder)) {
    if (fnmatch(pattern.c_str(), each.path().filename().c_str(), FNM_EXTMATCH) == 0) files.push_back(each.path());
  }
  return files;
}

bool has_content(const fs::path& file) { return is_regular_file(file) && file_size(file) > kWavHeaderBytes; }

fs::path next_take(const fs::path& folder, const std::string& device) {
  const std::string stem = device + ".take-";
  std::uint64_t last = 0;
  for (const fs::path& take : files_like(folder, stem + "*"))
    last = std::max<std::uint64_t>(
        last, whole_number<std::uint32_t>(take.filename().string().substr(stem.size())).value_or(0));
  return folder / (stem + std::to_string(last + 1));
}

}  // namespace

Result<> keep_earlier_take(const fs::path& folder, const std::string& device) try {
  const std::vector<fs::path> sound = files_like(folder, device + "@(.csv|?(.+([0-9])).wav)");
  const std::vector<fs::path> pictures = files_like(folder / device, "display*s.@(png|uyvp)");
  if (pictures.empty() && std::ranges::none_of(sound, has_content)) return {};
  const fs::path take = next_take(folder, device);
  create_directories(pictures.empty() ? take : take / device);
  for (const fs::path& file : sound) rename(file, take / file.filename());
  for (const fs::path& file : pictures) rename(file, take / device / file.filename());
  return {};
} catch (const fs::filesystem_error& error) {
  return fail("cannot keep the earlier recording, {}: {}", error.path1().string(), error.code().message());
}

}  // namespace corvane::recording
