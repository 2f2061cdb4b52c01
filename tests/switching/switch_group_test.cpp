// Three switches in one process, on time that the test gives, with the test at the far end of every other link.
#include "switching/switch_group.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/random.hpp"
#include "media/allocations.hpp"
#include "show/addresses.hpp"
#include "show/load.hpp"
#include "show/tree.hpp"
#include "switching/fake_port.hpp"

namespace corvane::switching {
namespace {

using testing::HasSubstr;

constexpr Duration kTick = 100us;
constexpr std::size_t kPayload = 1184;
constexpr Duration kFrameTime = 10us;  // at 1 Gb/s

constexpr auto kShow = R"(
  name = "Three switches"
  latency = "10ms"
  switch = [
    { name = "core" },
    { name = "stage", uplink = "core", link = { rate = "10G" } },
    { name = "field", uplink = "core", link = { rate = "10G" } },
  ]
  grandmaster = [{ name = "gm", switch = "core" }]
  device = [
    { name = "box", kind = "stage-box", switch = "stage" },
    { name = "rogue", kind = "stage-box", switch = "stage" },
    { name = "camera", kind = "camera", switch = "stage", link = { rate = "10G" } },
    { name = "amp", kind = "amplifier", switch = "field" },
  ]
)";

class Switches : public testing::Test {
 protected:
  void SetUp() override { hold({"field-red", "core-red", "stage-red"}); }

  Result<std::vector<SwitchPlan>> plan(const std::vector<std::string>& names, const Cabling& cabling = {}) const {
    std::vector<NodeId> nodes;
    for (const std::string& name : names) nodes.push_back(show::find_node(show_, name).value());
    return plan_switches(show_, nodes, cabling);
  }

  void hold(const std::vector<std::string>& names) {
    spdlog::set_level(spdlog::level::warn);
    std::vector<SwitchPlan> plans = plan(names).value();
    for (SwitchPlan& each : plans) {
      each.config.ptp = ptp_.value_or(each.config.ptp);
      for (PortPlan& port : each.ports) {
        auto* outer = std::get_if<OuterLink>(&port.link);
        if (outer == nullptr) continue;
        outer->open = [this, name = port.name](ports::Poller&) {
          auto fake = std::make_unique<FakePort>(now_);
          links_[name] = fake.get();
          return fake;
        };
      }
    }
    banks_.clear();
    const auto make_hardware = [this](Enclosure& enclosure, TrueTime now) {
      std::unique_ptr<Hardware> hardware = make_machine_hardware(enclosure, now);
      banks_.push_back(&hardware->ports());
      return hardware;
    };
    group_ = SwitchGroup::open(std::move(plans), make_hardware, poller_, now_).value();
    run_for(2ms);
  }

