// A filter for a Linux bridge's ports, which makes it treat IGMP as a real snooping switch does.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace corvane::os {

/// Lines for `tc -batch`. A bridge floods IGMPv3 reports, so each host would get every other's. This classic BPF
/// program drops what leaves `port` for 224.0.0.22.
inline std::string drop_igmp_reports(std::string_view port) {
  return fmt::format(
      "qdisc add dev {0} clsact\n"
      "filter add dev {0} egress protocol ip bpf da bytecode \"4,32 0 0 30,21 0 1 3758096406,6 0 0 2,6 0 0 0\"\n",
      port);
}

}  // namespace corvane::os
