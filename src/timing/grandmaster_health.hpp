// How good a grandmaster's own links have been, and so whether it is fit to lead.
#pragma once

#include <optional>

#include "timing/leader_term.hpp"

namespace corvane::timing {

/// Of the best of a clock's links: whether it is certain enough for a lock. Unknown while no neighbour answers.
enum class LinkQuality : std::uint8_t { unknown, poor, recovering, good };

class GrandmasterHealth {
 public:
  /// A leader whose links have all been poor for this long has failed. A sound link that is new, or has met a step of
  /// delay, recovers sooner.
  static constexpr Duration kFailing = 1s;

  /// Before each decision, while another clock leads `term`, or none does.
  void note_as_follower(LinkQuality links, TermId term, Duration tenure, LocalTime now);

  /// Before each decision, while this clock leads `term`. Returns whether it must say that it is failing.
  bool note_as_leader(LinkQuality links, const LeaderTerm& term, Duration tenure, LocalTime now);

  /// A backup with a worse dataset has taken over, because this clock was failing.
  void note_replaced();

  /// This clock has taken an estimate from the leader of `term`.
  void note_followed(TermId term, LocalTime now);

  /// Whether this backup may do better than the failing leader of `term`. `link_could_lock` says if the stamps on
  /// its link towards that leader are of a kind that can give a lock.
  bool may_do_better(TermId term, bool is_neighbour, bool link_could_lock, Duration tenure, LocalTime now) const;

  /// Whether its own trouble is a reason to leave the lead with the leader of `term`.
  bool yields_to(TermId term) const { return has_failed_ || passed_over_in_ == term; }

  bool has_good_link() const { return good_since_ != LocalTime::never(); }
  bool has_had_good_link_for(Duration span, LocalTime now) const { return good_since_ <= now - span; }

 private:
  void note_links(LinkQuality links, LocalTime now);

  LocalTime good_since_ = LocalTime::never();
  std::optional<LocalTime> poor_since_;
  bool has_failed_ = false;       ///< it led while failing, and has not recovered since
  int failures_ = 0;              ///< how often a backup has taken over from it for that
  bool has_led_failing_ = false;  ///< it led while failing, whether or not a backup took over
  TermId recovering_in_ = 0;      ///< the last term of its own in which a link's noise had stopped
  TermId passed_over_in_ = 0;     ///< the last term that another began while this clock was unlearning noise
  TermId well_followed_ = 0;      ///< the last term from which it had a good estimate
};

}  // namespace corvane::timing
