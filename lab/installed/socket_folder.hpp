// The folder for the sockets of a rehearsal's switches, which goes with its launcher even if that is killed.
#pragma once

#include <sys/types.h>

#include "os/descriptor.hpp"
#include "worlds/scratch.hpp"

namespace corvane::installed {

class SocketFolder {
 public:
  SocketFolder();
  SocketFolder(const SocketFolder&) = delete;
  SocketFolder& operator=(const SocketFolder&) = delete;
  ~SocketFolder();

  const std::filesystem::path& path() const { return scratch_.path(); }

 private:
  evidence::Scratch scratch_;
  Descriptor lifeline_;  ///< the sweeper deletes the folder when this closes
  pid_t sweeper_ = 0;    ///< zero if it could not be started
};

}  // namespace corvane::installed
