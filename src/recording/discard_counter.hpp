// Where a node's word that it threw a frame away is added to its port's counters.
#pragma once

#include "platform/reporter.hpp"

namespace corvane::recording {

class DiscardCounter {
 public:
  virtual ~DiscardCounter() = default;
  virtual void count_discard(PortId port, platform::Discard why) = 0;
};

}  // namespace corvane::recording
