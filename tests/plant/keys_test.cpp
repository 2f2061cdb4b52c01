// Keys are changed in mid-show with no gap and no lost lock, and an old key is then of no use.
#include <gmock/gmock.h>

#include "control/messages.hpp"
#include "plant/rehearsal.hpp"
#include "wire/frame.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::test {
namespace {

using checker::Promise;

constexpr auto kHall = R"(
  switch = [{ name = "core" }, { name = "field", uplink = "core" }, { name = "foyer", uplink = "field" }]
  grandmaster = [{ name = "gm-1", switch = "core", priority1 = 1 }, { name = "gm-2", switch = "core" }]
  controller = [{ name = "controller-{1..2}", switch = "core" }]
  device = [{ name = "desk", kind = "console", switch = "core" },
            { name = "amp-{1..6}", kind = "amplifier", switch = ["core", "field", "foyer"], outputs = 4 }]
  stream = [{ name = "mix-{1..4}", from = "desk" }]
  route = [{ stream = "mix-1", to = "amp-*" }])";

using Generations = std::vector<control::Generation>;

/// Records what a node is sent in one life, and plays it to the next.
class Replayer final : public platform::Node {
 public:
  using Tape = std::vector<std::pair<PortId, Blob>>;

  Replayer(std::unique_ptr<platform::Node> node, platform::Clock& clock, Tape& tape)
      : node_(std::move(node)),
        clock_(clock),
        play_at_(clock.now() + 1s),
        earlier_(std::exchange(tape, {})),
        tape_(tape) {}

  void on_frame(PortId port, Bytes bytes, LocalTime at) override {
    const auto frame = wire::parse_frame(bytes);
    if (frame && frame->datagram.destination.port == control::kUdpPort)
      tape_.emplace_back(port, Blob(bytes.begin(), bytes.end()));
    node_->on_frame(port, bytes, at);
  }
  void on_departure(PortId port, platform::StampTag tag, LocalTime at) override { node_->on_departure(port, tag, at); }
  void on_carrier(PortId port, bool up) override { node_->on_carrier(port, up); }
  LocalTime run() override {
    if (clock_.now() >= play_at_) {
      for (const auto& [port, bytes] : std::exchange(earlier_, {})) node_->on_frame(port, bytes, clock_.now());
    }
    return node_->run();
  }

 private:
  std::unique_ptr<platform::Node> node_;
  platform::Clock& clock_;
  LocalTime play_at_;
  Tape earlier_;
  Tape& tape_;
};

class KeyChange : public testing::Test {
 protected:
  /// Notes the generations that its node holds at each turn.
  class Observer final : public platform::Node {
   public:
    Observer(std::unique_ptr<platform::Node> node, const control::KeyStore& keys, Generations& held)
        : node_(std::move(node)), keys_(keys), held_(held) {}

    void on_frame(PortId port, Bytes frame, LocalTime at) override { node_->on_frame(port, frame, at); }
    void on_departure(PortId port, platform::StampTag tag, LocalTime at) override {
      node_->on_departure(port, tag, at);
    }
    void on_carrier(PortId port, bool up) override { node_->on_carrier(port, up); }
    LocalTime run() override {
      held_.clear();
      for (const control::KeyGeneration& each : keys_.ring().generations) held_.push_back(each.number);
      return node_->run();
    }

   private:
    std::unique_ptr<platform::Node> node_;
    const control::KeyStore& keys_;
    Generations& held_;
  };

