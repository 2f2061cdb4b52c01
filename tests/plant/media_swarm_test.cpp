// Random, overlapping faults on the way of every kind of stream.
#include "base/random.hpp"
#include "base/seeds.hpp"
#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using checker::Promise;

constexpr auto kShow = R"(
  grandmaster = [{ name = "gm", switch = "core" }]
  switch = [{ name = "core" }, { name = "field", uplink = "core", link = { length_m = 2000 } }]
  device = [{ name = ["box", "camera"], kind = "stage-box", switch = "core" },
            { name = ["near", "far"], kind = "console", switch = ["core", "field"], first_display = 18, displays = 1 }]
  stream = [{ name = ["mono", "wide"], from = "box", channels = [1, 16] },
            { name = "view", from = "camera", picture = "64x36", rate = "30000/1001" }]
  route = [{ stream = ["mono", "wide", "view"], to = "near" },
           { stream = ["mono", "wide", "view"], to = "far", delay_samples = 12_345 },
           { stream = "wide", to = "far", first_channel = 7, channels = 2 }])";

std::string random_event(Random& random) {
  const auto any_of = [&](std::initializer_list<std::string> choices) {
    return choices.begin()[random.below(choices.size())];
  };
  // Even on a logarithmic scale, from 100 µs up.
  const auto any_time = [&](double most_s) {
    return fmt::format("'{}ns'", from_seconds(1e-4 * std::pow(most_s / 1e-4, random.uniform())).count());
  };
  const std::string when = fmt::format("at = '{}us', for = {}", 4'000'000 + random.below(6'000'000),
                                       random.chance(0.5) ? any_time(4) : "'3s'");
  const std::string node = any_of({"box", "camera", "near", "far"});
  if (random.chance(0.2)) {
    return fmt::format("{{ {}, node = '{}', do = '{}' }}", when, node, any_of({"freeze", "power-off"}));
  }
  const std::string fault =
      any_of({"'cut'", "'loss', share = 0.3, burst = 4", "'loss', pattern = 'x..x.'", "'corrupt', share = 0.2",
              "'duplicate', share = 0.5", "'delay', by = " + any_time(3), "'delay', ramp = '1s', by = " + any_time(0.1),
              "'jitter', by = " + any_time(0.05), "'replay', after = " + any_time(3)});
  return fmt::format("{{ {}, link = '{}.{}', traffic = 'media', do = {} }}", when, node, any_of({"red", "blue", "*"}),
                     fault);
}

TEST(MediaSwarm, EveryOwedPacketPlaysOnceAndEveryGapIsReported) {
  for (const int seed : seeds(100)) {
    Random random(seed);
    std::string scenario = "duration = '18s'\nevent = [\n";
    for (int event = 0; event < 12; ++event) scenario += random_event(random) + ",\n";
    scenario += "]";

    const Rehearsal run(kShow, scenario, seed);
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps})) << "seed " << seed << "\n" << scenario;
  }
}

}  // namespace
}  // namespace corvane::test
