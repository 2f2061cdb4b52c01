// A machines file: the machines that share a show between them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "base/result.hpp"
#include "base/time.hpp"

namespace corvane::show {

/// A position in the list of machines.
using MachineId = std::uint16_t;

struct Machine {
  std::string name;
  std::string host;  ///< a name or an IPv4 address, by which the others reach it
  std::uint16_t port = 7400;
  double cores = 1;
  std::int64_t bits_per_second = 800'000'000;  ///< that it can send to the others, and that it can receive
  std::vector<std::string> holds;              ///< names or patterns of the nodes that must run on it
  PerLeg<std::string> interfaces{};            ///< on real red and blue networks, if it has them
  std::string card{};                          ///< its sound card, if it has one
  bool is_remote = false;                      ///< it calls the first two machines, and need not be in their reach
  std::string outside_host{};                  ///< by which remote machines reach it, if not by `host`
  bool has_hubs_swapped = false;               ///< of a group's first: `deploy` has kept it as blue's hub, not red's

  // Stand-ins, so that machines which are really one do not share a clock and a perfect path.
  Duration clock_offset{};
  double clock_error_ppm = 0;
  double loss = 0;  ///< the share of the datagrams for it that it throws away unread
};

/// A line for the --config files of some nodes.
struct NodeOption {
  std::string nodes;  ///< a name or a pattern
  std::string key;
  std::string value;  ///< as TOML
};

struct Machines {
  std::size_t mtu = 1500;  ///< of the paths between them, IP header included
  Duration wait = 60s;     ///< for the last machine, before most of them start without it
  std::vector<Machine> list;
  std::vector<NodeOption> options{};
};

Result<Machines> load_machines(const std::filesystem::path& file);
Result<Machines> parse_machines(std::string_view text, const std::filesystem::path& file = "machines.toml");

struct Show;

/// Fails if a name or pattern in `holds` or `options` matches no node.
Result<> check_holds(const Show& show, const Machines& machines);

}  // namespace corvane::show
