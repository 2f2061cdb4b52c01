// Alarms about time: who leads, who could take over, and which clocks cannot say locked.
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "alarms/findings.hpp"
#include "show/identity.hpp"
#include "show/latency.hpp"
#include "show/voters.hpp"
#include "timing/limits.hpp"

namespace corvane::alarms {
namespace {

using timing::LockState;
using timing::Reason;

/// More than show time can drift from a true calendar in a festival.
constexpr Duration kWrongCalendar = 10s;

/// Software stamps or switches that ignore PTP leave a bound of tens of microseconds. A wider bound than this is a
/// fault.
constexpr Duration kWidestBuiltInBound = 250us;

/// Behind a trunk the bound is half of the quickest round trip, however long that is. It is a fault once it takes up
/// this share of the latency.
constexpr int kLatencyOverWidestTrunkBound = 4;

/// From a grandmaster to another node of its machine.
constexpr int kStepsWithinAMachine = 2;

struct Phrases {
  const char* title;
  const char* advice;
};

Phrases phrases_for(Reason reason, timing::ElectionKind election) {
  const bool stock = election == timing::ElectionKind::stock;
  if (stock && reason == Reason::provisional_time)
    return {"Clock not set yet",
            "They play in step, and set their clocks once the switches' time has held for 3 s. Behind our own "
            "switches, most of the voters must be on too, or declared off with `corvane order declare-off`."};
  if (stock && reason == Reason::no_grandmaster) {
    return {"No grandmaster is heard",
            "A switch or another clock with default settings keeps them in step. Bring a grandmaster back. If that "
            "clock is meant to lead, give it a priority1 below 128."};
  }
  switch (reason) {
    case Reason::no_show_time:
      return {"No show time yet",
              "They send and play nothing until a grandmaster gives them time. If one is on, run `corvane "
              "network-test`: switches that are boundary clocks need a `ptp_profile`."};
    case Reason::provisional_time:
      return {"Provisional time",
              "They play in step, but cannot lock without most of the voters. Switch on the missing voters. "
              "If those are off and will stay off, run `corvane order declare-off`."};
    case Reason::no_majority:
      return {"Clocks on an island",
              "Their leader does not reach most of the voters. If you are sure that the missing voters have no "
              "power, run `corvane order declare-off`."};
    case Reason::slewing:
      return {"Wrong time",
              "Their sound is aligned already. Their clocks are slewing, and cannot lock for {}. To set them now, with "
              "no output moving, run `corvane order set-clock`."};
    case Reason::legs_disagree:
      return {"Red and blue disagree on the time",
              "One path has become asymmetric. Look for a changed or delayed link."};
    case Reason::bound_too_wide:
      return {"Uncertain time",
              "The path to the grandmaster is too noisy, or a new one has only just taken over. If it lasts, look for "
              "an overloaded link, or a switch without PTP."};
    default:
      return {"No source of time", "They hear no grandmaster. Check their cables, and that the switches pass PTP."};
  }
}

std::vector<NodeId> grandmasters_of(const show::Show& show) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].is_grandmaster() && !show.nodes[node].removed) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeId> missing_voters(const Scene& scene) {
  std::vector<NodeId> missing;
  for (NodeId node = 0; node < scene.show.nodes.size(); ++node) {
    if (scene.show.nodes[node].votes() && scene.hearsay.is_silent(node)) missing.push_back(node);
  }
  return missing;
}

bool has_software_stamps(const Scene& scene, std::optional<NodeId> node) {
  return node && scene.hearsay.from(*node) && scene.hearsay.from(*node)->software_stamps;
}

bool is_behind_unaware_switches(const Scene& scene, NodeId node) {
  return std::ranges::all_of(scene.show.nodes[node].ports, [&](LinkId link) {
    return scene.show.nodes[scene.show.links[link].upper.node].ptp == timing::SwitchKind::unaware;
  });
}

