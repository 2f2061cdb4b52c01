// Which routes a recorded fault excuses, where all traffic between machines passes the hubs.
#include "checker/field/allowances.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "worlds/scratch.hpp"

namespace corvane::checker::field {
namespace {

constexpr TrueTime kBegan{1'800'000'000'000'000'000};
constexpr std::string_view kMachines = "abcde";

/// a is red's hub, and b is blue's. Each machine has one node, which sends the stream of its number.
bool is_excused(char from, char to, const std::string& events, bool has_hubs = true, bool red_hub_has_run = true) {
  const evidence::Scratch folder;
  FaultRecord record{folder.path() / "faults.toml"};
  std::ofstream(record.file) << "event = [" << events << "]\n";
  std::vector<Account> accounts(kMachines.size());
  for (show::MachineId machine = 0; machine < accounts.size(); ++machine) {
    const std::string name(1, kMachines[machine]);
    record.machines.push_back(name);
    record.homes[name] = machine;
    if (has_hubs && machine != 0) record.hubs.red[machine] = 0;
    if (has_hubs && machine != 1) record.hubs.blue[machine] = 1;
    accounts[machine].header.node.name = name;
    accounts[machine].captured[machine] = {};
    if (name == "a" && red_hub_has_run) accounts[machine].lives.emplace_back().booted = kBegan - 1h;
  }
  RouteAccount route{.stream = static_cast<StreamId>(kMachines.find(from)),
                     .cadence = media::Cadence(media::AudioFormat{})};
  const auto packet_at = [&](Duration time) {
    return route.cadence.first_from(media::sample_at(ShowTime{kBegan.ns} + time));
  };
  route.running += Span{packet_at(0s), packet_at(60s)};
  return !Allowances::load(record, accounts, kBegan).value().excused(accounts[kMachines.find(to)], route).empty();
}

std::string fault(const std::string& kind, const std::string& machines, const std::string& at = "20s") {
  return "{ at = '" + at + "', for = '4s', do = '" + kind + "', machine = [" + machines + "] },";
}

TEST(ARecordedFault, ExcusesARouteOnlyWhileBothItsWaysThroughTheHubsAreCut) {
  EXPECT_TRUE(is_excused('c', 'd', fault("partition", "'d'")));
  EXPECT_TRUE(is_excused('c', 'd', fault("partition", "'c', 'd'")));
  EXPECT_TRUE(is_excused('c', 'd', fault("partition", "'a', 'b'")));
  EXPECT_TRUE(is_excused('c', 'd', fault("pause", "'a', 'b'")));
  EXPECT_TRUE(is_excused('c', 'd', fault("pause", "'b'") + "{ at = '5s', do = 'power-off', machine = 'a' }"));

  EXPECT_FALSE(is_excused('c', 'c', fault("partition", "'c', 'd'")));
  EXPECT_FALSE(is_excused('c', 'd', fault("partition", "'a', 'c', 'd'")));
  EXPECT_FALSE(is_excused('c', 'd', fault("partition", "'e'")));
  EXPECT_FALSE(is_excused('c', 'd', fault("pause", "'a'")));
  EXPECT_FALSE(is_excused('c', 'd', fault("pause", "'a'") + fault("pause", "'b'", "40s")));
  EXPECT_FALSE(is_excused('c', 'd', fault("partition", "'c', 'd'"), false));
}

TEST(ARecordedFault, OfAHubThatLeavesNoEvidenceDoesNotLastForEver) {
  EXPECT_FALSE(
      is_excused('c', 'd', fault("pause", "'b'") + "{ at = '5s', do = 'power-off', machine = 'a' }", true, false));
}

}  // namespace
}  // namespace corvane::checker::field
