// The families of alarm, each found afresh from one survey: breaks, symptoms on routes, clocks, and control.
#pragma once

#include <span>
#include <string>

#include "alarms/breaks.hpp"

namespace corvane::alarms {

struct Scene {
  const show::Show& show;
  NodeId home;
  const Hearsay& hearsay;
  std::span<const Trace> traces;
  std::optional<NodeId> grandmaster;
  bool foreign_leader = false;  ///< another maker's clock leads
};

/// Names each break, and what it leaves unprotected or silent.
std::vector<Alarm> alarms_for(const Scene& scene, std::span<const Break> breaks);

/// Loss, skew, margin and gaps that no break explains, each placed where the suffering routes' paths meet.
void find_symptoms(const Scene& scene, std::vector<Alarm>& alarms);

/// After the breaks: if a lost grandmaster is why there is no backup, its own alarm says so.
void find_clock_trouble(const Scene& scene, std::vector<Alarm>& alarms);

/// After the breaks too: legs that give no time, and cards whose stamps have failed.
void find_leg_time_trouble(const Scene& scene, std::vector<Alarm>& alarms);

/// Routes that are on their backup source or have lost it, and outputs that ought to agree on a source and do not.
void find_backup_trouble(const show::Show& show, const Survey& survey, std::vector<Alarm>& alarms);

void find_control_trouble(const show::Show& show, const Survey& survey, std::vector<Alarm>& alarms);
void find_feed_trouble(const Survey& survey, std::vector<Alarm>& alarms);

/// The clocks that can never lock as the plant is built, and are otherwise well.
std::vector<NodeId> clocks_at_their_best(const Scene& scene);

/// Says why those clocks cannot lock, and how close they are.
std::vector<std::string> notes_on_clocks(const Scene& scene, std::span<const NodeId> clocks);

/// Zero if no clock follows any.
timing::ClockIdentity most_followed_clock(const show::Show& show, const Hearsay& hearsay);
std::optional<NodeId> grandmaster_with(const show::Show& show, timing::ClockIdentity identity);
bool is_foreign_clock(const show::Show& show, timing::ClockIdentity identity);

// Wording that they share.
std::string counted(std::size_t count, std::string_view noun);
std::string some_names(const show::Show& show, std::span<const NodeId> nodes);
std::string span_in_words(Duration span);

/// Counts `trace` among those that suffer. A receiver's routes come one after the other.
void add_victim(Alarm& alarm, const Trace& trace);

/// "12 routes to amp-1, amp-2 and 3 more".
std::string victims_in_words(const show::Show& show, const Alarm& alarm);

}  // namespace corvane::alarms
