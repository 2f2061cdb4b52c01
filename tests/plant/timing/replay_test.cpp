// Someone without the key records the timing on a cable, and plays it back later.
#include <fmt/core.h>

#include <deque>

#include "assembly/assemble.hpp"
#include "plant/timing/witness.hpp"
#include "timing/extensions.hpp"
#include "wire/frame.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

struct Recorded {
  PortId port = 0;
  Blob frame;
};

/// Sits on a node's cables. It records PTP until it is `playing`, and then follows each live Announce, or precedes each
/// live Sync, with the next few recorded messages. The recording outlives the node's power.
class Recorder final : public platform::Node {
 public:
  Recorder(std::unique_ptr<platform::Node> rightful, std::deque<Recorded>& tape, std::function<bool()> playing,
           bool only_announces)
      : rightful_(std::move(rightful)), tape_(tape), playing_(std::move(playing)), only_announces_(only_announces) {}

  void on_frame(PortId port, Bytes frame, LocalTime arrived) override {
    const std::optional<wire::Frame> heard = wire::parse_frame(frame);
    const bool timing = heard && heard->datagram.destination.address == wire::ptp::kGroup;
    const auto message = timing ? wire::ptp::parse(heard->datagram.payload) : std::nullopt;
    if (message && !playing_() && (!only_announces_ || message->type == wire::ptp::Type::announce)) {
      tape_.push_back({port, {frame.begin(), frame.end()}});
    }
    for (int n = 0; message && playing_() && n < 7; ++n) {
      const Recorded& old = tape_[random_.below(tape_.size())];
      rightful_->on_frame(n == 0 ? port : old.port, old.frame, arrived - 5us);
    }
    rightful_->on_frame(port, frame, arrived);
  }
  void on_departure(PortId port, platform::StampTag tag, LocalTime at) override {
    rightful_->on_departure(port, tag, at);
  }
  void on_carrier(PortId port, bool up) override { rightful_->on_carrier(port, up); }
  LocalTime run() override { return rightful_->run(); }

 private:
  std::unique_ptr<platform::Node> rightful_;
  std::deque<Recorded>& tape_;
  std::function<bool()> playing_;
  bool only_announces_;
  Random random_{1};
};

class ARecording : public testing::TestWithParam<bool> {};

TEST_P(ARecording, OfFourEarlierPowerUpsCostsNoLockAndStopsNoRestart) {
  std::map<NodeId, std::deque<Recorded>> tapes;
  std::map<NodeId, int> lives;
  worlds::RunOptions options{.threads = 1};
  options.keys = {"", {control::KeyGeneration::of_show(1, control::derive_key({}, "a secret"))}};
  options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& platform,
                         platform::Ports& ports, control::ControllerApi** desk) -> std::unique_ptr<platform::Node> {
    const auto playing = [life = ++lives[node], from = platform.clock.now() + 4s, &clock = platform.clock] {
      return life > 5 || (life == 5 && clock.now() >= from);
    };
    return std::make_unique<Recorder>(worlds::assemble_node(show, node, platform, ports, desk), tapes[node], playing,
                                      GetParam());
  };
  const Rehearsal run(silenced(load_show(kTwoRooms)), R"(
    duration = "40s"
    event = [
      { at = "4s", every = "4s", times = 4, for = "100ms", do = "power-off", node = "*" },
      { at = "30s", for = "100ms", do = "power-off", node = ["far-red", "far-blue", "far-1"] },
    ])",
                      options);
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
  for (const std::string& amplifier : kAmplifiers) {
    EXPECT_TRUE(stayed(run, amplifier, LockState::locked, 20s, 29900ms)) << amplifier;
    EXPECT_TRUE(stayed(run, amplifier, LockState::locked, 33s, 40s)) << amplifier;
  }
}

INSTANTIATE_TEST_SUITE_P(Of, ARecording, testing::Bool(),
                         [](const auto& each) { return each.param ? "Announces" : "AllTiming"; });

TEST(AFaultOnAllTimingButAnnounces, IsACutToTheClocksThatStillHearTheAnnounces) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "22s"
    event = [{ at = "6s", for = "5s", do = "cut", node = "far-1", traffic = "timing-except-announce" }])");
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::unlocked, 7s, 11s));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 13s, 22s));
}

TEST(CopiesOfCopies, CostNoLockBehindTiersOfTransparentSwitches) {
  const show::Show show = load_show(R"(
    defaults.switch.ptp = "transparent"
    switch = [{ name = "a" }, { name = "b", uplink = "a" }, { name = "c", uplink = "b" }, { name = "d", uplink = "c" }]
    grandmaster = [{ name = "gm", switch = "a", priority1 = 100 }, { name = "gm2", switch = "b" }]
    device = [{ name = "near", kind = "console", switch = "a" }, { name = "far", kind = "amplifier", switch = "d" }])",
                                    4ms, show::Voters::few);
  for (const char* after : {"250ms", "750ms", "1s"}) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      const Rehearsal run(show,
                          fmt::format(R"(
        duration = "17s"
        event = [{{ at = "6s", for = "10s", traffic = "timing", link = "*", do = "replay", after = "{}" }}])",
                                      after),
                          {.seed = seed});
      EXPECT_TRUE(stayed(run, "far", LockState::locked, 5s, 17s)) << after << seed;
    }
  }
}

}  // namespace
}  // namespace corvane::test
