// What a run is asked to do and what it says of itself, in any world.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "assembly/assemble.hpp"
#include "base/key_value.hpp"
#include "evidence/manifest.hpp"
#include "physics/chassis.hpp"
#include "scenario/scenario.hpp"
#include "show/show.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::worlds {

struct Progress {
  TrueTime now;
  std::uint32_t clocks = 0;  ///< devices with power
  std::uint32_t locked = 0;
  std::optional<NodeId> grandmaster;
  std::string event;     ///< the note of the latest
  bool waiting = false;  ///< for other machines, so the run has not begun
};

struct RunOptions {
  std::filesystem::path out;    ///< exists, and holds no older run
  std::filesystem::path disks;  ///< the folder for those of the rig's nodes
  std::uint64_t seed = 1;
  physics::Stamps stamps = physics::Stamps::phy;
  std::vector<NodeId> listen;
  std::vector<LinkId> pcap;
  unsigned threads = 0;   ///< of the sim; zero lets it choose. The evidence does not depend on it
  Duration window = 1ms;  ///< of the sim: the longest that a frame waits to leave the node that made it

  control::Keyring keys = control::Keyring::none();  ///< the show's. Each box is given only its own
  std::filesystem::path key_file;                    ///< where they came from, which the rig's controllers watch

  /// Called a few times in each second of wall time. Returning false ends the run early, and in good order.
  std::function<bool(const Progress&)> on_progress;

  /// How the sim makes each node. A test of the checker puts a misbehaving one here.
  std::function<decltype(assemble_node)> assemble = assemble_node;

  /// Until then, the sim's crew sends some requests again, seconds after their last words.
  Duration late_copies_until{};

  /// Until then, some of that crew's mutes come while the controller is at long work. It needs `threads` to be 1.
  Duration mutes_ahead_until{};

  /// In the sim, every wall socket but the first sends another sound to the feeds' addresses, from one of its own.
  bool has_second_sender = false;

  /// In the sim: at these times, if any request still waits, the crew compares the boxes with the show. See BoxRound.
  std::vector<Duration> box_rounds{};

  /// Reads what the controller's store has from an earlier run, for the evidence.
  std::function<Contents()> kept_store = [] { return Contents{}; };
  bool has_leased_store = false;
  bool has_separate_stores = false;  ///< of the sim, which takes it from the scenario
};

/// What a run cost. The verdict comes from the evidence.
using RunOutcome = evidence::Measurements;

/// A scenario that changes keys needs some. If it was given none, they are made from the seed, and are no secret.
RunOptions with_keys_for(const show::Scenario& scenario, RunOptions options);

/// A box keeps its name for life, whatever the show or a later file calls it. `hardware` and `inventory` outlive the
/// result.
assembly::Boot boot_of(const show::Show& hardware, const show::Inventory& inventory, NodeId node,
                       const physics::PowerUp& power_up);

/// Wires the converters for the streams that the node's file means, until the node has a controller's settings.
assembly::Boot wired_to(recording::Converters& converters, assembly::Boot boot, const show::Inventory& inventory);

/// What a node finds in its key file.
control::Keyring keys_given_to(const assembly::Boot& node, const control::Keyring& show_keys);

physics::ChassisSpec chassis_spec(const show::Show& show, const RunOptions& options, NodeId node,
                                  const physics::PowerUp& power_up);

}  // namespace corvane::worlds
