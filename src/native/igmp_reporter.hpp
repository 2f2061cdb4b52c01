// Sends IGMPv3 reports at once. The kernel's own leave some milliseconds after a join, by a timer.
#pragma once

#include "native/system.hpp"
#include "wire/igmp.hpp"

namespace corvane::native {

/// These reports only come ahead of the kernel's, which still answers queries and leaves. So a switch that speaks only
/// IGMPv2 loses nothing, and nor does a node without cap_net_raw, where none is sent. No call but open() can block.
class IgmpReporter {
 public:
  /// Reports go out of the interface `index`, which is zero while there is none.
  void open(int index);
  bool is_open() const { return static_cast<bool>(socket_); }

  /// Adds a membership to the next report.
  void add(wire::Membership membership);
  void send();

 private:
  Descriptor socket_;
  wire::ReportBuilder report_;
};

}  // namespace corvane::native
