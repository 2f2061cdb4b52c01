// The words of the report's entries.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "report/report.hpp"

namespace corvane::report {
namespace {

using Reason = Finding::Reason;
using Fault = Place::Fault;
using Names = std::set<std::string>;

std::string listed(const Names& names) {
  constexpr std::size_t kMost = 6;
  std::vector<std::string> shown(names.begin(), names.end());
  if (shown.size() > kMost) {
    shown.resize(kMost - 1);
    shown.push_back(fmt::format("{} more", names.size() - shown.size()));
  }
  if (shown.size() < 2) return shown.empty() ? "" : shown.front();
  return fmt::format("{} and {}", fmt::join(shown.begin(), shown.end() - 1, ", "), shown.back());
}

Cause cause_of(const Break& it) {
  const Reason reason = it.finding.reason;
  if (reason == Reason::restart || reason == Reason::not_in_its_show)
    return it.finding.node == it.receiver ? Cause::receiver : Cause::sender;
  return reason <= Reason::unheard           ? Cause::unknown
         : reason <= Reason::not_in_its_show ? Cause::sender
         : reason == Reason::network         ? Cause::cable
         : reason <= Reason::no_table        ? Cause::receiver
         : reason <= Reason::times_differ    ? Cause::clock
                                             : Cause::command;
}

std::string sentence(Reason reason, const std::string& who) {
  switch (reason) {
    case Reason::lost:
      return "The packets did not arrive, and nothing shows where they were lost.";
    case Reason::late:
      return "The packets came too late, and nothing shows what held them up. Compare the route's margin.";
    case Reason::wrong_stream:
      return "The route's stream did not come in the form that its receiver expected.";
    case Reason::unheard:
      return who + " was not heard: off, or cut from both networks.";
    case Reason::unsent:
      return who + " did not send the sound: it stalled, or its sound card, file or feed gave it none.";
    case Reason::sent_late:
      return who + " sent the sound too late.";
    case Reason::not_in_its_show:
      return who + " had started with another version of the show than the other end of the stream.";
    case Reason::network:
      return "";
    case Reason::restart:
      return who + " restarted.";
    case Reason::overrun:
      return who + " had the sound in time, but was late with it: its program or its sound card stalled.";
    case Reason::stalled:
      return who + " was held up, and took no packets.";
    case Reason::no_table:
      return who + " had no routes that a controller had confirmed.";
    case Reason::no_time:
      return who + " had no show time, and so sent nothing.";
    case Reason::unlocked_mute:
      return "The receiver had lost its lock, and is set to mute then.";
    case Reason::times_differ:
      return "The sender and the receiver were on different times.";
    case Reason::mute:
      return "The outputs were muted. `corvane log` says by whom.";
    case Reason::delay:
      return "The outputs were given another delay or latency.";
    case Reason::new_box:
      return who + " was given its box by a change of the show.";
    case Reason::patch:
      return "The route began a moment before its stream arrived.";
    case Reason::show_change:
      return "A change of the show reached the sender and the receiver at different moments.";
  }
  return "";
}

std::string sentence(Fault fault, const Names& names) {
  const bool is_one = names.size() == 1;
  const std::string cables = fmt::format("{} {}", is_one ? "Cable" : "Cables", listed(names));
  const std::string switches = fmt::format("{} {}", is_one ? "Switch" : "Switches", listed(names));
  switch (fault) {
    case Fault::no_link:
      return cables + " had no link.";
    case Fault::carried_nothing:
      return cables + " carried none of the sound.";
    case Fault::lost_packets:
      return cables + " lost packets.";
    case Fault::had_an_alarm:
      return cables + " had an alarm then.";
    case Fault::restarted:
      return switches + (is_one ? " was off, and started again." : " were off, and started again.");
    case Fault::stalled:
      return switches + " stalled.";
    case Fault::no_links:
      return switches + (is_one ? " was off or unplugged." : " were off or unplugged.");
    default:
      return "";
  }
}

/// The cables that all the breaks crossed where no switch saw them, on a network on which none was named.
std::string suspects_on(const Account& account, const Entry& entry, Leg leg) {
  std::optional<std::vector<Uid>> common;
  for (const Break& it : entry.breaks) {
    const Place& place = it.finding.places[leg];
    if (place.fault != Fault::unplaced) return "";
    if (!common) common = place.suspects;
    std::erase_if(*common, [&](Uid cable) { return std::ranges::count(place.suspects, cable) == 0; });
  }
  Names names;
  for (const Uid cable : common.value_or(std::vector<Uid>{}))
    names.insert(cable_name(account, cable, leg, entry.when.from));
  if (names.empty()) return entry.cause == Cause::cable ? fmt::format("Where {} failed is not known.", name(leg)) : "";
  return fmt::format("On {} the way led through {}.", name(leg), listed(names));
}

}  // namespace

std::string cable_name(const Account& account, Uid lower_end, Leg leg, Duration at) {
  const NodeLayout* it = account.layout(lower_end, at);
  const bool is_switch = it && it->role == NodeLayout::Role::network_switch;
  return fmt::format("{}.{}", account.name(lower_end, at), is_switch ? "up" : name(leg));
}

void describe(const Account& account, Entry& entry) {
  std::map<Reason, Names> nodes;
  Names starters;
  std::map<std::string, Fault> places;
  for (const Break& it : entry.breaks) {
    // A rack that sends and plays is named as a receiver.
    entry.cause = std::max(entry.cause, cause_of(it));
    const Finding& finding = it.finding;
    const std::vector<Life>& lives = account.node(finding.node).lives;
    const bool is_first_start = finding.reason == Reason::restart && lives.front().id == finding.life;
    Names& names = is_first_start ? starters : nodes[finding.reason];
    if (finding.node != 0) names.insert(account.name(finding.node, it.when.from));
    for (const Leg leg : kLegs) {
      const Place& place = finding.places[leg];
      if (!place.is_named()) continue;
      places.try_emplace(place.is_switch() ? account.name(place.node, it.when.from)
                                           : cable_name(account, place.node, leg, it.when.from),
                         place.fault);
    }
  }
  std::vector<std::string> sentences;
  Names all = starters;
  for (const auto& [reason, names] : nodes) {
    sentences.push_back(sentence(reason, listed(names)));
    all.insert(names.begin(), names.end());
  }
  if (!starters.empty()) sentences.push_back(listed(starters) + " had not started yet.");
  std::map<Fault, Names> by_fault;
  for (const auto& [place, fault] : places) all.insert(*by_fault[fault].insert(place).first);
  for (const auto& [fault, names] : by_fault) sentences.push_back(sentence(fault, names));
  for (const Leg leg : kLegs) sentences.push_back(suspects_on(account, entry, leg));
  std::erase(sentences, "");
  entry.summary = fmt::format("{}", fmt::join(sentences, " "));
  entry.names.assign(all.begin(), all.end());
}

}  // namespace corvane::report
