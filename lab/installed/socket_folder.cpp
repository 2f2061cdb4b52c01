#include "installed/socket_folder.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>

namespace corvane::installed {
namespace {

/// The path of a socket must be short, which the run's own folder may not be. In memory, no switch waits for the disk.
std::filesystem::path parent_folder() {
  return access("/dev/shm", W_OK) == 0 ? "/dev/shm" : std::filesystem::temp_directory_path();
}

/// It has a session of its own, so that it outlives a signal to the launcher's whole group.
pid_t start_sweeper(std::string folder, int lifeline) {
  std::string name = "sh";
  std::string option = "-c";
  std::string script = R"(read -r _; exec rm -rf -- "$0")";
  const std::array<char*, 5> words{name.data(), option.data(), script.data(), folder.data(), nullptr};
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, lifeline, STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDOUT_FILENO);
  pid_t id = 0;
  const bool has_started = posix_spawn(&id, "/bin/sh", &files, &attributes, words.data(), environ) == 0;
  posix_spawn_file_actions_destroy(&files);
  posix_spawnattr_destroy(&attributes);
  return has_started ? id : 0;
}

}  // namespace

SocketFolder::SocketFolder() : scratch_(parent_folder()) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return;
  const Descriptor far_end(ends[0]);
  lifeline_ = Descriptor(ends[1]);
  sweeper_ = start_sweeper(path(), far_end.number());
}

SocketFolder::~SocketFolder() {
  lifeline_ = Descriptor();
  while (sweeper_ != 0 && waitpid(sweeper_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

}  // namespace corvane::installed
