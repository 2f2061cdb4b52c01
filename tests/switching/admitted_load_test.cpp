// What the show admits, the switch carries: with the same price for a packet, and the same idea of what is media.
#include <gtest/gtest.h>

#include <cmath>

#include "show/traffic.hpp"
#include "switching/managed_switch.hpp"
#include "wire/address_text.hpp"

namespace corvane::switching {
namespace {

struct Sending {
  const char* rate;
  int channels;
  int packet_samples;
};

std::string show_of(const Sending& it, int streams) {
  return fmt::format(R"(
    name = "Full"
    latency = "100ms"
    switch = [{{ name = "core" }}]
    grandmaster = [{{ name = "gm", switch = "core" }}]
    controller = [{{ name = "control", switch = "core" }}]
    device = [
      {{ name = "box", kind = "stage-box", switch = "core", link = {{ rate = "{0}" }} }},
      {{ name = "desk", kind = "console", switch = "core", link = {{ rate = "{0}" }} }},
    ]
    stream = [{{ name = "s", count = {1}, from = "box", channels = {2}, packet_samples = {3} }}]
    route = [{{ stream = "s-*", to = "desk", channels = 1 }}])",
                     it.rate, streams, it.channels, it.packet_samples);
}

int most_admitted(const Sending& sending) {
  int most = 0;
  for (int step = 512; step > 0; step /= 2) {
    if (show::parse_show(show_of(sending, most + step)).and_then(assembly::admit)) most += step;
  }
  return most;
}

void play_the_most_that_is_admitted(const Sending& sending, bool is_of_machine) {
  constexpr Duration kPlayed = 60ms;
  const int streams = most_admitted(sending);
  SCOPED_TRACE(
      fmt::format("{} streams of {} by {} at {}", streams, sending.channels, sending.packet_samples, sending.rate));
  ASSERT_GT(streams, 1);
  ManagedSwitch it(show_of(sending, streams), is_of_machine);
  std::vector<Blob> packets;
  for (const show::Stream& stream : it.show().streams) {
    const wire::Endpoint group = stream.media.flows.red.group;
    it.host("desk").write(join_of(it.address("desk"), {group.address, it.address("box")}), it.now());
    const show::Load load = show::load_of(stream.media);
    const auto on_the_line =
        static_cast<std::size_t>(std::lround(load.most_bits_per_second / load.packets_per_second / 8));
    const Blob payload(on_the_line - (wire::line_size(100) - 100) - wire::kUdpFrameOverhead);
    packets.push_back(frame_of({{it.address("box"), kMediaPort}, group, wire::kDefaultMarks.audio, payload}));
  }
  it.run_for(100ms);
  const Duration between = Duration{1s} * sending.packet_samples / 48'000;
  std::size_t sent = 0;
  for (Duration at{}; at < kPlayed; at += between, sent += packets.size()) {
    for (const Blob& packet : packets) it.host("box").write(packet, it.now() + at);
  }
  it.run_for(kPlayed + 2ms + it.group().tick());
  EXPECT_EQ(it.host("desk").heard.size(), sent);
  EXPECT_EQ(it.group().totals().demoted, 0);
}

class EachPacketTime : public testing::TestWithParam<int> {};

TEST_P(EachPacketTime, TheLargestLoadThatIsAdmittedIsCarriedWholeAndAtOnce) {
  for (const bool is_of_machine : {false, true}) {
    for (const char* rate : {"100M", "1G", "10G"}) {
      for (const int channels : {1, 8}) play_the_most_that_is_admitted({rate, channels, GetParam()}, is_of_machine);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Samples, EachPacketTime, testing::Values(6, 12, 16, 24, 48));

TEST(AUnicastFeed, IsMediaAtAWallSocketOnceTheShowHasIt) {
  constexpr auto kShow = R"(
    name = "Feed"
    latency = "40ms"
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "control", switch = "core" }]
    wall = [{ name = "guest", switch = "core" }]
    device = [{ name = "desk", kind = "console", switch = "core" }]
  )";
  ManagedSwitch it(kShow, false);
  const wire::Ipv4 desk = it.address("desk");
  const auto passed_of_24000 = [&](std::uint16_t port) {
    const Blob packet = frame_of({{wire::Ipv4::of(10, 1, 200, 1), kMediaPort}, {desk, port}, 34, Blob(48)});
    for (int n = 0; n < 24'000; ++n) it.host("guest").write(packet, it.now() + n * 125us);
    it.host("desk").heard.clear();
    it.run_for(3100ms);
    return it.host("desk").heard.size();
  };
  EXPECT_LT(passed_of_24000(5006), 21'000);
  it.apply(fmt::format(R"({}
    [[stream]]
    name = "truck"
    from = "desk"
    sdp = """v=0
o=- 1 1 IN IP4 10.1.200.1
s=truck
c=IN IP4 {}
t=0 0
m=audio 5006 RTP/AVP 96
a=rtpmap:96 L24/48000/2
a=ptime:0.125
""")",
                       kShow, wire::dotted(desk)));
  EXPECT_EQ(passed_of_24000(5006), 24'000);
  EXPECT_LT(passed_of_24000(5008), 21'000);
}

}  // namespace
}  // namespace corvane::switching
