// What cannot be understood is counted, reported, and never written over.
#include <sodium.h>

#include <fstream>

#include "control/desk_fixture.hpp"
#include "control/stored.hpp"

namespace corvane::control::test {
namespace {

using Kind = Trouble::Kind;

class Troubles : public AtTheDesk {
 protected:
  std::vector<std::tuple<Kind, std::optional<NodeId>, std::uint64_t>> listed() {
    model.run_for(1100ms);
    std::vector<std::tuple<Kind, std::optional<NodeId>, std::uint64_t>> all;
    for (const Trouble& each : desk().troubles()) all.emplace_back(each.kind, each.node, each.count);
    return all;
  }

  /// The last datagram between the two, now holding a kind of message that no build has, and signed afresh.
  Model::Datagram from_a_later_build(NodeId from, NodeId to) {
    const Uid rack_uid = model.plant().devices[0].uid;
    Model::Datagram datagram = *std::find_if(model.wiretap.rbegin(), model.wiretap.rend(), [&](const auto& it) {
      return it.from == from && it.to == to &&
             (ControlTransport::sender_of(it.bytes) == rack_uid ||
              ControlTransport::recipient_of(it.bytes) == rack_uid);
    });
    datagram.bytes.resize(36);
    datagram.bytes.insert(datagram.bytes.end(), {0xc2, 0x3e, 0});
    const Key key = model.node(0).key_store.ring().newest().secret;
    std::array<std::uint8_t, 16> tag;
    crypto_generichash(tag.data(), tag.size(), datagram.bytes.data(), datagram.bytes.size(), key.data(), key.size());
    datagram.bytes.insert(datagram.bytes.end(), tag.begin(), tag.end());
    return datagram;
  }

  /// Field 1000, in a row of a table.
  static Blob with_later_field(Bytes stored) {
    const Bytes fields = unwrap_stored(stored).value();
    Blob more(fields.begin(), fields.end());
    more.insert(more.end(), {0xc0, 0x3e, 1});
    return wrap_stored(more);
  }
};

TEST_F(Troubles, AMessageFromALaterBuildIsCountedAtEitherEndAndThenForgotten) {
  EXPECT_TRUE(listed().empty());
  model.inject(from_a_later_build(0, model.controller().id));
  model.inject(from_a_later_build(model.controller().id, 0));
  EXPECT_THAT(listed(), testing::ElementsAre(std::tuple(Kind::not_understood, 0, 1),
                                             std::tuple(Kind::directive_not_understood, 0, 1)));
  model.run_for(5s);
  EXPECT_TRUE(listed().empty());
}

TEST_F(Troubles, ADatagramOfThePositionalProtocolIsCounted) {
  std::ifstream file(CORVANE_SOURCE_DIR "/tests/samples/format-2/datagram");
  model.inject({Leg::red, 0, model.controller().id, {std::istreambuf_iterator<char>(file), {}}});
  EXPECT_THAT(listed(), testing::ElementsAre(testing::FieldsAre(Kind::other_protocol, testing::_, 1)));
}

TEST_F(Troubles, ANodeWithTheWrongKeyIsNamed) {
  model.node(1).key_store.replace(show_keys({"guess"}).for_box(rack(1)));
  EXPECT_THAT(listed(), testing::ElementsAre(testing::FieldsAre(Kind::wrong_key, 1, testing::Gt(0))));
}

TEST_F(Troubles, ATableFromALaterBuildIsLeftOnADevicesDisk) {
  ASSERT_EQ(ask(add(0, 4, 2)).outcome, Outcome::acknowledged);
  Contents later = model.node(0).disk.contents;
  later.at("t/2/0") = with_later_field(later.at("t/2/0"));
  reboot_with(model.node(0), later);
  EXPECT_THAT(ask(add(0, 6, 3), 2s).reason, HasSubstr("only a later corvane understands"));
  EXPECT_EQ(model.node(0).disk.contents.at("t/2/0"), later.at("t/2/0"));
}

TEST_F(Troubles, AStoreWithATableFromALaterBuildIsLeftAsItIs) {
  ASSERT_EQ(ask(add(0, 4, 2)).outcome, Outcome::acknowledged);
  Contents later = model.store().contents;
  Blob& record = later.at(fmt::format("receiver/{:08x}/table/2/0", uid_of(0)));
  record = with_later_field(record);
  reboot_with(model.controller(), later);
  model.run_for(1s);
  EXPECT_THAT(ask(add(0, 6, 3)).reason, HasSubstr("only a later corvane understands"));
  EXPECT_EQ(model.store().contents, later);
}

TEST_F(AtTheDesk, AStoreThatStopsAnsweringIsTold) {
  model.store().slowness = 15s;
  ask(add(0, 4, 1), 12s);
  EXPECT_THAT(desk().leadership().trouble, HasSubstr("stopped answering"));
  model.store().slowness = {};
  model.run_for(10s);
  EXPECT_EQ(desk().leadership().trouble, "");
}

}  // namespace
}  // namespace corvane::control::test
