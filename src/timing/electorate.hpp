// The voters that a quorum is counted among: all of the show's, until an operator declares the missing ones off.
//
// A declaration spreads from clock to clock, and each voter that hears it adds itself. So a voter that comes back
// counts again, and every message that carries its vote also says so. A clock that is out of touch with the quorum
// would miss that news, so its copy lapses.
#pragma once

#include <optional>

#include "base/random.hpp"
#include "timing/seats.hpp"

namespace corvane::timing {

struct Declaration {
  std::uint32_t serial = 0;  ///< zero when there is none. Each order raises it by a random step, and the highest counts
  VoterSet on;               ///< the voters that have heard it
  LocalTime renewed_at{};    ///< when it was made, or when a quorum last answered this clock's leader
};

/// A neighbour's copy. The bits are those of VoterSet::merge().
struct DeclarationView {
  std::uint32_t serial = 0;
  std::uint16_t age_ms = 0;  ///< since `renewed_at`
  std::uint16_t first = 0;
  Bytes bits;
};

class Electorate {
 public:
  Electorate(const Settings& settings, LocalTime boot, Random random);

  /// Forgets any declaration, after a change of the settings' voters.
  void reset();

  /// An operator says that every voter which does not hear of this order has no power.
  void declare(LocalTime now);

  /// `is_live` is false for a message that may be a recording. That can add voters, and never begins a declaration.
  void hear(const DeclarationView& heard, bool is_live, LocalTime now);

  /// A quorum answered this clock's leader at `confirmed_at`.
  void renew(LocalTime confirmed_at, LocalTime now);

  /// Puts a declaration in force once it has stopped growing, and drops one that has lapsed.
  void update(LocalTime now);

  bool is_quorum(const VoterSet& votes) const;
  /// Under a declaration, the crew has vouched that no other part has one.
  bool is_sure_quorum(const VoterSet& votes) const {
    return in_force_ ? is_quorum(votes) : seats_.is_sure_quorum(votes);
  }
  bool is_in_force() const { return in_force_.has_value(); }

  /// True if a declaration is in force that no box has answered for this clock's seat.
  bool is_own_seat_declared_off() const;

  /// True if the order was given to this clock, and no voter has answered it. Only one clock can have that word from
  /// the crew, so it stands for the quorum until a voter returns.
  bool stands_alone() const { return in_force_ && declared_on() == 0 && was_ordered_here(); }

  bool was_ordered_here() const { return ordered_ != 0 && ordered_ == declaration_.serial; }

  const Declaration& declaration() const { return declaration_; }

  Seats& seats() { return seats_; }
  const Seats& seats() const { return seats_; }

  /// For the disk, and from it: the seats, and how far the latest declaration grew. A neighbour that was out of touch
  /// may offer a smaller copy of that after a restart.
  void list(LinkMemory& into) const;
  void recall(const LinkMemory& stored);

 private:
  void open(std::uint32_t serial, LocalTime renewed_at, LocalTime now);
  void add_own_seat();
  std::uint16_t declared_on() const;
  bool is_dormant(LocalTime now) const;

  const Settings& settings_;
  LocalTime boot_;
  Random random_;
  Seats seats_;
  Declaration declaration_;
  std::optional<LocalTime> grew_at_;  ///< while the declaration is not yet in force
  std::optional<VoterSet> in_force_;
  std::uint32_t ordered_ = 0;   ///< the serial of the last declaration that was made here
  std::uint32_t lapsed_ = 0;    ///< the serial of the last declaration that lapsed here
  std::uint32_t known_ = 0;     ///< the serial of the latest declaration, perhaps from before a restart
  std::uint16_t known_on_ = 0;  ///< the most voters that were seen to have answered that one
};

}  // namespace corvane::timing
