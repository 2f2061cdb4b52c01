// The machines that share a show between them, and what can be done to one from outside.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "show/fault.hpp"

namespace corvane::show {

/// A position in the list of machines.
using MachineId = std::uint16_t;

struct Machine {
  std::string name;
  std::string host;  ///< a name or an IPv4 address, by which the others reach it
  std::uint16_t port = 7400;
  double cores = 0;
  std::int64_t bits_per_second = 800'000'000;  ///< that it can send to the others, and that it can receive
  std::vector<std::string> holds;              ///< names or patterns of the nodes that must run on it

  // Stand-ins, so that machines which are really one do not share a clock and a perfect path.
  Duration clock_offset{};
  double clock_error_ppm = 0;
  double loss = 0;  ///< the share of the datagrams for it that it throws away unread
};

struct Machines {
  std::size_t mtu = 1500;  ///< of the paths between them, IP header included
  Duration wait = 60s;     ///< for the last machine, before most of them start without it
  std::vector<Machine> list;
};

struct MachineFault {
  enum class Kind : std::uint8_t { power_off, pause, partition, delay };

  Kind kind{};
  Duration at{};
  std::optional<Duration> length;
  std::vector<MachineId> machines;  ///< for a partition, one of its two sides
  Duration delay{};                 ///< of all that they send
  DiskState disk{};                 ///< on which they come back from a power-off
};

}  // namespace corvane::show
