// Two controllers, pauses, retries and a full store: each output ends as the crew last said.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

constexpr int kRacks = 3;
constexpr int kOutputs = 8;

/// A mute or an unmute, whose client tries every controller that it can reach until it has an outcome.
struct Command {
  Request request;
  ShowTime given;
  ShowTime next_try;
  Outcome outcome = Outcome::pending;
  std::string reason{};

  const OutputEdit& edit() const { return std::get<Patch>(request.action).settings.front(); }
  bool is_open() const { return outcome == Outcome::pending || outcome == Outcome::unavailable; }
  bool names(int which, int output) const {
    return (edit().receiver == "*" || edit().receiver == rack(which)) && output >= edit().output &&
           output < edit().output + edit().channels.value_or(kOutputs);
  }
};

class MuteOrder : public AtTheDesk, public testing::WithParamInterface<int> {
 protected:
  MuteOrder() : AtTheDesk(small_plant(kRacks, kOutputs), 2) {}

  bool is_muted(int which, int output) { return model.node(which).settings[output][Setting::mute] != 0; }
  int draw(int count) { return static_cast<int>(random_.next() % count); }
  bool can_answer(int controller) {
    return model.controller(controller).has_power() && !model.controller(controller).frozen;
  }

  void give_a_command() {
    OutputEdit edit{draw(3) == 0 ? "*" : rack(draw(kRacks)), 0, {}, Setting::mute, draw(2)};
    if (draw(2) == 0) {
      edit.output = static_cast<media::OutputId>(draw(4));
      edit.channels = 1 + draw(4);
    }
    Command& command = commands_.emplace_back(Command{request(Patch{.settings = {edit}}), model.show_time(), {}});
    command.request.ticket = 0;
    command.request.age_is_exact = true;
    tell(command.request.id + ": " + describe(command.request));
    const bool is_in_reach = can_answer(0) || can_answer(1);
    run_for(150ms);
    for (int output = 0; output < kRacks * kOutputs && edit.value == 1 && is_in_reach && is_calm(); ++output) {
      if (!commands_.back().names(output / kOutputs, output % kOutputs)) continue;
      EXPECT_TRUE(is_muted(output / kOutputs, output % kOutputs)) << command.request.id << " is late at " << output;
    }
  }

  /// A rack that has just returned takes a moment to be heard.
  bool is_calm() { return model.show_time() > calm_from_ && !model.node(0).cut.red; }

  void try_at(Command& command, ControllerApi& controller) {
    command.request.age = model.show_time() - command.given;
    controller.mute_ahead(command.request);
    if (!controller.leadership().leading) return;
    command.request.ticket = controller.ticket();
    const Reply reply = controller.submit(command.request);
    const bool is_news = std::exchange(command.reason, reply.reason) != reply.reason;
    if (std::exchange(command.outcome, reply.outcome) != reply.outcome || is_news)
      tell(fmt::format("{} is {}: {}", reply.id, name(reply.outcome), reply.reason));
  }

  void run_for(Duration span) {
    for (const ShowTime end = model.show_time() + span; model.show_time() < end; model.run_for(10ms)) {
      tell_of_the_plant();
      for (Command& command : commands_) {
        if (!command.is_open() || model.show_time() < command.next_try) continue;
        command.next_try = model.show_time() + 50ms * (1 + draw(16));
        for (const int controller : {0, 1}) {
          if (can_answer(controller) && command.is_open()) try_at(command, *model.controller(controller).desk);
        }
      }
    }
  }

  void toggle_a_fault() {
    Model::Node& controller = model.controller(draw(2));
    switch (draw(4)) {
      case 0:
        controller.has_power() ? controller.power_off() : controller.power_on();
        break;
      case 1:
        controller.frozen = !controller.frozen;
        model.run_for(10ms);  // The API puts no question to one that wakes, until it knows whether it still leads.
        break;
      case 2:
        model.store().full = !model.store().full;
        break;
      default:
        model.node(0).cut = {!model.node(0).cut.red, !model.node(0).cut.red};
        calm_from_ = model.show_time() + 1s;
    }
  }

  void heal() {
    model.store().full = false;
    model.node(0).cut = {};
    for (const int controller : {0, 1}) {
      model.controller(controller).frozen = false;
      if (!model.controller(controller).has_power()) model.controller(controller).power_on();
    }
  }

  void tell(const std::string& news) { story_ += fmt::format("{} {}\n", (model.show_time() - began_) / 1ms, news); }

  void tell_of_the_plant() {
    std::string state = fmt::format("store {}, rack-0 {}", model.store().full ? "full" : "sound",
                                    model.node(0).cut.red ? "cut" : "near");
    for (const int controller : {0, 1})
      state += !can_answer(controller)                                   ? ", away"
               : model.controller(controller).desk->leadership().leading ? ", leads"
                                                                         : ", stands by";
    for (int output = 0; output < kRacks * kOutputs; ++output)
      state += fmt::format("{}{}", output % kOutputs == 0 ? " " : "",
                           is_muted(output / kOutputs, output % kOutputs) ? 'M' : '.');
    if (std::exchange(state_, state) != state) tell(state);
  }

  void TearDown() override { EXPECT_FALSE(HasFailure()) << story_; }

  std::string story_;
  std::deque<Command> commands_;

 private:
  Random random_{static_cast<std::uint64_t>(GetParam())};
  ShowTime calm_from_;
  ShowTime began_ = model.show_time();
  std::string state_;
};

