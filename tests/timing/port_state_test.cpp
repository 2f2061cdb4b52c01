// The port's table of transitions.
#include "timing/port_state.hpp"

#include <gtest/gtest.h>

namespace corvane::timing {
namespace {

using enum PortState;
using enum PortEvent;

TEST(PortState, IsDisabledByALostCarrierAndByNothingElse) {
  for (const PortState state : {pre_master, master, slave}) {
    for (const PortEvent event : {link_up, link_down, recommend_master, recommend_slave, qualified})
      EXPECT_EQ(next_state(state, event) == disabled, event == link_down);
  }
}

TEST(PortState, BecomesMasterOnlyByWaitingInPreMaster) {
  for (const PortState state : {disabled, pre_master, slave}) {
    for (const PortEvent event : {link_up, link_down, recommend_master, recommend_slave, qualified})
      EXPECT_EQ(next_state(state, event) == master, state == pre_master && event == qualified);
  }
}

TEST(PortState, YieldsToABetterClockAtOnce) {
  for (const PortState state : {pre_master, master, slave}) EXPECT_EQ(next_state(state, recommend_slave), slave);
}

}  // namespace
}  // namespace corvane::timing
