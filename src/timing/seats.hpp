// Which box casts each vote. Every clock keeps the table on its disk, and merges it with its neighbours'.
//
// The table travels with every Announce, and with any ballot whose receiver may lack a part of it. So a box hears that
// it has lost its seat before it can answer a leader that knows so, and a leader hears before it can count the vote of
// a voter that knows. A clock that has lost its disk catches up from any neighbour.
#pragma once

#include <optional>

#include "timing/round_trip.hpp"
#include "timing/votes.hpp"

namespace corvane::timing {

class Seats {
 public:
  explicit Seats(const Settings& settings);

  /// What a voter has learnt by other means than the table.
  struct Evidence {
    bool has_time = false;      ///< it has a leader, and has listened for long enough to have its neighbours' tables
    bool replaced = false;      ///< that leader's show gives this place to a spare
    bool in_place = false;      ///< both cables are in the ports that the show gives this place
    bool away = false;          ///< a cable is in another port
    bool elsewhere = false;     ///< a cable leads straight to another switch of ours
    bool declared_off = false;  ///< a declaration is in force that no box has answered for this seat
  };

  void set_serial(std::uint64_t serial) { serial_ = static_cast<std::uint32_t>(serial ^ serial >> 32); }

  /// A host goes by its own list of voters. A switch may not have the show's latest, and goes by its leader's.
  void use_list(std::uint32_t voter_list);

  /// Takes the table of a message that has a claim, if it has one.
  void hear(const std::optional<SeatTable>& heard, bool from_master, LocalTime now);

  /// Takes, keeps or asks for this clock's own seat, and answers the requests for others.
  void update(const Evidence& evidence, LocalTime now);

  bool may_vote() const;

  /// The box that this one replaced has stopped, or this one was running as the node when that was renamed.
  void complete_replacement() { completed_replacement_ = settings_.replacement; }

  /// True if this box's disk shows that its file is behind.
  bool knows_of_other_voters() const { return settings_.is_from_file && settings_.is_catching_up; }

  /// True while the show may have other voters than this clock's file says, which could be locked beyond a cut.
  bool has_only_a_file() const {
    // A neighbour that confirms the list may only have lost its disk.
    if (knows_of_other_voters()) return true;
    return !table_.confirmed && (settings_.is_from_file || settings_.role == ClockRole::boundary);
  }
  void confirm_list() { table_.confirmed = true; }

  std::uint16_t count() const { return settings_.voters + settings_.added_voters; }

  /// True if `votes` are a majority, which is enough to lead.
  bool is_quorum(const VoterSet& votes) const;

  /// True if they are also a majority of the deciding_seats(), which no other part can have. A lock needs that.
  bool is_sure_quorum(const VoterSet& votes) const;

  const SeatTable& table() const { return table_; }

  /// True while a master may lack a part of the table, so that every message should carry it.
  bool has_news(LocalTime now) const { return now < news_until_; }

  /// Changes whenever neighbours should be told at once.
  std::uint32_t revision() const { return revision_; }

  /// For the disk, and from it.
  void list(LinkMemory& into) const;
  void recall(const LinkMemory& stored);

 private:
  bool has_held_seat() const {
    return settings_.voter && *settings_.voter < kMostHeldSeats && deciding_seats(settings_) <= kMostHeldSeats;
  }
  bool awaits_replacement() const { return settings_.replacement != completed_replacement_; }
  /// A box with only a file may be one of two with its name, and a controller gives the place to only one. So once
  /// votes can give a lock, such a box takes no seat that is empty.
  bool awaits_controller() const { return settings_.is_from_file && !settings_.is_catching_up && table_.confirmed; }
  bool is_widely_known(const Seat& own) const;
  bool has_been_widely_known(const Seat& own, LocalTime now);
  void review_own_seat(const Evidence& evidence, LocalTime now);
  std::uint32_t own_bits() const;
  void keep(Seat& own, const Evidence& evidence, LocalTime now);
  void request(Seat& own, const Evidence& evidence, LocalTime now);
  void take(const SeatTable& other);
  void note_changes(const SeatTable& before, LocalTime now);

  const Settings& settings_;
  std::uint32_t serial_ = 0;
  SeatTable table_;
  SeatTable other_;  ///< of another list. This clock may have started from an old file
  std::uint64_t completed_replacement_ = 0;
  std::uint32_t revision_ = 0;
  LocalTime news_until_;

  bool may_be_a_copy_ = false;  ///< of a voter whose holder is not kept

  Seat requested_;  ///< as this box left it at its latest request
  LocalTime requested_at_;
  std::optional<LocalTime> widely_known_since_;
};

}  // namespace corvane::timing