  void rehearse(const std::string& scenario) {
    worlds::RunOptions options;
    options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& platform, auto&&... rest) {
      if (show.nodes[node].role == show::Role::controller) show_keys = &platform.keys;
      if (show.nodes[node].name == gets_new_file && held.contains(gets_new_file))
        platform.keys.replace(show_keys->ring().for_box(std::exchange(gets_new_file, "")));
      if (show.nodes[node].name == gets_newest_only && held.contains(gets_newest_only)) {
        control::Keyring file = show_keys->ring().for_box(std::exchange(gets_newest_only, ""));
        file.generations = {file.newest()};
        platform.keys = control::KeyStore(file);
      }
      if (show.nodes[node].name == is_replayed_to && ++lives_replayed_to > 1) {
        if (!key_file) key_file = platform.keys.ring();
        platform.keys = control::KeyStore(*key_file);
      }
      auto real = worlds::assemble_node(show, node, platform, rest...);
      if (show.nodes[node].role == show::Role::controller) return real;
      if (show.nodes[node].name == is_replayed_to && lives_replayed_to > 1)
        real = std::make_unique<Replayer>(std::move(real), platform.clock, tape);
      return decltype(real)(new Observer(std::move(real), platform.keys, held[show.nodes[node].name]));
    };
    run.emplace(load_show(kHall), scenario, options);
    EXPECT_TRUE(run->holds({Promise::play, Promise::time, Promise::status}));
  }

  void expect_undisturbed(std::initializer_list<const char*> names) {
    for (const char* name : names) {
      EXPECT_THAT(run->facts<media::Gap>(name), testing::IsEmpty()) << name;
      for (const auto& status : run->facts<timing::ClockStatus>(name)) {
        ASSERT_TRUE(status.when < TrueTime{} + 4s || status.state == timing::LockState::locked) << name;
      }
    }
  }

  void expect_all_hold(const Generations& generations) {
    for (const auto& [name, its] : held) EXPECT_EQ(its, generations) << name;
  }

  timing::LockState last_state_of(const char* name) { return run->facts<timing::ClockStatus>(name).back().state; }

  std::string gets_new_file;     ///< when it first restarts
  std::string gets_newest_only;  ///< the same, as `key box` writes it, and with an empty disk
  std::string is_replayed_to;    ///< its third life has the key file of its second, and hears all that the second did
  int lives_replayed_to = 0;
  std::optional<control::Keyring> key_file;
  Replayer::Tape tape;
  const control::KeyStore* show_keys = nullptr;
  std::map<std::string, Generations> held;
  std::optional<Rehearsal> run;
};

TEST_F(KeyChange, CostsNoGapNoLockAndNoAcknowledgement) {
  rehearse(R"(
    duration = "12s"
    event = [{ at = "5s", do = "change-keys" }, { at = "5.6s", do = "change-keys" },
             { at = "4.5s", every = "100ms", until = "10s", do = "edit-routes", node = "amp-*", edits = 1 }])");
  expect_undisturbed({"desk", "amp-1", "amp-2", "amp-3", "amp-4", "amp-5", "amp-6"});
  expect_all_hold({3});
  EXPECT_TRUE(run->holds({Promise::ack}));
  EXPECT_LT(run->report().route_ack.value().max, 100ms);
}

TEST_F(KeyChange, ANodeThatWasAwayLocksOnItsOldKeyEvenWithNoController) {
  rehearse(R"(
    duration = "16s"
    event = [{ at = "4s", do = "power-off", node = ["amp-6", "gm-2"], for = "8s" }, { at = "5s", do = "change-keys" },
             { at = "11s", do = "power-off", node = "controller-*" }])");
  expect_undisturbed({"amp-1", "amp-3"});
  EXPECT_EQ(last_state_of("amp-6"), timing::LockState::locked);
  EXPECT_EQ(held["amp-6"], Generations{1});
  EXPECT_EQ(held["amp-3"], (Generations{1, 2}));
}

TEST_F(KeyChange, NodesThatWereAwayForManyChangesLockAndPlayEvenWithNoController) {
  rehearse(R"(
    duration = "22s"
    event = [{ at = "3s", do = "power-off", node = "amp-6", for = "13s" }, { at = "4s", do = "change-keys" },
             { at = "5.5s", do = "power-off", node = "amp-5", for = "10.5s" },
             { at = "6s", every = "2s", times = 4, do = "change-keys" },
             { at = "15s", do = "power-off", node = "controller-*" }])");
  expect_undisturbed({"amp-1", "amp-3"});
  EXPECT_EQ(last_state_of("amp-5"), timing::LockState::locked);
  EXPECT_EQ(last_state_of("amp-6"), timing::LockState::locked);
  EXPECT_EQ(held["amp-3"], (Generations{1, 5, 6}));
}

