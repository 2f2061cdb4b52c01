#include "cli/run_folder.hpp"

#include <sys/file.h>

#include "evidence/layout.hpp"

namespace corvane::cli {
namespace {

/// The evidence goes last, since its manifest is what shows that the rest is a run's.
constexpr const char* kLeftByARun[] = {"report.json", "report.html", "listen", "pcap", "logs", "disks", "evidence"};

}  // namespace

Result<FolderClaim> claim_run_folder(const std::filesystem::path& folder) {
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

  const bool older_run = std::filesystem::exists(evidence::manifest_file(folder), error);
  for (const char* name : kLeftByARun) {
    if (!std::filesystem::exists(folder / name, error)) continue;
    if (!older_run) {
      return fail("--out {}: it has a \"{}\" but is no run's folder; move that away, or name another folder",
                  folder.string(), name);
    }
    std::filesystem::remove_all(folder / name, error);
    if (error) return fail("cannot clear away an older run's {}: {}", (folder / name).string(), error.message());
  }
  return claim;
}

}  // namespace corvane::cli
