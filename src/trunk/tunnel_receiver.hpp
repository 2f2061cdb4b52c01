// The receiving end of a trunk's tunnel. It asks again for what is lost, while a repeat could still play.
#pragma once

#include "trunk/repair_pace.hpp"
#include "trunk/tunnel.hpp"

namespace corvane::trunk {

/// Nothing here allocates after it is made.
class TunnelReceiver {
 public:
  struct Probe {
    LocalTime sent;            ///< by the sender's clock
    std::uint64_t pieces = 0;  ///< sent before it. Nothing else would show that the last was lost
    Duration floor{};          ///< added to a time of the sender's, gives the soonest arrival by this end's clock
    Duration round_trip{};     ///< of the path at its best
  };

  /// `deliver` gets each batch once at most. `ask` posts a want.
  TunnelReceiver(const TunnelSpec& spec, Post deliver, Post ask);

  /// It allocates if it needs more room.
  void set_patience(Duration patience);

  void hear_piece(Bytes content, LocalTime arrived);
  void hear_probe(const Probe& probe, LocalTime arrived);

  /// Asks for what is missing, and gives up what is too old.
  void tend(LocalTime now);

  /// The sender has begun another session.
  void restart();

  const TunnelCounts& counts() const { return totals_; }

 private:
  struct Hole {
    std::uint64_t number = 0;
    LocalTime due;   ///< about when it would have come, through empty queues
    LocalTime seen;  ///< the same for all the holes that one datagram showed
    bool in_silence = false;
    bool is_lost = false;  ///< and not just overtaken
    bool filled = false;
    int asks = 0;
    LocalTime asked;
  };

  Hole* find_hole(std::uint64_t number);
  void note_progress(std::uint64_t pieces, LocalTime sent, LocalTime arrived);
  void note_reordering(const Hole* hole, LocalTime now);
  LocalTime last_ask(const Hole& hole) const;
  bool may_ask(Hole& hole, LocalTime now);
  void ask(LocalTime now);
  void give_up_before(LocalTime limit);

  TunnelSpec spec_;
  BatchAssembler batches_;
  Post ask_;
  RepairPace pace_;
  std::optional<std::uint64_t> next_;
  std::optional<Duration> floor_;
  Duration round_trip_{};
  LocalTime heard_;    ///< when the newest datagram came
  LocalTime horizon_;  ///< when it would have, through empty queues. All that was sent before it has come or is lost
  LocalTime heard_piece_;  ///< when the newest piece came
  Duration reordering_{};  ///< how long a piece that has been overtaken may still take to come
  LocalTime tended_;
  std::vector<Hole> holes_;  ///< in order
  std::vector<std::uint8_t> want_;
  TunnelCounts totals_;
};

}  // namespace corvane::trunk
