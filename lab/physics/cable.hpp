// The outgoing half of one cable: its length, its faults, and the record of the media that they harmed.
#pragma once

#include <map>

#include "physics/link_faults.hpp"
#include "physics/sources.hpp"
#include "physics/surroundings.hpp"
#include "recording/witness.hpp"
#include "show/show.hpp"

namespace corvane::physics {

/// What all the ports of one chassis share.
struct Backplane {
  const show::Show& show;
  const Sources& sources;
  Surroundings& world;
  recording::Witness& witness;
  FramePool& frames;
  Stamps stamps;
};

/// How long a bit takes from one end of `link` to the other.
Duration propagation(const show::Link& link, show::Direction direction);

class Cable {
 public:
  Cable(const Backplane& backplane, PortId port, Duration propagation, bool tapped)
      : backplane_(backplane), propagation_(propagation), port_(port), tapped_(tapped) {}

  LinkFaults& faults() { return faults_; }
  FramePool& frames() const { return backplane_.frames; }

  /// `leaves` is when the frame's first bit enters the cable.
  void send(Frame&& frame, TrueTime leaves, std::uint32_t tag) {
    if (!faults_.empty()) return send_through_faults(std::move(frame), leaves, tag);
    carry({std::move(frame), leaves + propagation_, tag, propagation_});
  }

  /// Frames that a fault delays for long wait here, so that the far end's inbox stays short.
  TrueTime next_release() const { return held_.empty() ? TrueTime::never() : held_.begin()->first; }
  void release(TrueTime horizon);

  /// Does nothing unless `frame` is a packet of one of the show's streams.
  void record(const Frame& frame, evidence::Harm harm, Duration delay = {});

 private:
  void send_through_faults(Frame frame, TrueTime leaves, std::uint32_t tag);
  void carry_later(Departure departure);
  void carry(Departure&& departure) {
    if (tapped_) backplane_.world.tap(port_, departure.arrives, departure.frame.bytes());
    backplane_.world.carry(port_, std::move(departure));
  }

  const Backplane& backplane_;
  Duration propagation_;
  PortId port_;
  bool tapped_;
  LinkFaults faults_;
  std::multimap<TrueTime, Departure> held_;
};

}  // namespace corvane::physics
