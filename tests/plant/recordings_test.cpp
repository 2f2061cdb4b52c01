// A recording of a node's status reports is no sign of its life.
#include <gmock/gmock.h>

#include "control/transport.hpp"
#include "plant/rehearsal.hpp"
#include "show/tree.hpp"
#include "wire/frame.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::test {
namespace {

constexpr auto kHall = R"(
  switch = [{ name = "core" }]
  grandmaster = [{ name = "gm", switch = "core" }]
  controller = [{ name = "controller", switch = "core" }, { name = "standby", switch = "core" }]
  device = [{ name = "desk", kind = "console", switch = "core" }, { name = "amp", kind = "amplifier", switch = "core" }]
  stream = [{ name = "mix", from = "desk" }]
  route = [{ stream = "mix", to = "amp" }])";

struct Tap {
  const show::Node* victim = nullptr;
  std::vector<std::pair<PortId, Blob>> frames;
  Duration longest_heard{};  ///< how long into the playing the victim last seemed to be alive
  bool was_heard = false;
};

/// Records what the victim sends to the controller in the night's first 4 s. It plays that from `from` into its own
/// life.
class Tapped final : public platform::Node {
 public:
  Tapped(std::unique_ptr<platform::Node> inner, control::ControllerApi& desk, platform::Clock& clock, Tap& tap,
         NodeId victim, std::optional<Duration> from)
      : inner_(std::move(inner)),
        desk_(desk),
        clock_(clock),
        born_(clock.now()),
        tap_(tap),
        victim_(victim),
        from_(from),
        is_recording_(tap.frames.empty()) {}

  void on_frame(PortId port, Bytes bytes, LocalTime at) override {
    const auto frame = wire::parse_frame(bytes);
    if (is_recording_ && at - born_ < 4s && frame && frame->datagram.destination.port == control::kUdpPort &&
        control::ControlTransport::sender_of(frame->datagram.payload) == tap_.victim->uid) {
      tap_.frames.emplace_back(port, Blob(bytes.begin(), bytes.end()));
    }
    inner_->on_frame(port, bytes, at);
  }
  void on_departure(PortId port, platform::StampTag tag, LocalTime at) override { inner_->on_departure(port, tag, at); }
  void on_carrier(PortId port, bool up) override { inner_->on_carrier(port, up); }

  LocalTime run() override {
    const LocalTime now = clock_.now();
    if (from_ && now - born_ >= *from_) {
      if (played_ < tap_.frames.size()) inner_->on_frame(tap_.frames[played_].first, tap_.frames[played_].second, now);
      ++played_;
      if (seems_alive()) tap_.longest_heard = now - born_ - *from_ + 1ns;
    } else {
      tap_.was_heard |= seems_alive();
    }
    return std::min(inner_->run(), now + 5ms);
  }

 private:
  bool seems_alive() const {
    const auto is_alive = [&](const control::Notice& it) { return it.node == victim_ && it.age.red < 600ms; };
    return std::ranges::any_of(desk_.notices(victim_), is_alive) || std::ranges::any_of(desk_.colleagues(), is_alive);
  }

  std::unique_ptr<platform::Node> inner_;
  control::ControllerApi& desk_;
  platform::Clock& clock_;
  LocalTime born_;
  Tap& tap_;
  NodeId victim_;
  std::optional<Duration> from_;
  bool is_recording_;
  std::size_t played_ = 0;
};

class Recordings : public testing::TestWithParam<const char*> {
 protected:
  /// `from` gives the start of the playing in each life of the controller.
  void expect_no_sign_of_life(const std::string& events, std::vector<std::optional<Duration>> from) {
    Tap tap;
    std::size_t lives = 0;
    worlds::RunOptions options;
    options.keys = {"", {control::KeyGeneration::of_show(1, control::derive_key({}, "a secret"))}};
    options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& platform,
                           platform::Ports& ports, control::ControllerApi** desk) -> std::unique_ptr<platform::Node> {
      auto real = worlds::assemble_node(show, node, platform, ports, desk);
      if (show.nodes[node].name != "controller") return real;
      const NodeId victim = find_node(show, GetParam()).value();
      tap.victim = &show.nodes[victim];
      return std::make_unique<Tapped>(std::move(real), **desk, platform.clock, tap, victim, from.at(lives++));
    };
    const Rehearsal run(load_show(kHall), "duration = '14s'\nevent = [" + events + "]", options);
    ASSERT_TRUE(tap.was_heard);
    EXPECT_EQ(tap.longest_heard, 0s);
  }

  static std::string off(std::string_view node, std::string_view when) {
    return fmt::format("{{ do = 'power-off', node = '{}', {} }},", node, when);
  }
};

TEST_P(Recordings, DoNotMakeADeadNodeSeemAliveToAControllerThatHasRestarted) {
  expect_no_sign_of_life(off(GetParam(), "at = '5s'") + off("controller", "at = '5s', for = '1s'"), {std::nullopt, 2s});
}

TEST_P(Recordings, OfAnEarlierLifeDoNotMakeADeadNodeSeemAlive) {
  expect_no_sign_of_life(off(GetParam(), "at = '4s', for = '0.2s'") + off(GetParam(), "at = '6s', for = '0.2s'") +
                             off(GetParam(), "at = '8s'"),
                         {9s});
}

INSTANTIATE_TEST_SUITE_P(Of, Recordings, testing::Values("amp", "gm", "standby"));

}  // namespace
}  // namespace corvane::test
