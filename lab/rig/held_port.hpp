// A TCP port that is kept for a process which may come and go, so that its address is stable and no other run takes it.
#pragma once

#include <string>

#include "os/descriptor.hpp"

namespace corvane::rig {

/// It is bound but never listens, so a listener with SO_REUSEADDR can join it, and without one callers are refused.
struct HeldPort {
  /// Port zero lets the kernel choose.
  static Result<HeldPort> hold(const std::string& host, std::uint16_t port);

  Descriptor socket;
  std::uint16_t number = 0;
};

}  // namespace corvane::rig
