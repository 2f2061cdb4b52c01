// One leader's time in office, and the order that decides between two (IEEE 1588 9.3.4, behind our own rules).
#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "timing/settings.hpp"
#include "wire/ptp.hpp"

namespace corvane::timing {

using wire::ptp::Dataset;

/// Drawn at random when a reign begins, so that it needs no disk.
using TermId = std::uint64_t;

/// A reign that continues a time keeps these bits of the id under which that time was founded.
inline constexpr TermId kFoundingBits = TermId{0xffff} << 48;

/// A reign that begins with a handover tells in its id when that was, to 67 ms and modulo 19 hours.
TermId dated(TermId id, ShowTime began);

/// Whether it may have begun in the `span` before `now`.
bool may_have_begun_within(TermId dated_id, Duration span, ShowTime now);

enum class LeaderKind : std::uint8_t {
  vacant,       ///< no leader is heard
  proposed,     ///< a grandmaster without show time listens for one, before it founds its own
  acting,       ///< a switch or a device continues show time for want of a grandmaster
  grandmaster,  ///< a grandmaster founded show time, or continues it
};

struct LeaderTerm {
  TermId id = 0;
  LeaderKind office = LeaderKind::vacant;
  bool backed = false;             ///< most voters answered it, or the reign that it continues, within kLockWarrant
  bool held = false;               ///< their leases are its own, and have not run out
  bool provisional = false;        ///< no quorum has confirmed its time yet, so that time sets no clock
  ShowTime seniority;              ///< when they last answered
  ShowTime rivals_end;             ///< of a new time: when no clock can still vouch for an older one. Zero if unknown
  std::uint16_t support = 0;       ///< how many answer it now
  std::uint32_t voter_list = 0;    ///< the leader's. Only a voter that has the same list votes for it
  std::uint32_t pledger_list = 0;  ///< the same for pledges
  Dataset leader;
  TermId predecessor = 0;  ///< the reign that it took over from by order
  bool released = false;   ///< that reign's leader has stood down, so votes for it no longer bind against this one
  bool failing = false;    ///< none of its leader's links is good enough for a lock, so a backup should take over
  bool is_guess = false;   ///< its acting leader's own time is only a guess, so no follower's can be more
  bool has_rival = false;  ///< its leader has only a file, and a leader with a quorum of other voters is heard
  bool has_doubted_voters = false;   ///< its quorum is not sure, or a clock's disk shows other voters
  std::uint32_t replaced_seats = 0;  ///< as in its leader's settings
  ShowTime pulsed_at{};  ///< when its latest pulse was sent. It is not on the wire, as a claim's estimate gives it

  bool has_time() const { return office >= LeaderKind::acting; }
  /// Only a stock leader's identity serves as an id.
  bool is_stock() const { return id == leader.identity; }
  /// Led by a stock clock that nobody chose to lead, such as a switch.
  bool is_led_by_default() const { return office == LeaderKind::acting && is_stock(); }
  bool has_quorum(std::uint16_t voters) const { return 2 * support > voters; }
};

/// Above zero if a quorum answered `one` clearly more recently than `other`, and below zero for the reverse.
/// Two reigns may keep different times, so their seniorities can be compared only as ages.
int compare_ages(const LeaderTerm& one, const LeaderTerm& other);

/// Under the show's rules the time that the plant has been using wins, and priorities only break ties.
bool outranks(const LeaderTerm& one, const LeaderTerm& other, ElectionKind election);

}  // namespace corvane::timing
