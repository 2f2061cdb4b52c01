// The one place where a node of a show becomes a running node, for every world.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "control/controller_api.hpp"
#include "control/show/show_client.hpp"
#include "platform/network.hpp"
#include "platform/platform.hpp"
#include "platform/ports.hpp"
#include "show/show.hpp"

namespace corvane::assembly {

/// Whether other people's gear can be on the networks. SAP runs only if so.
enum class Guests : std::uint8_t { none, possible };

/// What a device, a grandmaster or a controller is started with.
struct Boot {
  std::string name;  ///< on the box, and in its key
  show::Role role = show::Role::device;
  const show::Show* file = nullptr;  ///< only a controller must have one. Without one, addresses are not fixed
  std::function<void(const control::NodeSettings&)> on_settings{};  ///< its first, and each new version
  std::filesystem::path folder{};                                   ///< of its show file, if it read one
  bool has_our_switches = false;  ///< though its file may leave addresses open, as in a rehearsal with edits
  std::string place{};            ///< in a rehearsal, its node's name in the file, if the box has another
  std::vector<std::string> machine_switches{};  ///< for a controller: see control::uid_of_machine_switch()
};

control::ShowClientSettings client_settings(const Boot& boot);

/// On any network. The platform and the network outlive it. A controller leaves its API in `desk`.
std::unique_ptr<platform::Host> assemble_host(const Boot& boot, const platform::Platform& platform,
                                              platform::Network& network, Guests guests,
                                              control::ControllerApi** desk = nullptr);

}  // namespace corvane::assembly