bool is_behind_a_trunk(const Scene& scene, NodeId node) {
  return scene.hearsay.is_on_trunks() && scene.hearsay.from(node)->clock.steps_removed > kStepsWithinAMachine;
}

bool measures_coarsely(const Scene& scene, NodeId node) {
  return is_behind_a_trunk(scene, node) || has_software_stamps(scene, node) ||
         has_software_stamps(scene, scene.grandmaster) || is_behind_unaware_switches(scene, node);
}

/// Its clock is then not set only because it waits for a better estimate.
bool follows_confirmed_time(const Scene& scene, NodeId node) {
  const control::StatusReport* leader = scene.grandmaster ? scene.hearsay.from(*scene.grandmaster) : nullptr;
  return is_behind_a_trunk(scene, node) && leader && leader->clock.state == LockState::locked &&
         leader->clock.grandmaster == scene.hearsay.from(node)->clock.grandmaster;
}

/// On a busy host a coarse estimate wanders, and the clock after it. That is a wrong time only if the way to go is most
/// of the bound.
Reason reason_to_tell(const Scene& scene, NodeId node) {
  const timing::ClockStatus& clock = scene.hearsay.from(node)->clock;
  if (clock.reason == Reason::provisional_time && follows_confirmed_time(scene, node)) return Reason::bound_too_wide;
  const bool may_be_noise =
      2 * seconds(clock.slew_left) * timing::kFastestSlew <= seconds(clock.bound) && clock.bound < 1s;
  return clock.reason == Reason::slewing && may_be_noise && measures_coarsely(scene, node) ? Reason::bound_too_wide
                                                                                           : clock.reason;
}

/// True for a clock that follows the leader as closely as its stamps and its switches allow, which is short of a lock.
bool is_at_its_best(const Scene& scene, NodeId node) {
  const timing::ClockStatus& clock = scene.hearsay.from(node)->clock;
  // Behind a trunk each change of the path's queues sets it slewing, and the bound includes what is left to slew.
  const bool follows = clock.reason == Reason::bound_too_wide ||
                       (clock.reason == Reason::slewing && (clock.slew_left == 0s || is_behind_a_trunk(scene, node)));
  const Duration widest =
      is_behind_a_trunk(scene, node) ? show::latency_of(scene.show, node) / kLatencyOverWidestTrunkBound : 0ns;
  return clock.state != LockState::locked && follows && clock.bound <= std::max(widest, kWidestBuiltInBound) &&
         measures_coarsely(scene, node);
}

bool is_heard_host(const Scene& scene, NodeId node) {
  const show::Node& it = scene.show.nodes[node];
  return !scene.hearsay.is_silent(node) && it.role != show::Role::network_switch && !it.removed;
}

/// Fills in what the clocks of `alarm.nodes` do to the show.
void assess(const Scene& scene, Alarm& alarm) {
  std::vector<bool> unlocked(scene.show.nodes.size());
  for (const NodeId node : alarm.nodes) unlocked[node] = scene.hearsay.from(node)->clock.state == LockState::unlocked;
  for (const Trace& trace : scene.traces) {
    if (unlocked[trace.receiver] || unlocked[trace.sender]) add_victim(alarm, trace);
  }
  const auto count = static_cast<std::size_t>(std::ranges::count(unlocked, true));
  if (alarm.routes > 0) alarm.severity = Severity::failing;
  alarm.effect = count == 0
                     ? fmt::format("{} in holdover: still within half a sample.", counted(alarm.nodes.size(), "clock"))
                     : fmt::format("{} unlocked.", counted(count, "clock"));
  if (alarm.routes > 0)
    alarm.effect += fmt::format(" Alignment is not assured for {}.", victims_in_words(scene.show, alarm));
}

std::string longest_slew(const Scene& scene, std::span<const NodeId> nodes) {
  Duration left = 1s;
  for (const NodeId node : nodes) left = std::max(left, scene.hearsay.from(node)->clock.slew_left);
  return left < 48h ? span_in_words(left) : counted(static_cast<std::size_t>(left / 24h), "day");
}

