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
};

/// Names the break, and what it leaves unprotected or silent.
Alarm alarm_for(const Scene& scene, const Break& found);

/// Loss, skew, margin and gaps that no break explains, each placed where the suffering routes' paths meet.
void find_symptoms(const Scene& scene, std::vector<Alarm>& alarms);

/// After the breaks: if a lost grandmaster is why there is no backup, its own alarm says so.
void find_clock_trouble(const Scene& scene, std::vector<Alarm>& alarms);

void find_control_trouble(const show::Show& show, const Survey& survey, std::vector<Alarm>& alarms);

/// The grandmaster that most clocks follow.
std::optional<NodeId> find_grandmaster(const show::Show& show, const Hearsay& hearsay);

// Wording that they share.
std::string counted(std::size_t count, std::string_view noun);
std::string some_names(const show::Show& show, std::span<const NodeId> nodes);
std::string span_in_words(Duration span);

/// Counts `trace` among those that suffer. A receiver's routes come one after the other.
void add_victim(Alarm& alarm, const Trace& trace);

/// "12 routes to amp-1, amp-2 and 3 more".
std::string victims_in_words(const show::Show& show, const Alarm& alarm);

}  // namespace corvane::alarms
