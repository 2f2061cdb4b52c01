// The order in which a device's threads begin.
#include <gtest/gtest.h>

#include <semaphore>

#include "native/native_node.hpp"
#include "native/own_show.hpp"
#include "show/load.hpp"

namespace corvane::native {
namespace {

/// A host that keeps the first lane waiting for its place, until control has begun or plainly will not.
class SlowToPlaceTheLane final : public Probe, private evidence::Sink {
 public:
  explicit SlowToPlaceTheLane(OwnShow own) : own_(std::move(own)) {}

  void place_thread(std::size_t thread) override {
    if (thread == 0) control_began_.release();
    if (thread == 1) was_overtaken = control_began_.try_acquire_for(200ms);
  }

  std::optional<bool> was_overtaken;

 private:
  void write(const evidence::Record& /*record*/) override {}
  evidence::Sink& records(std::size_t /*thread*/) override { return *this; }
  std::pair<evidence::PacketRuns*, const MessageRing*> runs(std::size_t /*thread*/) override { return {}; }
  const OwnShow& hardware() const override { return own_; }
  bool wants_samples() const override { return false; }
  control::ControllerApi& watch(control::ControllerApi& desk, evidence::Sink& /*records*/) override { return desk; }
  void before_turn(platform::Panel& /*panel*/) override {}

  OwnShow own_;
  std::binary_semaphore control_began_{0};
};

TEST(ADeviceThatStarts, TakesNoTimeAndNoRoutesUntilItsFirstLaneCanKeepThemUp) {
  const show::Show file = show::load_show(CORVANE_SOURCE_DIR "/shows/club.toml").value();
  const assembly::Boot boot{.name = "box-drums", .file = &file};
  SlowToPlaceTheLane probe(own_show(boot, {}));
  Options options{.interfaces = {testing::TempDir() + "no-switch/box.red", testing::TempDir() + "no-switch/box.blue"}};
  options.probe = &probe;
  ASSERT_TRUE(run_node(boot, options, [] { return true; }));
  EXPECT_EQ(probe.was_overtaken, false);
}

}  // namespace
}  // namespace corvane::native
