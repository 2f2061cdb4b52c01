#include "show/file/fault_reader.hpp"

#include <algorithm>

#include "show/file/document.hpp"

namespace corvane::show::file {
namespace {

constexpr TrafficSet kMedia{TrafficSet::only(wire::Traffic::audio).bits | TrafficSet::only(wire::Traffic::video).bits};

constexpr Word<TrafficSet> kTrafficWords[] = {{"all", TrafficSet{}},
                                              {"timing", TrafficSet::only(wire::Traffic::timing)},
                                              {"timing-except-announce", TrafficSet::timing_except_announce()},
                                              {"control", TrafficSet::only(wire::Traffic::control)},
                                              {"media", kMedia},
                                              {"audio", TrafficSet::only(wire::Traffic::audio)},
                                              {"video", TrafficSet::only(wire::Traffic::video)},
                                              {"other", TrafficSet::only(wire::Traffic::other)}};

constexpr Word<DiskState> kDiskWords[] = {{"kept", DiskState::kept},
                                          {"empty", DiskState::empty},
                                          {"older", DiskState::older},
                                          {"foreign", DiskState::foreign}};

constexpr Duration kLongestDelay = 10min;

// ---- On a link

Impairment read_cut(Table& table) {
  Cut cut;
  table.read("carrier_down", cut.carrier_down);
  return cut;
}

Impairment read_flap(Table& table) {
  Flap flap{table.need("down").duration(100us, kLongestRun), table.need("up").duration(100us, kLongestRun)};
  table.read("carrier_down", flap.carrier_down);
  return flap;
}

Impairment read_loss(Table& table) {
  if (const auto pattern = table.find("pattern")) {
    const std::string marks = pattern->text();
    if (marks.empty() || marks.size() > 64 || marks.find_first_not_of("x.") != std::string::npos) {
      pattern->expected("up to 64 marks, x for lost and . for kept, such as \"x...\"");
    }
    PatternLoss loss{.length = static_cast<std::uint8_t>(marks.size())};
    for (std::size_t n = 0; n < marks.size(); ++n) loss.bits |= std::uint64_t{marks[n] == 'x'} << n;
    return loss;
  }
  RandomLoss loss{table.need("share").number(0, 1)};
  table.read("burst", loss.burst, 1, 1e6);
  return loss;
}

Impairment read_delay(Table& table) {
  Delay delay{.to = table.need("by").duration(0s, kLongestDelay)};
  table.read("ramp", delay.ramp, 0s, kLongestRun);
  delay.from = delay.ramp > 0s ? 0s : delay.to;
  if (delay.ramp > 0s) table.read("from", delay.from, 0s, kLongestDelay);
  return delay;
}

Impairment read_jitter(Table& table) { return Jitter{table.need("by").duration(0s, kLongestDelay)}; }

Impairment read_duplicate(Table& table) {
  Duplicate duplicate;
  table.read("share", duplicate.share, 0, 1);
  return duplicate;
}

Impairment read_replay(Table& table) {
  Replay replay{table.need("after").duration(0s, kLongestDelay)};
  table.read("share", replay.share, 0, 1);
  return replay;
}

Impairment read_corrupt(Table& table) { return Corrupt{table.need("share").number(0, 1)}; }

Impairment read_flood(Table& table) {
  Flood flood;
  table.read("load", flood.load, 0.001, 10);
  table.read("burst", flood.burst_frames, 1, 100'000);
  return flood;
}

template <Impairment (*kRead)(Table&)>
Fault on_link(Table& table, const Show&) {
  LinkFault fault{kRead(table)};
  table.read("direction", fault.direction, kDirectionWords);
  table.read("traffic", fault.traffic, kTrafficWords);
  return fault;
}

// ---- On a node

Fault read_power_off(Table&, const Show&) { return NodeFault{PowerOff{}}; }

Fault read_power_on(Table& table, const Show&) {
  if (const auto length = table.find("for")) length->reject("power-on takes no `for`; add a power-off event");
  return NodeFault{read_return(table)};
}

Fault read_freeze(Table&, const Show&) { return NodeFault{Freeze{}}; }

Fault read_heat(Table& table, const Show& show) {
  Heat heat{table.need("ppm").number(-100, 100)};
  // No crystal warms in no time. The show's drift is for the two ends of a link together.
  if (show.timing.drift_ppb > 0) heat.ramp = from_seconds(std::abs(heat.ppm) * 1000 / (show.timing.drift_ppb / 2));
  table.read("ramp", heat.ramp, 0s, kLongestRun);
  return NodeFault{heat};
}

Fault read_bad_stamps(Table& table, const Show&) {
  BadStamps bad{table.need("by").duration(1ns, 10s)};
  table.read("share", bad.share, 0, 1);
  return NodeFault{bad};
}

Fault on_reference(Table& table, const Show& show, const ReferenceFault& fault) {
  if (std::ranges::none_of(show.nodes, &Node::reference)) {
    table.need("do").reject("no grandmaster of this show has a reference; give one `reference = true`");
  }
  return NodeFault{fault};
}

Fault read_reference_lost(Table& table, const Show& show) { return on_reference(table, show, {.lost = true}); }

Fault read_reference_jump(Table& table, const Show& show) {
  return on_reference(table, show, {.step = table.need("by").duration(-kLongestRun, kLongestRun)});
}

Fault read_reference_drift(Table& table, const Show& show) {
  ReferenceFault fault{.ppm = table.need("ppm").number(-1000, 1000)};
  table.read("ramp", fault.ramp, 0s, kLongestRun);
  return on_reference(table, show, fault);
}

template <platform::Button kButton>
Fault read_press(Table& table, const Show&) {
  if (const auto length = table.find("for")) length->reject("an order is not undone; remove `for`");
  return NodeFault{Press{kButton}};
}

Fault read_accept_cable(Table& table, const Show&) {
  if (const auto length = table.find("for")) length->reject("an order is not undone; remove `for`");
  AcceptCable order;
  if (table.find("port")) table.read("port", order.port.emplace(), 0, 255);
  return NodeFault{order};
}

// ---- Every verb, with the reader of its own keys

constexpr Word<Fault (*)(Table&, const Show&)> kVerbs[] = {
    {"cut", on_link<read_cut>},
    {"flap", on_link<read_flap>},
    {"loss", on_link<read_loss>},
    {"delay", on_link<read_delay>},
    {"jitter", on_link<read_jitter>},
    {"duplicate", on_link<read_duplicate>},
    {"replay", on_link<read_replay>},
    {"corrupt", on_link<read_corrupt>},
    {"flood", on_link<read_flood>},
    {"power-off", read_power_off},
    {"power-on", read_power_on},
    {"freeze", read_freeze},
    {"heat", read_heat},
    {"bad-stamps", read_bad_stamps},
    {"set-clock", read_press<platform::Button::set_clock>},
    {"reference-lost", read_reference_lost},
    {"reference-drift", read_reference_drift},
    {"reference-jump", read_reference_jump},
    {"take-over", read_press<platform::Button::take_over>},
    {"found", read_press<platform::Button::found>},
    {"declare-off", read_press<platform::Button::declare_off>},
    {"accept-cable", read_accept_cable},
    {"accept-reference", read_press<platform::Button::accept_reference>},
};

/// A command line needs no quotes: whatever is not a TOML number, flag or list is text.
void insert_typed(toml::table& table, std::string_view key, const std::string& value) {
  if (const auto typed = parse_toml("value = " + value, "")) {
    table.insert_or_assign(key, (*typed)["value"]);
  } else {
    table.insert_or_assign(key, value);
  }
}

}  // namespace

std::vector<std::string_view> fault_verbs() { return names_of(kVerbs); }

Fault read_fault(Table& table, const Show& show) { return table.need("do").choice(kVerbs)(table, show); }

PowerOn read_return(Table& table) {
  PowerOn power;
  power.disk = read_disk(table);
  table.read("clock_error", power.clock_error, -kLongestRun, kLongestRun);
  return power;
}

DiskState read_disk(Table& table) {
  DiskState disk = DiskState::kept;
  table.read("disk", disk, kDiskWords);
  return disk;
}

/// A role that nobody plays is no mistake, because the standard scenarios must run on any show. Names are.
void check_target(Table& table, const Show& show, const Target& target, bool on_links) {
  if (!on_links && !target.links.empty()) {
    table.need("link").reject("{} is done to a node; name one with `node`", table.need("do").text());
  }
  if (target.part != Part::any) return;
  if (target.nodes.empty() && target.links.empty() && target.zones.empty()) {
    table.finish();
    table.reject("this event has no target; add {}`node`, `zone` or `role`", on_links ? "`link`, " : "");
  }
  if (on_links ? resolve_links(show, target, {}).empty() : resolve_nodes(show, target, {}).empty()) {
    table.reject("no {} passes all of this event's tests; drop one of them",
                 on_links ? "link (a root has none)" : "node");
  }
}

Result<toml::table> typed_event(std::span<const std::string> words) {
  if (words.empty()) return fail("say what to do, such as: cut link=stage-red.up for=5s");
  toml::table keys{{"do", words.front()}};
  for (const std::string& word : words.subspan(1)) {
    const std::size_t equals = word.find('=');
    if (equals == std::string::npos) return fail("\"{0}\" is not key=value; write node={0} or link={0}", word);
    insert_typed(keys, word.substr(0, equals), word.substr(equals + 1));
  }
  return keys;
}

}  // namespace corvane::show::file
