// A plan as a page for people.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "show/backups.hpp"
#include "show/plan.hpp"
#include "show/units.hpp"
#include "show/words.hpp"

namespace corvane::show {
namespace {

std::string with_commas(double count) {
  std::string digits = fmt::format("{:.0f}", count);
  for (auto at = std::ssize(digits) - 3; at > 0; at -= 3) digits.insert(digits.begin() + at, ',');
  return digits;
}

std::string summary(const Plan& plan) {
  const Census& census = plan.census;
  const std::string switches = std::ranges::any_of(plan.show.nodes, &Node::undescribed)
                                   ? "on switches that the file does not describe"
                                   : fmt::format("{} switches in {} tiers", census.switches, census.tiers);
  return fmt::format(
      "{} is a valid show.\n"
      "  {} devices, {}; {} audio and {} video streams on {} routes\n"
      "  {} audio and {} video packets a second on each network; {} deliveries a second over both\n",
      plan.show.name, census.devices, switches, census.audio_streams, census.video_streams,
      with_commas(static_cast<double>(census.routes)), with_commas(census.audio_packets_per_second),
      with_commas(census.video_packets_per_second), with_commas(census.deliveries_per_second));
}

/// Links that a reader would think of together: a pair of uplinks, or a zone's hosts of one kind.
std::string family_of(const Show& show, const Link& link) {
  const Node& lower = show.nodes[link.lower.node];
  if (lower.role == Role::network_switch) {
    const std::string suffix = fmt::format("-{}", name(link.network));
    return lower.name.ends_with(suffix) ? lower.name.substr(0, lower.name.size() - suffix.size()) : lower.name;
  }
  return fmt::format("{}{}{}", lower.zone, lower.zone.empty() ? "" : " ",
                     lower.role == Role::device ? word_for(lower.kind, kKindWords) : word_for(lower.role, kRoleWords));
}

struct Row {
  LinkId busiest = 0;
  std::string family;
  std::size_t links = 0;
};

std::vector<Row> rows_of(const Plan& plan, bool every_link) {
  std::vector<Row> rows;
  std::map<std::string, std::size_t> row_of;
  for (LinkId id = 0; id < plan.loads.size(); ++id) {
    const std::string family = every_link ? plan.show.links[id].name : family_of(plan.show, plan.show.links[id]);
    const auto [found, is_new] = row_of.emplace(family, rows.size());
    Row& row = is_new ? rows.emplace_back(Row{id, family}) : rows[found->second];
    if (plan.share_of(id) > plan.share_of(row.busiest)) row.busiest = id;
    ++row.links;
  }
  return rows;
}

/// A plant of many sites has hundreds of groups. This keeps the fullest, in the show's order.
std::vector<Row> a_page_of(std::vector<Row> rows, const Plan& plan) {
  constexpr std::size_t kMostRows = 64;
  if (rows.size() <= kMostRows) return rows;
  std::ranges::stable_sort(rows, std::greater{}, [&](const Row& row) { return plan.share_of(row.busiest); });
  rows.resize(kMostRows);
  std::ranges::sort(rows, {}, &Row::busiest);
  return rows;
}

std::string link_table(const Plan& plan, bool every_link) {
  constexpr auto kRow = "  {:<28} {:>5} {:>10} {:>10} {:>6}  {}\n";
  std::string text = every_link ? "Links\n" : "Links: the busiest of each group (--links lists every one)\n";
  text += fmt::format(kRow, "link", "rate", "Mb/s down", "Mb/s up", "load", every_link ? "switch" : "group");
  const std::vector<Row> all = rows_of(plan, every_link);
  const std::vector<Row> rows = every_link ? all : a_page_of(all, plan);
  for (const Row& row : rows) {
    const Link& link = plan.show.links[row.busiest];
    const LinkLoad& load = plan.loads[row.busiest];
    const bool is_uplink = plan.show.nodes[link.lower.node].role == Role::network_switch;
    text += fmt::format(
        kRow, link.name, format_bit_rate(static_cast<std::int64_t>(link.bits_per_second)),
        fmt::format("{:.1f}", load.down.bits_per_second / 1e6), fmt::format("{:.1f}", load.up.bits_per_second / 1e6),
        fmt::format("{:.1f}%", plan.share_of(row.busiest) * 100),
        every_link ? plan.show.nodes[link.upper.node].name
                   : fmt::format("{:>3} {} {}", row.links, row.family, is_uplink ? "uplinks" : "links"));
  }
  if (rows.size() < all.size()) text += fmt::format("  and {} groups that are no fuller\n", all.size() - rows.size());
  return text;
}

std::string budget_table(const Plan& plan, const LatencyGroup& group) {
  const Budget& budget = group.budget;
  const bool is_the_shows = &group == &plan.groups.front();
  std::string text = "Latency budget";
  if (!is_the_shows) text += " of " + plan.show.nodes[group.receivers.front()].name;
  if (!is_the_shows && group.receivers.size() > 1) text += fmt::format(" and {} more", group.receivers.size() - 1);
  if (budget.route) {
    const Route route = routes_and_backups(plan.show)[*budget.route];
    text += fmt::format(", of the slowest route: {} to {}, across {} {} links",
                        plan.show.streams[route.media.stream.id].name, plan.show.nodes[route.receiver].name,
                        budget.hops, name(budget.network));
  }
  text += '\n';
  const auto line = [&](std::string_view what, Duration span) {
    text += fmt::format("  {:<28} {:>8.3f} ms\n", what, seconds(span) * 1e3);
  };
  line("packet time", budget.packet);
  line("skew window", budget.skew);
  line("cable", budget.cable);
  line("queueing, at most", budget.queueing);
  line("needed", budget.needed());
  line(is_the_shows ? "the show's latency" : "the device's latency", group.latency);
  line("left for the hosts", group.latency - budget.needed());
  return text;
}

std::string budget_tables(const Plan& plan) {
  std::string text;
  for (const LatencyGroup& group : plan.groups) text += (text.empty() ? "" : "\n") + budget_table(plan, group);
  return text;
}

std::string lock_table(const Plan& plan) {
  constexpr std::size_t kMostNames = 9;
  constexpr std::size_t kMostRows = 16;
  std::string text = "Lock\n";
  text += fmt::format("  needs a grandmaster and {} of {} voters", plan.voters.size() / 2 + 1, plan.voters.size());
  text += plan.voters.size() > kMostNames ? "\n" : fmt::format(": {}\n", fmt::join(plan.voters, ", "));
  if (plan.show.timing.election == timing::ElectionKind::stock)
    text += "  other makers' grandmasters and boundary clocks count no votes: behind them two islands may both lock\n";
  if (std::ranges::none_of(plan.show.nodes, &Node::is_grandmaster))
    return text + "  needs another maker's grandmaster, as the show has none\n";
  text += fmt::format("  {:<56} {}\n", "a failure that costs it", "devices that lose it, of those still on");
  const std::size_t rows = std::min(plan.lock_losses.size(), kMostRows);
  for (const auto& [failure, loss] : std::span(plan.lock_losses).first(rows))
    text += fmt::format("  {:<56} {:>4} of {}\n", failure, loss.unlocked, loss.powered);
  if (rows < plan.lock_losses.size())
    text += fmt::format("  and {} that are no worse (--json lists every one)\n", plan.lock_losses.size() - rows);
  return text;
}

}  // namespace

std::string to_text(const Plan& plan, bool every_link) {
  std::string text = fmt::format("{}\n{}\n{}\n{}\n", summary(plan), link_table(plan, every_link), budget_tables(plan),
                                 lock_table(plan));
  if (std::ranges::count(plan.show.nodes, Role::controller, &Node::role) > 0) {
    text += fmt::format("A change of the show\n  needs {} of {} keepers, each with a disk: {}\n\n",
                        plan.keepers.size() / 2 + 1, plan.keepers.size(), fmt::join(plan.keepers, ", "));
  }
  text += fmt::format("Machine, to rehearse in real time\n  {} processes keep about {:.1f} cores busy: allow {}\n",
                      plan.census.processes(), plan.census.busy_cores(), plan.census.cores_needed());
  for (const std::string& warning : plan.warnings) text += fmt::format("\nWarning: {}\n", warning);
  return text;
}

}  // namespace corvane::show
