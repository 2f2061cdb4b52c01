// What the records that died with a machine excuse, and what they do not.
#include "checker/history.hpp"

#include <gtest/gtest.h>

#include "scenario/load.hpp"
#include "show/tree.hpp"

namespace corvane::checker {
namespace {

using show::Direction;

Span from_ms(int from, int until) { return between(TrueTime{} + from * 1ms, TrueTime{} + until * 1ms); }

/// When audio may have been taken without a record, under `fault` from the start, if the switch at the link's lower
/// end lost its records of 9.5 s to 11 s.
Spans unrecorded(const show::LinkFault& fault, Direction direction) {
  const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/club.toml").value();
  const LinkId link = show::find_link(show, "field-red.up").value();
  History history(show, TrueTime{} + 20s);
  history.add({{}, evidence::LinkFaultBegan{1, link, fault}});
  history.close(history.end());
  history.note_unwitnessed(show.links[link].lower.node, from_ms(9'500, 11'000), show);
  Spans times;
  for (const LinkEpisode& episode : history.link(link)) {
    if (episode.outside && episode.touches(direction, wire::Traffic::audio)) times += episode.bites();
  }
  return times;
}

TEST(DeadMachine, ExcusesALossOnWhatItSentButNotOnWhatItsNeighbourSentIt) {
  EXPECT_EQ(unrecorded({show::RandomLoss{0.01}}, Direction::up), Spans(from_ms(9'500, 11'000)));
  EXPECT_TRUE(unrecorded({show::RandomLoss{0.01}}, Direction::down).empty());
}

TEST(DeadMachine, DoesNotMakeAFloodInTheLowestClassAnExcuse) {
  EXPECT_TRUE(unrecorded({show::Flood{2}}, Direction::up).empty());
}

TEST(DeadMachine, ExcusesAFlapOnlyWhileItWasDown) {
  EXPECT_EQ(unrecorded({show::Flap{.down = 200ms, .up = 800ms}}, Direction::up), Spans(from_ms(10'000, 10'200)));
}

}  // namespace
}  // namespace corvane::checker
