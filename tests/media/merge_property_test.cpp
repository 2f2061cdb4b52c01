// The receiver against a model with no ring, no wraps and no turns: a packet plays if any copy beats its deadline.
#include <rapidcheck.h>

#include <set>

#include "media/receiver_bench.hpp"

namespace corvane::media {
namespace {

struct Delivery {
  std::int64_t packet;
  Leg leg;
  Duration margin;
};

struct Expected {
  std::set<std::int64_t> played;
  PerLeg<std::set<std::int64_t>> received;
};

Expected model(const std::vector<Delivery>& deliveries) {
  Expected expected;
  for (const auto& [packet, leg, margin] : deliveries) {
    if (margin <= 0ns) continue;
    expected.played.insert(packet);
    expected.received[leg].insert(packet);
  }
  return expected;
}

/// In clusters that lie whole rings and whole sequence wraps apart, with margins on and around every edge.
std::vector<Delivery> any_deliveries() {
  using namespace rc::gen;
  const auto packet = apply([](int cluster, int within) { return std::int64_t{cluster} + within; },
                            element(256, 1024 + 256, 8192 + 256, 65'536 + 256), resize(100, inRange(0, 12)));
  const auto margin = oneOf(element<std::int64_t>(-1, 0, 1), resize(100, inRange<std::int64_t>(-3'000'000, 3'000'000)),
                            resize(100, inRange<std::int64_t>(-70'000'000'000, 0)));
  const auto drawn =
      *container<std::vector<std::tuple<std::int64_t, bool, std::int64_t>>>(tuple(packet, arbitrary<bool>(), margin));

  std::vector<Delivery> deliveries;
  for (const auto& [number, blue, ns] : drawn)
    deliveries.push_back({number, blue ? Leg::blue : Leg::red, Duration{ns}});
  return deliveries;
}

void agrees_with_the_model(const Format& format, std::int64_t clock_rate) {
  const std::vector<Delivery> deliveries = any_deliveries();
  const std::int64_t wraps = kNoon.ns / 1'000'000'000 * clock_rate >> 32;
  const ShowTime wrap = ShowTime{} + from_seconds(static_cast<double>(wraps << 32) / static_cast<double>(clock_rate));
  ReceiverBench bench(format, wrap - 1ms * *rc::gen::element(0, 260, 1285, 30'000));

  for (const auto& [packet, leg, margin] : deliveries) bench.arrive(packet, leg, bench.deadline(packet) - margin);
  const std::int64_t end = bench.cadence.first_from(bench.cadence.stamp(bench.origin + 70'000)) - bench.origin;
  bench.finish(end);

  const Expected expected = model(deliveries);
  RC_ASSERT(bench.played() == std::vector(expected.played.begin(), expected.played.end()));
  RC_ASSERT(bench.longest_notice <= kGapNotice);

  // Played packets and reported gaps tile the route exactly.
  std::int64_t next = 0;
  for (const Missed& gap : bench.missed()) {
    for (; next < gap.first; ++next) RC_ASSERT(expected.played.contains(next));
    RC_ASSERT(next == gap.first);
    next += gap.packets;
    RC_ASSERT(expected.played.lower_bound(gap.first) == expected.played.lower_bound(next));
  }
  RC_ASSERT(next == end);

  const RouteStats& stats = bench.stats.back();
  RC_ASSERT(stats.played == expected.played.size());
  RC_ASSERT(stats.played + stats.gaps == static_cast<std::uint64_t>(end));
  for (const Leg leg : kLegs) {
    const LegStats& counts = stats.legs[leg];
    RC_ASSERT(counts.received == expected.received[leg].size());
    RC_ASSERT(counts.lost <= static_cast<std::uint64_t>(end));
    RC_ASSERT(counts.received + counts.late + counts.lost == static_cast<std::uint64_t>(end));
  }
}

TEST(MergeProperty, AudioAgreesWithTheModel) {
  EXPECT_TRUE(rc::check([] { agrees_with_the_model(AudioFormat{}, kSampleRate); }));
}

TEST(MergeProperty, WideAudioAgreesWithTheModel) {
  EXPECT_TRUE(rc::check([] { agrees_with_the_model(audio_format(64), kSampleRate); }));
}

TEST(MergeProperty, VideoAgreesWithTheModel) {
  EXPECT_TRUE(rc::check([] { agrees_with_the_model(VideoFormat{128, 72, 60'000, 1001}, 90'000); }));
}

}  // namespace
}  // namespace corvane::media
