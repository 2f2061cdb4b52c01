// A JACK server that a device starts on its own sound card, so that a rack needs only one service.
#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "base/result.hpp"

namespace corvane::native {

/// A child process, which ends with this object, or with this process if that is killed.
class JackServer {
 public:
  /// `card` is an ALSA device such as "hw:0", or "dummy". Call it before any thread is started: it sets the environment
  /// so that this process's JACK clients find the server. Returns once the server answers.
  static Result<std::unique_ptr<JackServer>> start(const std::string& name, const std::string& card, int period);

  explicit JackServer(pid_t process) : process_(process) {}
  JackServer(const JackServer&) = delete;
  JackServer& operator=(const JackServer&) = delete;
  ~JackServer();

  bool has_ended();

 private:
  pid_t process_;  ///< zero once it has ended
};

}  // namespace corvane::native
