// The outgoing half of one cable: its length, its faults and floods, and the record of the media that they harmed.
#pragma once

#include <map>
#include <vector>

#include "fabric/line.hpp"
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
  fabric::FramePool& frames;
  Stamps stamps;
};

/// How long a bit takes from one end of `link` to the other.
Duration propagation(const show::Link& link, show::Direction direction);

class Cable final : public fabric::Line {
 public:
  /// The half that leaves `end`.
  Cable(const Backplane& backplane, show::LinkEnd end, bool tapped);

  void begin_fault(const BeginLinkFault& order, Random random, TrueTime now);
  void end_fault(evidence::FaultId id);

  void send(fabric::Frame&& frame, TrueTime leaves, std::uint32_t tag) override {
    if (!faults_.empty()) return send_through_faults(std::move(frame), leaves, tag);
    carry({std::move(frame), leaves + length_, tag, length_});
  }
  bool stamps_departures() const override { return backplane_.stamps == Stamps::kernel; }

  /// Does nothing unless `frame` is a packet of one of the show's streams.
  void record(const fabric::Frame& frame, evidence::Harm harm, Duration delay) override;

  /// Frames that a fault delays for long wait here, so that the far end's inbox stays short.
  void release(TrueTime horizon) override;
  Junk take_junk() override;

 private:
  struct Flood {
    evidence::FaultId id;
    wire::Traffic traffic;
    std::uint32_t burst_frames;
    double mean_interval_s;
    Random random;
    TrueTime next;
  };

  void find_next_junk();
  void send_through_faults(fabric::Frame frame, TrueTime leaves, std::uint32_t tag);
  void carry_later(Departure departure);
  void carry(Departure&& departure) {
    if (tapped_) backplane_.world.tap(port_, departure.arrives, departure.frame.bytes());
    backplane_.world.carry(port_, std::move(departure));
  }

  const Backplane& backplane_;
  PortId port_;
  bool tapped_;
  LinkFaults faults_;
  std::multimap<TrueTime, Departure> held_;
  std::uint64_t bits_per_second_;
  std::vector<Flood> floods_;
};

}  // namespace corvane::physics
