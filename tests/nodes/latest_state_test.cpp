// What a keeper's record costs in a large plant, and whose word it and a sender of files take.
#include <gtest/gtest.h>

#include <deque>

#include "nodes/file_place_check.hpp"
#include "nodes/latest_state_check.hpp"

namespace corvane::nodes {
namespace {

namespace proto = control::proto;

constexpr Uid kShow = 7;

struct CountingDisk final : platform::Disk {
  void commit(Transaction transaction, LocalTime /*now*/) override {
    ++commits;
    if (!is_full) corvane::apply(transaction, contents);
    is_full ? events.emplace_back(platform::DiskFailed{"full"}) : events.emplace_back(platform::DiskCommitted{});
  }
  std::optional<platform::DiskEvent> poll(LocalTime /*now*/) override {
    if (events.empty()) return std::nullopt;
    const platform::DiskEvent event = events.front();
    events.pop_front();
    return event;
  }
  LocalTime next_poll(LocalTime now) const override { return events.empty() ? LocalTime::never() : now; }

  Contents contents;
  std::deque<platform::DiskEvent> events;
  int commits = 0;
  bool is_full = false;
};

proto::LatestState state(Uid node, std::uint64_t seq, bool is_live = true) {
  proto::LatestState state;
  state.set_node(node);
  state.set_origin(0x1234'5678'9abc);
  state.mutable_stamp()->set_epoch(1);
  state.mutable_stamp()->set_seq(seq);
  state.set_sound(seq);
  state.set_latency(4'000'000);
  state.set_is_live(is_live);
  return state;
}

class AKeeper : public testing::Test {
 protected:
  AKeeper() { reboot(); }

  void reboot() {
    disk_.events = {platform::DiskOpened{disk_.contents}};
    keeper_.emplace(disk_);
    run_for(1ms);
  }

  void run_for(Duration time) {
    for (const LocalTime end = now_ + time; now_ < end; now_ += 1ms) {
      keeper_->run(kShow, now_, [&](const proto::LatestStates& page) {
        ++pages_;
        EXPECT_LT(page.ByteSizeLong(), 1300u);
        for (const proto::LatestState& each : page.states()) said_[each.node()] = each.stamp().seq();
      });
    }
  }

  /// As the next part of the present list.
  proto::LatestStates give(const std::vector<proto::LatestState>& states) {
    proto::LatestStates part;
    part.set_show(kShow);
    part.set_list(list_);
    part.set_after(keeper_->receipt().list() == list_ ? keeper_->receipt().revision() : 0);
    part.set_until(part.after() + 1);
    part.set_is_last(true);
    part.mutable_playback()->set_command(1000);
    for (const proto::LatestState& each : states) *part.add_states() = each;
    keeper_->take(part, ++sequence_);
    return part;
  }

  std::map<Uid, std::uint64_t> answer() {
    run_for(1s);
    said_.clear();
    keeper_->hear_question();
    run_for(200ms);
    return said_;
  }

