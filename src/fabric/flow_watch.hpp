// Finds the streams that a switch has been asked for and does not get whole. The first such switch on a path is at the
// far end of the cable that failed.
#pragma once

#include <boost/container/flat_map.hpp>

#include "base/bytes.hpp"
#include "nodes/observation_log.hpp"
#include "wire/datagram.hpp"

namespace corvane::fabric {

/// One stream at one switch.
class Flow {
 public:
  /// Of each packet, so it is short. `payload` may be anything.
  void hear(Bytes payload, LocalTime arrived) {
    if (payload.size() < 4) [[unlikely]]
      return;
    const auto sequence = load_be<std::uint16_t>(&payload[2]);
    if (sequence != next_) [[unlikely]]
      return hear_out_of_turn(payload[0], sequence, arrived);
    ++next_;
    last_ = arrived;
  }

  /// The ports that want it have changed.
  void note_asked(LocalTime now) {
    asked_ = now;
    if (!has_come_ && !is_silent_) last_ = now;
  }

 private:
  friend class FlowWatch;
  void hear_out_of_turn(std::uint8_t first_byte, std::uint16_t sequence, LocalTime arrived);
  void close_hole();

  LocalTime last_;  ///< when the last new packet came, or else when the stream was first wanted
  std::uint16_t next_ = 0;
  bool has_come_ = false;
  bool is_silent_ = false;

  LocalTime asked_;
  Uid asker_ = 0;  ///< at the last look

  // The packets that have just been passed over. They may only have been overtaken.
  std::uint16_t hole_first_ = 0;
  std::uint16_t missing_ = 0;
  LocalTime hole_from_;
  LocalTime hole_until_;

  // From the first to the last that were lost, since the last look.
  LocalTime lost_from_ = LocalTime::never();
  LocalTime lost_until_;
  LocalTime resumed_ = LocalTime::never();  ///< after a silence
};

class FlowWatch {
 public:
  /// `neighbours` is by port, and outlives it.
  FlowWatch(nodes::ObservationLog& log, const std::vector<Uid>& neighbours);

  /// Several times a second: look() for every stream that is wanted, and then finish().
  /// A switch that lacks a stream asks every trunk, so what only one trunk wants may have its sender behind that trunk.
  void look(wire::Ipv4 group, std::optional<PortId> only_trunk, Flow& flow, LocalTime now);
  void finish(LocalTime now);

 private:
  struct Block {
    std::uint64_t silent = 0;
    std::uint64_t flowing = 0;
    LocalTime changed = LocalTime::never();
  };

  nodes::ObservationLog& log_;
  const std::vector<Uid>& neighbours_;
  boost::container::flat_map<std::pair<std::uint32_t, Uid>, Block> blocks_;  ///< by subject and asker
};

}  // namespace corvane::fabric
