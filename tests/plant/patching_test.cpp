// Live patching in whole plants: how soon it is acknowledged, and what the converters truly fire around a switch.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/seeds.hpp"
#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using routing::Edit;
using routing::Outcome;
using routing::Verb;

/// Sits at a controller that is never restarted, and makes each request at its time after power-up.
class Operator final : public platform::Node {
 public:
  struct Call {
    Duration at;
    routing::Request request;
    routing::Reply reply;
    Duration took = Duration::max();
  };

  Operator(std::unique_ptr<Node> controller, routing::Desk& desk, platform::Clock& clock, std::vector<Call>& calls)
      : controller_(std::move(controller)), desk_(desk), clock_(clock), began_(clock.now()), calls_(calls) {
    desk.subscribe([this](const routing::Event& event) {
      const auto* reply = std::get_if<routing::Reply>(&event);
      if (!reply || reply->outcome == Outcome::pending) return;
      Call& call = calls_[std::stoul(reply->id)];
      call.reply = *reply;
      call.took = clock_.now() - began_ - call.at;
    });
  }

  void on_frame(PortId port, Bytes frame, LocalTime arrived) override { controller_->on_frame(port, frame, arrived); }
  void on_departure(PortId, platform::StampTag, LocalTime) override {}
  void on_carrier(PortId port, bool up) override { controller_->on_carrier(port, up); }
  LocalTime run() override {
    for (; next_ < calls_.size() && began_ + calls_[next_].at <= clock_.now(); ++next_) {
      calls_[next_].reply = desk_.submit(calls_[next_].request);
    }
    return std::min(controller_->run(), next_ < calls_.size() ? began_ + calls_[next_].at : LocalTime::never());
  }

 private:
  std::unique_ptr<Node> controller_;
  routing::Desk& desk_;
  platform::Clock& clock_;
  LocalTime began_;
  std::vector<Call>& calls_;
  std::size_t next_ = 0;
};

class Patching : public testing::TestWithParam<Duration> {
 protected:
  void at(Duration time, routing::Action action) {
    calls.push_back({time, {std::to_string(calls.size()), "crew", std::move(action)}});
  }
  void at(Duration time, Edit edit) { at(time, routing::Patch{{std::move(edit)}}); }

  void play(const std::string& show, const std::string& events = {}, std::uint64_t seed = 1) {
    worlds::RunOptions options{.seed = seed};
    options.assemble = [this](const show::Show& its, NodeId node, const platform::Platform& platform,
                              platform::Ports& ports, routing::Desk** desk) -> std::unique_ptr<platform::Node> {
      auto made = worlds::assemble_node(its, node, platform, ports, desk);
      if (its.nodes[node].role != show::Role::controller) return made;
      return std::make_unique<Operator>(std::move(made), **desk, platform.clock, calls);
    };
    const auto scenario = fmt::format("duration = '{}ms'\nevent = [{}]", (calls.back().at + 2s) / 1ms, events);
    run.emplace(load_show(show, GetParam()), scenario, options);
    EXPECT_EQ(run->report().media.gaps_reported, 0);
    for (const auto& call : calls) ASSERT_EQ(call.reply.outcome, Outcome::acknowledged) << call.reply.reason;
  }

  /// The runs that one output fired, in order, with those of one route joined.
  std::vector<evidence::Played> fired(const std::string& device, media::OutputId output) const {
    auto blocks = run->facts<evidence::Played>(device);
    std::ranges::sort(blocks, {}, &evidence::Played::fire);
    std::vector<evidence::Played> runs;
    for (const evidence::Played& block : blocks) {
      if (block.output > output || block.output + block.channels <= output) continue;
      EXPECT_EQ(block.outcome, evidence::Outcome::intact);
      evidence::Played* last = runs.empty() ? nullptr : &runs.back();
      if (last && last->stream == block.stream && last->stamp + last->samples == block.stamp &&
          last->fire + last->samples == block.fire) {
        last->samples += block.samples;
      } else {
        runs.push_back(block);
      }
    }
    return runs;
  }

  std::vector<Operator::Call> calls;
  std::optional<Rehearsal> run;
};

