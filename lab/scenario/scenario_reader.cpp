#include "scenario/scenario_reader.hpp"

#include "scenario/event_reader.hpp"
#include "scenario/inventory_reader.hpp"
#include "scenario/machines_reader.hpp"
#include "show/units.hpp"

namespace corvane::show::file {
namespace {

constexpr std::int64_t kMostEvents = 200'000;

/// `at`, and then each `every` for so many `times`, or else before `until` or the end.
std::vector<Duration> read_times(Table& block, Duration duration) {
  const Value at = block.need("at");
  std::vector<Duration> times{at.duration(0s, kLongestRun)};
  if (times.front() >= duration) {
    at.reject("the run has ended by {}; move the event earlier, or lengthen `duration`", at.text());
  }
  const auto every = block.find("every");
  if (!every) return times;
  const Duration period = every->duration(1ms, kLongestRun);
  Duration until = duration;
  std::size_t most = kMostEvents + 1;
  block.read("until", until, times.front(), duration);
  block.read("times", most, 1, kMostEvents);
  while (times.size() < most && times.back() + period < until) times.push_back(times.back() + period);

  if (const auto length = block.find("for"); length && length->duration(1ns, kLongestRun) > period) {
    length->reject("this event would begin again before it had ended; keep `for` within {}", format_duration(period));
  }
  return times;
}

void sort_by_time(std::vector<Event>& events) { std::ranges::stable_sort(events, {}, &Event::at); }

Duration read_outside_time(const Value& at, std::optional<std::chrono::system_clock::time_point> run_began) {
  if (!at.is_date()) return at.duration(0s, kLongestRun);
  if (!run_began) at.reject("this run has no wall-clock time; give the time from its start, such as \"12.5s\"");
  const Duration since = at.date() - run_began->time_since_epoch();
  if (since < 0s) at.reject("this is {:.3f} s before the run began; check the date and its offset", -seconds(since));
  return since;
}

}  // namespace

Scenario read_scenario(Table& top, const Show& first, const LoadOptions& options) {
  Scenario scenario{.name = std::filesystem::path(top.file).stem()};
  top.read("name", scenario.name);
  scenario.duration = top.need("duration").duration(1ms, kLongestRun);
  top.read("separate_stores", scenario.has_separate_stores);
  std::vector<Table> blocks = top.blocks("event");
  read_inventory(blocks, first, options, scenario);
  const Show& show = scenario.hardware ? *scenario.hardware : first;
  for (Table& block : blocks) {
    const std::vector<Duration> times = read_times(block, scenario.duration);
    if (scenario.events.size() + times.size() > kMostEvents) {
      block.reject("a scenario can have {} events at most; repeat this one less often", kMostEvents);
    }
    for (const Duration at : times) {
      scenario.events.push_back(read_event(block, show, scenario.events.size()));
      scenario.events.back().at = at;
    }
    block.finish();
  }
  top.finish();
  sort_by_time(scenario.events);
  return scenario;
}

std::vector<Event> read_outside_faults(Table& top, const Show& show,
                                       std::optional<std::chrono::system_clock::time_point> run_began) {
  std::vector<Event> events;
  for (Table& block : top.blocks("event")) {
    if (block.find("machine") || block.find("store")) continue;
    const Duration at = read_outside_time(block.need("at"), run_began);
    Event event = read_event(block, show, 0);
    event.at = at;
    const Target* target = target_of(event.action);
    if (std::holds_alternative<CrewEvent>(event.action)) {
      block.reject("only faults on links and nodes can come from outside; remove this event");
    }
    if (target->part == Part::grandmaster || target->part == Part::backup || (target->pick && !target->pick->first)) {
      block.reject("a record must say what was really hit; name it with `node` or `link`");
    }
    block.finish();
    events.push_back(std::move(event));
  }
  top.finish();
  sort_by_time(events);
  return events;
}

std::vector<MachineFault> read_machine_faults(Table& top, std::span<const std::string> machines,
                                              std::optional<std::chrono::system_clock::time_point> run_began) {
  std::vector<MachineFault> faults;
  for (Table& block : top.blocks("event")) {
    if (!block.find("machine")) continue;
    faults.push_back(read_machine_fault(block, machines));
    faults.back().at = read_outside_time(block.need("at"), run_began);
    block.finish();
  }
  return faults;
}

std::vector<StoreFault> read_store_faults(Table& top, std::optional<std::chrono::system_clock::time_point> run_began) {
  std::vector<StoreFault> faults;
  for (Table& block : top.blocks("event")) {
    const auto store = block.find("store");
    if (!store) continue;
    if (store->text() != "etcd")
      store->reject("write store = \"etcd\"; a SQLite store fails with its controller's `node`");
    if (const Value deed = block.need("do"); deed.text() != "power-off") {
      deed.reject("only a \"power-off\" of all of etcd excuses anything; leave out faults on one member");
    }
    faults.push_back({read_outside_time(block.need("at"), run_began), block.need("for").duration(1ns, kLongestRun),
                      read_disk(block)});
    block.find("note");
    block.finish();
  }
  return faults;
}

}  // namespace corvane::show::file