void find_adrift(const Scene& scene, std::vector<Alarm>& alarms) {
  const bool leaderless = !scene.grandmaster && !scene.foreign_leader && !grandmasters_of(scene.show).empty();
  std::map<Reason, std::vector<NodeId>> adrift;
  if (leaderless) adrift[Reason::no_grandmaster];
  for (NodeId node = 0; node < scene.show.nodes.size(); ++node) {
    if (!is_heard_host(scene, node) || is_at_its_best(scene, node)) continue;
    const timing::ClockStatus& clock = scene.hearsay.from(node)->clock;
    if (clock.state != LockState::locked)
      adrift[leaderless ? Reason::no_grandmaster : reason_to_tell(scene, node)].push_back(node);
  }
  for (const auto& [reason, nodes] : adrift) {
    const bool wrong = reason == Reason::slewing || reason == Reason::legs_disagree;
    const Phrases phrases = phrases_for(reason, scene.show.timing.election);
    Alarm alarm{.key = std::to_string(static_cast<int>(reason)),
                .cause = wrong ? Cause::wrong_time : Cause::clock_adrift,
                .title = fmt::format("{} at {}", phrases.title, some_names(scene.show, nodes)),
                .advice = fmt::format(fmt::runtime(phrases.advice), longest_slew(scene, nodes)),
                .nodes = nodes};
    if (leaderless) {
      alarm = {"",
               Cause::no_grandmaster,
               Severity::unprotected,
               "No grandmaster leads",
               "",
               "Bring one back.",
               {},
               {},
               alarm.nodes};
    }
    assess(scene, alarm);
    const bool lacks_quorum = reason == Reason::provisional_time || reason == Reason::no_majority;
    if (const auto missing = missing_voters(scene); lacks_quorum && !missing.empty())
      alarm.effect += fmt::format(" Voters that are missing: {}.", some_names(scene.show, missing));
    alarms.push_back(std::move(alarm));
  }
}

bool is_lost_grandmaster(const Scene& scene, const Alarm& alarm) {
  return alarm.cause == Cause::node_lost && scene.show.nodes[alarm.nodes.front()].role == show::Role::grandmaster;
}

/// A witness that is switched off costs nothing until the leader fails, so the crew must hear of it before that.
void find_bare_quorum(const Scene& scene, std::vector<Alarm>& alarms) {
  const show::Node& leader = scene.show.nodes[*scene.grandmaster];
  const std::vector<NodeId> missing = missing_voters(scene);
  const auto voters = std::ranges::count_if(scene.show.nodes, &show::Node::votes);
  if (!leader.votes() || voters - std::ssize(missing) != voters / 2 + 1) return;
  if (scene.show.timing.election == timing::ElectionKind::stock) return;
  alarms.push_back({"voters", Cause::no_backup, Severity::warning, "A backup grandmaster could not lock",
                    fmt::format("If {} fails, too few voters are left.", leader.name),
                    missing.empty() ? "A show needs three voters to keep its lock without one. Only a reset adds any."
                                    : fmt::format("Switch on {}.", some_names(scene.show, missing))});
}

void find_undeciding_voters(const Scene& scene, std::vector<Alarm>& alarms) {
  const auto voters = std::ranges::count_if(scene.show.nodes, &show::Node::votes);
  const std::uint16_t seats = show::deciding_seats(scene.show);
  if (seats == voters) return;
  std::vector<NodeId> deciding;
  for (NodeId node = 0; node < scene.show.nodes.size(); ++node) {
    if (scene.show.nodes[node].votes() && scene.show.nodes[node].seat < seats) deciding.push_back(node);
  }
  alarms.push_back(
      {"deciding-voters", Cause::no_backup, Severity::warning, "The show's voters need a reset",
       fmt::format(
           "Only {} of its {} voters can rule out a second lock: {}. Without most of those, clocks say holdover.",
           seats, voters, some_names(scene.show, deciding)),
       "Between shows, with every box on: make a backup, run `corvane show reset FILE` with a file that has at "
       "most 16 voters, and restore the backup."});
}

