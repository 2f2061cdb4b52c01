#include "venue/findings.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "wire/address_text.hpp"

namespace corvane::venue {
namespace {

using enum Verdict;

Finding judge_link(const Observations& seen, const Settings& /*settings*/) {
  if (!seen.carrier)
    return {fail, seen.interface + " has no link",
            "Check the cable, and that the interface and the switch's port are up."};
  if (seen.responder_lost)
    return {fail, "the responder answered, and then fell silent", "Check its power and its cable, and test again."};
  if (seen.responder_interfaces.empty()) return {pass, seen.interface + " has a link; no responder answers"};
  return {pass, seen.interface + " has a link, and a responder answers"};
}

Finding judge_querier(const Observations& seen, const Settings& /*settings*/) {
  if (!seen.querier) {
    return {fail, fmt::format("no IGMP query came in {} s", seen.listened / 1s),
            "Ask for an IGMPv3 querier on this VLAN. Without one, a snooping switch floods every stream or drops it "
            "after some minutes."};
  }
  const auto& [address, version] = *seen.querier;
  Finding finding{pass,
                  fmt::format("IGMPv{} queries come from {}", version, dotted(address)),
                  "",
                  {{"version", version}, {"address", dotted(address)}}};
  if (version < 3) {
    finding.verdict = warning;
    finding.advice = "Ask for IGMPv3. With less, a stream cannot be joined from its own sender alone.";
  }
  return finding;
}

Finding judge_snooping(const Observations& seen, const Settings& /*settings*/) {
  if (!seen.multicast) return without_responder(seen);
  const Multicast& multicast = *seen.multicast;
  if (!multicast.joined_arrives) {
    return {fail, "a group that was joined does not arrive",
            "Ask for multicast in 239.0.0.0/8 and IGMP to pass between these ports, with no filter or storm control."};
  }
  if (multicast.others_arrives) {
    return {fail, "multicast reaches a port that has not joined it",
            "Ask for IGMP snooping and a querier on this VLAN, and that no host's port is a multicast router port."};
  }
  if (multicast.unregistered_arrives) {
    return {warning, "a group that nobody has joined is flooded",
            "Ask that unregistered multicast is dropped, except in 224.0.0.0/24. Else every stream that is not patched "
            "reaches every port."};
  }
  if (multicast.arrives_after_leave) {
    return {warning, "a group still arrives 5 s after it was left",
            "Ask for fast leave on the hosts' ports. Else old streams load a link after a changeover."};
  }
  return {pass, "multicast goes only where it is joined, and stops when it is left"};
}

Finding judge_paths(const Observations& seen, const Settings& /*settings*/) {
  if (!seen.blocked_paths) return without_responder(seen);
  if (seen.blocked_paths->empty()) return {pass, "beacons, votes, control and streams pass, both ways"};
  Finding finding{warning, "", "Ask that these pass between all ports."};
  std::vector<std::string> blocked;
  bool is_link_local = false;
  for (const PlantPath& path : *seen.blocked_paths) {
    blocked.push_back(path.text());
    if (path.need != PlantPath::Need::for_announcements) finding.verdict = fail;
    is_link_local |= path.to.address.bits >> 8 == wire::Ipv4::of(224, 0, 0, 0).bits >> 8;
  }
  finding.found = fmt::format("nothing gets through to {}", fmt::join(blocked, ", "));
  if (is_link_local)
    finding.advice += " A switch that drops unregistered multicast must still flood the link-local 224.0.0.0/24.";
  return finding;
}

Finding judge_marks(const Observations& seen, const Settings& settings) {
  if (!seen.marks) return without_responder(seen);
  std::vector<std::string> changes;
  for (std::size_t each = 0; each + 1 < kClasses; ++each) {
    std::set<std::uint8_t> others = seen.marks->at(each);
    const bool lost = others.empty();
    others.erase(settings.marks.at(each));
    if (!lost && others.empty()) continue;
    changes.push_back(fmt::format("{} (DSCP {}) {}", kClassNames.at(each), settings.marks.at(each),
                                  lost ? "is dropped" : fmt::format("becomes {}", *others.begin())));
  }
  if (changes.empty())
    return {pass, fmt::format("DSCP {} arrive unchanged, both ways",
                              fmt::join(settings.marks.begin(), settings.marks.end() - 1, ", "))};
  return {fail, fmt::to_string(fmt::join(changes, "; ")),
          "Ask that every port and trunk trusts DSCP, and rewrites none."};
}

Finding judge_priority(const Observations& seen, const Settings& settings) {
  constexpr double kCongested = 0.2;
  constexpr double kSpared = 0.02;
  if (settings.load_mbit == 0) return {untested, "it takes a load test", "When no show is running, add --load MBIT."};
  if (seen.show_runs)
    return {untested, "no load was sent, because a show's clocks are running", "Switch the show off, and test again."};
  if (!seen.under_load) return without_responder(seen);
  Finding finding;
  std::vector<std::string> losing;
  for (std::size_t each = 0; each < kClasses; ++each) {
    const double loss = seen.under_load->at(each).loss();
    finding.details["loss"][kClassNames.at(each)] = loss;
    if (loss > kSpared && each + 1 < kClasses)
      losing.push_back(fmt::format("{} {:.0f}%", kClassNames.at(each), 100 * loss));
  }
  const double unmarked = seen.under_load->back().loss();
  finding.found = fmt::format("under {} Mbit/s, unmarked packets lost {:.0f}%", settings.load_mbit, 100 * unmarked);
  if (!losing.empty()) {
    finding.verdict = fail;
    finding.found += fmt::format(", and so did marked ones: {}", fmt::join(losing, ", "));
    finding.advice =
        fmt::format("Ask for strict priority queues by DSCP on every port, in the order {}, and then all else.",
                    fmt::join(settings.marks.begin(), settings.marks.end() - 1, ", "));
  } else if (unmarked >= kCongested) {
    finding.verdict = pass;
    finding.found += ", and marked ones were spared";
  } else {
    finding.found += ", so no queue was full";
    finding.advice =
        "Give the responder a slower link than the load, as with `ethtool -s INTERFACE speed 100`, and test again.";
  }
  return finding;
}

bool share_a_switch(const PerLeg<Observations>& seen) {
  const auto is_on_blue = [&](const auto& red) {
    const bool is_switch = !red.second.is_ours && red.second.steps_removed > 0;
    return is_switch && std::ranges::any_of(seen.blue.masters,
                                            [&](const auto& blue) { return blue.first.clock == red.first.clock; });
  };
  return std::ranges::any_of(seen.red.masters, is_on_blue) ||
         std::ranges::any_of(seen.red.chassis, [&](const std::string& it) { return seen.blue.chassis.contains(it); });
}

Finding judge_separation(const PerLeg<Observations>& seen) {
  if (!seen.red.carrier || !seen.blue.carrier) return {untested, "it takes a link on both networks"};
  const bool joined = std::ranges::any_of(
      kLegs, [&](Leg leg) { return seen[leg].hears_other_leg || seen[leg].responder_interfaces.size() > 1; });
  if (joined) {
    return {fail, "what is sent on one network arrives on the other",
            "Ask for the cable or the VLAN that joins them to be removed. One loop or storm would take both down."};
  }
  if (std::ranges::any_of(kLegs, [&](Leg leg) { return seen[leg].responder_interfaces.contains(other(leg)); }))
    return {fail, "this machine's red is the responder's blue, or its blue the responder's red",
            "Swap the cables, or --red and --blue, at one end."};
  if (seen.red.responder_interfaces.empty() != seen.blue.responder_interfaces.empty()) {
    return {fail,
            fmt::format("the responder answers on {} alone", seen.red.responder_interfaces.empty() ? "blue" : "red"),
            "Ask that each network is one VLAN from end to end, and check the responder's cables."};
  }
  if (share_a_switch(seen))
    return {warning, "one switch serves both networks",
            "Ask for separate switches. Two VLANs on one switch fail together."};
  return {pass, "nothing crosses between red and blue, and no switch names itself on both",
          "No test can see shared power, ducts or distant switches. Ask about those."};
}

}  // namespace

Finding without_responder(const Observations& seen) {
  if (seen.responder_lost) return {untested, "the responder fell silent"};
  return {untested, "no responder answers",
          "Run `corvane network-test --respond` on another machine with this version, at the far end of the venue."};
}

std::vector<Finding> judge(const PerLeg<Observations>& seen, const Settings& settings) {
  using Judge = Finding (*)(const Observations&, const Settings&);
  constexpr std::pair<const char*, Judge> kChecks[] = {
      {"link", judge_link},         {"querier", judge_querier},
      {"snooping", judge_snooping}, {"paths", judge_paths},
      {"dscp", judge_marks},        {"priority", judge_priority},
      {"ptp", judge_ptp},           {"grandmasters", judge_grandmasters}};
  std::vector<Finding> findings{judge_separation(seen)};
  findings.back().check = "separation";
  for (const auto& [check, judge_one] : kChecks) {
    for (const Leg leg : kLegs) {
      const bool can_be_judged = seen[leg].carrier || judge_one == judge_link;
      Finding& finding =
          findings.emplace_back(can_be_judged ? judge_one(seen[leg], settings) : Finding{untested, "there is no link"});
      finding.check = check;
      finding.network = leg;
    }
  }
  return findings;
}

}  // namespace corvane::venue
