// What a rehearsal attaches to an installed node, to record what the node does. In the field there is none.
#pragma once

#include "control/controller_api.hpp"
#include "evidence/packet_runs.hpp"
#include "evidence/records.hpp"
#include "native/own_show.hpp"
#include "native/time_sources.hpp"
#include "native/turn_observer.hpp"
#include "platform/panel.hpp"

namespace corvane::native {

/// Only control calls a probe, except where a method says otherwise.
class Probe {
 public:
  virtual ~Probe() = default;

  /// Gets every record of one of the node's threads, dated by machine_now(), on that thread. Safe in real time.
  virtual evidence::Sink& records(std::size_t thread) = 0;

  /// Where a lane keeps its open runs, and the ring behind records(). A kill must leave both.
  virtual std::pair<evidence::PacketRuns*, const MessageRing*> runs(std::size_t thread) = 0;

  /// The show by whose numbers the records are to name nodes and streams. The node's settings do not come from it.
  virtual const OwnShow& hardware() const = 0;

  /// True if the records are to include the samples that the outputs play.
  virtual bool wants_samples() const = 0;

  /// Returns the desk that a controller's API is to use. Requests and replies are recorded in `records`.
  virtual control::ControllerApi& watch(control::ControllerApi& desk, evidence::Sink& records) = 0;

  /// Called before each turn. Presses the buttons that the scenario has asked for.
  virtual void before_turn(platform::Panel& panel) = 0;

  /// Called on each of the node's threads as that begins its turns, to give it the priority and the cores of a rack.
  virtual void place_thread(std::size_t /*thread*/) {}

  // Each of these must outlive the node. With null, the node uses the machine's own.

  virtual const Crystal* crystal() { return nullptr; }
  virtual PortStamps* port_stamps() { return nullptr; }
  virtual Reference* reference() { return nullptr; }

  /// For the lane that is this thread, if its turns are to be timed.
  virtual TurnObserver* turn_observer(std::size_t /*thread*/) { return nullptr; }
};

}  // namespace corvane::native
