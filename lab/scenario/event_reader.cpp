#include "scenario/event_reader.hpp"

#include <algorithm>

#include "scenario/crew_reader.hpp"
#include "scenario/inventory_reader.hpp"

namespace corvane::show::file {
namespace {

// ---- On a link or a node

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

Action read_on_link_or_node(Table& table, const Show& show) {
  const Fault fault = read_fault(table, show);
  if (const auto* on_link = std::get_if<LinkFault>(&fault)) return LinkEvent{.fault = *on_link};
  NodeEvent event{.fault = std::get<NodeFault>(fault)};
  const bool returns = std::holds_alternative<PowerOff>(event.fault) && table.find("for");
  if (returns) event.power_back = read_return(table);
  if (returns || std::holds_alternative<PowerOn>(event.fault)) event.boot = read_boot(table);
  return event;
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

Action read_lead(Table& table, const Show&) {
  if (const auto length = table.find("for")) length->reject("a command to lead is not undone; remove `for`");
  return LeadEvent{};
}

// ---- Each verb of the crew, with the reader of its own keys

using Verb = Action (*)(Table&, const Show&);

constexpr Word<Verb> kCrewVerbs[] = {
    {"add-route", read_one_verb<control::Verb::add>},
    {"remove-route", read_one_verb<control::Verb::remove>},
    {"swap-route", read_one_verb<control::Verb::swap>},
    {"delay-route", read_one_verb<control::Verb::delay>},
    {"backup-route", read_one_verb<control::Verb::backup>},
    {"remove-backup", read_one_verb<control::Verb::remove_backup>},
    {"revert-route", read_one_verb<control::Verb::revert>},
    {"edit-routes", read_any_verb},
    {"save-scene", read_save_scene},
    {"recall-scene", read_recall_scene},
    {"delete-scene", read_delete_scene},
    {"set-outputs", read_set_outputs},
    {"withdraw", read_withdraw},
    {"label", read_label},
    {"back-up", read_back_up},
    {"restore", read_restore},
    {"change-keys", read_keys<false>},
    {"retire-keys", read_keys<true>},
    {"lead", read_lead},
    {"apply-show", read_apply_show},
    {"reset-show", read_reset_show},
    {"keep-show", read_keep_show},
    {"replace", read_replace},
};

Verb read_verb(const Value& verb) {
  const std::string word = verb.text();
  const auto* by_crew = std::ranges::find(kCrewVerbs, word, &Word<Verb>::name);
  if (by_crew != std::end(kCrewVerbs)) return by_crew->meaning;
  std::vector<std::string_view> known = fault_verbs();
  if (std::ranges::count(known, word) > 0) return read_on_link_or_node;
  for (const Word<Verb>& each : kCrewVerbs) known.push_back(each.name);
  verb.reject("`do` cannot be \"{}\"; {}", word, suggestion(word, known));
}

bool takes_a_target(const CrewEvent& event) {
  return !std::holds_alternative<RecallScene>(event.job) && !std::holds_alternative<ApplyFile>(event.job) &&
         !std::holds_alternative<KeepShow>(event.job);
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

void check_controllers(Table& table, const Show& show, Target any) {
  any.pick.reset();
  for (const NodeId node : resolve_nodes(show, any, {})) {
    if (show.nodes[node].role != Role::controller)
      table.reject("only a controller can be told to lead, and {} is none; name a controller", show.nodes[node].name);
  }
}

}  // namespace

Target* target_of(Action& action) {
  return std::visit(
      [](auto& event) -> Target* {
        if constexpr (requires { event.target; }) return &event.target;
        return nullptr;
      },
      action);
}

Event read_event(Table& table, const Show& show, std::uint64_t draw) {
  Event event{.action = read_verb(table.need("do"))(table, show)};
  table.read("for", event.length, 1ns, kLongestRun);
  table.read("note", event.note);
  if (Target* target = target_of(event.action)) {
    const auto* crew = std::get_if<CrewEvent>(&event.action);
    if (!crew || takes_a_target(*crew)) *target = read_target(table, show, draw);
    if (crew && target->part == Part::any && target->nodes.empty()) {
      target->part = std::holds_alternative<ReplaceWithSpare>(crew->job) ? Part::device : Part::receiver;
    }
    if (std::holds_alternative<LeadEvent>(event.action)) check_controllers(table, show, *target);
    check_target(table, show, *target, std::holds_alternative<LinkEvent>(event.action));
  }
  if (const auto* on_node = std::get_if<NodeEvent>(&event.action)) check_boot(table, show, event, *on_node);
  if (event.note.empty()) event.note = table.as_typed("do", {"at", "every", "until", "times"});
  return event;
}

}  // namespace corvane::show::file
