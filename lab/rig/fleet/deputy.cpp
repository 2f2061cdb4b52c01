#include "rig/fleet/deputy.hpp"

#include "scenario/load.hpp"

namespace corvane::fleet {
namespace {

/// Before an event, for every machine's proposal, or a call, to reach all the others.
constexpr Duration kNotice = 150ms;

constexpr Duration kBetweenComparisons = 200ms;
constexpr Duration kLongestBriefing = 2s;

const show::Target& target_of(const show::Event& event) {
  static const show::Target whole_plant;
  return std::visit(
      [](const auto& action) -> const show::Target& {
        if constexpr (requires { action.target; }) return action.target;
        return whole_plant;
      },
      event.action);
}

bool needs_grandmaster(const show::Event& event) {
  return target_of(event).part == show::Part::grandmaster || target_of(event).part == show::Part::backup;
}

}  // namespace

Deputy::Deputy(const show::Show& show, const show::Scenario& scenario, const MachineSlot& slot, Gateway& gateway,
               Share& share, worlds::Conductor& conductor)
    : show_(show), slot_(slot), gateway_(gateway), share_(share), conductor_(conductor) {
  for (const show::Event& event : scenario.events) {
    if (needs_grandmaster(event)) unruled_.insert(TrueTime{} + event.at);
  }
  conductor.keep_company(*this);
}

void Deputy::join(const rig::RigClock& clock, TrueTime joined) {
  if (joined == TrueTime{}) return share_.join(joined);
  const auto is_briefed = [&] {
    return std::ranges::all_of(gateway_.outlook().notes, [&](const std::optional<Note>& note) {
      return !note || note->word.minutes == 0 || note->word.minutes == minutes_.digest();
    });
  };
  for (TrueTime now = joined; now < joined + kLongestBriefing && !is_briefed(); now = clock.now()) {
    confer(now);
    clock.sleep_until(now + 10ms);
  }
  const TrueTime now = clock.now();
  unruled_.erase(unruled_.begin(), unruled_.upper_bound(now));
  for (TrueTime due; due < now;) due = conduct(due);
  share_.join(now);
}

TrueTime Deputy::advance(TrueTime now) {
  confer(now);
  while (!unruled_.empty() && *unruled_.begin() - kNotice <= now) propose(unruled_.extract(unruled_.begin()).value());
  return conduct(now);
}

// A call that comes late, as after a partition, still ends when it does everywhere else.
TrueTime Deputy::conduct(TrueTime now) {
  TrueTime next = TrueTime::never();
  for (const AgreedEvents::Call& call : minutes_.calls()) {
    if (call.first > now) next = std::min(next, call.first);
    if (call.first > now || !done_.insert(call).second) continue;
    Result<show::Event> event = show::parse_event(call.second, show_);
    if (!event) continue;
    event->at = call.first - TrueTime{};
    if (event->length && now - call.first > kNotice) *event->length -= now - call.first;
    if (event->length.value_or(1ns) > 0ns) conductor_.inject(*event, now);
  }
  return std::min(next, conductor_.advance(now));
}

void Deputy::confer(TrueTime now) {
  for (const std::string& lines : gateway_.take_minutes()) minutes_.merge(lines);
  gateway_.say(own_word());
  if (now < next_comparison_) return;
  next_comparison_ = now + kBetweenComparisons;
  const Outlook outlook = gateway_.outlook();
  share_.seat_crew([&](MachineId id) { return outlook.notes[id].has_value(); });
  for (MachineId id = 0; id < outlook.notes.size(); ++id) {
    if (!outlook.notes[id] || outlook.notes[id]->word.minutes == minutes_.digest()) continue;
    for (const std::string& page : minutes_.pages()) gateway_.send_minutes(page, id);
  }
}

void Deputy::propose(TrueTime event) {
  if (const auto leader = grandmaster()) gateway_.send_minutes(minutes_.propose(event, slot_.here, *leader));
}

std::pair<TrueTime, std::size_t> Deputy::call(const std::vector<std::string>& words, const show::Event& event,
                                              TrueTime now, std::uint64_t seed) {
  const TrueTime at = now + kNotice;
  if (needs_grandmaster(event)) propose(at);
  gateway_.send_minutes(minutes_.call({at, words}));
  const show::Situation situation{seed, minutes_.grandmaster_at(at)};
  return {at, std::holds_alternative<show::LinkEvent>(event.action)
                  ? resolve_links(show_, target_of(event), situation).size()
                  : resolve_nodes(show_, target_of(event), situation).size()};
}

Word Deputy::own_word() const {
  Word word{.minutes = minutes_.digest()};
  std::vector<worlds::Following> followings = conductor_.followings();
  std::ranges::sort(followings, std::greater{},
                    [](const worlds::Following& it) { return std::pair(it.leads, it.nodes); });
  for (std::size_t i = 0; i < std::min(followings.size(), word.followings.size()); ++i) {
    word.followings[i] = {followings[i].grandmaster, followings[i].nodes, followings[i].leads};
  }
  return word;
}

std::optional<NodeId> Deputy::grandmaster() const {
  std::vector<worlds::Following> all = conductor_.followings();
  for (const std::optional<Note>& note : gateway_.outlook().notes) {
    if (!note) continue;
    for (const Word::Following& theirs : note->word.followings) {
      const auto same = std::ranges::find(all, theirs.grandmaster, &worlds::Following::grandmaster);
      if (same != all.end()) *same = {same->grandmaster, same->nodes + theirs.nodes, same->leads || theirs.leads};
    }
  }
  return worlds::most_followed(all);
}

std::optional<NodeId> Deputy::grandmaster_for(const show::Event& event) const {
  const std::optional<NodeId> ruled = minutes_.grandmaster_at(TrueTime{} + event.at);
  return ruled && *ruled < show_.nodes.size() ? ruled : std::nullopt;
}

}  // namespace corvane::fleet
