// How far a leader can trust its mirrors: which receivers it has not heard, whether its store has proved old, and
// whether another leader may have had some of them.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/leader/mirror.hpp"

namespace corvane::control {

class Freshness {
 public:
  explicit Freshness(Mirrors& mirrors) : mirrors_(mirrors) {}

  void note_opened(LocalTime now) { opened_ = now; }
  LocalTime opened() const { return opened_; }
  /// True until every receiver that is running has had time to be heard.
  bool has_just_opened(LocalTime now) const;

  // ---- Receivers that have not been heard

  /// To be called whenever a receiver may have ceased to count as heard, or have come into doubt.
  void unsettle_all();
  /// In the order of their uids, all with outputs that have not been live under this leader or are in doubt.
  const std::vector<const Mirror*>& unsettled() const;
  /// A receiver that has not been live under this leader. Null if there is none.
  const Mirror* unheard() const;
  /// Whether that receiver may hold more than its mirror.
  bool may_have_more(const Mirror& mirror) const {
    return mirror.may_have_more() || (is_cut_off_ && mirror.may_have_changed_leader());
  }
  std::vector<const Mirror*> those_that_may_have_more() const;

  // ---- Other leaders

  /// This leader is cut off while it does not hear most keepers, in a plant that another controller could lead.
  void note_cut_off(bool may_have_rival, bool is_cut_off, LocalTime now);
  /// The leader is cut off too from then until it hears the receivers that are silent meanwhile.
  void note_lost_rival(LocalTime now);
  /// Whether a controller with another store is running, or has just fallen silent.
  void note_rival(bool has_rival) { has_rival_ = has_rival; }
  bool is_cut_off() const { return is_cut_off_; }
  bool may_be_with_a_rival(const Mirror& mirror, LocalTime now) const;
  /// Whether the show has another controller, which may lead beyond a split without this leader's knowing.
  bool may_have_rival() const { return may_have_rival_; }

  // ---- The store

  /// True while no receiver has shown whether the store is old, and one still may.
  bool is_store_untested(LocalTime now) const;
  /// A receiver has forked from its mirror while the store is untested. Returns how many have.
  std::size_t count_fork(Uid receiver);
  /// Returns whether that put the mirrors in doubt, which the store must then take.
  bool note_old_store();
  /// The nodes have had a later version of the show than the store.
  void note_fetched_show() { has_fetched_show_ = true; }
  /// Of the first report in a session. The receiver `was_in_doubt` before it.
  void note_first_report(const Mirror& mirror, const proto::TableReport& report, bool was_in_doubt);

  /// Whether a receiver has shown, under this leader, that the store lacks some of its history.
  bool knows_store_is_old() const { return knows_store_is_old_; }
  /// The same, or the nodes have had a later version of the show.
  bool store_has_gone_back() const { return knows_store_is_old_ || has_fetched_show_; }
  /// For people: the last fork of a table under this leader, and the tables that it found lost. Usually empty.
  std::string trouble() const;

 private:
  std::vector<Uid> doubt_the_silent(LocalTime now);

  Mirrors& mirrors_;
  LocalTime opened_;
  mutable std::vector<const Mirror*> unsettled_;

  bool is_cut_off_ = false;
  bool may_have_rival_ = false;
  bool has_rival_ = false;
  bool has_lost_contact_ = false;  ///< with a receiver, while cut off, since the store last proved old
  LocalTime contact_review_at_;
  std::set<Uid> beyond_a_split_;  ///< these may be with a controller that has another store

  bool knows_store_is_old_ = false;
  bool has_fetched_show_ = false;
  std::set<Uid> forked_;  ///< from their mirrors, while no device has borne the store out
  std::string fork_;
  std::set<std::string> found_blank_;  ///< the receivers that had no table in either place, as on a first night
  std::set<std::string> lost_;         ///< the same, with a store that has proved old
};

}  // namespace corvane::control
