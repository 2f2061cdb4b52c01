#include "worlds/conductor.hpp"

#include <gmock/gmock.h>

#include "base/overloaded.hpp"
#include "evidence/clock_number.hpp"
#include "scenario/load.hpp"
#include "show/tree.hpp"

namespace corvane::worlds {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::UnorderedElementsAre;

/// Writes down what the conductor does as lines such as "amp: carrier 0 down".
class ConductorTest : public testing::Test, private Plant, private evidence::Sink {
 protected:
  ConductorTest() { after(1s); }

  std::vector<std::string> after(Duration span) {
    const TrueTime end = now_ + span;
    for (TrueTime next; (next = conductor_.advance(now_)) <= end;) now_ = next;
    now_ = end;
    return std::exchange(deeds_, {});
  }

  std::vector<std::string> inject(const std::vector<std::string>& words) {
    conductor_.inject(show::parse_event(words, show_).value(), now_);
    return after(0s);
  }

  void follow(const char* node, const char* leader) {
    conductor_.observe(*find_node(show_, node), {.grandmaster = evidence::clock_number(*find_node(show_, leader))});
  }

  show::Show show_ = show::parse_show(R"(
    name = "Bench"
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm-{1..2}", switch = "core" }]
    device = [{ name = "amp", kind = "amplifier", switch = "core" }]
  )")
                         .value();
  std::vector<physics::PowerUp> power_ups_;
  std::vector<evidence::Record> records_;

 private:
  void note(NodeId node, std::string_view deed) {
    deeds_.push_back(fmt::format("{}: {}", show_.nodes[node].name, deed));
  }
  void power_on(NodeId node, const physics::PowerUp& power_up) override {
    power_ups_.push_back(power_up);
    note(node, "on");
  }
  void power_off(NodeId node) override { note(node, "off"); }
  void set_frozen(NodeId node, bool frozen) override { note(node, frozen ? "frozen" : "thawed"); }
  void order(NodeId node, const physics::Order& order) override {
    std::visit(Overloaded{
                   [&](const physics::SetCarrier& carrier) { note(node, carrier.up ? "carrier" : "no carrier"); },
                   [&](const physics::BeginLinkFault& fault) {
                     note(node, fmt::format("fault since {} s", (fault.since - TrueTime{}) / 1s));
                   },
                   [&](const physics::BeginHeat&) { note(node, "heat"); },
                   [&](const physics::EndFault&) { note(node, "end"); },
                   [&](const physics::BeginBadStamps&) { note(node, "bad stamps"); },
                   [&](const physics::BeginReferenceFault&) { note(node, "reference"); },
                   [&](const platform::Press&) { note(node, "press"); },
                   [&](const physics::EditKeys&) { note(node, "keys"); },
               },
               order);
  }
  void write(const evidence::Record& record) override { records_.push_back(record); }

  std::vector<std::string> deeds_;
  show::Scenario scenario_;
  Conductor conductor_{show_, scenario_, 1, *this, *this};
  TrueTime now_;
};

TEST_F(ConductorTest, PowersEachNodeUpAtItsOwnInstantWithItsOwnWrongCalendar) {
  ASSERT_EQ(power_ups_.size(), show_.nodes.size());
  for (std::size_t i = 1; i < power_ups_.size(); ++i) {
    EXPECT_GT(power_ups_[i].at, power_ups_[i - 1].at);
    EXPECT_GT(abs(power_ups_[i].calendar_error - power_ups_[i - 1].calendar_error), 1us);
  }
}

TEST_F(ConductorTest, ANodeWithoutPowerTakesItsNeighboursCarrierAway) {
  EXPECT_THAT(inject({"power-off", "node=amp", "for=1s"}),
              ElementsAre("amp: off", "core-red: no carrier", "core-blue: no carrier"));
  EXPECT_THAT(after(1s), Contains("core-blue: carrier"));
  EXPECT_EQ(power_ups_.back().life, 1);
}

TEST_F(ConductorTest, AFaultInOneDirectionGoesOnlyToTheEndThatSends) {
  EXPECT_THAT(inject({"cut", "link=amp.red", "direction=down", "for=1s"}), ElementsAre("core-red: fault since 1 s"));
  EXPECT_THAT(after(1s), ElementsAre("core-red: end"));
}

TEST_F(ConductorTest, ARebootedNodeGetsTheFaultsThatAreStillOnItAndNoOthers) {
  inject({"cut", "link=amp.red", "direction=up"});
  inject({"heat", "node=amp", "ppm=1", "ramp=1s", "for=1s"});
  inject({"power-off", "node=amp", "for=3s"});
  const std::vector<std::string> deeds = after(3s);
  EXPECT_THAT(deeds, Contains("amp: fault since 1 s"));
  EXPECT_THAT(deeds, Not(Contains("amp: heat")));
}

TEST_F(ConductorTest, CarrierReturnsOnlyWhenTheLastOfOverlappingFaultsEnds) {
  inject({"cut", "link=amp.red", "carrier_down=true", "for=1s"});
  inject({"cut", "link=amp.red", "carrier_down=true", "for=2s"});
  EXPECT_THAT(after(1500ms), Not(Contains("amp: carrier")));
  EXPECT_THAT(after(1s), Contains("amp: carrier"));
}

TEST_F(ConductorTest, AFlapThatEndsWhileDownGivesTheCarrierBack) {
  inject({"flap", "link=amp.red", "down=2s", "up=1s", "carrier_down=true", "for=4s"});
  EXPECT_THAT(after(2s), UnorderedElementsAre("amp: carrier", "core-red: carrier"));
  EXPECT_THAT(after(1s), UnorderedElementsAre("amp: no carrier", "core-red: no carrier"));
  EXPECT_THAT(after(1s), Contains("amp: carrier"));
  EXPECT_THAT(after(10s), IsEmpty());
}

TEST_F(ConductorTest, APowerOffEndsAFreeze) {
  EXPECT_THAT(inject({"freeze", "node=amp", "for=5s"}), ElementsAre("amp: frozen"));
  inject({"power-off", "node=amp", "for=1s"});
  EXPECT_TRUE(std::holds_alternative<evidence::FaultEnded>(records_.back().fact));
  EXPECT_THAT(after(10s), Not(Contains("amp: thawed")));
}

TEST_F(ConductorTest, TheGrandmasterIsWhoeverLeadsTheMostAtTheTimeAndTheSameOneComesBack) {
  EXPECT_THAT(inject({"freeze", "role=grandmaster", "for=1s"}), IsEmpty());
  follow("gm-1", "gm-1");
  follow("gm-2", "gm-2");
  follow("amp", "gm-2");
  EXPECT_THAT(inject({"power-off", "role=grandmaster", "for=1s"}), Contains("gm-2: off"));
  follow("amp", "gm-1");
  EXPECT_THAT(after(1s), Contains("gm-2: on"));
}

}  // namespace
}  // namespace corvane::worlds