TEST_P(Patching, NinetyNineEditsInAHundredAreAcknowledgedWithin50Milliseconds) {
  for (const int seed : seeds(1)) {
    calls.clear();
    Random random(seed);
    const std::string amps[] = {"field-array", "bar-amp", "wedge-1", "stage-sub-1"};
    const std::string mixes[] = {"main", "fills", "bar", "crowd", "tracks"};
    for (int i = 0; i < 400; ++i) {
      const Verb verb = std::array{Verb::add, Verb::swap, Verb::delay, Verb::remove}[i / 4 % 4];
      at(5s + 15ms * i + 1us * random.below(10'000),
         Edit{verb, amps[i % 4], 2, mixes[random.below(5)], 0, {}, static_cast<std::int32_t>(random.below(500))});
    }
    play("shows/club.toml", {}, seed);
    std::ranges::sort(calls, {}, &Operator::Call::took);
    const auto ms = [&](std::size_t rank) { return seconds(calls[rank].took) * 1e3; };
    fmt::print("p50 {:.1f} ms, p99 {:.1f} ms, worst {:.1f} ms\n", ms(199), ms(395), ms(399));
    EXPECT_LT(ms(395), 50);
  }
}

TEST_P(Patching, ASwapLeavesNoGapAndNoOverlapWhileTheLegsLoseAlternatePackets) {
  at(6s, Edit{Verb::swap, "field-array", 0, "fills"});
  play("shows/club.toml", R"({ at = "5s", do = "loss", link = "field-array.red", traffic = "media", pattern = "x." },
                             { at = "5s", do = "loss", link = "field-array.blue", traffic = "media", pattern = ".x" },
                             { at = "5s", do = "delay", link = "field-array.blue", traffic = "media", by = "2ms", for = "2s" })");
  const auto runs = fired("field-array", 1);
  ASSERT_EQ(runs.size(), 2);
  EXPECT_EQ(runs[0].fire + runs[0].samples, runs[1].fire);
  EXPECT_EQ(runs[1].stamp, calls[0].reply.receivers[0].from);
  EXPECT_EQ(fired("stage-array", 1).size(), 1) << "the other array shares the old stream";
}

TEST_P(Patching, ADelayChangesLiveAndNothingFiresTwice) {
  at(6s, Edit{.verb = Verb::delay, .receiver = "bar-amp", .delay_samples = 1000});
  at(7s, Edit{.verb = Verb::delay, .receiver = "bar-amp", .delay_samples = 7});
  play("shows/club.toml");
  const auto runs = fired("bar-amp", 0);
  ASSERT_EQ(runs.size(), 3);
  EXPECT_EQ(runs[1].fire - (runs[0].fire + runs[0].samples), 1000);
  EXPECT_EQ(runs[2].fire, runs[1].fire + runs[1].samples);
  EXPECT_EQ((runs[2].fire - runs[2].stamp) - (runs[0].fire - runs[0].stamp), 7);
}

TEST_P(Patching, APictureIsAddedAndRemoved) {
  at(6s, Edit{Verb::remove, "field-screen", 0});
  at(7s, Edit{Verb::add, "field-screen", 1, "stage-view"});
  play("shows/club.toml");
  for (const auto& call : calls) EXPECT_LT(call.took, 120ms) << "three of its frames";
}

TEST_P(Patching, ASceneOf400EditsSwitchesOnOneSampleWithinASecond) {
  routing::Patch scene{.together = true};
  for (int i = 0; i < 400; ++i) {
    scene.edits.push_back({Verb::add, fmt::format("amp-{}", i / 4 + 1), static_cast<media::OutputId>(i % 4),
                           fmt::format("mix-{}", 2 + i % 3), 0, 1});
  }
  at(4s, scene);
  play(R"(grandmaster = [{ name = "gm", switch = "core" }]
          controller = [{ name = "controller", switch = "core" }]
          switch = [{ name = "core" }, { name = "zone-{1..4}", uplink = "core" }]
          device = [{ name = "desk", kind = "console", switch = "core" },
                    { name = "amp-{1..100}", kind = "amplifier", switch = "zone-*", outputs = 4 }]
          stream = [{ name = "mix-{1..4}", from = "desk" }]
          route = [{ stream = "mix-1", to = "amp-*" }])");
  fmt::print("{:.1f} ms\n", seconds(calls[0].took) * 1e3);
  EXPECT_LT(calls[0].took, 1s);
  for (const Edit& edit : scene.edits) {
    const auto runs = fired(edit.receiver, edit.output);
    ASSERT_EQ(runs.size(), edit.output < 2 ? 2 : 1);
    EXPECT_EQ(runs.back().stamp, calls[0].reply.at);
    EXPECT_TRUE(runs.size() == 1 || runs[0].stamp + runs[0].samples == calls[0].reply.at);
  }
}

INSTANTIATE_TEST_SUITE_P(AtALatencyOf, Patching, testing::Values(3500us, 100ms),
                         [](const auto& latency) { return fmt::format("{}us", latency.param / 1us); });

}  // namespace
}  // namespace corvane::test