TEST_P(MuteOrder, EachOutputEndsAsTheCrewLastSaid) {
  for (int step = 0; step < 16; ++step) {
    if (draw(2) == 0) toggle_a_fault();
    give_a_command();
    run_for(100ms * draw(8));
  }
  heal();
  run_for(10s);
  for (int output = 0; output < kRacks * kOutputs; ++output) {
    const auto names_it = [&](const Command& it) { return it.names(output / kOutputs, output % kOutputs); };
    const auto last = std::find_if(commands_.rbegin(), commands_.rend(), names_it);
    const bool should_be_muted = last != commands_.rend() && last->edit().value == 1;
    // A later mute of some of its outputs stops the whole of an unmute, and its client is told.
    if (last != commands_.rend() && !should_be_muted && last->outcome == Outcome::superseded) continue;
    EXPECT_EQ(is_muted(output / kOutputs, output % kOutputs), should_be_muted) << "output " << output;
  }
  EXPECT_EQ(std::ranges::count_if(commands_, &Command::is_open), 0);
  for (const int controller : {0, 1}) {
    for (const ListedDevice& device : model.controller(controller).desk->devices()) {
      for (int output = 0; output < std::ssize(device.outputs); ++output) {
        EXPECT_EQ(device.outputs[output].settings[Setting::mute] != 0, is_muted(device.node, output));
        EXPECT_FALSE(device.outputs[output].is_pending);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Nights, MuteOrder, testing::Range(0, 300));

enum class Between : std::uint8_t { nothing, rack_restarts, rack_is_off, both_restart };

/// Whether the mute and the unmute each carry another setting, and what happens between the two.
class ADelayedUnmute : public AtTheDesk, public testing::WithParamInterface<std::tuple<bool, bool, Between>> {
 protected:
  Request setting_mute(int value, bool sets_more, Duration age) {
    Patch patch{.settings = {{rack(0), 0, 1, Setting::mute, value}}};
    if (sets_more) patch.settings.push_back({rack(0), 0, 1, Setting::silence_alarm, 1});
    Request made = request(patch);
    made.ticket = desk().ticket();
    made.age = age;
    made.age_is_exact = true;
    return made;
  }

  /// The unmute comes about 10 s after the mute was given.
  Outcome unmute_aged(Duration age) {
    const auto [mute_sets_more, unmute_sets_more, between] = GetParam();
    EXPECT_EQ(ask(setting_mute(1, mute_sets_more, 0s)).outcome, Outcome::acknowledged);
    if (between != Between::nothing) model.node(0).power_off();
    if (between == Between::both_restart) model.controller().reboot();
    model.run_for(2s);
    if (between == Between::rack_restarts || between == Between::both_restart) model.node(0).power_on();
    model.run_for(8s);
    const Reply reply = ask(setting_mute(0, unmute_sets_more, age));
    if (between == Between::rack_is_off) model.node(0).power_on();
    return outcome_after(5s, reply);
  }

  bool is_muted() { return model.node(0).settings[0][Setting::mute] != 0; }
};

TEST_P(ADelayedUnmute, LeavesALaterMute) {
  EXPECT_EQ(unmute_aged(20s), Outcome::superseded);
  EXPECT_TRUE(is_muted());
}

TEST_P(ADelayedUnmute, LiftsAnEarlierMute) {
  EXPECT_EQ(unmute_aged(5s), Outcome::acknowledged);
  EXPECT_FALSE(is_muted());
}

INSTANTIATE_TEST_SUITE_P(, ADelayedUnmute,
                         testing::Combine(testing::Bool(), testing::Bool(),
                                          testing::Values(Between::nothing, Between::rack_restarts,
                                                          Between::rack_is_off, Between::both_restart)));

/// The rack and the controller have lost power after a mute, and only the controller is back when the unmute comes.
class AnUnmuteAtPowerUp : public AtTheDesk {
 protected:
  Outcome unmute_aged(Duration age) {
    EXPECT_EQ(ask(Patch{.settings = {{rack(0), 0, 1, Setting::mute, 1}}}).outcome, Outcome::acknowledged);
    for (NodeId id = 0; id < model.plant().devices.size(); ++id) model.node(id).power_off();
    model.run_for(5s);
    model.controller().reboot();
    model.run_for(5s);
    Request unmute = request(Patch{.settings = {{rack(0), 0, 1, Setting::mute, 0}}});
    unmute.ticket = desk().ticket();
    unmute.age = age;
    unmute.age_is_exact = true;
    first_answer = desk().submit(unmute).outcome;
    model.node(0).power_on();
    model.run_for(1s);
    unmute.age += 1s;
    return outcome_after(5s, ask(unmute));
  }

  bool is_muted() { return model.node(0).settings[0][Setting::mute] != 0; }

  Outcome first_answer = Outcome::refused;
};

TEST_F(AnUnmuteAtPowerUp, LeavesALaterMute) {
  EXPECT_EQ(unmute_aged(20s), Outcome::superseded);
  EXPECT_TRUE(is_muted());
}

TEST_F(AnUnmuteAtPowerUp, LiftsAnEarlierMuteOnceTheTimeIsKnown) {
  EXPECT_EQ(unmute_aged(7s), Outcome::acknowledged);
  EXPECT_FALSE(is_muted());
}

TEST_F(AnUnmuteAtPowerUp, NeedsNoTimeIfItWasGivenSinceTheControllerStarted) {
  EXPECT_EQ(unmute_aged(2s), Outcome::acknowledged);
  EXPECT_EQ(first_answer, Outcome::pending);
  EXPECT_FALSE(is_muted());
}

}  // namespace
}  // namespace corvane::control::test