TEST_F(KeyChange, ABoxWithALaterKeyFileCanBeAwayTooAndLocksWithNoController) {
  gets_new_file = "amp-5";
  rehearse(R"(
    duration = "24s"
    event = [{ at = "3s", do = "power-off", node = "amp-6" }, { at = "4s", every = "1s", times = 3, do = "change-keys" },
             { at = "8s", do = "power-off", node = "amp-5", for = "1s" }, { at = "13s", do = "power-off", node = "amp-5", for = "5s" },
             { at = "14s", every = "1s", times = 2, do = "change-keys" }, { at = "17s", do = "power-off", node = "controller-*" }])");
  EXPECT_EQ(held["amp-5"], (Generations{1, 3, 4}));
  EXPECT_EQ(last_state_of("amp-5"), timing::LockState::locked);
}

TEST_F(KeyChange, ABoxWithOnlyTheNewestKeyIsGivenTheOneThatAnAbsentBoxHas) {
  gets_newest_only = "gm-2";
  rehearse(R"(
    duration = "14s"
    event = [{ at = "3s", do = "power-off", node = "amp-6" }, { at = "4s", do = "change-keys" },
             { at = "7s", do = "power-off", node = "gm-2", for = "1s" }])");
  EXPECT_EQ(held["gm-2"], (Generations{1, 2}));
}

TEST_F(KeyChange, BoxesThatMissedAChangeLockToANewKeyFileWhenAControllerIsInReach) {
  gets_newest_only = "gm-1";
  rehearse(R"(
    duration = "18s"
    event = [{ at = "3s", do = "power-off", node = ["amp-*", "field-*", "foyer-*"], for = "9s" },
             { at = "4s", do = "change-keys" },
             { at = "7s", do = "power-off", node = ["gm-1", "controller-*"], for = "1s" }])");
  for (const char* name : {"gm-1", "amp-1", "amp-6"}) EXPECT_EQ(last_state_of(name), timing::LockState::locked) << name;
}

TEST_F(KeyChange, ARecordingGivesNoOlderKeyToABoxThatHasLostItsDisk) {
  for (const char* name : {"amp-5", "gm-2", "foyer-red"}) {
    held.clear();
    tape.clear();
    key_file.reset();
    lives_replayed_to = 0;
    gets_newest_only = is_replayed_to = name;
    rehearse(fmt::format(R"(
      duration = "15s"
      event = [{{ at = "2s", do = "power-off", node = "amp-6" }}, {{ at = "3s", do = "change-keys" }},
               {{ at = "5s", do = "power-off", node = "{0}", for = "100ms" }},
               {{ at = "10s", do = "power-off", node = "controller-*" }},
               {{ at = "11s", do = "power-off", node = "{0}", for = "100ms", disk = "empty" }}])",
                         name));
    EXPECT_EQ(held[name], Generations{2}) << name;
  }
}

TEST_F(KeyChange, ARecordingGivesNoLaterKeyToABoxThatHasLostItsDisk) {
  is_replayed_to = "amp-5";
  rehearse(R"(
    duration = "13s"
    event = [{ at = "1s", do = "power-off", node = "amp-5", for = "100ms" }, { at = "2s", do = "change-keys" },
             { at = "10s", do = "power-off", node = "controller-*" },
             { at = "10s", do = "power-off", node = "amp-5", for = "100ms", disk = "empty" }])");
  EXPECT_EQ(held["amp-5"], Generations{1});
}

TEST_F(KeyChange, ABoxThatLosesItsDiskIsGivenTheKeysThatAnAbsentOneHas) {
  rehearse(R"(
    duration = "22s"
    event = [{ at = "3s", do = "change-keys" }, { at = "10s", do = "power-off", node = "amp-6" }, { at = "11s", do = "change-keys" },
             { at = "13s", do = "power-off", node = "gm-2", for = "1s", disk = "empty" }])");
  EXPECT_EQ(held["amp-6"], Generations{2});
  EXPECT_EQ(held["gm-2"], (Generations{2, 3}));
}

TEST_F(KeyChange, ARestartedControllerBringsNoRetiredKeysBack) {
  rehearse(R"(
    duration = "22s"
    event = [{ at = "3s", do = "change-keys" }, { at = "10s", do = "power-off", node = "amp-6" },
             { at = "11s", every = "1s", times = 2, do = "change-keys" },
             { at = "14s", do = "power-off", node = "controller-*", for = "1s" }])");
  EXPECT_EQ(held["amp-3"], (Generations{2, 3, 4}));
}

