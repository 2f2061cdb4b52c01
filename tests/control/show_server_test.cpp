// What an apply waits for, by the nodes' reports.
#include "control/show_server.hpp"

#include <gmock/gmock.h>

#include "control/model.hpp"

namespace corvane::control::test {
namespace {

struct Host final : Outlet {
  void send(Leg, Uid, Bytes) override {}
  void commit(Transaction) override {}
  KeyStore& keys() override { return key_store; }

  KeyStore key_store{show_keys()};
};

TEST(AnApply, WaitsForANodeWhoseDiskFailsButNotForOneThatHasNone) {
  Host host;
  ControlTransport courier(10, host);
  CompiledShow show{.uid = 1};
  show.members = {{11, 0, Member::Role::device, {"desk"}}, {12, 1, Member::Role::device, {"amp"}}};
  const StoredShow stored{.uid = 1, .version = 5, .quorums = {{{11, 12}, 2}}};
  ShowServer server(show, stored, ShowServer::Origin::store, courier, host.key_store, {});

  std::uint64_t sequence = 0;
  const auto hear = [&](const std::string& box, ShowReport report) {
    report.sequence = ++sequence;
    report.box = box;
    report.show = stored.id();
    server.hear({holder_of(box), 1}, std::move(report), {});
  };
  hear("desk", {.saved = true, .has_disk = true, .copy = {stored.id()}});
  hear("amp", {.disk_trouble = "the disk is full"});
  EXPECT_THAT(server.waits_for({}), testing::HasSubstr("the disk is full"));
  EXPECT_THAT(server.quorum_waits_for(), testing::HasSubstr("amp has not"));
  hear("amp", {});
  EXPECT_EQ(server.waits_for({}) + server.quorum_waits_for(), "");
}

}  // namespace
}  // namespace corvane::control::test
