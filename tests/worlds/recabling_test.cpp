// A controller must be able to work out every node's settings, and its alarms, however the switches have been edited.
#include <gtest/gtest.h>

#include <algorithm>

#include "alarms/breaks.hpp"
#include "assembly/routing_settings.hpp"
#include "base/random.hpp"
#include "scenario/load.hpp"
#include "show/document.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"
#include "timing/settings.hpp"

namespace corvane::worlds {
namespace {

/// Some of five pairs of switches, of any kind and in any tree, with the hosts anywhere on it.
show::Show random_show(Random& random) {
  std::vector<char> switches{'a', 'b', 'c', 'd', 'e'};
  for (std::size_t each = 1; each < switches.size(); ++each)
    std::swap(switches[each], switches[random.below(each + 1)]);
  switches.resize(1 + random.below(switches.size()));
  std::string text = "name = 'Gig'\n";
  for (std::size_t each = 0; each < switches.size(); ++each) {
    text += fmt::format("[[switch]]\nname = '{}'\nptp = '{}'\n", switches[each],
                        std::array{"boundary", "transparent", "transparent", "unaware"}[random.below(4)]);
    if (each > 0) text += fmt::format("uplink = '{}'\n", switches[random.below(each)]);
  }
  const auto host = [&](std::string_view block) {
    text += fmt::format("{}\nswitch = '{}'\n", block, switches[random.below(switches.size())]);
  };
  host("[[grandmaster]]\nname = 'gm'");
  host(fmt::format("[[controller]]\nname = 'control-{}'", random.below(2)));
  host(fmt::format("[[device]]\nname = 'amp-{}'\nkind = 'amplifier'", random.below(2)));
  return show::parse_show(text).value();
}

void use_as_a_controller_does(const show::Show& show) {
  const control::CompiledShow compiled = assembly::compile(show);
  const alarms::Survey nothing_heard;
  const alarms::Hearsay hearsay(nothing_heard, show.nodes.size());
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const show::Role role = show.nodes[node].role;
    if (role == show::Role::network_switch) continue;
    if (role == show::Role::controller) {
      alarms::find_breaks(show, node, hearsay, {});
      EXPECT_FALSE(show::path_between(show, node, *show::find_node(show, "gm"), Leg::red).empty());
      continue;
    }
    std::vector<timing::Cabling> cabling = compiled.settings_of(node).timing.ports.front().cabling;
    std::ranges::sort(cabling, {}, &timing::Cabling::to);
    EXPECT_EQ(std::ranges::adjacent_find(cabling, {}, &timing::Cabling::to), cabling.end()) << "two ways to one clock";
  }
}

TEST(Recabling, LeavesAShowThatOpensAgainAndGivesEveryNodeItsSettings) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    show::Show show = random_show(random);
    for (int apply = 0; apply < 5; ++apply) {
      const Result<show::Show> next = show::revise(show, random_show(random));
      ASSERT_TRUE(next) << next.error().message;
      const Result<show::Show> stored = show::from_document(show::to_document(*next));
      ASSERT_TRUE(stored) << stored.error().message;
      use_as_a_controller_does(show = *stored);
    }
  }
}

}  // namespace
}  // namespace corvane::worlds
