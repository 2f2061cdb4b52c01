// What someone can do with the keys of one box.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

class Keys : public AtTheDesk {
 protected:
  /// Sends whatever it likes, under any name, with the keys that it has.
  struct Forger final : Outlet {
    Forger(Model& its_model, Keyring ring) : model(its_model), key_store(std::move(ring)) {}
    void send(Leg leg, NodeId to, Bytes datagram) override {
      model.inject(
          {leg, 0, to == ControlTransport::kEveryone ? 0 : to - uid_of(0), {datagram.begin(), datagram.end()}});
    }
    void commit(Transaction) override {}
    KeyStore& keys() override { return key_store; }

    Model& model;
    KeyStore key_store;
  };

  /// What an eavesdropper learns from the last such message that rack 0 sent, or was sent.
  template <class Kind = Status>
  std::optional<Kind> overheard() {
    constexpr bool kIsLeaders = std::is_same_v<Kind, proto::Ops> || std::is_same_v<Kind, proto::Release>;
    const auto [from, to] =
        kIsLeaders ? std::pair(model.controller().id, NodeId{0}) : std::pair(NodeId{0}, model.controller().id);
    Forger ear(model, model.node(to).key_store.ring());
    ControlTransport courier(uid_of(to), ear);
    std::optional<Kind> last;
    for (const Model::Datagram& datagram : model.wiretap) {
      const std::optional<Message> message =
          datagram.from == from && datagram.to == to ? courier.receive(datagram.bytes).message : std::nullopt;
      if (message && std::holds_alternative<Kind>(*message)) last = std::get<Kind>(*message);
    }
    return last;
  }

  /// Tells rack 0 to fall silent, in every way that `ring` can sign. True if it does.
  bool can_command(const Keyring& ring) {
    Forger forger(model, ring);
    const auto say = [&](const Message& message) {
      for (const Holder holder : {holder_of(rack(0)), holder_of(rack(1)), kControllers}) {
        for (const Uid to : {uid_of(0), ControlTransport::kEveryone})
          ControlTransport(uid_of(model.controller().id), forger).send(to, message, {holder, ring.newest().number});
      }
      model.run_for(50ms);
    };
    proto::Ops ops;
    ops.set_session(overheard().value().session);
    ops.set_sequence(1'000'000);
    ops.add_ops()->set_request(1);
    ops.mutable_ops(0)->mutable_patch()->add_edits()->set_verb(proto::Edit::CLEAR);
    say(ops);
    return playing(0).empty();
  }
};

TEST_F(Keys, TheShowsKeyCommandsADeviceAndAnotherDevicesKeyDoesNot) {
  EXPECT_FALSE(can_command(show_keys().for_box(rack(1))));
  EXPECT_TRUE(can_command(show_keys()));
}

TEST_F(Keys, AnotherDevicesKeyReleasesNoScene) {
  desk().submit(request(Patch{.edits = {add(0, 0, 0), add(1, 0, 0)}, .together = true}));
  model.run_for(1s);
  const proto::Release earlier = overheard<proto::Release>().value();
  proto::Release release;
  release.set_leader(earlier.leader());
  model.node(1).cut = {true, true};
  desk().submit(request(Patch{.edits = {add(0, 0, 1), add(1, 0, 1)}, .together = true}));
  for (int ms = 0; ms < 100 && release.batch() <= earlier.batch(); ++ms) {
    model.run_for(1ms);
    release.set_batch(overheard<proto::TableReport>().value().held());
  }
  model.controller().power_off();
  model.run_for(1s);
  CORVANE_ASSERT(release.batch() > earlier.batch() && playing(0) == playing(1));
  Forger forger(model, show_keys().for_box(rack(2)));
  for (const std::uint64_t batch : {release.batch(), ~std::uint64_t{}}) {
    for (const std::uint64_t secret : {std::uint64_t{}, earlier.secret(), overheard<proto::Ops>().value().lock()}) {
      release.set_batch(batch);
      release.set_secret(secret);
      ControlTransport(uid_of(model.controller().id), forger).send(ControlTransport::kEveryone, release);
      model.run_for(5ms);
    }
  }
  model.run_for(1s);
  EXPECT_EQ(playing(0), playing(1));
}

