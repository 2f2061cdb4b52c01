// A mute passes the questions that wait for the controller.
#include "api/controller_queue.hpp"

#include <thread>

#include "control/desk_fixture.hpp"

namespace corvane::api {
namespace {

using testing::ElementsAre;

class QuestionsThatWait : public control::test::AtTheDesk {
 protected:
  void add(const char* name, Urgency urgency = Urgency::usual) {
    queue.ask([this, name](control::ControllerApi&) { return served.emplace_back(name); }, [](const auto&) {}, urgency);
  }

  void attend(int turns) {
    for (int turn = 0; turn < turns; ++turn) queue.attend(desk(), [] { return false; });
  }

  std::unique_ptr<http::Server> server = http::Server::open({}, {}).value();
  ControllerQueue queue{*server, [](const control::StoredShow&) {}};
  std::vector<std::string> served;
};

TEST_F(QuestionsThatWait, AreServedOnlyAfterTheTurnThatSendsAMute) {
  add("restore");
  add("mute", Urgency::mute);
  attend(1);
  EXPECT_THAT(served, ElementsAre("mute"));
}

TEST_F(QuestionsThatWait, KeepAnUnmuteAheadOfALaterMute) {
  add("recall");
  add("unmute", Urgency::unmute);
  add("restore");
  add("mute", Urgency::mute);
  attend(4);
  EXPECT_THAT(served, ElementsAre("recall", "unmute", "mute", "restore"));
}

TEST_F(QuestionsThatWait, HaveTheirMutesSentAheadOnceAndKeepTheirPlaces) {
  int wakes = 0;
  queue.wake_with([&] { ++wakes; });
  add("unmute", Urgency::unmute);
  queue.ask([this](control::ControllerApi&) { return served.emplace_back("mute"); }, [](const auto&) {}, Urgency::mute,
            [this](control::ControllerApi&) { served.emplace_back("ahead"); });
  EXPECT_EQ(wakes, 2);
  queue.send_mutes_ahead(desk());
  queue.send_mutes_ahead(desk());
  attend(2);
  EXPECT_THAT(served, ElementsAre("ahead", "unmute", "mute"));
}

TEST_F(QuestionsThatWait, WaitForASceneThatHasItsSampleUnlessThatWouldHoldUpAMute) {
  submit(request(control::Patch{{control::test::add(0, 2, 1), control::test::add(1, 2, 1)}, true}));
  model.node(0).frozen = true;
  while (!desk().has_deadline()) model.run_for(1ms);
  add("label");
  add("mute", Urgency::mute);
  attend(3);
  EXPECT_THAT(served, ElementsAre("mute"));
  add("unmute", Urgency::unmute);
  add("mute", Urgency::mute);
  attend(4);
  EXPECT_THAT(served, ElementsAre("mute", "label", "unmute", "mute"));
}

TEST_F(QuestionsThatWait, LetAControllerThatIsBehindReadAfterALongOneButForMutes) {
  const auto fall_behind = [&] {
    const control::test::Model::Datagram& old = model.wiretap.front();
    model.controller().desk.value().on_datagram(old.leg, old.bytes, model.controller().now() - 1s);
  };
  const auto ask_at_length = [&] {
    queue.ask([](control::ControllerApi&) { return std::this_thread::sleep_for(80ms), 0; }, [](int) {});
    attend(1);
  };
  ask_at_length();
  add("label");
  attend(1);
  EXPECT_THAT(served, ElementsAre("label"));

  fall_behind();
  ask_at_length();
  add("recall");
  add("mute", Urgency::mute);
  attend(10);
  EXPECT_THAT(served, ElementsAre("label", "mute"));
  attend(64);
  EXPECT_THAT(served, ElementsAre("label", "mute", "recall"));
}

TEST_F(QuestionsThatWait, LeaveRoomForAMute) {
  for (int each = 0; each < 10'000 && queue.has_room_for(Urgency::usual); ++each) add("recall");
  EXPECT_FALSE(queue.has_room_for(Urgency::usual));
  EXPECT_TRUE(queue.has_room_for(Urgency::mute));
}

TEST_F(QuestionsThatWait, LeaveClientsTheirRoomDuringASalvo) {
  for (int each = 0; each < 10'000; ++each) add("is it saved?", Urgency::follow_up);
  EXPECT_TRUE(queue.has_room_for(Urgency::usual));
  add("mute", Urgency::mute);
  attend(1);
  EXPECT_THAT(served, ElementsAre("mute"));
  attend(10'000);
  EXPECT_TRUE(queue.has_room_for(Urgency::usual));
}

}  // namespace
}  // namespace corvane::api
