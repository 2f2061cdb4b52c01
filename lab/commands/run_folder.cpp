#include "commands/run_folder.hpp"

#include <sys/file.h>

#include <algorithm>
#include <fstream>

#include "commands/disk_names.hpp"
#include "evidence/layout.hpp"

namespace corvane::cli {
namespace {

/// The evidence goes last, since its manifest is what shows that the rest is a run's.
constexpr const char* kLeftByARun[] = {"report.json", "report.html", "profile.json", "listen",
                                       "pcap",        "logs",        "disks",        "evidence"};

/// In a folder of disks that was asked to be kept, so that a later run which does not ask spares it too.
constexpr char kKeptMark[] = ".kept";

bool lies_in(const std::filesystem::path& path, const std::filesystem::path& folder) {
  if (path.empty()) return false;
  std::error_code error;
  const auto whole = [&](const auto& it) { return weakly_canonical(absolute(it, error), error); };
  const std::filesystem::path relative = whole(path).lexically_relative(whole(folder));
  return !relative.empty() && *relative.begin() != "..";
}

}  // namespace

Result<FolderClaim> claim_run_folder(const std::filesystem::path& folder, const std::vector<std::string>& kept) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  FolderClaim claim(std::fopen(folder.c_str(), "re"), std::fclose);
  if (error || !claim) {
    const std::string why = error ? error.message() : std::generic_category().message(errno);
    return fail("--out {}: {}; name a folder that you may write to", folder.string(), why);
  }
  if (flock(fileno(claim.get()), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return fail("--out {}: another run is writing there; wait for it, or name another folder", folder.string());
  }

  const auto is_kept = [&](const char* name) {
    return std::ranges::any_of(kept, [&](const std::string& it) { return lies_in(it, folder / name); });
  };
  const bool keeps_disks = is_kept("disks");
  for (const char* name : kLeftByARun) {
    if (name != std::string_view("disks") && is_kept(name)) {
      return fail("--out {}: each run clears away its \"{}\"; keep --disks and --store elsewhere", folder.string(),
                  name);
    }
  }
  const auto has = [&](const char* mark) { return std::filesystem::exists(folder / "disks" / mark, error); };
  if (!keeps_disks && (has(kKeptMark) || has(kDiskIndex))) {
    return fail(
        "--out {}: its \"disks\" were kept by --disks or --store; give that again, move them away, or name another "
        "folder",
        folder.string());
  }

  const bool older_run = std::filesystem::exists(evidence::manifest_file(folder), error);
  for (const char* name : kLeftByARun) {
    if (is_kept(name) || !std::filesystem::exists(folder / name, error)) continue;
    if (!older_run) {
      return fail("--out {}: it has a \"{}\" but is no run's folder; move that away, or name another folder",
                  folder.string(), name);
    }
    std::filesystem::remove_all(folder / name, error);
    if (error) return fail("cannot clear away an older run's {}: {}", (folder / name).string(), error.message());
  }
  if (keeps_disks) {
    std::filesystem::create_directories(folder / "disks", error);
    const std::ofstream mark(folder / "disks" / kKeptMark);
  }
  return claim;
}

}  // namespace corvane::cli
