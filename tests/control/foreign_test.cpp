// Other people's streams: routed as durably as ours, and discovered without being trusted.
#include "control/desk_fixture.hpp"
#include "control/limits.hpp"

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

TEST_F(ForeignRoutes, ARequestNamesOnlySoMany) {
  Patch patch;
  for (std::size_t each = 0; each < kMostForeignStreams; ++each)
    patch.edits.emplace_back(guest(2)).stream = fmt::format("guest-{}", each);
  EXPECT_THAT(ask(patch).reason, testing::Not(HasSubstr("foreign streams")));
  patch.edits.push_back(guest(2));
  EXPECT_EQ(ask(patch).reason, "a request names at most 2048 foreign streams");
}

TEST_F(ForeignRoutes, ThoseOfARefusedRequestAreForgotten) {
  // Two names whose digests are the same.
  std::map<StreamId, std::string> names;
  Edit first = guest(2);
  Edit second = first;
  for (int each = 0; second.stream == first.stream || second.stream == "guest"; ++each) {
    const std::string name = fmt::format("guest-{}", each);
    const auto [known, is_new] = names.try_emplace(foreign_source(name, first.foreign.value()).stream.id, name);
    if (!is_new) std::tie(first.stream, second.stream) = std::pair(known->second, name);
  }
  EXPECT_EQ(ask(Patch{{first, add(0, 99, 1)}}).outcome, Outcome::refused);
  EXPECT_EQ(ask(second).outcome, Outcome::acknowledged);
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
  for (const std::uint16_t port : {5320, 5321}) {
    reserved.foreign->flows.blue.group.port = port;
    EXPECT_THAT(ask(reserved).reason, HasSubstr("the plant's own control or timing"));
  }
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

/// The next file has no foreign route, and calls one of its own streams "guest".
class AForeignName : public AtTheDesk {
 protected:
  void put_it_in_the_file() {
    const Source source = foreign_source("guest", guest(2).foreign.value());
    const Blob file = model.edited_file([&](Plant& it) {
      it.learn({source});
      it.devices[0].feeds.push_back({{4, 2}, source.stream.id});
    });
    ASSERT_EQ(ask(ApplyShow{file}, 5s).outcome, Outcome::acknowledged);
  }

  ApplyShow next{model.edited_file([](Plant& it) { it.streams[7].source.name = "guest"; })};
};

TEST_F(AForeignName, IsFreeOnceTheFileDropsItsOnlyRoute) {
  put_it_in_the_file();
  EXPECT_EQ(ask(next, 5s).outcome, Outcome::acknowledged);
}

TEST_F(AForeignName, IsNotFreeWhileASceneHasTheFilesRoute) {
  put_it_in_the_file();
  ask(SaveScene{"party"});
  EXPECT_THAT(ask(next, 5s).reason, HasSubstr("of the foreign stream"));
}

TEST_F(AForeignName, IsNotFreeWhileTheCrewHasPatchedTheFilesStreamElsewhere) {
  put_it_in_the_file();
  Edit elsewhere = guest(2);
  elsewhere.output = 2;
  ask(elsewhere);
  EXPECT_THAT(ask(next, 5s).reason, HasSubstr("of the foreign stream"));
}

TEST_F(AForeignName, StopsNoRestoresEditOfTheShow) {
  ask(guest(2));
  next.may_remove = {std::string(ApplyShow::kEverything)};
  EXPECT_THAT(ask(next, 5s).reason, HasSubstr("of the foreign stream"));
  next.purpose = "restore";
  EXPECT_EQ(ask(next, 5s).outcome, Outcome::acknowledged);
}

TEST_F(AForeignName, IsRestoredThoughTheShowHasItToo) {
  ASSERT_EQ(ask(next, 5s).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(Patch{.edits = {guest(2)}, .together = true, .restores = true}, 5s).outcome, Outcome::acknowledged);
}

TEST_F(ForeignRoutes, AnAnnouncedNameNeverMeansTheShowsOwnStream) {
  Edit edit{.receiver = rack(0), .output = 4, .stream = "mix-1", .announced = true};
  EXPECT_THAT(ask(edit).reason, HasSubstr("is the show's own"));
  edit.stream = "guest";
  EXPECT_THAT(ask(edit).reason, HasSubstr("no one stream is announced"));
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(ForeignRoutes, ARetryBySapIsKnownThoughItsStreamIsNoLongerAnnounced) {
  Request asked = request(guest(2));
  Edit& edit = std::get<Patch>(asked.action).edits.front();
  edit.announced = true;
  const Reply first = ask(asked);
  model.controller().reboot();
  model.run_for(3s);
  EXPECT_EQ(ask(asked).order, first.order);
  EXPECT_EQ(ask(asked).outcome, Outcome::acknowledged);
  edit.foreign.reset();
  EXPECT_EQ(ask(asked).outcome, Outcome::acknowledged);
  edit.output = 2;
  EXPECT_EQ(ask(asked).refusal, Refusal::id_reused);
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
  Edit picture = guest(2, media::VideoFormat{7680, 4320, 240});
  picture.foreign->dialect->bits = 10;
  EXPECT_EQ(ask(picture).refusal, Refusal::overload);
  EXPECT_EQ(playing(0), Feeds{});
}

}  // namespace
}  // namespace corvane::control::test