TEST_F(Keys, ADeviceCannotSpeakToTheControllerAsAnother) {
  Status status = overheard().value();
  status.sequence += 1000;
  status.session = 0;
  Forger forger(model, show_keys().for_box(rack(1)));
  ControlTransport(uid_of(0), forger).send(uid_of(model.controller().id), status);
  model.run_for(5ms);
  EXPECT_TRUE(desk().devices()[0].reconciled);

  forger.key_store.replace(show_keys().for_box(rack(0)));
  ControlTransport(uid_of(0), forger).send(uid_of(model.controller().id), status);
  model.run_for(5ms);
  EXPECT_FALSE(desk().devices()[0].reconciled) << "with its own key, the same status is believed";
}

TEST_F(Keys, ARetiredShowKeyCommandsNothing) {
  model.controller().key_store.replace(show_keys({"secret", "another"}));
  model.run_for(500ms);
  ASSERT_EQ(model.node(0).key_store.ring().newest().number, 2);
  Forger controller(model, model.controller().key_store.ring());
  ControlTransport(uid_of(model.controller().id), controller)
      .send(uid_of(0), KeyUpdate{.oldest = 2}, {holder_of(rack(0)), 2});
  model.run_for(1s);
  EXPECT_FALSE(can_command(show_keys()));
  EXPECT_TRUE(can_command(show_keys({"secret", "another"})));
}

TEST_F(Keys, NoKeyCrossesTheNetworkInTheClear) {
  model.controller().key_store.replace(show_keys({"secret", "another"}));
  model.run_for(500ms);
  const KeyGeneration received = model.node(0).key_store.ring().newest();
  ASSERT_EQ(received, show_keys({"secret", "another"}).for_box(rack(0)).newest());
  for (const Model::Datagram& datagram : model.wiretap) {
    for (const Key& key : {received.secret, received.plant}) {
      EXPECT_EQ(std::search(datagram.bytes.begin(), datagram.bytes.end(), key.begin(), key.end()),
                datagram.bytes.end());
    }
  }
}

TEST_F(Keys, OneDevicesEpochCannotMakeTheControllersWrap) {
  Contents disk = model.node(0).disk.contents;
  Table table = RouteClient::stored_table(disk, "").value();
  table.edit_head().mutable_stamp()->set_epoch(~std::uint64_t{1});
  Transaction transaction;
  table.begin_save(transaction, RouteClient::kTablePrefix);
  corvane::apply(transaction, disk);
  reboot_with(model.node(0), disk);
  model.run_for(1s);
  model.controller().reboot();
  model.run_for(2s);
  EXPECT_EQ(ask(add(1, 2, 1)).outcome, Outcome::acknowledged);

  reboot_with(model.controller(), {});
  model.run_for(5s);
  EXPECT_EQ(ask(add(1, 4, 1)).outcome, Outcome::acknowledged) << "an empty store climbs back to that epoch";
}

TEST_F(Keys, AStatusThatNamesAnUnknownStreamAcknowledgesNothingAndCrashesNothing) {
  model.silent_streams = {1};
  const Reply reply = ask(add(0, 2, 1));
  ASSERT_EQ(reply.outcome, Outcome::pending);
  Status status = overheard().value();
  status.sequence += 1000;
  status.playing.push_back({.feed = stereo(2, 1), .proved_on_both = 1000});
  status.playing.insert(status.playing.begin(), {.feed = stereo(2, ~StreamId{1})});
  Forger forger(model, show_keys().for_box(rack(0)));
  ControlTransport(uid_of(0), forger).send(uid_of(model.controller().id), status);
  EXPECT_EQ(outcome_after(50ms, reply), Outcome::pending);
}

}  // namespace
}  // namespace corvane::control::test
