// Other people's streams: routed as durably as ours, and discovered without being trusted.
#include "control/desk_fixture.hpp"
#include "wire/sap.hpp"

namespace corvane::control::test {
namespace {

using wire::Ipv4;
using ForeignRoutes = AtTheDesk;

Edit guest(int legs, media::Format format = media::AudioFormat{}) {
  const media::Flow red{{}, {Ipv4::of(239, 69, 0, 1), 5004}};
  const media::Flow blue{{}, {Ipv4::of(239, 69, 0, static_cast<std::uint8_t>(legs)), 5004}};
  return {.receiver = rack(0), .output = 4, .stream = "guest", .foreign = {{0, format, {red, blue}, {{96, 16, 0}}}}};
}

TEST_F(ForeignRoutes, TwoLegsAreAcknowledgedAndOneIsOnlyEverUnprotected) {
  EXPECT_EQ(ask(guest(2)).outcome, Outcome::acknowledged);
  EXPECT_EQ(standing(0, 1), Standing::acknowledged);
  model.node(0).cut.blue = true;
  const Reply reply = ask(guest(1));
  EXPECT_EQ(reply.outcome, Outcome::unprotected);
  EXPECT_EQ(reply.reason, "rack-0: guest has only one leg");
  model.node(0).cut.blue = false;
  model.run_for(2s);
  EXPECT_EQ(standing(0, 1), Standing::unprotected);
}

TEST_F(ForeignRoutes, ComeBackFromEitherDiskAloneAndSoDoTheirScenes) {
  ask(SaveScene{"guests", {}, {{guest(1)}}});
  ask(guest(2));
  const Feeds patched = playing(0);
  reboot_with(model.controller(), {});
  model.run_for(3s);
  EXPECT_EQ(desk().devices().at(0).routes.at(1).route.stream.flows, guest(2).foreign->flows);

  model.controller().power_off();
  reboot_with(model.node(0), {});
  model.controller().power_on();
  model.run_for(5s);
  EXPECT_EQ(playing(0), patched);
  EXPECT_EQ(ask(RecallScene{"guests"}, 1s).outcome, Outcome::unprotected);
}

TEST_F(ForeignRoutes, OneThatIsStillQueuedCompletesUnderTheNextLeader) {
  model.node(0).power_off();
  model.controller().reboot();
  model.run_for(3s);
  const Reply queued = ask(guest(2));
  model.controller().reboot();
  model.node(0).power_on();
  EXPECT_EQ(outcome_after(5s, queued), Outcome::acknowledged);
}

TEST_F(ForeignRoutes, AreRefusedAShowsNameOrAReservedPort) {
  Edit named = guest(2), reserved = guest(2);
  named.stream = "mix-1";
  reserved.foreign->flows.blue.group.port = 319;
  EXPECT_THAT(ask(named).reason, HasSubstr("that the show does not use"));
  EXPECT_THAT(ask(reserved).reason, HasSubstr("is not for media"));
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(ForeignRoutes, AnAnnouncedNameNeverMeansTheShowsOwnStream) {
  Edit edit{.receiver = rack(0), .output = 4, .stream = "mix-1", .announced = true};
  EXPECT_THAT(ask(edit).reason, HasSubstr("is the show's own"));
  edit.stream = "guest";
  EXPECT_THAT(ask(edit).reason, HasSubstr("no one stream is announced"));
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(ForeignRoutes, ARetryBySapIsKnownThoughAnEarlierBuildSentOnlyItsSdp) {
  Request asked = request(guest(2));
  const Reply first = ask(asked);
  model.controller().reboot();
  model.run_for(3s);
  Edit& edit = std::get<Patch>(asked.action).edits.front();
  edit.announced = true;
  EXPECT_EQ(ask(asked).order, first.order);
  EXPECT_EQ(ask(asked).outcome, Outcome::acknowledged);
  edit.foreign.reset();
  EXPECT_EQ(ask(asked).outcome, Outcome::acknowledged);
  edit.output = 2;
  EXPECT_THAT(ask(asked).reason, HasSubstr("another request had that id"));
}

struct ForeignPictures : AtTheDesk {
  ForeignPictures() : AtTheDesk(one_screen()) {}

  static Plant one_screen() {
    Plant plant = small_plant(1);
    plant.devices[0].displays = kAllOutputs;
    plant.devices[0].feeds.clear();
    return plant;
  }
};

TEST_F(ForeignPictures, AreRefusedMoreThanALinkCarries) {
  EXPECT_EQ(ask(guest(2, media::VideoFormat{7680, 4320, 240})).refusal, Refusal::overload);
  EXPECT_EQ(playing(0), Feeds{});
}

class Discovery : public testing::Test {
 protected:
  bool hear(std::uint8_t from, std::uint16_t stream, std::uint16_t hash, bool deletion = false) {
    const std::string sdp = wire::write_sdp(
        {.name = fmt::format("{}/{}", stream, hash), .paths = {{{{Ipv4::of(239, 69, 0, 0).bits + stream}, 5004}}}});
    const auto packet = wire::write_sap({deletion, hash, Ipv4::of(10, 1, 0, 1), sdp});
    return directory.hear({{Ipv4::of(10, 1, 0, from)}, wire::kSapGroup, 0, packet}, now);
  }

  std::vector<std::string> names() const {
    std::vector<std::string> found;
    for (const auto& stream : directory.list(now).streams) found.push_back(stream.sdp.name);
    return found;
  }

  Discovery() { directory.set_own_groups({{Ipv4::of(239, 69, 0, 0), 5004}}); }

  SapDirectory directory;
  LocalTime now;
};

TEST_F(Discovery, OnlyItsAnnouncerChangesOrDeletesAStreamAndSilenceEndsIt) {
  hear(1, 0, 9), hear(1, 1, 1), hear(1, 2, 2), hear(1, 2, 3);
  hear(66, 1, 1, true);
  EXPECT_THAT(names(), testing::ElementsAre("1/1", "2/3"));
  hear(1, 1, 1, true);
  EXPECT_THAT(names(), testing::ElementsAre("2/3"));
  now += SapDirectory::kLifetime + 1s;
  EXPECT_THAT(names(), testing::IsEmpty());
}

TEST_F(Discovery, AFloodFromOneAnnouncerCrowdsNobodyOut) {
  for (std::uint16_t stream = 1; stream <= 1000; ++stream) EXPECT_EQ(hear(66, stream, stream), stream <= 256);
  EXPECT_TRUE(hear(1, 2000, 1));
  EXPECT_EQ(names().size(), 257);
  EXPECT_THAT(directory.list(now).refusals.at(0).why, HasSubstr("the list is full"));
}

}  // namespace
}  // namespace corvane::control::test
