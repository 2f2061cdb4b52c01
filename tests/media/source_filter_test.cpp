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

TEST(SourceFilter, ALateLegIsTakenAtOnceOnlyIfItsPortNamesBothOfTheSendersAddresses) {
  const std::uint16_t own = pairing_port({{1}, {2}});
  for (const std::uint16_t port : {own, pairing_port({{3}, {2}}), std::uint16_t{5004}}) {
    SourceFilter filter(Stream{}, 4ms);
    SourceFilter::Arrivals playable;
    for (std::uint32_t packet = 0; packet < 600; ++packet) {
      const Leg leg = packet >= 500 && packet % 2 == 1 ? Leg::blue : Leg::red;
      const LocalTime now = LocalTime{} + 1ms * packet;
      const bool taken = filter.takes({leg, {{leg == Leg::red ? 1u : 2u}, 7}, packet, {}, now, port}, playable);
      ASSERT_EQ(taken, leg == Leg::red || port == own) << port << " " << packet;
      if (taken) playable[leg] = now;
    }
  }
}

TEST(SourceFilter, AForeignLegThatBeginsAsTheOtherDiesIsTakenIfItGoesOnWithItsSequence) {
  for (const int jump : {0, 20'000}) {
    SourceFilter filter(Stream{}, 4ms);
    SourceFilter::Arrivals playable;
    for (std::uint32_t packet = 0; packet < 590; ++packet) {
      const Leg leg = packet < 500 ? Leg::red : Leg::blue;
      const LocalTime now = LocalTime{} + 1ms * packet;
      const auto sequence = static_cast<std::uint16_t>(leg == Leg::red ? packet : packet + jump);
      const bool taken = filter.takes({leg, {{leg == Leg::red ? 1u : 2u}, 7}, packet, {}, now, 0, sequence}, playable);
      ASSERT_EQ(taken, packet < 500 || (packet > 500 && jump == 0)) << jump << " " << packet;
      if (taken) playable[leg] = now;
    }
  }
}

}  // namespace
}  // namespace corvane::media
