// What the switches do with PTP, and whose clocks are on the network already.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "show/identity.hpp"
#include "venue/findings.hpp"

namespace corvane::venue {
namespace {

using enum Verdict;

/// The ports of other makers' clocks that have sent an Announce.
std::vector<Master> foreign_masters(const Observations& seen) {
  std::vector<Master> masters;
  for (const auto& [port, master] : seen.masters) {
    if (master.log_announce_interval && !master.is_ours) masters.push_back(master);
  }
  return masters;
}

std::optional<double> interval_s(std::optional<std::int8_t> log_interval) {
  return log_interval && *log_interval != 0x7f ? std::optional(std::ldexp(1.0, *log_interval)) : std::nullopt;
}

std::string intervals_of(const Master& master) {
  std::string text = fmt::format("domain {}", master.domain);
  if (const auto announce = interval_s(master.log_announce_interval))
    text += fmt::format(", Announce every {:g} s", *announce);
  if (const auto sync = interval_s(master.log_sync_interval)) text += fmt::format(", Sync every {:g} s", *sync);
  return text;
}

Finding behind_boundary_clocks(const Master& master, const Settings& settings) {
  Finding finding{pass, "the switches are boundary clocks: " + intervals_of(master), "", {{"switches", "boundary"}}};
  const int interval = master.log_announce_interval.value_or(0);
  const bool follows = settings.is_stock() && settings.domain() == master.domain;
  if (settings.show && follows && settings.show->log_announce() == interval) return finding;
  if (settings.show) finding.verdict = follows ? warning : fail;
  finding.advice = fmt::format("The show needs ptp_profile = \"{}\", ptp_domain = {} and log_announce_interval = {}.",
                               interval < 0 ? "st2059-2" : "aes67", master.domain, interval);
  return finding;
}

Finding judge_switches(const Observations& seen, const Settings& settings) {
  const std::vector<Master> foreign = foreign_masters(seen);
  const bool corrects = std::ranges::any_of(seen.masters, [](const auto& each) { return each.second.corrected; });
  const auto relays = std::ranges::find_if(foreign, [](const Master& it) { return it.steps_removed > 0; });
  // The test's own Sync is in another domain than any master's, and a boundary clock may flood other domains.
  if (relays != foreign.end()) return behind_boundary_clocks(*relays, settings);
  if (seen.ptp_passage == PtpPassage::blocked && !foreign.empty() && !corrects)
    return behind_boundary_clocks(foreign.front(), settings);
  if (corrects || seen.ptp_passage == PtpPassage::corrected) {
    return {pass,
            "there is a transparent clock on the way",
            "If every switch is one, put defaults.switch.ptp = \"transparent\" in the show.",
            {{"switches", "transparent"}}};
  }
  if (!seen.ptp_passage) return without_responder(seen);
  if (seen.ptp_passage == PtpPassage::blocked) {
    return {fail,
            "PTP does not get through both ways, and no switch serves time",
            "Ask for UDP ports 319 and 320 to 224.0.1.129 to pass, or for the switches' PTP to be set up.",
            {{"switches", "blocking"}}};
  }
  return {
      warning,
      "the switches pass PTP on, and take no part in it",
      "The show will play, and its clocks will not lock. Ask for end-to-end transparent clocks, or boundary clocks.",
      {{"switches", "none"}}};
}

}  // namespace

Finding judge_ptp(const Observations& seen, const Settings& settings) {
  Finding finding = judge_switches(seen, settings);
  if (seen.peer_delay) {
    finding.verdict = fail;
    finding.found += "; peer-to-peer delay is in use";
    finding.advice = "Ask for the end-to-end delay mechanism. " + finding.advice;
  }
  if (seen.ptp_over_ethernet) {
    finding.verdict = std::max(finding.verdict, warning);
    finding.found += "; PTP over Ethernet is heard too";
    finding.advice = "Ask that the switches use PTP over UDP/IPv4, and not AVB's gPTP. " + finding.advice;
  }
  return finding;
}

Finding judge_grandmasters(const Observations& seen, const Settings& settings) {
  Finding finding{
      pass, "", "", {{"grandmasters", nlohmann::ordered_json::array()}, {"ptp_version_1", seen.ptp_version_1}}};
  std::set<std::pair<std::uint8_t, std::uint64_t>> listed;
  std::vector<std::string> lines;
  for (const Master& master : foreign_masters(seen)) {
    const wire::ptp::Dataset& it = master.grandmaster;
    if (show::is_host_identity(it.identity) || !listed.emplace(master.domain, it.identity).second) continue;
    const std::string identity = fmt::format("{:016x}", it.identity);
    lines.push_back(
        fmt::format("{} (priority1 {}, class {}; {})", identity, it.priority1, it.clock_class, intervals_of(master)));
    const auto in_json = [](std::optional<double> value) { return value ? nlohmann::ordered_json(*value) : nullptr; };
    finding.details["grandmasters"].push_back(
        {{"identity", identity},
         {"domain", master.domain},
         {"priority1", it.priority1},
         {"clock_class", it.clock_class},
         {"steps_removed", master.steps_removed},
         {"announce_interval_s", in_json(interval_s(master.log_announce_interval))},
         {"sync_interval_s", in_json(interval_s(master.log_sync_interval))}});
    if (master.domain != settings.domain()) continue;
    finding.verdict = warning;
    finding.advice = settings.is_stock() ? "It leads the show unless the show's grandmasters have a lower priority1. "
                                           "Agree with its owner which is to lead."
                                         : "It is in the show's domain, where other gear may follow the wrong clock. "
                                           "Choose another ptp_domain, or follow it with a ptp_profile.";
  }
  finding.found = lines.empty() ? "no other maker's grandmaster is heard"
                                : fmt::format("another maker's: {}", fmt::join(lines, "; "));
  if (seen.ptp_version_1) finding.found += "; PTPv1 is heard, as from Dante, and does no harm";
  return finding;
}

}  // namespace corvane::venue
