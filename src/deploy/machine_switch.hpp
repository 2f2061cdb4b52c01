// The file from which `corvane switch --machine` runs one machine's red or blue switch. No show lists such a switch.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/result.hpp"
#include "control/keyring.hpp"
#include "wire/datagram.hpp"

namespace corvane::deploy {

struct MachineSwitch {
  struct Node {
    std::string name;  ///< of its service. It plugs into the socket NAME.red or NAME.blue
    wire::Ipv4 address;
    std::int64_t bits_per_second = 1'000'000'000;
    bool is_controller = false;
  };

  /// On any machine. The switch reports to each, and is given new keys by the one that leads.
  struct Controller {
    Uid uid = 0;
    wire::Ipv4 address;
  };

  struct Trunk {
    std::string lower;  ///< the name of the switch at its lower end, which calls the upper
    std::string host;   ///< of the upper end. Empty at that end
    std::uint16_t port = 0;
    std::int64_t bits_per_second = 0;
    std::vector<control::Key> keys;  ///< the newest first
  };

  std::string name;
  Leg network = Leg::red;
  wire::Ipv4 address;
  std::uint16_t port = 0;  ///< on which the trunks from below arrive
  std::size_t mtu = 0;
  std::int64_t bandwidth = 0;  ///< of its machine, in bits each second. An earlier deployment's file has none
  control::Keyring keys;
  std::vector<Node> nodes;
  std::vector<Controller> controllers;
  std::vector<Trunk> trunks;
};

std::string text_of(const MachineSwitch& machine_switch);

/// Refuses a file that other users can read.
Result<MachineSwitch> load_machine_switch(const std::filesystem::path& file);

}  // namespace corvane::deploy
