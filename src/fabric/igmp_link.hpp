// What both ends of IGMP share: a way to send on their link, and a way to repeat themselves less and less often.
#pragma once

#include <algorithm>
#include <limits>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "wire/igmp.hpp"

namespace corvane::fabric {

class IgmpPorts {
 public:
  virtual ~IgmpPorts() = default;
  virtual void send_igmp(PortId port, wire::Ipv4 destination, Bytes message) = 0;
};

inline constexpr LocalTime kAtOnce{std::numeric_limits<std::int64_t>::min()};

/// At once, then after 2 ms, and then after twice as long each time: quick through loss, and cheap through a cut.
struct Backoff {
  LocalTime due = kAtOnce;
  Duration pause = 2ms;

  void advance(LocalTime now, Duration longest) {
    due = now + pause;
    pause = std::min(2 * pause, longest);
  }
};

}  // namespace corvane::fabric
