// How many changes a receiver holds for later.
#include "control/one_table.hpp"

namespace corvane::control {
namespace {

class ADeskOfManyOutputs : public OneTable {
 protected:
  static constexpr media::OutputId kOutputs = 448;
  static constexpr std::int64_t kLater = 1'000'000'000;

  ADeskOfManyOutputs() {
    device.outputs = kOutputs;
    take_show();
  }

  bool takes(const proto::Op& op) { return run(op).result() != proto::Receipt::REFUSED; }
};

TEST_F(ADeskOfManyOutputs, HoldsTwoArmedChangesForEachAndThenRefusesMoreButNoRecall) {
  for (int each = 0; each < 2 * kOutputs; ++each)
    ASSERT_TRUE(takes(armed(add({static_cast<media::OutputId>(each / 2), 1}, 0), kLater))) << each;
  EXPECT_FALSE(takes(armed(add({0, 1}, 0), kLater)));
  proto::Op together = add({0, 1}, 1);
  together.set_at(kLater / 2);
  EXPECT_TRUE(takes(together));
}

}  // namespace
}  // namespace corvane::control
