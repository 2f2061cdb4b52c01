#include "cli/write_file.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "os/key_file.hpp"

namespace corvane::cli {
namespace {

namespace fs = std::filesystem;

fs::perms permissions_of_a_new_file() {
  const mode_t mask = umask(0);
  umask(mask);
  return static_cast<fs::perms>(DEFFILEMODE & ~mask);
}

}  // namespace

bool is_standard_output(const std::string& path) {
  struct stat named {};
  struct stat output {};
  return stat(path.c_str(), &named) == 0 && fstat(STDOUT_FILENO, &output) == 0 && named.st_dev == output.st_dev &&
         named.st_ino == output.st_ino;
}

Result<> write_file(const std::string& path, const std::string& contents) {
  std::error_code unknown;
  const fs::file_status before = fs::status(path, unknown);
  // A pipe, a device or the shell's own descriptor is written to, and never replaced.
  if (is_other(before) || path == "/dev/stdout" || path.starts_with("/dev/fd/")) {
    if (!(std::ofstream(path) << contents).flush()) return fail("cannot write {}", path);
    return {};
  }
  return os::write_secret_file(path, contents).map([&] {
    fs::permissions(path, exists(before) ? before.permissions() : permissions_of_a_new_file(), unknown);
  });
}

}  // namespace corvane::cli
