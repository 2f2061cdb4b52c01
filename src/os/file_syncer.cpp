#include "os/file_syncer.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <functional>
#include <utility>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace corvane {

FileSyncer::FileSyncer() : thread_(std::bind_front(&FileSyncer::run, this)) {}

void FileSyncer::add(const std::vector<std::filesystem::path>& paths) {
  const std::scoped_lock lock(mutex_);
  changed_.insert(paths.begin(), paths.end());
}

std::optional<Error> FileSyncer::take_error() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(error_, std::nullopt);
}

void FileSyncer::run(const std::stop_token& stop) {
  std::condition_variable_any timer;
  for (bool is_last = false; !is_last;) {
    std::unique_lock lock(mutex_);
    is_last = timer.wait_for(lock, stop, 500ms, [&] { return stop.stop_requested(); });
    for (const std::filesystem::path& path : std::exchange(changed_, {})) {
      lock.unlock();
      int error = 0;
      // A file may have been moved away meanwhile, and some file systems cannot sync a folder.
      if (const Descriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
          file && fdatasync(file.number()) != 0)
        error = errno == EINVAL ? 0 : errno;
      lock.lock();
      if (error != 0) error_ = fail("It cannot sync {}: {}", path.filename().string(), std::strerror(error)).value();
    }
  }
}

}  // namespace corvane