TEST_F(KeyChange, CompletesWhenTheAbsentReturnThoughTheControllersWereRestarted) {
  rehearse(R"(
    duration = "15s"
    event = [{ at = "4s", do = "power-off", node = ["amp-6", "foyer-red"], for = "5s" },
             { at = "5s", do = "change-keys" },
             { at = "5.2s", do = "power-off", node = "controller-*", for = "1s", disk = "empty" },
             { at = "4s", do = "loss", role = "uplink", traffic = "control", share = 0.3, for = "6s" }])");
  expect_undisturbed({"amp-1", "amp-2", "amp-3"});
  expect_all_hold({2});
}

TEST_F(KeyChange, AfterRetirementANodeThatWasAwayOrLostItsDiskFetchesTheNewKey) {
  rehearse(R"(
    duration = "18s"
    event = [{ at = "4s", do = "power-off", node = "amp-6", for = "8s" },
             { at = "5s", do = "change-keys" }, { at = "5s", do = "retire-keys" },
             { at = "10s", do = "power-off", node = "amp-5", for = "1s", disk = "empty" }])");
  expect_undisturbed({"amp-1", "amp-2", "amp-3"});
  expect_all_hold({2});
  for (const char* name : {"amp-5", "amp-6"}) EXPECT_EQ(last_state_of(name), timing::LockState::locked);
}

TEST_F(KeyChange, ANodeThatLosesTheNewKeysWithItsDiskHasNoTimeUntilAControllerIsBack) {
  rehearse(R"(
    duration = "24s"
    event = [{ at = "2s", do = "change-keys" }, { at = "8s", do = "power-off", node = "controller-*", for = "12s" },
             { at = "8s", do = "power-off", node = "amp-5", for = "100ms", disk = "empty" }])");
  EXPECT_EQ(last_state_of("amp-5"), timing::LockState::locked);
}

TEST_F(KeyChange, ASwitchThatWasAwayLocksOnItsOldKeyThoughTheControllersHadRestarted) {
  rehearse(R"(
    duration = "16s"
    event = [{ at = "3s", do = "power-off", node = "foyer-red", for = "9s" },
             { at = "4s", do = "power-off", node = "controller-*", for = "100ms" }, { at = "5s", do = "change-keys" },
             { at = "11s", do = "power-off", node = "controller-*" }])");
  EXPECT_EQ(last_state_of("foyer-red"), timing::LockState::locked);
}

TEST_F(KeyChange, ASwitchThatWasAwayIsWaitedForOnANightWithASpareToo) {
  rehearse(R"(
    duration = "18s"
    event = [{ at = "1s", do = "power-off", node = "amp-6", for = "100ms", spare = "spare" },
             { at = "3s", do = "replace", node = "amp-6" }, { at = "5s", do = "power-off", node = "foyer-red", for = "9s" },
             { at = "6s", do = "power-off", node = "controller-*", for = "100ms" }, { at = "7s", do = "change-keys" },
             { at = "13s", do = "power-off", node = "controller-*" }])");
  EXPECT_EQ(last_state_of("foyer-red"), timing::LockState::locked);
}

TEST_F(KeyChange, ANodeThatLosesItsDiskBeforeTheOldKeysAreRetiredLocksWithNoController) {
  rehearse(R"(
    duration = "13s"
    event = [{ at = "3s", do = "power-off", node = "amp-6" }, { at = "4s", do = "change-keys" },
             { at = "9s", do = "power-off", node = "controller-*" },
             { at = "9s", do = "power-off", node = "amp-5", for = "100ms", disk = "empty" }])");
  EXPECT_EQ(last_state_of("amp-5"), timing::LockState::locked);
  EXPECT_THAT(run->facts<evidence::KeysRetired>("controller-1"), testing::IsEmpty());
}

TEST_F(KeyChange, NodesThatTheControllersCouldNotReachKeepTheirLockWhileTheyCatchUp) {
  rehearse(R"(
    duration = "16s"
    event = [{ at = "4s", do = "cut", link = "field-*.up", traffic = "control", for = "6s" },
             { at = "5s", do = "change-keys" }])");
  expect_undisturbed({"amp-1", "amp-2", "amp-3"});
  expect_all_hold({2});
}

}  // namespace
}  // namespace corvane::test
