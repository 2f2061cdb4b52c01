// A node's leg against a jack that the test holds. The test takes the turns of control, the lanes and the switch.
#include "native/memory_leg.hpp"

#include <gmock/gmock.h>

#include <set>

#include "native/host_clock.hpp"
#include "ports/jack.hpp"
#include "wire/arp.hpp"
#include "wire/stream_group.hpp"
#include "worlds/scratch.hpp"

namespace corvane::native {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr wire::Ipv4 kOwn = wire::Ipv4::of(10, 1, 0, 7);
constexpr wire::Ipv4 kOther = wire::Ipv4::of(10, 1, 0, 9);
constexpr wire::Endpoint kStream{wire::Ipv4::of(239, 1, 0, 1), 5004};
constexpr wire::Endpoint kPtpEvents{wire::Ipv4::of(224, 0, 1, 129), wire::ptp::kEventPort};
constexpr Duration kStampError = 40ns;

/// Known by the one byte of its payload.
struct Arrival {
  std::uint8_t mark = 0;
  std::int64_t ns = 0;

  bool operator==(const Arrival&) const = default;
};

/// Its time is the test's to set, and its crystal reads true time.
struct Collector final : Turn, MediaLeg::Taker {
  TrueTime begin() override { return now; }
  TrueTime begin_batch() override { return now; }
  LocalTime stamp(TrueTime at) const override { return {at.ns}; }
  void arrived(Leg /*leg*/, const wire::Datagram& datagram, LocalTime at) override {
    arrivals.push_back({datagram.payload[0], at.ns});
  }
  void arrived(Leg /*leg*/, const wire::Datagram& datagram, TrueTime at) override {
    arrivals.push_back({datagram.payload[0], at.ns});
  }
  void departed(Leg /*leg*/, platform::StampTag tag, LocalTime at) override { departures.emplace_back(tag, at.ns); }

  TrueTime now{1000};
  std::vector<Arrival> arrivals;
  std::vector<std::pair<platform::StampTag, std::int64_t>> departures;
};

struct LateStamps final : PortStamps {
  LocalTime stamp(Leg /*leg*/, LocalTime exact) override { return exact + kStampError; }
  timing::StampQuality quality(Leg /*leg*/) const override { return {.bias = kStampError}; }
};

Blob frame_of(wire::Ipv4 source, wire::Endpoint destination, std::uint8_t mark) {
  wire::FrameBuffer buffer;
  const Bytes frame = wire::build_udp_frame(buffer, {{source, destination.port}, destination, 0, {&mark, 1}});
  return {frame.begin(), frame.end()};
}

struct Sent {
  Blob bytes;
  TrueTime at;
};

std::vector<Sent> take_all(ports::FrameReader& reader) {
  std::vector<Sent> all;
  wire::FrameBuffer buffer;
  while (const auto frame = reader.take(buffer, TrueTime::never()))
    all.push_back({{frame->bytes.begin(), frame->bytes.end()}, frame->at});
  return all;
}

class AMemoryLeg : public testing::Test {
 public:
  /// A turn of control, long enough after the last for another try at the jack. True if the carrier changed.
  bool take_turn() {
    std::vector<pollfd> watched;
    leg.watch(watched, Sleep::through_nothing);
    wait_for(watched, 0ns);
    leg.collect(watched, control);
    local += ports::Plug::kRetryInterval;
    const bool changed = leg.check_link(local, false);
    leg.end_turn(local);
    for (MediaLeg* lane : {&first, &standby}) lane->update({});
    return changed;
  }

  void start_switch(wire::Ipv4 address = kOwn) {
    jack = ports::Jack::open(folder.path() / "amp.red", {.address = address}).value();
    ASSERT_FALSE(take_turn());
    link = jack->accept().value();
    ASSERT_TRUE(link);
    ASSERT_TRUE(take_turn());
  }

  void kill_switch() {
    link.reset();
    jack.reset();
  }

  /// What the reports that the leg has sent since the last call ask for.
  std::set<wire::Membership> reported() const {
    std::set<wire::Membership> wanted;
    for (const Sent& sent : take_all(link->in().control)) {
      const wire::Frame frame = wire::parse_frame(sent.bytes).value();
      if (frame.content != wire::Content::igmp) continue;
      wire::IgmpMessage::parse(frame.datagram.payload)->for_each([&](wire::Membership membership, bool is_wanted) {
        if (is_wanted) wanted.insert(membership);
      });
    }
    return wanted;
  }

