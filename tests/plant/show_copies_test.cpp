// How the copies of a show reach the boxes of a large plant.
#include <set>

#include "patch_files/running_plant.hpp"

namespace corvane::patch_files::test {
namespace {

// Thousands of empty directives, and the reports that answered them, once held the copies up for good.
TEST(ABlankBox, IsSentNothingAndSaysLittleWhileOthersAreGivenTheCopies) {
  RunningPlant plant(parsed(R"(
    name = "Tour"
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "control", switch = "core" }]
    device = [{ name = "box-{1..40}", kind = "stage-box", switch = "core", outputs = 2 }])"));
  using Model = control::test::Model;
  Model& model = plant.model;
  const NodeId controller = model.controller().id;
  model.real().boxes_have_files = false;
  for (NodeId id = 0; id <= controller; ++id) {
    model.node(id).power_off();
    model.node(id).disk.contents.clear();
    model.node(id).power_on();
  }
  model.is_lost = [&](const Model::Datagram& it) { return it.from == controller && it.bytes.size() > 400; };
  model.run_for(2s);
  model.wiretap.clear();
  model.run_for(2s);
  std::set<NodeId> directed;
  for (const Model::Datagram& it : model.wiretap) {
    if (it.from == controller &&
        control::ControlTransport::recipient_of(it.bytes) == model.node(it.to).box.value().address())
      directed.insert(it.to);
  }
  NodeId idle = 0;
  while (directed.contains(idle)) ++idle;
  const auto is_report = [&](const Model::Datagram& it) {
    return it.leg == Leg::red &&
           control::ControlTransport::sender_of(it.bytes) == model.node(idle).box.value().address();
  };
  EXPECT_LE(std::ranges::count_if(model.wiretap, is_report), 3);
  EXPECT_GE(directed.size(), 16);
  EXPECT_LE(directed.size(), 24);

  model.is_lost = nullptr;
  model.run_for(2s);
  for (NodeId id = 0; id < controller; ++id) EXPECT_TRUE(model.node(id).box.value().is_answered()) << id;
}

// A swamped controller hears each answer a second late.
TEST(ALargeShow, TakesAnEditInAFewRoundTripsWhateverItsSize) {
  Random random(1);
  std::string labels;
  for (int output = 0; output < 1000; ++output) {
    labels += output == 0 ? "\"" : ", \"";
    for (int word = 0; word < 14; ++word) labels += fmt::format("{:016x}", random.next());
    labels += '"';
  }
  const auto file_with = [&](std::string_view latency) {
    return parsed(fmt::format(R"(
      name = "Tour"
      latency = "{}"
      switch = [{{ name = "core" }}]
      grandmaster = [{{ name = "gm", switch = "core" }}]
      controller = [{{ name = "control", switch = "core" }}]
      device = [{{ name = ["a", "b", "c"], kind = "stage-box", switch = "core", keeper = true, outputs = 2 }},
                {{ name = "desk", kind = "console", switch = "core", outputs = 1000, labels = [{}] }}])",
                              latency, labels));
  };
  RunningPlant plant(file_with("10ms"));
  const bool is_quick_at_first = testing::Value(plant.apply(file_with("12ms")), IsAcknowledged());
  CORVANE_ASSERT(is_quick_at_first);
  plant.model.jitter = 1s;
  EXPECT_THAT(plant.apply(file_with("14ms")), IsAcknowledged()) << "in 10 s";
}

}  // namespace
}  // namespace corvane::patch_files::test
