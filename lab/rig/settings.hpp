// The rig's own choices, which change what a run costs and how late it is, but nothing that is modelled.
#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <optional>

#include "rig/fleet/machine_slot.hpp"
#include "show/latency.hpp"
#include "show/show.hpp"
#include "worlds/intercom.hpp"

namespace corvane::rig {

/// Where one controller is found, the same in each of its lives.
struct ControllerPost {
  std::string api;
  std::string store;
  std::vector<std::string> arguments;  ///< that tell its process so
};

enum class CableKind { sockets, memory };

/// Every node wakes at each tick of its own, or when a packet should have reached it (timetable.hpp),
/// or when one has (dispatchers.hpp).
enum class Schedule { ticks, relay, chain };

/// What is done for the nodes of a core that the host has slowed or stopped (journal/rig-tail.md).
/// The balancer is the default on one machine, and roaming across several, where the balancer has not been tried.
enum class Cover { none, roaming, balancer };

struct Settings {
  /// Rig time waits for the slowest node (lockstep.hpp), so a run gives the same verdict on any machine: the club held
  /// at 4 ms on two cores. Off, because such a run says nothing about speed, and outside gear cannot keep to its time.
  /// Turn it on for tests, and on a small or busy machine. See journal/lockstep.md.
  bool lockstep = false;
  std::optional<CableKind> cables;   ///< else run_rig() chooses
  std::optional<Schedule> schedule;  ///< likewise
  std::optional<Cover> cover;        ///< likewise
  std::optional<Duration> switch_tick;
  std::optional<Duration> host_tick;
  std::optional<Duration> sender_tick;      ///< in a relay, for switches and for hosts that send
  std::optional<Duration> listener_tick;    ///< in a relay, for devices that only listen
  Duration host_rest{};                     ///< in a chain: see Timetable::rest
  bool frame_refs = true;                   ///< over rings, for media between switches
  std::optional<std::size_t> bundle_bytes;  ///< the longest datagram on a cable, else run_rig() chooses
  bool rehearsal = true;                    ///< `status` and `fault` prefer a plant that is not one
  std::string upgrade;                      ///< if given, the program that a node runs once it has been restarted
  /// Installed nodes only: write profile.json, which says where the time went. Off, because it needs CAP_PERFMON and
  /// takes processor time. Turn it on to trace a gap. See journal/where-the-time-goes.md.
  bool profile = false;
  std::map<NodeId, ControllerPost> controllers;
  worlds::Intercom* intercom = nullptr;            ///< to them, for the crew's events
  std::optional<fleet::MachineSlot> machine_slot;  ///< where several machines share the show

  bool runs_here(NodeId node) const { return !machine_slot || machine_slot->holds(node); }

  /// Between a node's turns. Turns are costly, so a show with latency to spare takes fewer.
  Duration tick_of(const show::Show& show, NodeId node) const {
    if (show.nodes[node].role == show::Role::network_switch) return switch_tick_of(show);
    if (!is_relaxed(show)) return host_tick.value_or(1ms);
    return host_tick.value_or(only_listens(show, node) ? 4ms : 2ms);
  }
  Duration switch_tick_of(const show::Show& show) const {
    return switch_tick.value_or(is_relaxed(show) && schedule != Schedule::relay ? 1000us : 250us);
  }
  static bool is_relaxed(const show::Show& show) { return show::latencies(show).shortest >= 50ms; }

  /// Most of a big plant. A turn costs such a device more than its frames do, and rarer ones make no bursts.
  static bool only_listens(const show::Show& show, NodeId node) {
    return show.nodes[node].role == show::Role::device &&
           std::ranges::count(show.streams, node, &show::Stream::sender) == 0;
  }
};

}  // namespace corvane::rig
