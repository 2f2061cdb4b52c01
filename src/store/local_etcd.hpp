// Three members of the machine's own etcd on loopback, for a rig whose controllers share a show.
#pragma once

#include <filesystem>
#include <vector>

#include "worlds/rig/child.hpp"
#include "worlds/rig/held_port.hpp"

namespace corvane::store {

/// The members end with it, or with the thread that started them.
class LocalEtcd {
 public:
  /// Returns once the cluster answers. It carries on from whatever an earlier one left in `folder`.
  static Result<LocalEtcd> start(const std::filesystem::path& folder);

  std::string url() const;

 private:
  Result<> hold_ports(const std::filesystem::path& record);
  Result<> await_quorum(const std::filesystem::path& folder);

  std::vector<rig::HeldPort> ports_;  ///< each member's for clients, then each one's for its peers
  std::vector<rig::Child> members_;
};

}  // namespace corvane::store