  CountingDisk disk_;
  std::optional<LatestStateKeeper> keeper_;
  LocalTime now_ = LocalTime{} + 1h;
  std::uint64_t list_ = 1;
  std::uint64_t sequence_ = 0;
  int pages_ = 0;
  std::map<Uid, std::uint64_t> said_;
};

using Stamps = std::map<Uid, std::uint64_t>;

TEST_F(AKeeper, AnswersSixHundredRacksThatStartTogetherAtTheCostOfOne) {
  std::vector<proto::LatestState> states;
  std::vector<LatestStateCheck> racks;
  for (Uid rack = 1; rack <= 600; ++rack) {
    states.push_back(state(rack * 0x9e3779b1, 5));
    racks.emplace_back(states.back().node());
  }
  give(states);
  int questions = 0;
  for (int turn = 0; turn < 1000; ++turn) {
    const auto asking = std::ranges::count_if(racks, [&](auto& it) { return it.take_questions(false, now_).red; });
    for (int each = 0; each < asking; ++each, ++questions) keeper_->hear_question();
    for (LatestStateCheck& rack : racks) {
      if (asking > 0) rack.hear_question(Leg::red, now_);
    }
    run_for(1ms);
  }
  EXPECT_EQ(said_.size(), 600u);
  EXPECT_LT(questions, 100);
  EXPECT_LT(pages_, 5 * 25);
}

TEST(AStartingDevice, LeavesAControllerTimeToConfirmItThoughItHearsAnotherAsk) {
  const LocalTime start = LocalTime{} + 1h;
  LatestStateCheck check(1);
  check.ask_nothing_before(start + 300ms);
  EXPECT_FALSE(check.take_questions(false, start).red);
  check.hear_question(Leg::red, start);
  EXPECT_FALSE(check.take_questions(false, start + 299ms).red);
  EXPECT_TRUE(check.take_questions(false, start + 420ms).red);
}

TEST_F(AKeeper, WritesTwiceASecondAtMostAndHoldsOnlyThePresentDevices) {
  for (Uid change = 1; change <= 10'000; ++change) {
    if (change % 10 == 0) ++list_;
    give({state(1, change), state(2 + change / 10, change)});
    run_for(1ms);
  }
  run_for(1s);
  EXPECT_LE(disk_.commits, 22);
  EXPECT_EQ(disk_.contents.size(), 3u);
  const int commits = disk_.commits;
  ++list_;
  give({state(1, 10'000), state(1002, 10'000)});
  run_for(1s);
  EXPECT_EQ(disk_.commits, commits);
  reboot();
  EXPECT_EQ(answer(), (Stamps{{1, 10'000}, {1002, 10'000}}));
}

TEST_F(AKeeper, GoesBackOnlyOnTheWordOfADeviceThatIsAttached) {
  give({state(1, 9), state(2, 9), state(3, 9)});
  ++list_;
  proto::LatestState unknown;
  unknown.set_node(3);
  give({state(1, 2), state(2, 2, false), unknown});
  EXPECT_EQ(answer(), (Stamps{{1, 2}, {2, 9}, {3, 9}}));
}

TEST_F(AKeeper, TakesNoRecordingOfAnEarlierList) {
  const proto::LatestStates first = give({state(1, 1)});
  const proto::LatestStates second = give({state(1, 2)});
  keeper_->take(first, 1);
  EXPECT_EQ(answer(), (Stamps{{1, 2}}));
  ++list_;
  give({state(1, 3)});
  keeper_->take(first, 1);
  keeper_->take(second, 2);
  EXPECT_EQ(answer(), (Stamps{{1, 3}}));
}

TEST_F(AKeeper, AnswersWithAFullDiskAndSavesOnceThereIsRoom) {
  disk_.is_full = true;
  give({state(1, 4)});
  EXPECT_EQ(answer(), (Stamps{{1, 4}}));
  disk_.is_full = false;
  run_for(1s);
  reboot();
  EXPECT_EQ(answer(), (Stamps{{1, 4}}));
}

TEST_F(AKeeper, PassesOverADamagedRecord) {
  give({state(1, 4), state(2, 4)});
  run_for(1s);
  disk_.contents.begin()->second[3] ^= 1;
  reboot();
  EXPECT_EQ(answer(), (Stamps{{2, 4}}));
}

/// Each has had the command for so long, and has seen one jump unless `jumps` is zero.
class ASenderOfFiles : public AKeeper {
 protected:
  static media::FileReport sender(Duration held_for, std::int64_t jumps, bool is_saved = true) {
    return {.place = {.command = {1000}, .jumps = jumps, .jump_count = jumps == 0 ? 0U : 1U},
            .now = {900'000'000},
            .held_for = media::samples_in(held_for),
            .is_settled = true,
            .is_saved = is_saved};
  }
  proto::FileReport notice_of(const media::FileReport& report) const {
    return FilePlaceCheck().run(report, 1, now_).value();
  }
};

TEST_F(ASenderOfFiles, IsStoppedWhileAnOlderSenderPlaysByAJumpThatItMissed) {
  FilePlaceCheck young;
  FilePlaceCheck old;
  young.run(sender(1s, 0), 1, now_);
  old.run(sender(60s, 480'000), 2, now_);
  young.hear_sender(notice_of(sender(60s, 480'000)), 1, now_);
  old.hear_sender(notice_of(sender(1s, 0)), 2, now_);
  EXPECT_TRUE(young.has_missed_a_jump(now_ + 3s));
  EXPECT_FALSE(young.has_missed_a_jump(now_ + 4s));
  EXPECT_FALSE(old.has_missed_a_jump(now_));
  young.run(sender(1s, 480'000), 1, now_);
  EXPECT_FALSE(young.has_missed_a_jump(now_)) << "once a leader has moved its files";
}

TEST_F(ASenderOfFiles, IsNotStoppedByARecordingOrByASenderOnAnotherTime) {
  FilePlaceCheck young;
  young.run(sender(1s, 0), 1, now_);
  media::FileReport earlier = sender(60s, 480'000);
  earlier.now = earlier.now - 48'000;
  young.hear_sender(notice_of(earlier), 1, now_);
  EXPECT_FALSE(young.has_missed_a_jump(now_));
}

TEST_F(ASenderOfFiles, IsStoppedByAKeeperUntilTheNextCommandIfItMissedAJumpOfAPlayButNotOfALoop) {
  give({state(1, 1)});
  for (const bool is_play : {false, true}) {
    FilePlaceCheck().keep(notice_of(sender(60s, 480'000, is_play)), *keeper_, now_);
    run_for(1s);
    reboot();
    EXPECT_FALSE(FilePlaceCheck().keep(notice_of(sender(0s, 480'000, is_play)), *keeper_, now_));
    EXPECT_EQ(FilePlaceCheck().keep(notice_of(sender(0s, 0, is_play)), *keeper_, now_).has_value(), is_play);
  }
  FilePlaceCheck late;
  media::FileReport own = sender(0s, 0);
  late.run(own, 1, now_);
  late.hear_keeper(keeper_->file_place());
  late.run(own, 1, now_ + 1h);
  EXPECT_TRUE(late.has_missed_a_jump(now_ + 1h));
  own.place = {.command = {2000}};
  late.run(own, 1, now_ + 1h);
  EXPECT_FALSE(late.has_missed_a_jump(now_ + 1h));
}

TEST_F(ASenderOfFiles, ThatStartedOnAWrongTimeGivesNoKeeperAJumpToHoldAgainstAnOlderOne) {
  give({state(1, 1)});
  FilePlaceCheck check;
  for (int turn = 0; turn < 3; ++turn, now_ += 1s) {
    EXPECT_FALSE(check.keep(notice_of(sender(60s, 0)), *keeper_, now_));
    check.keep(notice_of(sender(1s, 480'000)), *keeper_, now_);
  }
  EXPECT_EQ(keeper_->file_place().jump_count(), 0u);
}

}  // namespace
}  // namespace corvane::nodes
