// On real gear a switch may be ours or another maker's. No key is retired while one of ours may lack the new one.
#include <gmock/gmock.h>

#include "control/model.hpp"
#include "control/show/key_server.hpp"

namespace corvane::control::test {
namespace {

using testing::ElementsAre;

constexpr Uid kController = 10;
constexpr Uid kAmp = 11;
constexpr Uid kRed = 12;
constexpr Uid kBlue = 13;

struct NotedKeys final : KeyStore {
  using KeyStore::KeyStore;
  std::vector<Retirement> retirements() const override { return notes; }
  void keep(Retirement retirement) override { notes = {retirement}; }

  std::vector<Retirement> notes;
};

class SwitchKeys : public testing::Test, public Outlet {
 protected:
  SwitchKeys() { restart(); }

  void send(Leg, Uid, Bytes) override {}
  void commit(Transaction) override {}
  KeyStore& keys() override { return key_store; }

  void restart() {
    server.emplace(key_store, transport, now);
    server->set_members(show, kController, true);
    server->serve({1});
  }

  /// Those nodes say for so long that they have saved generation 2. Gives the oldest that is then accepted.
  Generation hear(std::initializer_list<Uid> nodes, Duration span = 5s) {
    for (const LocalTime end = now + span; now < end; now += 100ms) {
      for (const Uid node : nodes) {
        ControlTransport::Delivery delivery;
        delivery.from = node;
        delivery.signer = {holder_of(show.members[node - kAmp].name), 2};
        delivery.message = StatusReport{.life = 1, .keys = {1, 2, 2}};
        server->hear(Leg::red, delivery, false, now);
      }
      server->run(now);
      if (const auto wanted = server->wanted(now)) server->serve(*wanted);
    }
    return server->progress().oldest_accepted;
  }

  CompiledShow show{.members = {{kAmp, 0, Member::Role::device, "amp", {"amp"}},
                                {kRed, 1, Member::Role::network_switch, "red", {"red"}},
                                {kBlue, 2, Member::Role::network_switch, "blue", {"blue"}}}};
  NotedKeys key_store{show_keys({"secret", "another"})};
  ControlTransport transport{kController, *this};
  LocalTime now{};
  std::optional<KeyServer> server;
};

TEST_F(SwitchKeys, OtherMakersSwitchesAreNotWaitedFor) {
  EXPECT_EQ(hear({kAmp}), 2);
  EXPECT_THAT(server->progress().waiting_for, ElementsAre(kAmp)) << "it has yet to drop the old key";
}

TEST_F(SwitchKeys, ASwitchThatHasNeverBeenHeardIsWaitedForBesideOneOfOurs) {
  EXPECT_EQ(hear({kAmp, kRed}), 1);
  EXPECT_THAT(server->progress().waiting_for, ElementsAre(kBlue));
  EXPECT_EQ(hear({kAmp, kRed, kBlue}), 2);
}

TEST_F(SwitchKeys, AControllerThatHasJustStartedGivesItsSwitchesTimeToReport) {
  EXPECT_EQ(hear({kAmp}, 3 * kStatusReportInterval), 1);
  EXPECT_EQ(hear({kAmp, kRed}), 1);
}

TEST_F(SwitchKeys, TheCrewEndsTheWaitAndOnlyASwitchThatIsKnownToBeOursStaysListed) {
  server->note_own_switch(kBlue);
  EXPECT_EQ(hear({kAmp}), 1);
  Keyring ring = key_store.ring();
  ring.generations.front().retired = true;
  key_store.replace(ring);
  EXPECT_EQ(hear({kAmp}), 2);
  EXPECT_THAT(server->progress().waiting_for, ElementsAre(kAmp, kBlue));
}

TEST_F(SwitchKeys, ARetirementOutlivesTheStoreWithNoBoxToTellOfItButNotTheKeys) {
  ASSERT_EQ(hear({kAmp, kRed, kBlue}), 2);
  restart();
  EXPECT_EQ(server->oldest_accepted(), 2);
  ControlTransport::Delivery old;
  old.from = kAmp;
  old.signer = {holder_of("amp"), 1};
  EXPECT_EQ(server->hear(Leg::red, old, false, now), KeyServer::Standing::retired);

  key_store.replace(show_keys({"of another", "key file"}));
  restart();
  EXPECT_EQ(server->progress().oldest_accepted, 1);
}

TEST_F(SwitchKeys, AnotherShowWithTheSameKeysWaitsForItsOwnNodes) {
  ASSERT_EQ(hear({kAmp, kRed, kBlue}), 2);
  ++show.uid;
  restart();
  EXPECT_EQ(hear({kRed, kBlue}), 1);
}

}  // namespace
}  // namespace corvane::control::test
