// The datagrams that cables carry, sound and hostile.
#include "rig/bundle.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "rig/arrivals.hpp"

namespace corvane::rig {
namespace {

constexpr RunToken kRun = 0x1234'5678'9abc'def0;
constexpr PortId kPort = 2;
constexpr PortId kPorts = 3;

std::vector<Buffer> bundled(const std::vector<Arrival>& frames, std::size_t most_bytes, RunToken run = kRun) {
  std::vector<Buffer> bundles;
  BundleWriter writer(run, kPort, most_bytes);
  const auto ship = [&] {
    const Bytes bundle = writer.take();
    bundles.emplace_back(bundle.begin(), bundle.end());
  };
  for (const Arrival& frame : frames) writer.add(frame.frame, frame.at, ship);
  if (!writer.empty()) ship();
  return bundles;
}

std::vector<Arrival> opened(const std::vector<Buffer>& bundles) {
  Arrivals arrivals;
  BundleReader reader(kRun, kPorts);
  for (const Buffer& bundle : bundles) reader.read(bundle, arrivals);
  return arrivals.all;
}

TEST(Bundle, CarriesEveryFrameAndItsTimeWithinAnyLimit) {
  const std::vector<Arrival> frames = random_frames(kPort, 300, 1);
  for (const std::size_t most_bytes : {27, 548, 1472, 1540, 9000, 65507}) {
    const std::vector<Buffer> bundles = bundled(frames, most_bytes);
    for (const Buffer& bundle : bundles) ASSERT_LE(bundle.size(), most_bytes);
    EXPECT_EQ(opened(bundles), frames) << most_bytes;
  }
}

TEST(Bundle, ManyFramesShareOneDatagram) { EXPECT_EQ(bundled(random_frames(kPort, 20, 2), 32'000).size(), 1u); }

TEST(Bundle, HalvesOfTwoSplitFramesAreNeverJoined) {
  const Arrival first{kPort, Buffer(wire::kMaxFrameSize, 1), {10}};
  const Arrival second{kPort, Buffer(wire::kMaxFrameSize, 2), {20}};
  const Arrival third{kPort, Buffer(wire::kMaxFrameSize, 3), {30}};
  std::vector<Buffer> bundles = bundled({first, second, third}, 1472);
  ASSERT_EQ(bundles.size(), 6u);
  bundles.erase(bundles.begin() + 1, bundles.begin() + 3);
  EXPECT_EQ(opened(bundles), std::vector{third});
}

TEST(Bundle, AnotherRunsBundleIsRefused) {
  EXPECT_TRUE(opened(bundled(random_frames(kPort, 5, 3), 9000, kRun + 1)).empty());
}

TEST(Bundle, ABundleWithOneBadPieceGivesNoFrames) {
  Buffer bundle = bundled(random_frames(kPort, 2, 4), 9000).front();
  bundle.resize(bundle.size() + kPieceHeaderBytes + 1, 0xff);
  Arrivals arrivals;
  EXPECT_FALSE(BundleReader(kRun, kPorts).read(bundle, arrivals));
  EXPECT_TRUE(arrivals.all.empty());
}

TEST(Bundle, DamageNeverYieldsAFrameThatNoCableCouldCarry) {
  Random random(5);
  const std::vector<Buffer> sound = bundled(random_frames(kPort, 200, 6), 1472);
  BundleReader reader(kRun, kPorts);
  for (int round = 0; round < 100'000; ++round) {
    Buffer bundle = sound[random.below(sound.size())];
    bundle[random.below(kBundleHeaderBytes + kPieceHeaderBytes)] = static_cast<std::uint8_t>(random.next());
    if (random.chance(0.3)) bundle.resize(random.below(bundle.size()));
    Arrivals arrivals;
    reader.read(bundle, arrivals);
    for (const Arrival& arrival : arrivals.all) {
      ASSERT_LT(arrival.port, kPorts);
      ASSERT_LE(arrival.frame.size(), wire::kMaxFrameSize);
      ASSERT_TRUE(arrival.at >= TrueTime{} && arrival.at < TrueTime::never());
    }
  }
}

}  // namespace
}  // namespace corvane::rig
