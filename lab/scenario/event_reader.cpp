#include "scenario/event_reader.hpp"

#include <algorithm>

#include "scenario/crew_reader.hpp"
#include "scenario/inventory_reader.hpp"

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
Action on_link(Table& table, const Show&) {
  LinkEvent event{.fault = {kRead(table)}};
  table.read("direction", event.fault.direction, kDirectionWords);
  table.read("traffic", event.fault.traffic, kTrafficWords);
  return event;
}

// ---- On a node

PowerOn read_return(Table& table) {
  PowerOn power;
  power.disk = read_disk(table);
  table.read("clock_error", power.clock_error, -kLongestRun, kLongestRun);
  return power;
}

BootWith read_boot(Table& table) {
  BootWith boot;
  if (const auto file = table.find("show")) boot.file = read_path(*file);
  if (const auto spare = table.find("spare")) {
    if (!boot.file.empty()) spare->reject("a spare has no show file; remove `show`");
    boot.spare = spare->text();
    if (!control::is_name(boot.spare)) spare->expected("the name on the new box");
  }
  return boot;
}

Action read_power_off(Table& table, const Show&) {
  if (!table.find("for")) return NodeEvent{.fault = PowerOff{}};
  return NodeEvent{.fault = PowerOff{}, .power_back = read_return(table), .boot = read_boot(table)};
}

Action read_power_on(Table& table, const Show&) {
  if (const auto length = table.find("for")) length->reject("power-on takes no `for`; add a power-off event");
  return NodeEvent{.fault = read_return(table), .boot = read_boot(table)};
}

Action read_freeze(Table&, const Show&) { return NodeEvent{.fault = Freeze{}}; }

Action read_heat(Table& table, const Show& show) {
  Heat heat{table.need("ppm").number(-100, 100)};
  // No crystal warms in no time. The show's drift is for the two ends of a link together.
  if (show.timing.drift_ppb > 0) heat.ramp = from_seconds(std::abs(heat.ppm) * 1000 / (show.timing.drift_ppb / 2));
  table.read("ramp", heat.ramp, 0s, kLongestRun);
  return NodeEvent{.fault = heat};
}

Action read_bad_stamps(Table& table, const Show&) {
  BadStamps bad{table.need("by").duration(1ns, 10s)};
  table.read("share", bad.share, 0, 1);
  return NodeEvent{.fault = bad};
}

Action on_reference(Table& table, const Show& show, const ReferenceFault& fault) {
  if (std::ranges::none_of(show.nodes, &Node::reference)) {
    table.need("do").reject("no grandmaster of this show has a reference; give one `reference = true`");
  }
  return NodeEvent{.fault = fault};
}

Action read_reference_lost(Table& table, const Show& show) { return on_reference(table, show, {.lost = true}); }

Action read_reference_jump(Table& table, const Show& show) {
  return on_reference(table, show, {.step = table.need("by").duration(-kLongestRun, kLongestRun)});
}

Action read_reference_drift(Table& table, const Show& show) {
  ReferenceFault fault{.ppm = table.need("ppm").number(-1000, 1000)};
  table.read("ramp", fault.ramp, 0s, kLongestRun);
  return on_reference(table, show, fault);
}

template <platform::Button kButton>
Action read_press(Table& table, const Show&) {
  if (const auto length = table.find("for")) length->reject("an order is not undone; remove `for`");
  return NodeEvent{.fault = Press{kButton}};
}

Action read_accept_cable(Table& table, const Show&) {
  if (const auto length = table.find("for")) length->reject("an order is not undone; remove `for`");
  AcceptCable order;
  if (table.find("port")) table.read("port", order.port.emplace(), 0, 255);
  return NodeEvent{.fault = order};
}

// ---- By the crew

template <control::Verb kVerb>
Action read_one_verb(Table& table, const Show& show) {
  return read_edits(table, show, kVerb);
}

Action read_any_verb(Table& table, const Show& show) { return read_edits(table, show, std::nullopt); }

template <bool kRetire>
Action read_keys(Table& table, const Show&) {
  if (const auto length = table.find("for")) length->reject("a change of keys is not undone; remove `for`");
  return KeyEvent{kRetire};
}

// ---- Every verb, with the reader of its own keys

using Verb = Action (*)(Table&, const Show&);

constexpr Word<Verb> kVerbs[] = {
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
    {"add-route", read_one_verb<control::Verb::add>},
    {"remove-route", read_one_verb<control::Verb::remove>},
    {"swap-route", read_one_verb<control::Verb::swap>},
    {"delay-route", read_one_verb<control::Verb::delay>},
    {"edit-routes", read_any_verb},
    {"save-scene", read_save_scene},
    {"recall-scene", read_recall_scene},
    {"delete-scene", read_delete_scene},
    {"withdraw", read_withdraw},
    {"change-keys", read_keys<false>},
    {"retire-keys", read_keys<true>},
    {"apply-show", read_apply_show},
    {"reset-show", read_reset_show},
    {"keep-show", read_keep_show},
    {"replace", read_replace},
};

bool takes_a_target(const CrewEvent& event) {
  return !std::holds_alternative<RecallScene>(event.job) && !std::holds_alternative<ApplyFile>(event.job) &&
         !std::holds_alternative<KeepShow>(event.job);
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

void check_boot(Table& table, const Show& show, const Event& event, const NodeEvent& on_node) {
  if (!mounts_foreign_disk(event) && on_node.boot.spare.empty()) return;
  Target any = on_node.target;
  any.pick.reset();
  for (const NodeId node : resolve_nodes(show, any, {})) {
    if (!on_node.boot.spare.empty() && show.nodes[node].role != Role::device) {
      table.reject("only a device can have a spare, and {} is none; name a device", show.nodes[node].name);
    }
    if (show.nodes[node].role == Role::controller &&
        std::ranges::count(show.nodes, Role::controller, &Node::role) > 1) {
      table.reject("a store that controllers share cannot be swapped for another show's; leave {} out",
                   show.nodes[node].name);
    }
  }
}

}  // namespace

DiskState read_disk(Table& table) {
  DiskState disk = DiskState::kept;
  table.read("disk", disk, kDiskWords);
  return disk;
}

Target* target_of(Action& action) {
  return std::visit(
      [](auto& event) -> Target* {
        if constexpr (requires { event.target; }) return &event.target;
        return nullptr;
      },
      action);
}

Event read_event(Table& table, const Show& show, std::uint64_t draw) {
  Event event{.action = table.need("do").choice(kVerbs)(table, show)};
  table.read("for", event.length, 1ns, kLongestRun);
  table.read("note", event.note);
  if (Target* target = target_of(event.action)) {
    const auto* crew = std::get_if<CrewEvent>(&event.action);
    if (!crew || takes_a_target(*crew)) *target = read_target(table, show, draw);
    if (crew && target->part == Part::any && target->nodes.empty()) {
      target->part = std::holds_alternative<ReplaceWithSpare>(crew->job) ? Part::device : Part::receiver;
    }
    check_target(table, show, *target, std::holds_alternative<LinkEvent>(event.action));
  }
  if (const auto* on_node = std::get_if<NodeEvent>(&event.action)) check_boot(table, show, event, *on_node);
  if (event.note.empty()) event.note = table.as_typed("do", {"at", "every", "until", "times"});
  return event;
}

}  // namespace corvane::show::file
