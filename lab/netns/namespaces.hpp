// Network namespaces that need no privilege, have no name, and vanish with the last process that uses them.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "os/descriptor.hpp"

namespace corvane::netns {

/// Afterwards this process may make network namespaces, and no program that it starts can set a clock. The process
/// becomes root of a user namespace, and so must not have started a thread yet.
Result<> prepare_for_namespaces();

/// The path of a system program such as `ip`, which an ordinary user's PATH may lack. The error names `package`.
Result<std::string> find_program(const std::string& name, std::string_view package);

class Namespace {
 public:
  /// With IPv6, reverse-path filtering and the bridges' firewall off.
  static Result<Namespace> create();

  int descriptor() const { return descriptor_.number(); }

  /// How a command of `ip` names this namespace. Its descriptor must be among that command's `inherited`.
  std::string path() const { return fmt::format("/proc/self/fd/{}", descriptor()); }

  /// Calls `work` on a thread inside the namespace, and waits for it. Sockets stay in the namespace that made them.
  Result<> enter(const std::function<Result<>()>& work) const;

  /// Runs `ip` or `tc` inside the namespace on `commands`, one to a line, and waits for it.
  Result<> run_batch(const std::string& program, const std::string& commands,
                     std::span<const int> inherited = {}) const;

 private:
  explicit Namespace(Descriptor descriptor) : descriptor_(std::move(descriptor)) {}

  Descriptor descriptor_;
};

}  // namespace corvane::netns