void find_reserve(const Scene& scene, std::vector<Alarm>& alarms) {
  if (!scene.grandmaster) {
    for (Alarm& alarm : alarms) {
      if (!is_lost_grandmaster(scene, alarm)) continue;
      alarm.effect =
          scene.foreign_leader ? "Another maker's clock leads." : "Clocks hold over until a grandmaster leads.";
    }
    return;
  }
  const std::vector<NodeId> grandmasters = grandmasters_of(scene.show);
  std::vector<NodeId> ready;
  std::ranges::copy_if(grandmasters, std::back_inserter(ready), [&](NodeId node) {
    return node != scene.grandmaster && !scene.hearsay.is_silent(node) &&
           (scene.hearsay.from(node)->clock.state != LockState::unlocked || is_at_its_best(scene, node));
  });
  const std::string state =
      fmt::format("{} leads, with {}.", scene.show.nodes[*scene.grandmaster].name,
                  ready.empty() ? "no backup grandmaster" : some_names(scene.show, ready) + " in reserve");
  bool told = false;
  for (Alarm& alarm : alarms) {
    if (!is_lost_grandmaster(scene, alarm)) continue;
    alarm.effect = alarm.nodes.front() == scene.grandmaster ? "A successor is being elected." : state;
    told = true;
  }
  if (!ready.empty()) return find_bare_quorum(scene, alarms);
  if (told) return;
  alarms.push_back({"", Cause::no_backup, Severity::warning, "No backup grandmaster", state,
                    "If it fails, the plant keeps in step with itself but cannot say locked. Add a second grandmaster, "
                    "or bring the other back."});
}

void find_wrong_calendars(const Scene& scene, std::vector<Alarm>& alarms) {
  for (const NodeId node : grandmasters_of(scene.show)) {
    const control::StatusReport* report = scene.hearsay.from(node);
    const Duration error = report ? report->calendar_error.value_or(0ns) : 0ns;
    if (abs(error) < kWrongCalendar) continue;
    const std::string& name = scene.show.nodes[node].name;
    alarms.push_back({name,
                      Cause::wrong_time,
                      Severity::warning,
                      name + " has the wrong time of day",
                      fmt::format("It is {} {} show time.", span_in_words(error), error > 0ns ? "ahead of" : "behind"),
                      "It keeps show time all the same, but would found the wrong one after a power cut. Set that "
                      "machine's date and time.",
                      {},
                      {},
                      {node}});
  }
}

/// Both ends of a cable report it. The alarm names the lower, since a host takes orders where a switch may not.
void find_grown_round_trips(const Scene& scene, std::vector<Alarm>& alarms) {
  const auto growth_at = [&](show::LinkEnd end) {
    const control::StatusReport* report = scene.hearsay.from(end.node);
    return report && end.port < report->ports.size() ? report->ports[end.port].untrusted_growth : 0ns;
  };
  for (LinkId id = 0; id < scene.show.links.size(); ++id) {
    const show::Link& link = scene.show.links[id];
    const show::LinkEnd end = growth_at(link.lower) > 0ns ? link.lower : link.upper;
    const Duration growth = growth_at(end);
    if (growth <= 0ns) continue;
    const bool foreign = scene.show.is_foreign_switch(link.upper.node);
    alarms.push_back({.key = link.name,
                      .cause = Cause::round_trip,
                      .title = fmt::format("The round trip {} {} has grown by {}", foreign ? "through" : "on",
                                           link.name, span_in_words(growth)),
                      .effect = fmt::format("Time that comes this way may be {} out, and is not trusted.",
                                            span_in_words(growth / 2)),
                      .advice = fmt::format(
                          "If the {} is now about {:.0f} m longer, accept it: corvane order accept-cable {} --port {}",
                          foreign ? "path" : "cable", seconds(growth) / 2 / show::kSecondsPerMetre,
                          scene.show.nodes[end.node].name, end.port),
                      .network = link.network,
                      .links = {id}});
  }
}

