// Notices a member of etcd that is away, which the cluster hides for as long as it has a quorum.
#pragma once

#include "store/etcd.hpp"

namespace corvane::store {

/// Keeps `store` told until the threads are destroyed. Each member has one, so that a dead member delays nothing.
std::vector<std::jthread> watch_members(const EtcdSettings& settings, Store& store);

}  // namespace corvane::store
