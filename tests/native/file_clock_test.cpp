#include "native/file_clock.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "control/show/file_places.hpp"
#include "native/saved_place.hpp"

namespace corvane::native {
namespace {

using media::samples_in;

constexpr media::SampleTime at(Duration time) { return {samples_in(time)}; }
constexpr media::Playback kPlay{at(1000s), media::Playback::Mode::play};

/// A sender that reads the command from its disk, and has a set clock from `time` on.
FileClock restarted(Duration time, const media::FilePlace& saved = {}) {
  FileClock clock(saved);
  clock.take_command(kPlay, {});
  clock.set_map({}, {});
  clock.note_clock(true, at(time));
  return clock;
}

/// One that heard the command, and then saw show time jump at a count of 1,010 s.
FileClock witness(Duration jump) {
  FileClock clock({});
  clock.set_map({}, {});
  clock.note_clock(true, at(900s));
  clock.take_command(kPlay, at(999500ms));
  clock.set_map({samples_in(jump)}, at(1010s));
  return clock;
}

std::int64_t position(const FileClock& clock, Duration count) {
  return kPlay.position_at(clock.map().show_time(at(count)));
}

/// Both report at one moment, at these counts, and the second does as the leader then says.
void meet(const FileClock& first, Duration first_count, FileClock& second, Duration second_count) {
  control::CompiledShow show;
  show.members = {{.uid = 1, .name = "a", .boxes = {"a"}}, {.uid = 2, .name = "b", .boxes = {"b"}}};
  control::BoxDirectory boxes(show, {});
  const auto hear = [&](const std::string& name, const FileClock& clock, Duration count) {
    control::proto::ShowReport report;
    report.set_life(1);
    report.set_box(name);
    control::fill_in(*report.mutable_files(), clock.report(at(count)).value());
    return boxes.hear({.holder = control::holder_of(name)}, std::move(report), 0, {});
  };
  hear("a", first, first_count);
  if (const auto told = control::correct_files(boxes, *hear("b", second, second_count)))
    second.adopt(control::place_of(told->file_place()), at(second_count));
}

TEST(FileClock, ASenderThatRestartsAfterAJumpGoesOnInItsPlace) {
  const std::string file = testing::TempDir() + "corvane-place-" + std::to_string(getpid());
  SavedPlace(file).save(witness(-37s).place());
  const FileClock again = restarted(983s, SavedPlace(file).place());
  EXPECT_EQ(position(again, 983s), samples_in(20s));
  EXPECT_FALSE(again.place().has_lapsed);
  std::ofstream(file) << "48000000 -96 1\n";
  EXPECT_EQ(SavedPlace(file).place(), (media::FilePlace{kPlay.from, -96, true}));
  std::filesystem::remove(file);
}

TEST(FileClock, ALapsedCommandStaysSoOnceShowTimeHasComeRoundToIt) {
  FileClock again = restarted(1001s, restarted(500s).place());
  EXPECT_TRUE(again.place().has_lapsed);
  again.take_command({at(1003s), media::Playback::Mode::play}, at(1002500ms));
  EXPECT_FALSE(again.place().has_lapsed);
}

TEST(FileClock, ATimeThatTheSenderFoundedAloneCountsForNothing) {
  for (const Duration wrong : {500s, 5000s}) {
    FileClock clock({});
    clock.take_command(kPlay, {});
    clock.note_clock(false, at(wrong));
    EXPECT_FALSE(clock.report(at(wrong)));
    clock.set_map({samples_in(1020s - wrong)}, at(wrong));
    clock.note_clock(true, at(wrong));
    EXPECT_EQ(position(clock, wrong), samples_in(20s));
    EXPECT_FALSE(clock.place().has_lapsed);
  }
}

TEST(FileClock, ASenderThatMissedAJumpJoinsOneThatPlayedThroughIt) {
  for (const Duration jump : {10s, -37s}) {
    FileClock played = witness(jump);
    FileClock missed = restarted(1012s + jump);
    meet(missed, 1020s + jump, played, 1020s);
    meet(played, 1020s, missed, 1020s + jump);
    EXPECT_EQ(position(played, 1020s), samples_in(20s));
    EXPECT_EQ(position(missed, 1020s + jump), samples_in(20s));
    EXPECT_FALSE(missed.place().has_lapsed);
  }
}

TEST(FileClock, ASenderIsNotToldOfAJumpThatItIsAboutToSee) {
  FileClock slow = restarted(1005s);
  meet(witness(100ms), 1011s, slow, 1011s);
  meet(witness(10s), 1020s, slow, 1020s);
  EXPECT_EQ(position(slow, 1020s), samples_in(20s));
}

TEST(FileClock, TheLeaderHasTheRightPositionBeforeItHasHeardOfTheJump) {
  control::proto::FileReport report;
  control::fill_in(report, witness(-37s).report(at(1011s)).value());
  for (const Duration now : {1011s, 974s}) {
    const media::Playback restated = kPlay.after_jumps(control::place_by(report, ShowTime{} + now).jumps);
    EXPECT_EQ(restated.position_at(at(now)), samples_in(11s));
  }
}

TEST(FileClock, OfTwoSendersThatHaveRestartedTheEarlierDecides) {
  FileClock earlier = restarted(1002s);
  earlier.set_map({samples_in(10s)}, at(1010s));
  FileClock later = restarted(1025s);
  meet(later, 1030s, earlier, 1020s);
  meet(earlier, 1020s, later, 1030s);
  EXPECT_EQ(position(earlier, 1020s), samples_in(20s));
  EXPECT_EQ(position(later, 1030s), samples_in(20s));
}

TEST(FileClock, ASavedPlaceOutranksASenderThatMissedTheJumpAndStartsSoonAfter) {
  for (const Duration jump : {10s, -37s}) {
    FileClock saved = restarted(1015s + jump, witness(jump).place());
    meet(restarted(1017s + jump), 1020s + jump, saved, 1020s + jump);
    EXPECT_EQ(position(saved, 1020s + jump), samples_in(20s));
    EXPECT_FALSE(saved.place().has_lapsed);
    FileClock missed = restarted(1018s + jump, restarted(1016s + jump).place());
    meet(saved, 1020s + jump, missed, 1020s + jump);
    EXPECT_EQ(missed.place(), saved.place());
  }
}

TEST(FileClock, ASavedPlaceDoesNotRestartACommandThatLapsedWhileItsSenderWasOff) {
  FileClock saved = restarted(1100s, witness(-37s).place());
  FileClock lapsed = restarted(1101s, restarted(500s).place());
  meet(saved, 1110s, lapsed, 1110s);
  meet(lapsed, 1110s, saved, 1110s);
  EXPECT_TRUE(lapsed.place().has_lapsed);
  EXPECT_TRUE(saved.place().has_lapsed);
}

TEST(FileClock, ASpareIsToldOfAJumpBeforeItHasATimeToPlayBy) {
  for (const Duration jump : {10s, -37s}) {
    FileClock spare({});
    spare.take_command(kPlay, {});
    meet(witness(jump), 1011s, spare, 0s);
    spare.set_map({}, {});
    spare.note_clock(true, at(1012s + jump));
    EXPECT_EQ(position(spare, 1012s + jump), samples_in(12s));
    EXPECT_FALSE(spare.place().has_lapsed);
  }
}

TEST(FileClock, ASenderThatStartsJustAfterAJumpIsToldAtOnce) {
  FileClock missed = restarted(1021s);
  meet(witness(10s), 1011s, missed, 1021s);
  EXPECT_EQ(position(missed, 1021s), samples_in(11s));
}

}  // namespace
}  // namespace corvane::native
