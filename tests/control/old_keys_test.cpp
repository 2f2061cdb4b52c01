// What a controller gives to, and believes of, a box whose key is old.
#include <gmock/gmock.h>

#include "control/codec.hpp"
#include "control/model.hpp"
#include "control/stored.hpp"

namespace corvane::control::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr Uid kShow = 1, kController = 10, kMember = 11, kStolen = 12, kSwitch = 13;

struct Host final : Outlet {
  explicit Host(Keyring ring) : key_store(std::move(ring)) {}
  void send(Leg, Uid to, Bytes datagram) override { sent.emplace_back(to, Blob(datagram.begin(), datagram.end())); }
  void commit(Transaction) override { is_committing = true; }
  KeyStore& keys() override { return key_store; }

  KeyStore key_store;
  std::vector<std::pair<Uid, Blob>> sent;
  bool is_committing = false;
};

/// Two grandmasters, of which one has been removed, and another maker's switch.
class OldKeys : public testing::Test {
 protected:
  static ControllerSettings settings() {
    using enum Member::Role;
    CompiledShow show{.uid = kShow, .settings_of = [](NodeId) { return NodeSettings{}; }};
    show.members = {{kMember, 0, grandmaster, {"gm"}},
                    {kStolen, 1, grandmaster, {"stolen"}, true},
                    {kSwitch, 2, network_switch, {"core-red"}}};
    return {kController, std::move(show), {}, true, true};
  }

  void run_for(Duration span) {
    for (const LocalTime end = now + span; now < end; now += 10ms) {
      if (std::exchange(host.is_committing, false)) leading->on_committed();
      leading->run();
    }
  }

  void say(Host& box, Uid as, const Message& message) {
    ControlTransport courier(as, box);
    courier.send(kController, message);
    for (const auto& [to, datagram] : std::exchange(box.sent, {})) leading->on_datagram(Leg::red, datagram, now);
    for (const auto& [to, datagram] : std::exchange(host.sent, {})) courier.receive(datagram);
    run_for(300ms);
  }

  void send_bulletins(Host& box, Uid as, int count = 10) {
    claim(box, 0);
    for (int n = 0; n < count; ++n) {
      const Keyring& ring = box.key_store.ring();
      StatusReport bulletin{.life = 1, .sequence = ++sequence};
      bulletin.keys = {ring.oldest().number, ring.newest().number, ring.newest().number,
                       box.key_store.retired_before()};
      say(box, as, bulletin);
    }
  }

  void claim(Host& box, ShowVersion version) {
    const std::string name = box.key_store.ring().box;
    say(box, holder_of(name),
        ShowReport{.life = 1, .sequence = ++sequence, .box = name, .is_grandmaster = true, .show = {kShow, version}});
  }

  void change_keys(bool retire = false) {
    Keyring ring = show_keys({"secret", "another"});
    ring.generations.front().retired = retire;
    host.key_store.replace(ring);
    run_for(300ms);
  }

  static Generation newest(const Host& box) { return box.key_store.ring().newest().number; }
  std::string trouble() const { return controller.leadership().trouble; }

  LocalTime now{};
  std::uint64_t sequence = 0;
  Host host{show_keys()};
  Host member{show_keys().for_box("gm")};
  Host stolen{show_keys().for_box("stolen")};
  Controller controller{settings(), 1, host, [this] { return now; }};
  Controller* leading = &controller;
};

TEST_F(OldKeys, ARemovedBoxIsNeitherSentNewKeysNorWaitedFor) {
  controller.on_opened({});
  send_bulletins(stolen, kStolen);
  change_keys();
  send_bulletins(member, kMember);
  send_bulletins(stolen, kStolen);
  EXPECT_EQ(newest(member), 2);
  EXPECT_EQ(newest(stolen), 1);
  EXPECT_EQ(controller.keys().oldest_accepted, 2);
}

TEST_F(OldKeys, AnOldStoreGivesNoKeysUntilItHasHeardSoManyNodesThatOneWouldKnowOfARemoval) {
  ControllerSettings old = settings();
  old.show.members[1].removed = false;
  Controller leader(std::move(old), 1, host, [this] { return now; });
  leading = &leader;
  leader.on_opened({});
  change_keys();
  send_bulletins(stolen, kStolen, 50);
  EXPECT_EQ(newest(stolen), 1);
}

TEST_F(OldKeys, ARestartedControllerThatHasHeardMostNodesDoesNotKeepNewKeysBackForOneThatIsOff) {
  ControllerSettings three = settings();
  three.show.members[1].removed = false;
  three.show.members.push_back({14, 3, Member::Role::device, {"off"}});
  three.show.plant.devices.push_back({.node = 3, .name = "off", .uid = 14});
  host.key_store.replace(show_keys({"secret", "another"}));
  Controller leader(std::move(three), 1, host, [this] { return now; });
  leading = &leader;
  leader.on_opened({});
  claim(stolen, 0);
  send_bulletins(member, kMember, 1);
  EXPECT_EQ(newest(member), 2);
}

