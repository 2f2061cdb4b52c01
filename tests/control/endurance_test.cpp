#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

std::size_t bytes_in(const Contents& contents) {
  std::size_t bytes = 0;
  for (const auto& [key, value] : contents) bytes += key.size() + value.size();
  return bytes;
}

class Endurance : public AtTheDesk {
 protected:
  Endurance() { model.store().keeps_past = model.node(0).disk.keeps_past = model.node(1).disk.keeps_past = false; }

  /// Returns how much the store and one rack then hold.
  std::size_t after_edits(int edits) {
    for (int n = 0; n < edits; ++n) {
      desk().submit(request(swap(n % 2, 0, n % 7 + 1)));
      if (n % 200 != 199) continue;
      model.run_for(1s);
      model.wiretap.clear();
    }
    return bytes_in(model.store().contents) + bytes_in(model.node(0).disk.contents);
  }
};

TEST_F(Endurance, StoredStateLevelsOffAndKeepsWhatIsAcknowledgedOrStillPending) {
  ASSERT_EQ(ask(add(0, 4, 3)).outcome, Outcome::acknowledged);
  model.node(2).power_off();
  const Reply waiting = ask(swap(2, 0, 5));

  const std::size_t full = after_edits(11'000);
  EXPECT_LT(after_edits(4'000), full + full / 50);
  EXPECT_LE(desk().log(0, 20'000).size(), 10'001u);

  model.controller().reboot();
  model.node(0).reboot();
  model.node(2).power_on();
  EXPECT_EQ(outcome_after(3s, waiting), Outcome::acknowledged);
  EXPECT_THAT(playing(0), testing::Contains(stereo(4, 3)));
}

}  // namespace
}  // namespace corvane::control::test
