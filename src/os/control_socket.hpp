// How `corvane status` and `corvane fault` find a running plant and talk to it: one request and one reply, as text.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "os/descriptor.hpp"

namespace corvane::os {

/// It is also the name of an abstract Unix socket, which the kernel lists and removes however the launcher ends.
struct PlantAddress {
  pid_t launcher = 0;
  bool rehearsal = false;
  std::string show;
  bool is_another_users = false;
};

/// Answers only its own user, and root.
class ControlSocket {
 public:
  /// Called on the socket's own thread.
  using Answer = std::function<std::string(const std::string& request)>;

  static Result<std::unique_ptr<ControlSocket>> open(const PlantAddress& address, Answer answer);
  ~ControlSocket();

 private:
  ControlSocket(Descriptor listener, Answer answer);
  void serve();

  Descriptor listener_;
  Answer answer_;
  std::jthread thread_;
};

/// Those that would answer this user. Root is answered by everyone's, and counts a service's as its own.
std::vector<PlantAddress> running_plants();

/// Whether a command that names no plant means one of those.
bool has_own_plant();

/// `wanted` is a show's name or a launcher's process id. Without it there must be only one that could be meant.
/// Anyone can give a plant any name, so another user's is chosen only by its process id.
Result<PlantAddress> choose_plant(std::vector<PlantAddress> plants, const std::string& wanted);

Result<std::string> ask(const PlantAddress& plant, const std::string& request);

}  // namespace corvane::os
