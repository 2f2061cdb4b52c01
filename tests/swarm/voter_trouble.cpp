#include "swarm/voter_trouble.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "base/timeline.hpp"
#include "show/export.hpp"
#include "show/voters.hpp"

namespace corvane::swarm {
namespace {

/// Nothing if it would not be over by `until`.
std::string fault(Duration at, Duration length, Duration until, const std::string& keys) {
  if (at + length > until) return {};
  return fmt::format("\n[[event]]\nat = {}\nfor = {}\n{}\n", quoted(at), quoted(length), keys);
}

std::vector<std::string> names_where(const show::Show& show, auto passes) {
  std::vector<std::string> names;
  for (const show::Node& node : show.nodes) {
    if (passes(node)) names.push_back(fmt::format("\"{}\"", node.name));
  }
  return names;
}

/// At least one of them.
std::string some_of(const std::vector<std::string>& names, double share, Dice& dice) {
  std::vector<std::string> chosen{dice.one_of(names)};
  for (const std::string& name : names) {
    if (name != chosen.front() && dice.chance(share)) chosen.push_back(name);
  }
  return fmt::format("[{}]", fmt::join(chosen, ", "));
}

bool is_host_clock(const show::Node& node) {
  return node.role == show::Role::grandmaster || node.role == show::Role::device;
}

std::string file_with_other_voters(show::Show show, const std::filesystem::path& folder, Dice& dice) {
  std::vector<show::Node*> hosts;
  for (show::Node& node : show.nodes) {
    if (is_host_clock(node)) hosts.push_back(&node);
  }
  for (show::Node* host : hosts) host->voter = dice.chance(0.2);
  dice.one_of(hosts)->voter = true;
  std::ofstream(folder / "other-voters.toml") << show::to_toml(show);
  return "other-voters.toml";
}

}  // namespace

std::string random_voter_trouble(const show::Show& show, Duration until, const std::filesystem::path& folder,
                                 Dice dice) {
  const auto voters = names_where(show, [](const show::Node& node) { return node.votes(); });
  const auto hosts = names_where(show, is_host_clock);
  const auto clocks = names_where(show, [](const show::Node& node) { return show::keeps_time(node.role); });
  std::vector<std::string> links;
  for (const show::Link& link : show.links) links.push_back(fmt::format("\"{}\"", link.name));
  const std::string other_file = file_with_other_voters(show, folder, dice);
  const auto disk = [&] { return dice.one_of<std::string>({"kept", "empty", "older"}); };

  std::string text;
  for (Duration at = 1s + dice.span(100ms, 3s); at < until; at += dice.span(1s, 8s)) {
    const Duration declared = at + dice.span(10ms, 1s);
    const Duration back = declared + dice.span(500ms, 5s);
    if (back < until && dice.chance(0.7)) {
      text += fault(at, back - at, until, fmt::format("do = \"power-off\"\nnode = {}", some_of(voters, 0.5, dice)));
      text +=
          fmt::format("\n[[event]]\nat = {}\ndo = \"declare-off\"\nnode = {}\n", quoted(declared), dice.one_of(hosts));
      const char* away = dice.chance(0.5) ? "do = \"freeze\"" : "do = \"cut\"\ncarrier_down = true";
      const Duration leaves = back - dice.span(1ms, 500ms);
      text += fault(leaves, dice.span(300ms, 5s), until, fmt::format("{}\nnode = {}", away, some_of(hosts, 0.1, dice)));
      at = back + dice.span(300ms, 4s);
    }
    const std::string parted = some_of(links, 0.25, dice);
    text += fault(at, dice.span(1s, 13s), until, fmt::format("do = \"cut\"\nlink = {}", parted));
    const bool has_other_file = dice.chance(0.4);
    const std::string restarted = some_of(has_other_file ? hosts : clocks, dice.uniform(), dice);
    const std::string boot = has_other_file ? fmt::format("\"empty\"\nshow = \"{}\"", other_file) : '"' + disk() + '"';
    text +=
        fault(at, dice.span(20ms, 2s), until, fmt::format("do = \"power-off\"\nnode = {}\ndisk = {}", restarted, boot));
  }
  return text;
}

std::string random_sick_leaders(const show::Show& show, Duration until, Dice dice) {
  const auto grandmasters =
      names_where(show, [](const show::Node& node) { return node.role == show::Role::grandmaster; });
  std::string text;
  for (int count = dice.between(1, 2); count > 0; --count) {
    const Duration at = dice.chance(0.25) ? 0s : share_of(until, dice.uniform());
    const Duration length = share_of(until - at, dice.chance(0.5) ? 0.99 : dice.uniform());
    const char* verb = dice.chance(0.6) ? "bad-stamps" : "jitter";
    const std::string name = dice.one_of(grandmasters);
    text += fault(at, length + 1us, until,
                  fmt::format("do = \"{}\"\nnode = {}\nby = {}", verb, name, quoted(dice.span(3us, 1ms))));
  }
  return text;
}

}  // namespace corvane::swarm
