// The script that runs one member of the controllers' etcd, which takes only the certificates of the plant's authority.
#pragma once

#include <span>
#include <string>

#include "show/machines.hpp"

namespace corvane::deploy {

std::string etcd_script(std::span<const show::Machine> members, const show::Machine& self);

/// For a controller's --store.
std::string etcd_url(std::span<const show::Machine> members);

}  // namespace corvane::deploy
