// A process, by default of this same program, which cannot outlive the thread that started it.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "os/scheduling.hpp"

namespace corvane::rig {

/// Descriptors that a child is to use in place of its parent's, where they are not -1.
struct Redirections {
  int input = -1;
  int output = -1;   ///< for errors too
  int network = -1;  ///< a network namespace
  int folder = -1;   ///< to work in

  /// The parent waits until the program has been loaded, which for an ordinary child is slow on a busy machine.
  os::Priority priority = os::Priority::ordinary;
};

class Child {
 public:
  /// With the same addresses, processes that share a core also share its branch predictions: a fifth of their time.
  enum class Layout { random, same };

  /// The descriptors in `inherited` keep their numbers. No `program` means this one.
  static Result<Child> start(const std::vector<std::string>& arguments, std::span<const int> inherited, Layout layout,
                             const char* program = nullptr, const Redirections& redirections = {});

  Child(Child&& other) noexcept : id_(std::exchange(other.id_, 0)) {}
  Child& operator=(Child&&) = delete;

  /// Kills it, and waits until it has gone.
  ~Child();

  /// Zero once it has gone.
  pid_t id() const { return id_; }

  void kill() const;
  void freeze() const;
  void thaw() const;

  /// Never waits. Says how it ended, such as "exit code 2", on the first call after it has; else nothing.
  std::optional<std::string> reap();
  /// Whether reap() has found that it ended with exit code 0.
  bool has_succeeded() const { return has_succeeded_; }

  /// Waits until it has ended. True if its exit code was 0.
  bool wait();

 private:
  explicit Child(pid_t id) : id_(id) {}

  pid_t id_;
  bool has_succeeded_ = false;
};

}  // namespace corvane::rig
