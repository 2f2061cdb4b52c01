// In-ear monitors in the simulator: 125 µs packets, a narrow skew window, and a latency of half a millisecond.
#include <gmock/gmock.h>

#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using checker::Promise;

Rehearsal with_only_blue_and_that_late_by(std::string_view skew) {
  constexpr char kWhere[] = "at = '5s', for = '2s', role = 'sender', direction = 'up', traffic = 'media'";
  return {load_show("shows/in-ears.toml", std::nullopt), fmt::format(R"(
    duration = '8s'
    event = [{{ do = 'cut', network = 'red', {0} }}, {{ do = 'delay', network = 'blue', by = '{1}', {0} }}])",
                                                                     kWhere, skew)};
}

TEST(InEars, PlayWithoutAGapOnALegThatIsAsLateAsTheSkewWindowAllows) {
  const Rehearsal run = with_only_blue_and_that_late_by("150us");
  EXPECT_TRUE(run.holds({Promise::play}));
  for (const char* receiver : {"monitor-desk", "ears-1", "ears-4"}) {
    EXPECT_THAT(run.facts<media::Gap>(receiver), testing::IsEmpty());
    EXPECT_EQ(run.facts<evidence::Played>(receiver).at(0).fire - run.facts<evidence::Played>(receiver).at(0).stamp, 24);
  }
}

TEST(InEars, ReportEveryPacketOfALaterLegAsLate) {
  const Rehearsal run = with_only_blue_and_that_late_by("400us");
  EXPECT_FALSE(run.holds());
  std::uint32_t late = 0;
  for (const media::Gap& gap : run.facts<media::Gap>("monitor-desk"))
    late += gap.cause == media::GapCause::late ? gap.packets : 0;
  EXPECT_EQ(late, 2 * 8'000);
}

}  // namespace
}  // namespace corvane::test
