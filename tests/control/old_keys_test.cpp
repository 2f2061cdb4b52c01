// What a controller gives to, and believes of, a box whose key is old.
#include <gmock/gmock.h>

#include "control/codec.hpp"
#include "control/model.hpp"
#include "control/stored.hpp"

namespace corvane::control::test {
namespace {

constexpr Uid kShow = 1, kController = 10, kMember = 11, kStolen = 12, kSwitch = 13;

struct Host final : Outlet {
  explicit Host(Keyring ring) : key_store(std::move(ring)) {}
  void send(Leg, Uid to, Bytes datagram) override { sent.emplace_back(to, Blob(datagram.begin(), datagram.end())); }
  void commit(Transaction transaction) override {
    corvane::apply(transaction, disk);
    is_committing = true;
  }
  KeyStore& keys() override { return key_store; }

  KeyStore key_store;
  std::vector<std::pair<Uid, Blob>> sent;
  bool is_committing = false;
  Contents disk;
  std::optional<ShowClient> client;
};

/// Two grandmasters, of which one keeps the show and one has been removed, and another maker's switch.
class OldKeys : public testing::Test {
 protected:
  static ControllerSettings settings(bool is_removed = true) {
    using enum Member::Role;
    CompiledShow show{.uid = kShow, .document = {1}, .settings_of = [](NodeId node) {
                        NodeSettings its{.uid = kMember + node};
                        its.timing.ports.resize(kLegs.size());
                        return its;
                      }};
    show.members = {{kMember, 0, grandmaster, "gm", {"gm"}, false, {}, true},
                    {kStolen, 1, grandmaster, "stolen", {"stolen"}, is_removed},
                    {kSwitch, 2, network_switch, "core-red", {"core-red"}}};
    const ShowCompiler compiler{.compile = [show](Bytes) { return Result<CompiledShow>(show); },
                                .digest = [](Bytes document) { return digest_of(document); }};
    return {kController, std::move(show), compiler, true, true};
  }

  void run_for(Duration span) {
    for (const LocalTime end = now + span; now < end; now += 10ms) {
      if (std::exchange(host.is_committing, false)) leading->on_committed();
      leading->run();
      for (Host* box : running) serve(*box);
    }
  }

  /// Carries the messages of the box's ShowClient.
  void serve(Host& box) {
    std::erase_if(host.sent, [&](const auto& it) {
      return it.first == box.client->address() && box.client->on_datagram(Leg::red, it.second);
    });
    if (std::exchange(box.is_committing, false)) box.client->on_committed();
    box.client->run(now);
    for (const auto& [to, datagram] : std::exchange(box.sent, {})) leading->on_datagram(Leg::red, datagram, now);
  }

  void say(Host& box, Uid as, const Message& message) {
    ControlTransport courier(as, box);
    courier.send(kController, message);
    for (const auto& [to, datagram] : std::exchange(box.sent, {})) leading->on_datagram(Leg::red, datagram, now);
    for (const auto& [to, datagram] : std::exchange(host.sent, {})) courier.receive(datagram);
    run_for(300ms);
  }

  void send_reports(Host& box, Uid as, int count = 10) {
    if (running.insert(&box).second) {
      box.client.emplace(ShowClientSettings{box.key_store.ring().box, true}, 1, box);
      box.client->set_controllers({kController});
      box.client->on_opened(box.disk);
    }
    run_for(2s);
    for (int n = 0; n < count; ++n) {
      const Keyring& ring = box.key_store.ring();
      StatusReport status_report{.life = 1, .sequence = ++sequence};
      status_report.keys = {ring.oldest().number, ring.newest().number, ring.newest().number,
                            box.key_store.retired_before()};
      say(box, as, status_report);
    }
  }

