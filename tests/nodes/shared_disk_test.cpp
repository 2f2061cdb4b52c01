// What the parts of a node are told when its disk is slow, or stops answering.
#include "nodes/shared_disk.hpp"

#include <gtest/gtest.h>

namespace corvane::nodes {
namespace {

class SlowDisk final : public platform::Disk {
 public:
  void commit(Transaction transaction, LocalTime now) override {
    EXPECT_FALSE(began_) << "one at a time";
    began_ = now;
    writing_ = std::move(transaction);
  }
  std::optional<platform::DiskEvent> poll(LocalTime now) override {
    if (!std::exchange(is_open_, true)) return platform::DiskOpened{};
    if (!began_ || now - *began_ < takes) return std::nullopt;
    began_.reset();
    corvane::apply(writing_, contents);
    return platform::DiskCommitted{};
  }
  LocalTime next_poll(LocalTime /*now*/) const override { return LocalTime::never(); }

  Duration takes = 1h;
  Contents contents;

 private:
  bool is_open_ = false;
  std::optional<LocalTime> began_;
  Transaction writing_;
};

class ADisk : public testing::Test {
 protected:
  ADisk() {
    shared.poll(now);
    for (SharedDisk::Part* part : {&shared.routes, &shared.settings}) {
      part->mount(part == &shared.routes ? "r/" : "s/");
      part->poll(now);
    }
  }

  /// Whether it is committed. The disk is polled only when it asks to be.
  bool saves(SharedDisk::Part& part, std::uint8_t value) {
    part.commit({{"key", Blob{value}}}, now);
    while (shared.next_poll(now) < LocalTime{} + 100s) {
      shared.poll(now = shared.next_poll(now));
      if (const auto event = part.poll(now)) return std::holds_alternative<platform::DiskCommitted>(*event);
    }
    ADD_FAILURE() << "no answer";
    return false;
  }

  SlowDisk disk;
  SharedDisk shared{disk};
  LocalTime now{};
};

TEST_F(ADisk, ThatHangsFailsEveryCommitUntilItAnswersAgain) {
  EXPECT_FALSE(saves(shared.routes, 1));
  EXPECT_EQ(now, LocalTime{} + 5s);
  EXPECT_EQ(shared.take_trouble(), "its disk has stopped answering");
  EXPECT_FALSE(saves(shared.settings, 2));
  EXPECT_FALSE(saves(shared.routes, 3));

  disk.takes = 1ms;
  EXPECT_TRUE(saves(shared.routes, 4));
  EXPECT_EQ(disk.contents, (Contents{{"r/key", Blob{4}}})) << "the late answer is not taken for this one's";
  EXPECT_EQ(shared.take_trouble(), "");
}

TEST_F(ADisk, ThatIsOnlySlowSavesInTheEnd) {
  disk.takes = 12s;
  int tries = 0;
  while (tries < 20 && !saves(shared.routes, 1)) ++tries;
  EXPECT_LT(tries, 20);
  EXPECT_TRUE(saves(shared.routes, 2));
}

TEST_F(ADisk, IsNotBlamedForAStallOfItsNode) {
  shared.routes.commit({{"key", Blob{1}}}, now);
  shared.poll(now + 60s);
  EXPECT_FALSE(shared.routes.poll(now + 60s));
}

}  // namespace
}  // namespace corvane::nodes
