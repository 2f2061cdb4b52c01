// What a leader does for a rack whose build still patches a file's routes whole.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

class OlderRack : public AtTheDesk {
 protected:
  OlderRack() {
    model.node(0).agent->status().patches_by_output = false;
    model.run_for(2s);
  }
};

TEST_F(OlderRack, AWiderRouteNeedsConsentToReplaceTheCrewsUnderIt) {
  const auto with_width = [&](std::uint16_t width) {
    return ApplyShow{model.edited_file([&](Plant& plant) { plant.devices[0].feeds[0].outputs.count = width; })};
  };
  ask(with_width(1), 2s);
  ask(Edit{Verb::add, rack(0), 0, "mix-3", 1, 1});
  EXPECT_EQ(ask(with_width(2), 2s).outcome, Outcome::refused);
}

TEST_F(OlderRack, ItIsNotSentTheFieldThatItWouldRefuse) {
  const Blob restored = model.edited_file([](Plant& plant) {
    plant.devices[0].feeds.clear();
    plant.devices[0].file_patching = FilePatching::blank_table_only;
  });
  ask(ApplyShow{restored}, 2s);
  EXPECT_EQ(playing(0), Feeds{});
}

}  // namespace
}  // namespace corvane::control::test