  FakePort& host(const std::string& name) { return *links_.at(name + ".red"); }
  wire::Ipv4 address(const std::string& name) const {
    return show::address_of(show::find_node(show_, name).value(), Leg::red);
  }
  wire::Ipv4 group_of(const std::string& name) const { return {0xef01'0000 | (address(name).bits & 0xff)}; }

  Blob udp(const std::string& from, wire::Endpoint to, wire::Traffic traffic, std::size_t payload = kPayload) const {
    return frame_of({{address(from), kMediaPort}, to, wire::dscp_of(traffic), Blob(payload)});
  }
  Blob packet(const std::string& from, wire::Traffic traffic = wire::Traffic::audio) const {
    return udp(from, {group_of(from), kMediaPort}, traffic);
  }

  void join(const std::string& receiver, const std::string& sender) { join(receiver, sender, group_of(sender)); }
  void join(const std::string& receiver, const std::string& sender, wire::Ipv4 group) {
    host(receiver).write(join_of(address(receiver), {group, address(sender)}), now_);
    run_for(2ms);
  }

  void turn_after(Duration pause) {
    std::optional<TrueTime> due = now_ + kTick;
    now_ += pause;
    while (due) due = group_->turn(now_, *due).stopped_at;
  }
  void run_for(Duration span) {
    for (const TrueTime end = now_ + span; now_ < end;) turn_after(kTick);
  }

  /// The box sends the amplifier ten packets in each of 200 ms. Returns how long the slowest took.
  Duration slowest_packet_of_the_box() {
    const TrueTime began = now_;
    for (int n = 0; n < 2000; ++n) host("box").write(packet("box"), began + n * 100us);
    run_for(220ms);
    const std::vector<FakePort::Heard> heard = host("amp").heard_on(group_of("box"));
    EXPECT_EQ(heard.size(), 2000);
    Duration slowest{};
    for (std::size_t n = 0; n < heard.size(); ++n)
      slowest = std::max(slowest, heard[n].handed_over - (began + static_cast<int>(n) * 100us));
    return slowest;
  }

  show::Show show_ = show::parse_show(kShow).value();
  std::optional<timing::SwitchKind> ptp_;
  TrueTime now_ = TrueTime{} + 1h;
  ports::Poller poller_;
  std::map<std::string, FakePort*> links_;
  std::vector<fabric::PortBank*> banks_;
  std::unique_ptr<SwitchGroup> group_;
};

TEST_F(Switches, AFrameCrossesThemAllInOneTurnAndTakesEachLinesTime) {
  join("amp", "box");
  const TrueTime sent = now_;
  host("box").write(packet("box"), sent);
  turn_after(kTick);
  ASSERT_EQ(host("amp").heard.size(), 1);
  // One line of 1 Gb/s, two of 10, and a microsecond in each switch.
  EXPECT_LT(abs(host("amp").heard[0].first_bit - sent - 15us), 300ns);
  EXPECT_TRUE(host("rogue").heard.empty());
}

TEST_F(Switches, AFastSendersBurstLeavesAtTheReceiversRateAndNoFrameIsHandedOverEarly) {
  join("amp", "camera");
  for (int n = 0; n < 100; ++n) host("camera").write(packet("camera", wire::Traffic::video), now_);
  run_for(2ms);
  const std::vector<FakePort::Heard>& heard = host("amp").heard;
  ASSERT_EQ(heard.size(), 100);
  EXPECT_EQ(heard.back().first_bit - heard.front().first_bit, 99 * kFrameTime);
  for (const FakePort::Heard& each : heard) EXPECT_GE(each.handed_over, each.first_bit + kFrameTime);
}

TEST_F(Switches, AStreamThatThePortsPassOnByThemselvesFaresExactlyAsIfTheSwitchWereToldOfIt) {
  ptp_ = timing::SwitchKind::unaware;  // or its own messages would leave at random times
  const auto play = [this](bool is_told) {
    now_ = TrueTime{} + 1h;
    hold({"field-red", "core-red", "stage-red"});
    for (fabric::PortBank* bank : banks_) {
      if (is_told) bank->forward_streams_by(nullptr);
    }
    const std::array senders{"box", "rogue", "camera"};
    for (const char* sender : senders) join("amp", sender);
    Random random(1);
    for (int n = 0; n < 6000; ++n) {
      const std::string from = senders.at(std::min<std::size_t>(random.next() % 8, 2));
      const wire::Traffic traffic = from == "camera" ? wire::Traffic::video : wire::Traffic::audio;
      const std::string claims = n % 100 == 0 ? "box" : from;
      host(from).write(udp(claims, {group_of(claims), kMediaPort}, traffic, random.next() % 1400), now_ + n * 3us);
    }
    run_for(40ms);
    return std::pair(host("amp").heard, group_->totals().overflowed);
  };
  const auto told = play(true);
  EXPECT_GT(told.first.size(), 2000);
  EXPECT_GT(told.second, 1000);
  EXPECT_TRUE(play(false) == told);
}

TEST_F(Switches, AllThatATurnHasForAPortIsGivenToItAtOnce) {
  join("amp", "camera");
  for (int n = 0; n < 100; ++n) host("camera").write(packet("camera", wire::Traffic::video), now_);
  run_for(2ms);
  EXPECT_EQ(host("amp").heard.size(), 100);
  EXPECT_LE(host("amp").batches, 11);
}

TEST_F(Switches, ABurstThatIsLongerThanTheBufferOverflowsIt) {
  join("amp", "camera");
  for (int n = 0; n < 1000; ++n) host("camera").write(packet("camera", wire::Traffic::video), now_ + n * 1us);
  run_for(20ms);
  EXPECT_NEAR(host("amp").heard.size(), 100 + 512.0 * 1024 / (kPayload + 46), 5);
  EXPECT_EQ(group_->totals().overflowed, 1000 - host("amp").heard.size());
}

TEST_F(Switches, AHostIsHeldToItsLinesRateAndLosesNothingByABurst) {
  join("camera", "box");
  const TrueTime sent = now_;
  for (int n = 0; n < 2000; ++n) host("box").write(packet("box", wire::Traffic::video), sent);
  run_for(30ms);
  ASSERT_EQ(host("camera").heard.size(), 2000);
  EXPECT_LT(abs(host("camera").heard.back().first_bit - sent - 2000 * kFrameTime), 5us);
}

TEST_F(Switches, AfterAStallEachFrameIsPlayedAsOfItsOwnTime) {
  join("amp", "camera");
  const TrueTime began = now_;
  for (int n = 0; n < 2000; ++n) host("camera").write(packet("camera", wire::Traffic::video), began + n * 12us);
  turn_after(25ms);
  const std::vector<FakePort::Heard>& heard = host("amp").heard;
  ASSERT_EQ(heard.size(), 2000);
  EXPECT_EQ(heard.back().first_bit - heard.front().first_bit, 1999 * 12us);
  EXPECT_EQ(group_->totals().went_round, 0);
}

TEST_F(Switches, TheOldestOfABacklogIsSentOnBeforeTheRestIsRead) {
  join("amp", "camera");
  for (int n = 0; n < 500; ++n) host("camera").write(packet("camera", wire::Traffic::video), now_ + n * 12us);
  run_for(1ms);
  const std::size_t taken = host("camera").taken;
  const std::size_t heard = host("amp").heard.size();
  EXPECT_TRUE(group_->turn(now_ + 5ms, now_ + kTick).stopped_at);
  EXPECT_LT(host("camera").taken - taken, 150) << "of 416";
  EXPECT_GT(host("amp").heard.size() - heard, 40);
}

TEST_F(Switches, AfterALongStallOnlyTheAudioThatCanStillBePlayedIsSentOn) {
  join("amp", "box");
  const TrueTime began = now_;
  for (int n = 0; n < 501; ++n) host("box").write(packet("box"), began + n * 1ms);
  run_for(1ms);
  host("amp").heard.clear();
  turn_after(499'500us);
  ASSERT_EQ(host("amp").heard.size(), 10);
  EXPECT_LT(abs(host("amp").heard.front().first_bit - began - 491ms), 20us);
}

TEST_F(Switches, TheBacklogOfAStalledSwitchAboveGoesRoundTheQueueAndIsCounted) {
  hold({"field-red"});
  join("amp", "camera");
  const TrueTime began = now_;
  run_for(25ms);
  links_.at("field-red.up")->write(packet("camera", wire::Traffic::video), now_);
  run_for(1ms);
  for (int n = 0; n < 1000; ++n)
    links_.at("field-red.up")->write(packet("camera", wire::Traffic::video), began + n * 12us);
  run_for(1ms);
  EXPECT_EQ(host("amp").heard.size(), 1001);
  EXPECT_EQ(group_->totals().went_round, 1000);
}

TEST_F(Switches, AHostThatGivesOldTimesGetsRoundNoQueue) {
  join("amp", "camera");
  host("camera").flood = packet("camera", wire::Traffic::video);
  host("camera").flood_age = 9ms;
  run_for(50ms);
  EXPECT_EQ(group_->totals().went_round, 0);
  EXPECT_LE(host("amp").heard.size(), 50ms / kFrameTime);
  EXPECT_GT(host("amp").heard.size(), 45ms / kFrameTime);
}

TEST_F(Switches, AHostCannotSendAsAnother) {
  join("amp", "box");
  host("rogue").write(packet("box"), now_);
  run_for(1ms);
  EXPECT_TRUE(host("amp").heard.empty());
}

TEST_F(Switches, FramesOfAnyLengthThatMakeNoSenseAreCounted) {
  for (std::size_t size = 1; size < 14; ++size) host("rogue").write(Blob(size, 0xfe), now_);
  Blob damaged = packet("rogue");
  damaged.back() ^= 1;
  host("rogue").write(damaged, now_);
  run_for(1ms);
  EXPECT_EQ(group_->totals().malformed, 14);
}

TEST_F(Switches, AFloodOfTheShortestFramesGetsABoundedShareOfTheWork) {
  host("camera").flood = udp("camera", {group_of("camera"), kMediaPort}, wire::Traffic::video, 1);
  run_for(100ms);
  EXPECT_LT(host("camera").taken, 101'000);
}

TEST_F(Switches, AFloodOfControlAtAReceiverHoldsUpNoneOfItsAudio) {
  join("amp", "box");
  host("rogue").flood = udp("rogue", {address("amp"), wire::kControlPort}, wire::Traffic::control);
  EXPECT_LT(slowest_packet_of_the_box(), 3 * kTick);
  EXPECT_GT(host("amp").heard_on(address("amp")).size(), 1000);
}

TEST_F(Switches, AFloodOfBroadcastsReachesTheOthersAsATrickle) {
  join("amp", "box");
  const wire::Ipv4 all_hosts = wire::Ipv4::of(224, 0, 0, 1);
  host("rogue").flood = udp("rogue", {all_hosts, kMediaPort}, wire::Traffic::audio);
  EXPECT_LT(slowest_packet_of_the_box(), 3 * kTick);
  EXPECT_NEAR(host("amp").heard_on(all_hosts).size(), 114, 2);
}

TEST_F(Switches, ASenderThatRepeatsItsOwnStreamWithoutEndCostsItsReceiverNoOtherPacket) {
  join("amp", "box");
  join("amp", "rogue");
  host("rogue").flood = packet("rogue");
  EXPECT_LT(slowest_packet_of_the_box(), 1ms);
  EXPECT_GT(group_->totals().refused, 0);
}

TEST_F(Switches, ASenderThatRepeatsEightStreamsWithoutEndCostsTheirReceiverNoOtherPacket) {
  for (const char* kind : {"channels = 8", R"(picture = "128x72")"}) {
    const std::string streams = fmt::format(R"(stream = [{{ name = "s", count = 8, from = "rogue", {} }}])", kind);
    show_ = show::parse_show(kShow + streams).value();
    hold({"field-red", "core-red", "stage-red"});
    join("amp", "box");
    std::vector<Blob> packets;
    for (const show::Stream& stream : show_.streams) {
      join("amp", "rogue", stream.media.flows.red.group.address);
      packets.push_back(udp("rogue", stream.media.flows.red.group, wire::Traffic::audio));
    }
    for (int n = 0; n < 20'000; ++n) host("rogue").write(packets[n % packets.size()], now_ + n * kFrameTime);
    EXPECT_LT(slowest_packet_of_the_box(), 1ms) << kind;
    EXPECT_GT(group_->totals().demoted, 15'000);
  }
}

TEST_F(Switches, AStreamOfTheShortestPacketsMayCatchUpOnAWholeLatencyAtOnce) {
  join("amp", "box");
  for (int n = 0; n < 800; ++n) host("box").write(packet("box"), now_ + std::max<Duration>(10ms, n * 125us));
  run_for(101ms);
  EXPECT_EQ(host("amp").heard.size(), 800);
}

TEST_F(Switches, AReceiverThatIsPluggedInAgainGetsItsStreamsWithoutAsking) {
  join("amp", "box");
  for (const bool is_plugged_in : {false, true}) {
    host("amp").is_plugged_in = is_plugged_in;
    run_for(20ms);
    host("box").write(packet("box"), now_);
    run_for(1ms);
    EXPECT_EQ(host("amp").heard.size(), is_plugged_in ? 1 : 0);
  }
}

TEST_F(Switches, NoTurnAllocatesWhileStreamsFlow) {
  join("amp", "box");
  join("amp", "camera");
  for (int n = 0; n < 1000; ++n) {
    host("box").write(packet("box"), now_ + n * 100us);
    host("camera").write(packet("camera", wire::Traffic::video), now_ + n / 40 * 4ms);
  }
  run_for(10ms);
  const std::uint64_t before = test::allocations();
  run_for(90ms);
  EXPECT_EQ(test::allocations(), before);
  EXPECT_EQ(host("amp").heard.size(), 2000);
}

TEST_F(Switches, OneProcessNeverHoldsBothNetworks) {
  EXPECT_THAT(plan({"core-red", "stage-blue"}).error().message, HasSubstr("different networks"));
}

TEST_F(Switches, AnInterfaceForALinkThatDoesNotLeaveThemIsRefused) {
  EXPECT_TRUE(plan({"stage-red"}, {.interfaces = {{"box.red", "eth1"}, {"stage-red", "eth2"}}}));
  EXPECT_THAT(plan({"stage-red"}, {.interfaces = {{"amp.red", "eth1"}}}).error().message, HasSubstr("amp.red"));
}

}  // namespace
}  // namespace corvane::switching
