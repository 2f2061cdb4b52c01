// The multicast groups that any program on this machine has joined.
#pragma once

#include <arpa/inet.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <string>
#include <vector>

namespace corvane::native {

/// Their addresses' bits, in order. It reads a file, so it is not safe in real time.
inline std::vector<std::uint32_t> local_groups(int interface_index) {
  std::vector<std::uint32_t> groups;
  std::ifstream file("/proc/self/net/igmp");
  long index = 0;
  // A line that begins with an interface's index is followed by an indented line for each of its groups.
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with('\t')) {
      index = std::strtol(line.c_str(), nullptr, 10);
    } else if (index == interface_index) {
      groups.push_back(ntohl(static_cast<std::uint32_t>(std::strtoul(line.c_str(), nullptr, 16))));
    }
  }
  std::ranges::sort(groups);
  return groups;
}

/// False while a querier of an earlier version makes the kernel speak that instead. It reads the same file.
inline bool speaks_igmp_v3(int interface_index) {
  std::ifstream file("/proc/thread-self/net/igmp");
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with('\t') && std::strtol(line.c_str(), nullptr, 10) == interface_index)
      return line.ends_with("V3");
  }
  return false;
}

}  // namespace corvane::native