  std::vector<Arrival> collect(MediaLeg& lane) {
    &lane == &first ? lane.collect({}, media) : lane.collect_as_standby(media);
    return std::exchange(media.arrivals, {});
  }

  evidence::Scratch folder;
  LateStamps stamps;
  MemoryLeg leg{Leg::red, folder.path() / "amp.red", stamps};
  NetworkLeg& network = leg;
  WakeEvent wake;
  MediaLeg& first = leg.add_lane(wake);
  MediaLeg& standby = leg.add_lane(wake);
  Collector control;
  Collector media;
  LocalTime local;
  std::unique_ptr<ports::Jack> jack;
  std::shared_ptr<ports::MemoryLink> link;
};

TEST_F(AMemoryLeg, IsDownUntilItsSwitchIsThereAndThenHasTheAddressThatItWasGiven) {
  EXPECT_FALSE(take_turn());
  EXPECT_EQ(leg.end_turn(local), local + ports::Plug::kRetryInterval);
  EXPECT_EQ(leg.address(), wire::Ipv4{});
  network.send({{}, kPtpEvents, 0, Blob{1}}, 1);
  first.send({{}, kStream, 0, Blob{1}}, false);
  first.flush();
  EXPECT_EQ(leg.all_counters().no_carrier, 2U);

  start_switch();
  EXPECT_TRUE(leg.counters().carrier);
  EXPECT_EQ(leg.address(), kOwn);
  EXPECT_THAT(control.departures, IsEmpty());
}

TEST_F(AMemoryLeg, FindsARestartedSwitchAndAsksItForAllItsGroups) {
  leg.join(kStream, kOther);
  leg.join(kPtpEvents, {});
  start_switch();
  const std::set<wire::Membership> all{{kStream.address, kOther}, {kPtpEvents.address, {}}};
  EXPECT_EQ(reported(), all);

  kill_switch();
  EXPECT_TRUE(take_turn());
  EXPECT_FALSE(leg.counters().carrier);
  start_switch();
  EXPECT_EQ(reported(), all);
  link->out().media.write({5}, frame_of(kOther, kStream, 1));
  EXPECT_THAT(collect(first), ElementsAre(Arrival{1, 5}));
}

TEST_F(AMemoryLeg, AsksForItsOwnStreamByWhateverAddressItHas) {
  leg.join(kStream, platform::kThisHost);
  start_switch();
  EXPECT_THAT(reported(), ElementsAre(wire::Membership{kStream.address, kOwn}));
  kill_switch();
  take_turn();
  start_switch(kOther);
  EXPECT_THAT(reported(), ElementsAre(wire::Membership{kStream.address, kOther}));
  link->out().media.write({5}, frame_of(kOwn, kStream, 1));
  link->out().media.write({6}, frame_of(kOther, kStream, 2));
  EXPECT_THAT(collect(first), ElementsAre(Arrival{2, 6}));
}

TEST_F(AMemoryLeg, FollowsTheCarrierThatTheSwitchShows) {
  start_switch();
  link->set_enabled(false);
  std::vector<pollfd> watched;
  EXPECT_EQ(leg.watch(watched, Sleep::through_nothing), TrueTime{})
      << "it would sleep through a change that rang no bell";
  EXPECT_TRUE(take_turn());
  EXPECT_FALSE(leg.counters().carrier);
  first.send({{}, kStream, 0, Blob{1}}, false);
  EXPECT_TRUE(link->in().media.is_empty());
  link->set_enabled(true);
  EXPECT_TRUE(take_turn());
  EXPECT_TRUE(leg.counters().carrier);
}

TEST_F(AMemoryLeg, StampsEventMessagesByTheirTimeInTheRingAndItsPortStamps) {
  leg.join(kPtpEvents, {});
  leg.listen(wire::kControlPort);
  start_switch();
  take_all(link->in().control);
  link->out().control.write({100}, frame_of(kOther, kPtpEvents, 1));
  link->out().control.write({200}, frame_of(kOther, {kOwn, wire::kControlPort}, 2));
  network.send({{.port = wire::ptp::kEventPort}, kPtpEvents, 0, Blob{3}}, 77);
  const Sent sent = take_all(link->in().control).at(0);
  take_turn();
  EXPECT_THAT(control.arrivals, ElementsAre(Arrival{1, 100 + kStampError.count()}, Arrival{2, 200}));
  EXPECT_THAT(control.departures, ElementsAre(std::pair(77, (sent.at + kStampError).ns)));
  EXPECT_EQ(wire::parse_frame(sent.bytes)->datagram.source.address, kOwn);
  EXPECT_EQ(leg.stamp_quality().bias, kStampError);
}

TEST_F(AMemoryLeg, LeavesAFrameUntilItIsDueAndSaysWhenThatIs) {
  leg.join(kStream, kOther);
  leg.join(kPtpEvents, {});
  start_switch();
  link->out().media.write({1001}, frame_of(kOther, kStream, 1));
  link->out().control.write({1002}, frame_of(kOther, kPtpEvents, 2));
  take_turn();
  EXPECT_THAT(collect(first), IsEmpty());
  EXPECT_THAT(control.arrivals, IsEmpty());
  std::vector<pollfd> watched;
  EXPECT_EQ(first.watch(watched), TrueTime{1001});
  EXPECT_EQ(leg.watch(watched, Sleep::through_nothing), TrueTime{1002});

  media.now = control.now = {1002};
  take_turn();
  EXPECT_THAT(collect(first), ElementsAre(Arrival{1, 1001}));
  EXPECT_EQ(control.arrivals.size(), 1U);
}

TEST_F(AMemoryLeg, CountsAndDropsWhatIsDamagedOrNotForIt) {
  leg.join(kStream, kOther);
  leg.listen(wire::kControlPort);
  start_switch();
  for (const bool is_media : {false, true}) {
    ports::FrameWriter& ring = is_media ? link->out().media : link->out().control;
    Blob damaged = frame_of(kOther, is_media ? kStream : wire::Endpoint{kOwn, wire::kControlPort}, 1);
    damaged.back() ^= 4;
    ring.write({1}, damaged);
    ring.write({2}, Blob{1, 2, 3});
    ring.write({3}, frame_of(wire::Ipv4::of(10, 1, 0, 8), kStream, 2));
    ring.write({4}, frame_of(kOther, {kOther, wire::kControlPort}, 3));
  }
  take_turn();
  EXPECT_THAT(control.arrivals, IsEmpty());
  EXPECT_THAT(collect(first), IsEmpty());
  EXPECT_EQ(leg.all_counters().malformed, 4U);
  EXPECT_EQ(leg.all_counters().unwanted, 4U);
}

TEST_F(AMemoryLeg, AnswersAGuestThatAsksForItsAddress) {
  start_switch();
  wire::FrameBuffer buffer;
  const Bytes reply = wire::build_arp_reply_frame(buffer, {wire::mac_of(kOwn), kOwn, kOther});
  Blob request(reply.begin(), reply.end());
  request[wire::kEthernetHeaderSize + 7] = 1;
  link->out().control.write({1}, request);
  take_turn();
  const Bytes expected = wire::build_arp_reply_frame(buffer, {wire::mac_of(kOther), kOther, kOwn});
  EXPECT_THAT(take_all(link->in().control).at(0).bytes, testing::ElementsAreArray(expected));
}

TEST_F(AMemoryLeg, GivesTheStandbyWhatAStalledFirstLaneHasLeft) {
  leg.join(kStream, kOther);
  start_switch();
  link->out().media.write({5}, frame_of(kOther, kStream, 1));
  EXPECT_THAT(collect(standby), ElementsAre(Arrival{1, 5}));
  EXPECT_THAT(collect(standby), IsEmpty());
  EXPECT_THAT(collect(first), ElementsAre(Arrival{1, 5}));
}

TEST_F(AMemoryLeg, SparesTheStandbyAllThatTheFirstLaneHasFinishedWith) {
  leg.join(kStream, kOther);
  start_switch();
  link->out().media.write({5}, frame_of(kOther, kStream, 1));
  EXPECT_EQ(standby.oldest_left_by_first_lane(), TrueTime{5});
  collect(first);
  EXPECT_EQ(standby.oldest_left_by_first_lane(), TrueTime::never());
  link->out().media.write({6}, frame_of(kOther, kStream, 2));
  collect(first);
  link->out().media.write({7}, frame_of(kOther, kStream, 3));
  EXPECT_THAT(collect(standby), ElementsAre(Arrival{3, 7}));
}

TEST_F(AMemoryLeg, HasItsSwitchWakeAStandbyThatHoldsNoneOfTheRingBack) {
  leg.join(kStream, kOther);
  EXPECT_EQ(standby.alarm(), TrueTime::never());
  start_switch();
  EXPECT_EQ(standby.alarm(), TrueTime{});
  first.set_alarm({700});
  EXPECT_EQ(std::pair(standby.alarm(), link->peers_alarm()), std::pair(TrueTime{700}, TrueTime{700}));
  link->out().media.write({5}, frame_of(kOther, kStream, 1));
  collect(standby);

  std::vector<pollfd> watched;
  standby.watch_alarm(watched);
  for (int each = 0; each < 300'000; ++each) {
    link->out().media.write({6}, frame_of(kOther, kStream, 2));
    if (each % 100 == 99) collect(first);
  }
  EXPECT_EQ(link->out().media.overwritten(), 0U);
  link->out().media.write({7}, frame_of(kOther, kStream, 3));
  link->alarm_bell().ring();
  wait_for(watched, 0ns);
  EXPECT_NE(watched.at(0).revents, 0);
  standby.end_alarm_watch(watched);
  wait_for(watched, 0ns);
  EXPECT_EQ(watched.at(0).revents, 0);
  EXPECT_THAT(collect(standby), ElementsAre(Arrival{3, 7}));
}

TEST_F(AMemoryLeg, SendsEachLanesPacketsByARingOfItsOwnAndWakesTheSwitch) {
  start_switch();
  link->media_bell().arm();
  first.send({{.port = kStream.port}, kStream, 0, Blob{1}}, false);
  standby.send({{.port = kStream.port}, kStream, 0, Blob{2}}, true);
  first.flush();
  pollfd bell = link->media_bell().to_watch();
  wait_for({&bell, 1}, 0ns);
  EXPECT_NE(bell.revents, 0);
  EXPECT_EQ(take_all(link->in().media).at(0).bytes, frame_of(kOwn, kStream, 1));
  EXPECT_EQ(take_all(link->in().standby_media).at(0).bytes, frame_of(kOwn, kStream, 2));
}

TEST_F(AMemoryLeg, IsWokenByAPacketOnlyWhileItsLaneWatches) {
  leg.join(kStream, kOther);
  start_switch();
  const auto rings = [&](std::vector<pollfd>& watched) {
    link->media_bell().ring();
    wait_for(watched, 0ns);
    return watched.at(0).revents != 0;
  };
  std::vector<pollfd> watched;
  first.watch(watched);
  EXPECT_TRUE(rings(watched));
  first.collect(watched, media);
  EXPECT_FALSE(rings(watched));
}

TEST_F(AMemoryLeg, IsWokenByWhatControlDoesNotSleepThrough) {
  using News = ports::Bell::News;
  start_switch();
  const auto wakes = [&](Sleep sleep, News news) {
    std::vector<pollfd> watched;
    leg.watch(watched, sleep);
    link->control_bell().ring(news);
    wait_for(watched, 0ns);
    leg.collect(watched, control);
    return watched.at(0).revents != 0;
  };
  EXPECT_TRUE(wakes(Sleep::through_nothing, News::timing));
  EXPECT_FALSE(wakes(Sleep::through_timing, News::timing));
  EXPECT_TRUE(wakes(Sleep::through_timing, News::other));
  EXPECT_FALSE(wakes(Sleep::through_all_messages, News::other));
}

TEST_F(AMemoryLeg, SaysSoWhenPacketsWereOverwrittenBeforeItsLaneReadThem) {
  start_switch();
  const Blob frame(wire::kMaxFrameSize);
  while (link->out().media.overwritten() == 0) link->out().media.write({1}, frame);
  collect(first);
  local += 1s;
  take_turn();
  EXPECT_THAT(leg.take_trouble().value().message, testing::HasSubstr("did not read them in time"));
}

}  // namespace
}  // namespace corvane::native
