// What one edit costs a receiver and its leader.
#include "control/desk_fixture.hpp"
#include "control/table/edit.hpp"
#include "control/table/step.hpp"
#include "media/allocations.hpp"

namespace corvane::control::test {
namespace {

class EditCost : public AtTheDesk {
 protected:
  EditCost() {
    model.on_synced = [this](NodeId node) { syncs += node == 0 ? 1 : 0; };
  }

  int syncs = 0;
};

TEST_F(EditCost, IsOneSyncOfTheReceiversDisk) {
  for (const Edit& edit : {add(0, 2, 1), swap(0, 0, 2), remove(0, 2)}) {
    EXPECT_EQ(ask(edit).outcome, Outcome::acknowledged);
    EXPECT_EQ(std::exchange(syncs, 0), 1);
  }
}

TEST_F(EditCost, AnEditThatFindsNoProofIsSavedAllTheSame) {
  model.silent_streams = {1};
  const Reply reply = ask(add(0, 2, 1), 20ms + EditWindow::kLength);
  EXPECT_EQ(reply.outcome, Outcome::pending);
  EXPECT_TRUE(RouteClient::stored_table(model.node(0).disk.contents, "").value().receipt(key_of(reply.id)));
}

TEST_F(EditCost, ARunOfEditsThatFindNoProofDoesNotPutTheFirstSaveOff) {
  model.silent_streams = {1};
  for (int each = 0; each < 8; ++each) ask(add(0, static_cast<media::OutputId>(2 + each % 3 * 2), 1), 5ms);
  EXPECT_GT(syncs, 0);
}

TEST_F(EditCost, AMuteIsNotPutOffWithAnEdit) {
  model.silent_streams = {1};
  ask(add(0, 2, 1), 0ms);
  const Reply mute = ask(Patch{.settings = {{rack(0), 0, 1, Setting::mute, 1}}}, 0ms);
  const Table& table = model.node(0).agent->table();
  while (!table.receipt(key_of(mute.id))) model.run_for(1ms);
  model.run_for(8ms);  // the slowest sync
  EXPECT_TRUE(RouteClient::stored_table(model.node(0).disk.contents, "").value().receipt(key_of(mute.id)));
}

TEST_F(EditCost, ARecallIsSyncedOnceAsItIsArmedAndOnceWithItsProof) {
  ask(SaveScene{"encore", {}, std::vector{add(0, 2, 1), add(1, 2, 2)}});
  syncs = 0;
  EXPECT_EQ(ask(RecallScene{"encore"}, 1s).outcome, Outcome::acknowledged);
  EXPECT_EQ(syncs, 2);
}

TEST_F(EditCost, ARecallThatFindsNoProofIsSavedAllTheSame) {
  ask(SaveScene{"encore", {}, std::vector{add(0, 2, 1)}});
  model.silent_streams = {1};
  const Reply reply = ask(RecallScene{"encore"}, 1ms);
  model.run_for(media::time_of(reply.at.value()) + EditWindow::kLengthForScene + 10ms - model.show_time());
  EXPECT_EQ(RouteClient::stored_table(model.node(0).disk.contents, "").value().outputs(),
            model.node(0).agent->table().outputs());
  EXPECT_EQ(playing(0), Feeds{stereo(2, 1)});
}

TEST_F(EditCost, ARecallWakesARackWhoseEngineRestsOnlyAFewTimes) {
  ask(SaveScene{"encore", {}, std::vector{add(0, 0, 0), add(0, 2, 1), add(1, 2, 2)}});
  Model::Node& rack = model.node(0);
  rack.engine_rests = 6ms;
  model.run_for(1s);
  rack.alarms = 0;
  EXPECT_EQ(ask(RecallScene{"encore"}, 1s).outcome, Outcome::acknowledged);
  EXPECT_LE(rack.alarms, 7);
}

Plant plant_of_mono_routes(std::uint16_t outputs) {
  Plant plant = small_plant(1, outputs);
  Feeds& feeds = plant.devices[0].feeds = {};
  for (media::OutputId output = 0; output < outputs; ++output) feeds.push_back({{output, 1}, output % 7U});
  return plant;
}

class WideReceiver : public AtTheDesk {
 protected:
  WideReceiver() : AtTheDesk(plant_of_mono_routes(1024)) {}

  std::uint64_t statuses() { return model.node(0).agent->status().sequence; }
};

TEST_F(WideReceiver, TellsOfALongRunOfEditsInFewStatusesAndEndsUpToDate) {
  const std::uint64_t before = statuses();
  for (media::OutputId output = 0; output < 200; ++output)
    ask(Edit{.verb = Verb::delay, .receiver = rack(0), .output = output, .delay_samples = 48}, 5ms);
  EXPECT_LT(statuses() - before, 40);
  model.run_for(200ms);
  EXPECT_THAT(desk().devices().at(0).routes,
              testing::Each(testing::Field(&ListedRoute::standing, Standing::acknowledged)));
}

/// Allocations stand for work, since their number does not depend on the host.
std::uint64_t work_of_a_step(std::uint16_t outputs) {
  const Plant plant = plant_of_mono_routes(outputs);
  Table table;
  proto::Op version;
  set_show(version, 1, 1, plant, plant.devices[0], {});
  step(table, version);

  proto::Op op;
  op.set_request(1);
  *op.mutable_patch()->add_edits() =
      make_edit(proto::Edit::SWAP, make_route({3, 1}, name_source(op, plant.streams[7].source)));
  const std::uint64_t before = corvane::test::allocations();
  step(table, op);
  EXPECT_EQ(table.outputs()[3].stream(), op.patch().edits(0).route().stream());
  return corvane::test::allocations() - before;
}

TEST(EditCostOfATable, DoesNotGrowWithItsOutputs) { EXPECT_LT(work_of_a_step(1024), work_of_a_step(32) * 5 / 4); }

}  // namespace
}  // namespace corvane::control::test