TEST_F(OldKeys, AStandbyHandsOutNoKeySinceItsShowMayBeOld) {
  change_keys();
  send_bulletins(member, kMember);
  EXPECT_EQ(newest(member), 1);
  controller.on_opened({});
  send_bulletins(member, kMember);
  EXPECT_EQ(newest(member), 2);
}

TEST_F(OldKeys, AClaimToALaterShowDelaysNewKeysButDoesNotPreventThem) {
  controller.on_opened({});
  claim(stolen, 1000);
  change_keys();
  send_bulletins(member, kMember);
  EXPECT_EQ(newest(member), 1);
  send_bulletins(member, kMember, 40);
  EXPECT_EQ(newest(member), 2);
  EXPECT_THAT(trouble(), IsEmpty()) << "the claim has gone with its key";
}

TEST_F(OldKeys, ARetiredKeyClaimsALaterShowOnlyForANodeOfTheShowAndUntilItIsForgotten) {
  controller.on_opened({});
  change_keys(true);
  Host stranger{show_keys().for_box("stranger")};
  claim(stranger, 1000);
  claim(stolen, 1000);
  EXPECT_THAT(trouble(), IsEmpty());
  claim(member, 1000);
  EXPECT_THAT(trouble(), HasSubstr("gm has a later version"));

  host.key_store.replace({"", {host.key_store.ring().newest()}});
  run_for(300ms);
  EXPECT_THAT(trouble(), IsEmpty());
}

TEST_F(OldKeys, ARetiredKeyStaysSoThoughTheControllerStartsAgainWhileANodeIsOff) {
  controller.on_opened({});
  change_keys();
  send_bulletins(member, kMember);
  ASSERT_EQ(controller.keys().oldest_accepted, 2);
  Contents store;
  for (const auto& [name, text] : controller.memos()) store["memo/" + name] = to_stored(text);

  Controller restarted(settings(), 2, host, [this] { return now; });
  restarted.on_opened(store);
  EXPECT_EQ(restarted.keys().oldest_accepted, 2);

  host.key_store.replace(show_keys({"of another", "key file"}));
  Controller with_other_keys(settings(), 3, host, [this] { return now; });
  with_other_keys.on_opened(store);
  EXPECT_EQ(with_other_keys.keys().oldest_accepted, 1);
}

TEST_F(OldKeys, ARetiredKeyStaysSoThoughTheStoreIsLostWhileANodeIsOff) {
  controller.on_opened({});
  change_keys();
  send_bulletins(member, kMember, 20);
  ASSERT_EQ(member.key_store.ring().oldest().number, 2);

  ControllerSettings both = settings();
  both.show.members[1].removed = false;
  Controller restarted(std::move(both), 2, host, [this] { return now; });
  leading = &restarted;
  restarted.on_opened({});
  send_bulletins(member, kMember, 1);
  EXPECT_EQ(restarted.keys().oldest_accepted, 2);
}

TEST_F(OldKeys, ARemovedBoxCannotRetireAKey) {
  controller.on_opened({});
  change_keys();
  Keyring file = show_keys({"secret", "another"}).for_box("stolen");
  file.generations = {file.newest()};
  Host removed(file);
  removed.key_store.note_retired_before(2);
  send_bulletins(removed, kStolen, 1);
  EXPECT_EQ(controller.keys().oldest_accepted, 1);
}

TEST_F(OldKeys, ARecordedUpdateGivesARetiredKeyBackToNoBox) {
  const Keyring both = show_keys({"secret", "another"}).for_box("gm");
  Keyring file = both;
  file.generations = {both.newest()};
  Host box(file), sender(both);
  const auto hear = [&](const KeyUpdate& update) {
    ControlTransport(kController, sender).send(kMember, update);
    ControlTransport(kMember, box).receive(sender.sent.back().second);
  };
  const KeyUpdate gift{encrypt(encode(both.oldest()), both.newest().secret)};
  hear(gift);
  EXPECT_EQ(box.key_store.ring(), both);
  hear({.oldest = 2});
  hear(gift);
  EXPECT_EQ(box.key_store.ring(), file);
}

TEST_F(OldKeys, AVersionThatWouldWrapIsNotBelieved) {
  controller.on_opened({});
  claim(member, ~ShowVersion{1});
  EXPECT_THAT(trouble(), IsEmpty());
}

}  // namespace
}  // namespace corvane::control::test
