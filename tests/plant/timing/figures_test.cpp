// The standard shows under clock-wars, and the figures that their clocks are held to.
#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

struct Venue {
  const char* name;
  Duration settled_spread;
  Duration cold_start;

  friend std::ostream& operator<<(std::ostream& out, const Venue& venue) { return out << venue.name; }
};

class Clocks : public testing::TestWithParam<Venue> {
 protected:
  static show::Show venue() { return load_show(fmt::format("shows/{}.toml", GetParam().name)); }

  /// When the last device first said locked.
  static Duration all_locked(const Rehearsal& run) {
    Duration last{};
    for (const show::Node& node : run.show().nodes) {
      if (node.role != show::Role::device) continue;
      const auto said = run.facts<ClockStatus>(node.name);
      const auto lock = std::ranges::find(said, LockState::locked, &ClockStatus::state);
      last = std::max(last, lock == said.end() ? Duration::max() : lock->when - TrueTime{});
    }
    return last;
  }
};

TEST_P(Clocks, HoldEveryPromiseThroughClockWars) {
  const Rehearsal run(venue(), "scenarios/clock-wars.toml");
  EXPECT_TRUE(run.holds({play, time, align, election, slew, status, rejoin}));
  EXPECT_EQ(run.report().media.avoidable_gaps, 0);
  EXPECT_LT(run.report().clocks.election, 750ms);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST_P(Clocks, LockQuicklyFromColdAndSettleClose) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const Rehearsal run(silenced(venue()), R"(duration = "60s")", {.seed = seed});
    EXPECT_LT(all_locked(run), GetParam().cold_start);
    EXPECT_LT(run.report().clocks.spread_settled.value(), GetParam().settled_spread);
  }
}

TEST_P(Clocks, SettleAsCloseWithEveryUplinkFloodedOneWay) {
  show::Show show = silenced(venue());
  for (show::Link& link : show.links) link.bits_per_second = 1'000'000'000;  // where a frame holds a Sync up longest
  const Rehearsal run(show, R"(
    duration = "25s"
    event = [{ at = "0s", do = "flood", role = "uplink", direction = "down", load = 1.2, burst = 16 }])");
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_LT(run.report().clocks.spread_settled.value(), GetParam().settled_spread);
}

INSTANTIATE_TEST_SUITE_P(Of, Clocks, testing::Values(Venue{"club", 50ns, 5s}, Venue{"towers", 150ns, 10s}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace corvane::test
