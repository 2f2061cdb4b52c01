// Requests for over a thousand receivers.
#include "control/leader/receiver_list.hpp"

#include <fstream>

#include "control/desk_fixture.hpp"
#include "control/stored.hpp"

namespace corvane::control::test {
namespace {

/// All of the first `end`, but for the second.
std::vector<Uid> uids_below(NodeId end) {
  std::vector<Uid> uids{uid_of(0)};
  for (NodeId node = 2; node < end; ++node) uids.push_back(uid_of(node));
  return uids;
}

TEST(ReceiverLists, OfThousandsTakeAFewBytesAndOutlastAnApply) {
  proto::Op op;
  pack_receivers(op, uids_below(6000), small_plant(6000));
  EXPECT_LT(op.ByteSizeLong(), 30);
  Plant later = small_plant(6100);
  later.devices[17].removed = true;
  EXPECT_EQ(unpack_receivers(op.receivers(), op.list(), later), uids_below(6000));
}

TEST(ReceiverLists, AreReadFromTheirSample) {
  std::ifstream file(CORVANE_SOURCE_DIR "/tests/samples/packed-list");
  const proto::Row row = from_stored<proto::Row>(Blob{std::istreambuf_iterator<char>(file), {}}).value();
  EXPECT_EQ(unpack_receivers(row.id(), row.receivers(), small_plant(1300)), uids_below(1200));
}

TEST(ReceiverLists, NameNobodyOnceThePositionsMeanOthersOrTheRunsAreWrong) {
  Plant plant = small_plant(1300);
  proto::Op op;
  pack_receivers(op, uids_below(1200), plant);
  for (int run = 0; run < op.list().runs_size(); ++run) {
    for (const std::uint32_t length : {op.list().runs(run) + 1, ~0U}) {
      proto::ReceiverList damaged = op.list();
      damaged.set_runs(run, length);
      EXPECT_THAT(unpack_receivers(op.receivers(), damaged, plant), testing::IsEmpty());
    }
  }
  std::swap(plant.devices[3].uid, plant.devices[1270].uid);
  EXPECT_THAT(unpack_receivers(op.receivers(), op.list(), plant), testing::IsEmpty());
}

class OverAThousandRacks : public AtTheDesk {
 protected:
  static constexpr int kRacks = kMostUnpackedReceivers + 2;

  OverAThousandRacks() : AtTheDesk(small_plant(kRacks)) {}
};

TEST_F(OverAThousandRacks, ARetryAtAnEmptyStoreGoesToTheListedRackThatLacksItAndToNoOther) {
  SaveScene save{"most"};
  for (int each = 1; each < kRacks; ++each) save.receivers.push_back(rack(each));
  const Request saving = request(save);
  model.node(1).cut = {true, true};
  const std::size_t stored_before = model.store().contents.size();
  ASSERT_EQ(ask(saving).outcome, Outcome::pending);
  std::size_t largest = 0;
  for (const auto& [key, value] : model.store().contents) {
    if (key.starts_with("receiver/")) largest = std::max(largest, value.size());
  }
  EXPECT_GT(model.store().contents.size(), stored_before + kRacks);
  EXPECT_LT(largest, 400) << "no mailbox or mirror has a whole list";

  reboot_with(model.controller(), {});
  model.node(1).cut = {};
  model.run_for(2s);
  ASSERT_FALSE(model.node(1).agent->table().share("most"));
  const Reply reply = ask(saving);
  EXPECT_EQ(reply.outcome, Outcome::acknowledged);
  EXPECT_EQ(reply.receivers.size(), kRacks - 1);
  EXPECT_FALSE(model.node(0).agent->table().share("most"));
  EXPECT_TRUE(model.node(1).agent->table().share("most"));
}

}  // namespace
}  // namespace corvane::control::test