void find_bad_references(const Scene& scene, std::vector<Alarm>& alarms) {
  for (const NodeId node : grandmasters_of(scene.show)) {
    const control::StatusReport* report = scene.hearsay.from(node);
    const timing::ReferenceStatus status = report ? report->reference : timing::ReferenceStatus{};
    const bool lost = status.state == timing::ReferenceState::lost;
    if (!lost && status.state != timing::ReferenceState::distrusted) continue;
    const std::string& name = scene.show.nodes[node].name;
    alarms.push_back(
        {.key = name,
         .cause = Cause::reference,
         .title = fmt::format("{} {} its reference", name, lost ? "has lost" : "distrusts"),
         .effect = "Show time keeps its course. If the plant is split, its parts will drift apart.",
         .advice =
             lost ? "Check the antenna, or whatever disciplines that clock."
                  : fmt::format("It has jumped, or runs over 1 ppm from the oscillators, and is {} {} show time. If "
                                "you know that it is sound: corvane order accept-reference {}",
                                span_in_words(status.ahead), status.ahead > 0ns ? "ahead of" : "behind", name),
         .nodes = {node}});
  }
}

}  // namespace

timing::ClockIdentity most_followed_clock(const show::Show& show, const Hearsay& hearsay) {
  std::map<timing::ClockIdentity, int> followers;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (hearsay.is_quiet(node)) continue;
    const timing::ClockStatus& clock = hearsay.from(node)->clock;
    ++followers[clock.reason == Reason::no_grandmaster ? 0 : clock.grandmaster];
  }
  const auto most = std::ranges::max_element(followers, {}, [](const auto& each) { return each.second; });
  return most == followers.end() ? 0 : most->first;
}

std::optional<NodeId> grandmaster_with(const show::Show& show, timing::ClockIdentity identity) {
  for (const NodeId node : grandmasters_of(show)) {
    if (identity == show::identity_of(show.nodes[node])) return node;
  }
  return std::nullopt;
}

bool is_foreign_clock(const show::Show& show, timing::ClockIdentity identity) {
  return show.timing.election == timing::ElectionKind::stock && identity != 0 && !show::node_with_clock(show, identity);
}

std::vector<NodeId> clocks_at_their_best(const Scene& scene) {
  std::vector<NodeId> clocks;
  for (NodeId node = 0; node < scene.show.nodes.size(); ++node) {
    if (is_heard_host(scene, node) && is_at_its_best(scene, node)) clocks.push_back(node);
  }
  return clocks;
}

std::vector<std::string> notes_on_clocks(const Scene& scene, std::span<const NodeId> clocks) {
  if (clocks.empty()) return {};
  Duration widest{};
  bool software = has_software_stamps(scene, scene.grandmaster);
  for (const NodeId node : clocks) {
    widest = std::max(widest, scene.hearsay.from(node)->clock.bound);
    software |= has_software_stamps(scene, node);
  }
  return {fmt::format("{} cannot lock, because {}. The widest error bound is {}; a sample is 20.8 µs.",
                      counted(clocks.size(), "clock"),
                      scene.hearsay.is_on_trunks() ? "time crosses trunks"
                      : software                   ? "timestamps are made in software"
                                                   : "the switches are not known to support PTP",
                      span_in_words(widest))};
}

void find_clock_trouble(const Scene& scene, std::vector<Alarm>& alarms) {
  find_reserve(scene, alarms);
  find_undeciding_voters(scene, alarms);
  find_adrift(scene, alarms);
  find_wrong_calendars(scene, alarms);
  find_grown_round_trips(scene, alarms);
  find_bad_references(scene, alarms);
  if (scene.show.timing.servo == timing::ServoKind::pi) {
    alarms.push_back({"servo", Cause::not_understood, Severity::warning,
                      "The show asks for the PI servo, which has been removed", "The clocks use the default servo.",
                      "Take `servo` out of the show file, and apply it."});
  }
}

}  // namespace corvane::alarms