  void claim(Host& box, ShowVersion version) {
    const std::string name = box.key_store.ring().box;
    proto::ShowReport report;
    report.set_life(1);
    report.set_sequence(++sequence);
    report.set_box(name);
    report.set_is_grandmaster(true);
    *report.mutable_runs() = to_proto({kShow, version, version});
    say(box, holder_of(name), report);
  }

  void change_keys(bool retire = false) {
    Keyring ring = show_keys({"secret", "another"});
    ring.generations.front().retired = retire;
    host.key_store.replace(ring);
    run_for(300ms);
  }

  static Generation newest(const Host& box) { return box.key_store.ring().newest().number; }

  bool is_believed(Host& box, ShowVersion version) {
    running.erase(&box);
    for (int n = 0; n < 15; ++n) claim(box, version);
    return !controller.forks().empty();
  }

  LocalTime now{};
  std::set<Host*> running;
  std::uint64_t sequence = 0;
  Host host{show_keys()};
  Host member{show_keys().for_box("gm")};
  Host stolen{show_keys().for_box("stolen")};
  Controller controller{settings(), 1, host, [this] { return now; }};
  Controller* leading = &controller;
};

TEST_F(OldKeys, ARemovedBoxIsNeitherSentNewKeysNorWaitedFor) {
  controller.on_opened({});
  send_reports(stolen, kStolen);
  change_keys();
  send_reports(member, kMember);
  send_reports(stolen, kStolen);
  EXPECT_EQ(newest(member), 2);
  EXPECT_EQ(newest(stolen), 1);
  EXPECT_EQ(controller.keys().oldest_accepted, 2);
}

TEST_F(OldKeys, AnOldStoreGivesNoKeysUntilMostKeepersShowThatItLacksNoRemoval) {
  Controller leader(settings(false), 1, host, [this] { return now; });
  leading = &leader;
  leader.on_opened({});
  change_keys();
  send_reports(stolen, kStolen, 50);
  EXPECT_EQ(newest(stolen), 1);
  send_reports(member, kMember);
  send_reports(stolen, kStolen);
  EXPECT_EQ(newest(stolen), 2);
}

TEST_F(OldKeys, AControllerThatHasHeardMostKeepersDoesNotKeepNewKeysBackForANodeThatIsOff) {
  host.key_store.replace(show_keys({"secret", "another"}));
  Controller leader(settings(false), 1, host, [this] { return now; });
  leading = &leader;
  leader.on_opened({});
  send_reports(member, kMember, 1);
  EXPECT_EQ(newest(member), 2);
}

TEST_F(OldKeys, AStandbyHandsOutNoKeySinceItsShowMayBeOld) {
  change_keys();
  send_reports(member, kMember);
  EXPECT_EQ(newest(member), 1);
  controller.on_opened({});
  send_reports(member, kMember);
  EXPECT_EQ(newest(member), 2);
}

TEST_F(OldKeys, AClaimToALaterShowDoesNotPreventNewKeys) {
  controller.on_opened({});
  send_reports(member, kMember);
  EXPECT_TRUE(is_believed(stolen, 1000));
  change_keys();
  for (int n = 0; n < 3; ++n) {
    claim(stolen, 1000);
    send_reports(member, kMember, 1);
  }
  EXPECT_EQ(newest(member), 2);
  EXPECT_FALSE(is_believed(stolen, 1000)) << "the claim has gone with its key";
}

TEST_F(OldKeys, ARetiredKeyClaimsALaterShowOnlyForANodeOfTheShowAndUntilItIsForgotten) {
  controller.on_opened({});
  send_reports(member, kMember);
  change_keys(true);
  Host stranger{show_keys().for_box("stranger")};
  EXPECT_FALSE(is_believed(stranger, 1000));
  EXPECT_FALSE(is_believed(stolen, 1000));
  ASSERT_EQ(newest(member), 1);
  EXPECT_TRUE(is_believed(member, 1000));

  host.key_store.replace({"", {host.key_store.ring().newest()}});
  EXPECT_FALSE(is_believed(member, 1000));
}

TEST_F(OldKeys, ARetiredKeyStaysSoThoughTheControllerStartsAgainWhileANodeIsOff) {
  controller.on_opened({});
  change_keys();
  send_reports(member, kMember);
  ASSERT_EQ(controller.keys().oldest_accepted, 2);
  const Contents store = host.disk;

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
  send_reports(member, kMember, 20);
  ASSERT_EQ(member.key_store.ring().oldest().number, 2);

  running.clear();
  Controller restarted(settings(false), 2, host, [this] { return now; });
  leading = &restarted;
  restarted.on_opened({});
  send_reports(member, kMember, 1);
  EXPECT_EQ(restarted.keys().oldest_accepted, 2);
}

TEST_F(OldKeys, TheOnlySwitchOfOursIsWaitedForThoughItWasOffWhenTheControllerStartedAgain) {
  controller.on_opened({});
  send_reports(member, kMember);
  Host own_switch{show_keys().for_box("core-red")};
  say(own_switch, kSwitch, StatusReport{.life = 1, .sequence = 1, .keys = {1, 1, 1}});

  Controller restarted(settings(), 2, host, [this] { return now; });
  leading = &restarted;
  restarted.on_opened(Contents(host.disk));
  change_keys();
  send_reports(member, kMember, 20);
  EXPECT_EQ(newest(member), 2);
  EXPECT_EQ(restarted.keys().oldest_accepted, 1);
  EXPECT_THAT(restarted.keys().waiting_for, testing::ElementsAre(NodeId{2})) << "the switch";
}

TEST_F(OldKeys, AKeyThatTheFileRetiresIsNotBelievedOnAnEmptyStore) {
  change_keys(true);
  controller.on_opened({});
  Host stranger{show_keys().for_box("stranger")};
  EXPECT_FALSE(is_believed(stranger, 1000));
  EXPECT_FALSE(is_believed(stolen, 1000));
  send_reports(stolen, kStolen);
  EXPECT_EQ(newest(stolen), 1);
}

TEST_F(OldKeys, ARemovedBoxCannotRetireAKey) {
  controller.on_opened({});
  change_keys();
  Keyring file = show_keys({"secret", "another"}).for_box("stolen");
  file.generations = {file.newest()};
  Host removed(file);
  removed.key_store.note_retired_before(2);
  send_reports(removed, kStolen, 1);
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

TEST_F(OldKeys, AStandbyThatIsNotBelievedDoesNotKeepAnOldStoreOnARetiredKey) {
  constexpr Uid kStandby = 14;
  host.key_store.replace(show_keys({"secret", "another"}));
  CompiledShow show{.members = {{kMember, 0, Member::Role::grandmaster, "gm", {"gm"}},
                                {kStandby, 1, Member::Role::controller, "standby"}}};
  ControlTransport courier(kController, host);
  KeyServer server(host.key_store, courier, now);
  server.set_members(show, kController, false);
  server.serve({1, 1});
  const auto hear = [&](Uid from, ControlTransport::Signer signer, bool is_stale) {
    StatusReport status_report{.life = 1};
    status_report.keys = {2, 2, 2, 2};
    ControlTransport::Delivery delivery;
    delivery.from = from;
    delivery.signer = signer;
    delivery.message = status_report;
    return server.hear(Leg::red, delivery, is_stale, now);
  };
  ASSERT_EQ(hear(kMember, {holder_of("gm"), 2}, false), KeyServer::Standing::member);
  ASSERT_EQ(hear(kStandby, {kControllers, 1}, true), KeyServer::Standing::retired);
  EXPECT_EQ(server.wanted(now).value_or(KeyServer::Generations{}).in_use, 2);
}

TEST_F(OldKeys, AVersionThatWouldWrapIsNotBelieved) {
  controller.on_opened({});
  EXPECT_FALSE(is_believed(member, ~ShowVersion{1}));
}

}  // namespace
}  // namespace corvane::control::test
