// Keeps the patch of a restore or a sheet in the store until its edit of the show is in force, and then sends it.
// So the request has its outcome even if its client has gone and the controller has restarted.
#pragma once

#include <map>
#include <memory>

#include "patch_files/show_then_patch.hpp"

namespace corvane::patch_files {

/// For ShowThenPatch::encoded.
std::string encoded(const control::Request& request);

/// Only for the controller's thread.
class WaitingPatches {
 public:
  /// One try of a client.
  control::Reply submit(control::ControllerApi& desk, const std::shared_ptr<ShowThenPatch>& steps);

  /// Call it after submit() and whenever the controller begins to lead, and again after the time that it gives.
  std::optional<Duration> go_on(control::ControllerApi& desk);

  bool empty() const { return waiting_.empty(); }

 private:
  struct Waiting {
    std::shared_ptr<ShowThenPatch> steps;
    control::Ticket ticket = 0;  ///< under which the store is known to be current
    std::uint64_t read_to = 0;   ///< in the log
    bool is_overtaken = false;
    Duration unasked{};  ///< since its client's last try
  };

  static std::optional<Duration> go_on(control::ControllerApi& desk, const std::string& memo, Waiting& waiting);

  std::map<std::string, Waiting> waiting_;  ///< by the name of its memo
  control::Ticket loaded_under_ = 0;
};

}  // namespace corvane::patch_files
