// Alarms from the routes' own counters: one for each symptom on each network, however many routes show it.
#include <fmt/core.h>

#include <algorithm>

#include "alarms/blame.hpp"
#include "alarms/findings.hpp"
#include "show/latency.hpp"

namespace corvane::alarms {
namespace {

using Test = std::function<bool(const Trace&)>;

/// A cable that takes so many packets from one stream hardly ever takes none from another.
constexpr std::uint64_t kSpareNone = 8;

/// The alarm `feed-clock` explains why its packets are late or unplayed.
bool is_off_time(const Trace& trace) { return trace.wrong_clock && trace.wrong_clock->is_unplayable; }

bool is_excused(const Trace& trace) { return trace.excused.red || trace.excused.blue; }

/// Calls `note` for each route that fails the test.
Alarm gather(const Scene& scene, Cause cause, const Test& is_sick, const std::function<void(const Trace&)>& note) {
  Alarm alarm{.cause = cause};
  for (const Trace& trace : scene.traces) {
    if (trace.unseen || !is_sick(trace)) continue;
    add_victim(alarm, trace);
    note(trace);
  }
  return alarm;
}

std::string name_of(const show::Show& show, LinkId link) {
  const show::Link& cable = show.links[link];
  return show.is_undescribed(link) ? "the path of " + show.nodes[cable.lower.node].name : cable.name;
}

/// Marks the cables in `alarm`, and returns "on a.red or b.red, and on c.red".
std::string place(const Scene& scene, Leg leg, const Test& is_sick, Alarm& alarm, bool is_rare = false) {
  alarm.key = name(leg);
  alarm.network = leg;
  if (scene.hearsay.is_on_trunks()) return "on the machines' switches or trunks";
  std::string text;
  for (const Suspects& suspects : blame(scene.show, scene.traces, leg, is_sick, is_rare)) {
    for (const LinkId link : suspects) {
      text += (link != suspects.front() ? " or " : text.empty() ? "on " : ", and on ") + name_of(scene.show, link);
      alarm.links.push_back(link);
    }
  }
  return text.empty() ? "in several places" : text;
}

const char* title_of(Leg leg) { return leg == Leg::red ? "Red" : "Blue"; }

Alarm loss_on(const Scene& scene, Leg leg) {
  const Test is_sick = [&](const Trace& trace) {
    return trace.has_own_loss(leg) && !trace.excused[leg] && !is_off_time(trace);
  };
  double worst = 0;
  std::uint64_t most_missed = 0;
  Severity severity = Severity::warning;
  Alarm alarm = gather(scene, Cause::loss, is_sick, [&](const Trace& trace) {
    worst = std::max(worst, trace.loss[leg]);
    most_missed = std::max(most_missed, trace.missed_alone[leg] + trace.gaps);
    if (trace.is_unprotected()) severity = Severity::unprotected;
  });
  if (alarm.routes == 0) return alarm;
  alarm.severity = severity;
  alarm.title = fmt::format("{} is losing packets {}", title_of(leg),
                            place(scene, leg, is_sick, alarm, most_missed < kSpareNone));
  alarm.effect = fmt::format("Up to {:.1f}% lost or late for {}.", 100 * worst, victims_in_words(scene.show, alarm));
  alarm.advice = "Look for a damaged cable, a dirty connector or an overloaded link.";
  return alarm;
}

Alarm skew_on(const Scene& scene, Leg leg) {
  // The paths between machines differ by milliseconds as a rule, and the latency has been chosen for that.
  const auto window_of = [&](const Trace& trace) {
    return scene.hearsay.is_on_trunks() ? show::latency_of(scene.show, trace.receiver)
                                        : show::skew_window_of(scene.show, trace.receiver);
  };
  const auto lag = [&](const Trace& trace) { return trace.skew.value_or(0ns) * (leg == Leg::blue ? 1 : -1); };
  const Test is_sick = [&](const Trace& trace) { return lag(trace) > window_of(trace) * 3 / 4 && !is_excused(trace); };
  Duration worst{};
  Duration window{};
  Alarm alarm = gather(scene, Cause::skew, is_sick, [&](const Trace& trace) {
    if (lag(trace) <= worst) return;
    worst = lag(trace);
    window = window_of(trace);
  });
  if (alarm.routes == 0) return alarm;
  alarm.title = fmt::format("{} is running late {}", title_of(leg), place(scene, leg, is_sick, alarm));
  alarm.effect =
      fmt::format("Skew is {}, {} the {} window, for {}.", span_in_words(worst), worst > window ? "beyond" : "near",
                  span_in_words(window), victims_in_words(scene.show, alarm));
  alarm.advice =
      "Its copies still come in time. Once they do not, they protect nothing. Look for a queue or a detour there, or "
      "raise the latency.";
  return alarm;
}

/// If the routes that fail the test all have one sender, or else one receiver.
std::string common_end(const Scene& scene, const Test& is_sick, Alarm& alarm) {
  std::vector<NodeId> senders;
  for (const Trace& trace : scene.traces) {
    if (!trace.unseen && is_sick(trace) && std::ranges::count(senders, trace.sender) == 0)
      senders.push_back(trace.sender);
  }
  const auto are_all_sick_at = [&](const std::vector<NodeId>& ends, NodeId Trace::*end) {
    return std::ranges::all_of(scene.traces, [&](const Trace& trace) {
      return trace.unseen || is_sick(trace) || std::ranges::count(ends, trace.*end) == 0;
    });
  };
  // A desk that gets its other streams whole is not to blame for a sender that nobody gets whole.
  const bool from = senders.size() < alarm.receivers.size() ||
                    (senders.size() == alarm.receivers.size() && are_all_sick_at(senders, &Trace::sender) &&
                     !are_all_sick_at(alarm.receivers, &Trace::receiver));
  alarm.nodes = from ? senders : alarm.receivers;
  return (from ? "from " : "at ") + some_names(scene.show, alarm.nodes);
}

Alarm thin_margin(const Scene& scene) {
  const Test is_sick = [&](const Trace& trace) {
    const Duration least = std::max(show::skew_window_of(scene.show, trace.receiver) * 3 / 4,
                                    show::latency_of(scene.show, trace.receiver) / 4);
    return trace.margin && *trace.margin < least && trace.gaps == 0 &&
           !(trace.wrong_clock && trace.wrong_clock->behind > 0ns);
  };
  Duration worst = Duration::max();
  Duration latency{};
  Alarm alarm = gather(scene, Cause::margin, is_sick, [&](const Trace& trace) {
    if (*trace.margin >= worst) return;
    worst = *trace.margin;
    latency = show::latency_of(scene.show, trace.receiver);
  });
  if (alarm.routes == 0) return alarm;
  alarm.title = "The margin is shrinking " + common_end(scene, is_sick, alarm);
  alarm.effect = fmt::format("Only {} to spare for {}.", span_in_words(worst), victims_in_words(scene.show, alarm));
  alarm.advice = fmt::format("Even the first copies come late in the {} of latency. Look for queues on both networks.",
                             span_in_words(latency));
  return alarm;
}

Alarm gaps(const Scene& scene) {
  const Test is_sick = [](const Trace& trace) { return trace.has_gaps() && !is_excused(trace) && !is_off_time(trace); };
  Alarm alarm = gather(scene, Cause::gaps, is_sick, [](const Trace&) {});
  if (alarm.routes == 0) return alarm;
  alarm.severity = Severity::failing;
  alarm.title = "Gaps " + common_end(scene, is_sick, alarm);
  alarm.effect = fmt::format("Packets went unplayed on {}.", victims_in_words(scene.show, alarm));
  alarm.advice =
      "Nothing on their way is known to be down. Each device's list of gaps says whether they were lost or late. If "
      "lost, check the sender and both paths. If late, look for queues, or raise the latency.";
  return alarm;
}

Alarm out_of_place(const Scene& scene) {
  const Test is_sick = [](const Trace& trace) { return trace.out_of_place; };
  Alarm alarm = gather(scene, Cause::out_of_place, is_sick, [](const Trace&) {});
  if (alarm.routes == 0) return alarm;
  alarm.severity = Severity::failing;
  alarm.title = "Sound is out of place " + common_end(scene, is_sick, alarm);
  alarm.effect = fmt::format("There may be an echo on {}.", victims_in_words(scene.show, alarm));
  alarm.advice =
      "Each output moves once its packets come in time for its right place. Look at the sender's clock, and for a "
      "delay on both networks.";
  return alarm;
}

/// Receivers that no longer report, though no break that is among `found` explains it.
Alarm no_reports(const Scene& scene, const std::vector<Alarm>& found) {
  Alarm alarm{.key = "unheard", .cause = Cause::node_lost, .severity = Severity::failing};
  for (const Trace& trace : scene.traces) {
    const auto names_it = [&](const Alarm& other) { return std::ranges::count(other.receivers, trace.receiver) > 0; };
    if (trace.unseen && !is_excused(trace) && std::ranges::none_of(found, names_it)) add_victim(alarm, trace);
  }
  if (alarm.routes == 0) return alarm;
  alarm.nodes = alarm.receivers;
  alarm.title = "No reports from " + some_names(scene.show, alarm.nodes);
  alarm.effect =
      fmt::format("Nobody can see or patch {}, which may still be playing.", victims_in_words(scene.show, alarm));
  alarm.advice =
      "No cable is known to be cut. Look for red and blue cables that are swapped, for something that drops control "
      "traffic, or for a wrong key.";
  return alarm;
}

}  // namespace

void find_symptoms(const Scene& scene, std::vector<Alarm>& alarms) {
  for (const Alarm& alarm :
       {no_reports(scene, alarms), gaps(scene), out_of_place(scene), loss_on(scene, Leg::red),
        loss_on(scene, Leg::blue), skew_on(scene, Leg::red), skew_on(scene, Leg::blue), thin_margin(scene)}) {
    if (alarm.routes > 0) alarms.push_back(alarm);
  }
}

}  // namespace corvane::alarms
