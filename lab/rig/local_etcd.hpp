// Three members of the machine's own etcd, for a rig whose controllers share a show. Only this user can reach them.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "rig/child.hpp"
#include "worlds/scratch.hpp"

namespace corvane::store {

/// The members end with it, or with the thread that started them.
class LocalEtcd {
 public:
  /// Returns once the cluster answers. It carries on from whatever an earlier one left in `folder`.
  static Result<LocalEtcd> start(const std::filesystem::path& folder);

  std::string url() const;

 private:
  Result<> start_members(const std::filesystem::path& folder, const std::vector<std::string>& old_peer_urls);
  Result<> leave_loopback(const std::filesystem::path& folder);

  std::unique_ptr<evidence::Scratch> sockets_;  ///< a folder of mode 700
  std::vector<rig::Child> members_;
};

}  // namespace corvane::store
