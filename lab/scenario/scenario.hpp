// A scenario: how long a run lasts, and what happens when.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/time.hpp"
#include "scenario/crew_event.hpp"
#include "scenario/inventory.hpp"
#include "show/fault.hpp"
#include "show/target.hpp"

namespace corvane::show {

struct LinkEvent {
  Target target;
  LinkFault fault;
};

/// What a node is started with, where that is not the file that it was installed with.
struct BootWith {
  std::filesystem::path file;  ///< for this power-up only
  std::string spare;           ///< from now on the node is a new box of this name, on the same cables, with no file
};

struct NodeEvent {
  Target target;
  NodeFault fault;
  PowerOn power_back;  ///< how the same nodes return, when a power-off has a length
  BootWith boot;       ///< of a power-on, or of that return
};

/// The crew edits every controller's key file, as `corvane key change` and `corvane key retire` do.
struct KeyEvent {
  bool retire = false;  ///< the older generations; else it adds one
};

/// The crew runs `corvane lead` at each target, which keeps trying for a while.
struct LeadEvent {
  Target target;
};

/// A new kind of event needs an alternative here, a verb in event_reader.cpp and a case in the conductor.
using Action = std::variant<LinkEvent, NodeEvent, CrewEvent, KeyEvent, LeadEvent>;

struct Event {
  Duration at{};                   ///< from the start of the run
  std::optional<Duration> length;  ///< after which it is undone on the same targets; else it lasts to the end
  Action action;
  std::string note;  ///< for people: the author's words, or else the event as it would be typed
};

inline bool mounts_foreign_disk(const Event& event) {
  const auto* on_node = std::get_if<NodeEvent>(&event.action);
  if (!on_node) return false;
  const auto* power_on = std::get_if<PowerOn>(&on_node->fault);
  return (power_on ? *power_on : on_node->power_back).disk == DiskState::foreign;
}

struct Scenario {
  std::string name;
  Duration duration{};
  std::vector<Event> events;         ///< in order of time, with every repetition written out
  bool has_separate_stores = false;  ///< the controllers do not share one

  /// If the events name other show files, these are they, and the run needs `hardware` in place of its show.
  Inventory inventory;
  std::optional<Show> hardware;
};

}  // namespace corvane::show
