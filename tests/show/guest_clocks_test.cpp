// Which wall sockets a plant with keys takes its time from, and what an apply and an export make of that.
#include "show/guest_clocks.hpp"

#include <gmock/gmock.h>

#include "show/example.hpp"
#include "show/export.hpp"
#include "show/revise.hpp"

namespace corvane::show {
namespace {

constexpr char kOwnClock[] = "grandmaster = [{ name = 'gm', switch = 'core' }]\n";

Show hall(const std::string& more, const std::string& house = "", const std::string& election = "stock") {
  return parse_show("name = 'Hall'\nelection = '" + election + "'\nswitch = [{ name = 'core' }]\n" +
                        "device = [{ name = 'amp', kind = 'amplifier', switch = 'core' }]\n" +
                        "wall = [{ name = 'guest', switch = 'core' }, { name = 'house', switch = 'core'" + house +
                        " }]\n" + more,
                    "hall.toml")
      .value();
}

Show as_stored_earlier(Show show) {
  for (Node& each : show.nodes) each.guest_clock = {};
  return show;
}

bool refuses(const Show& show, std::string_view wall) { return refuses_clock_with_keys(show, node(show, wall)); }

TEST(GuestClocks, AreRefusedUnlessNothingElseCouldLead) {
  EXPECT_TRUE(refuses(hall(kOwnClock), "guest"));
  EXPECT_FALSE(refuses(hall(""), "house"));
  EXPECT_FALSE(refuses(hall("", ", refuse_clock = false"), "house"));
  EXPECT_TRUE(refuses(hall("", ", refuse_clock = false"), "guest"));
}

TEST(GuestClocks, OfAnEarlierStoreOutlastAnApplyOfItsFileAndAreStatedByItsExport) {
  const Show applied = revise(as_stored_earlier(hall(kOwnClock)), hall(kOwnClock), 1).value();
  EXPECT_FALSE(refuses(applied, "house"));
  EXPECT_FALSE(refuses(parse_show(to_toml_for_crew(applied), "export.toml").value(), "house"));
  const Show closed = revise(applied, hall(kOwnClock, ", refuse_clock = true"), 2).value();
  EXPECT_TRUE(refuses(closed, "house"));
  EXPECT_TRUE(refuses(revise(closed, hall(kOwnClock), 3).value(), "house"));
}

TEST(GuestClocks, ThatTheCrewWelcomedAreRefusedOnceTheFileNoLongerDoes) {
  const Show welcoming = hall(kOwnClock, ", refuse_clock = false");
  const Show exported = parse_show(to_toml_for_crew(welcoming), "export.toml").value();
  EXPECT_FALSE(refuses(exported, "house"));
  EXPECT_TRUE(refuses(exported, "guest"));
  EXPECT_TRUE(refuses(revise(welcoming, hall(kOwnClock), 1).value(), "house"));
}

}  // namespace
}  // namespace corvane::show
