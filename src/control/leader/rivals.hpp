// Keeps a plant to one leader, even among controllers that share no store. A working leader is never outbid,
// and a controller that has stood by leads again only on the crew's command.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "control/leader/leader.pb.h"
#include "control/messages.hpp"

namespace corvane::control {

class Rivals {
 public:
  enum class State : std::uint8_t {
    listening,    ///< for other leaders, from when it first hears the plant. It changes nothing at any node
    working,      ///< until it meets a leader with a higher promise, or stops hearing the plant
    standing_by,  ///< until no other leader works
    waiting,      ///< for the crew's command, or until another leader works
  };

  /// For each opening of a store. A controller that `is_alone` can have no rival.
  Rivals(Life life, std::uint64_t store, bool is_alone, bool needs_command = false);

  State state() const { return state_; }
  bool is_alone() const { return is_alone_; }
  bool needs_command() const { return state_ == State::standing_by || state_ == State::waiting; }

  /// The crew's command, which counts only while this controller is `waiting`.
  void lead();

  /// Whether a controller with another store is running.
  bool has_rival(LocalTime now) const;

  /// Whether one has just fallen silent. It may have stopped, or be about to lead beyond a split.
  bool has_just_lost_rival(LocalTime now) const;

  void note_node(LocalTime now);
  void note_promise(std::uint64_t promise);
  void hear(const proto::Claim& claim, LocalTime now);

  /// Two copies of a store have one id. But of controllers that do share it, only one can commit once they have met.
  bool wants_commit() const;
  void begin_commit();
  void end_commit();

  /// Returns when it should next run, if no claim is due before then.
  LocalTime run(LocalTime now);

  /// Whether a claim should be sent at once, besides the regular ones.
  bool is_urgent() const { return is_urgent_; }
  proto::Claim claim(LocalTime now);

 private:
  enum class Proof : std::uint8_t { wanted, committing, committed };

  struct Other {
    proto::Claim claim;
    LocalTime heard;
    std::optional<LocalTime> rival_at{};  ///< when it last showed that it is running on another store
    Proof proof = Proof::wanted;
  };

  static bool is_rival(const Other& other, LocalTime now);
  State next_state(LocalTime now) const;

  bool is_alone_;
  State state_ = State::waiting;
  proto::Claim own_;
  std::deque<LocalTime> claimed_;  ///< when each of the last claims was made
  std::map<Life, Other> others_;
  std::optional<LocalTime> hearing_since_;
  LocalTime node_heard_;
  std::optional<LocalTime> rival_heard_;
  bool is_urgent_ = true;
};

}  // namespace corvane::control
