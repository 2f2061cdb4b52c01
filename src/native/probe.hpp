// What a rehearsal attaches to an installed node, to record what the node does. In the field there is none.
#pragma once

#include "control/controller_api.hpp"
#include "evidence/records.hpp"
#include "native/own_show.hpp"
#include "platform/panel.hpp"

namespace corvane::native {

/// write() gets every record of the node, dated by machine_now(). Only the node's own thread calls a probe.
class Probe : public evidence::Sink {
 public:
  /// The show by whose numbers the records are to name nodes and streams. The node's settings do not come from it.
  virtual const OwnShow& hardware() const = 0;

  /// True if the records are to include the samples that the outputs play.
  virtual bool wants_samples() const = 0;

  /// Returns the desk that a controller's API is to use. Requests and replies are recorded in `records`.
  virtual control::ControllerApi& watch(control::ControllerApi& desk, evidence::Sink& records) = 0;

  /// Called before each turn. Presses the buttons that the scenario has asked for.
  virtual void before_turn(platform::Panel& panel) = 0;
};

}  // namespace corvane::native
