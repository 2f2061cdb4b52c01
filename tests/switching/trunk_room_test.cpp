// A live change is held to the price by which `deploy` counts a machine's trunks.
#include <gmock/gmock.h>

#include "assembly/routing_settings.hpp"
#include "control/table/admission.hpp"
#include "deploy/tree.hpp"
#include "deploy/trunk_loads.hpp"
#include "show/load.hpp"
#include "show/traffic.hpp"
#include "show/tree.hpp"

namespace corvane::deploy {
namespace {

show::Show show_with_routes(int routes, int packet_samples) {
  std::string text = fmt::format(R"(name = "Gig"
    latency = "100ms"
    grandmaster = [{{ name = "gm" }}]
    controller = [{{ name = "control" }}]
    device = [{{ name = "box", kind = "stage-box" }}, {{ name = "amp-{{1..2}}", kind = "amplifier", outputs = 80 }}]
    stream = [{{ name = "s", count = 40, from = "box", packet_samples = {} }}]
)",
                                 packet_samples);
  for (int n = 1; n <= routes; ++n) text += fmt::format("[[route]]\nstream = \"s-{}\"\nto = \"amp-1\"\n", n);
  return show::parse_show(text).value();
}

TEST(TrunkRoom, AdmitsExactlyTheRoutesThatDeployWouldAndCountsAStreamOnce) {
  const show::Machines machines =
      show::parse_machines(
          R"(machine = [{ name = "hub-{1..2}", cores = 2 }, { name = "far", cores = 2, bandwidth = "60M" }])")
          .value();
  for (const int packet_samples : {6, 12, 48}) {
    const show::Show bare = show_with_routes(0, packet_samples);
    const auto node = [&](const char* name) { return show::find_node(bare, name).value(); };
    const Placement placement{{node("box"), node("gm")}, {node("control")}, {node("amp-1"), node("amp-2")}};
    control::MachineMap map{{}, machines.mtu, bare.latency};
    for (show::MachineId each = 0; each < placement.size(); ++each) {
      map.machines.push_back({machines.list[each].name,
                              static_cast<double>(machines.list[each].bits_per_second),
                              {parent_of(machines, each, Leg::red), parent_of(machines, each, Leg::blue)}});
      for (const NodeId id : placement[each]) map.homes[bare.nodes[id].uid] = each;
    }
    const control::Plant plant = assembly::compile(bare).plant;
    plant.machines = std::make_shared<control::MachineMap>(map);
    control::Admission admission(plant);
    const Uid amp = bare.nodes[node("amp-1")].uid;

    control::Streams taken;
    for (int routes = 1;; ++routes) {
      control::Streams more = taken;
      more.insert(control::stream_key(bare.streams.at(routes - 1).media));
      const Result<> live = admission.admit({{amp, more}});
      const double bits = TrunkLoads(show_with_routes(routes, packet_samples), machines, placement).of(2).bits_in;
      ASSERT_EQ(live.has_value(), bits <= show::kMostLinkShare * 60e6) << routes;
      if (live) {
        admission.claim(amp, taken = more);
        continue;
      }
      EXPECT_THAT(live.error().message, testing::HasSubstr("the trunks of far"));
      EXPECT_TRUE(admission.admit({{bare.nodes[node("amp-2")].uid, taken}}));
      admission.claim(amp, {});
      EXPECT_TRUE(admission.admit({{amp, {control::stream_key(bare.streams.at(routes - 1).media)}}}));
      break;
    }
  }
}

}  // namespace
}  // namespace corvane::deploy
