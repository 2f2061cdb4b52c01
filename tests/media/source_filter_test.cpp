// How soon a second leg's source is paired with the first's.
#include "media/source_filter.hpp"

#include <gtest/gtest.h>

#include <array>

namespace corvane::media {
namespace {

TEST(ALegThatComesLate, IsTakenWithTheFirstPacketThatBothBringThoughTheOtherLostABurst) {
  SourceFilter filter(Stream{}, 4ms);
  const std::array<std::uint8_t, 6> content{};
  PerLeg<std::optional<LocalTime>> playable;
  const auto takes = [&](Leg leg, std::uint32_t packet) {
    const LocalTime now = LocalTime{} + 1ms * packet;
    const bool taken = filter.takes({leg, {{leg == Leg::red ? 1u : 2u}, 7}, packet, content, now}, playable);
    if (taken) playable[leg] = now;
    return taken;
  };
  for (std::uint32_t packet = 0; packet < 500; ++packet) ASSERT_TRUE(takes(Leg::red, packet));
  for (std::uint32_t packet = 500; packet <= 520; ++packet) EXPECT_FALSE(takes(Leg::blue, packet));
  EXPECT_TRUE(takes(Leg::red, 520));
  EXPECT_TRUE(takes(Leg::blue, 521));
}

}  // namespace
}  // namespace corvane::media
