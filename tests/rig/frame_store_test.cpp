#include "rig/frame_store.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include "os/shared_memory.hpp"
#include "rig/arrivals.hpp"
#include "rig/ring.hpp"

namespace corvane::rig {
namespace {

using fabric::FrameRef;

class DepotTest : public testing::Test {
 protected:
  static constexpr Duration kKeep = 600ms;
  static constexpr Bays kBays{1, 2};

  static Buffer frame_of(std::uint32_t number) { return Buffer(1200, static_cast<std::uint8_t>(number)); }

  std::optional<Buffer> redeem(FrameRef ref, std::uint32_t number) const {
    Buffer frame = frame_of(number);
    std::fill(frame.begin() + fabric::kOutlineBytes, frame.end(), ~number);
    return last.redeem(ref, frame) ? std::optional(frame) : std::nullopt;
  }

  std::vector<FrameRef> fill(FrameStore& depot, TrueTime now) {
    std::vector<FrameRef> frame_refs;
    while (const FrameRef ref = depot.leave(frame_of(frame_refs.size()), now)) frame_refs.push_back(ref);
    return frame_refs;
  }

  SharedMemory memory = SharedMemory::create(FrameStore::footprint(4)).value();
  FrameStore first{memory.bytes(), kBays, kKeep};
  FrameStore last{memory.bytes(), {}, kKeep};
};

TEST_F(DepotTest, WhenFullItRefusesRatherThanSpoilWhatMustBeKept) {
  const std::vector<FrameRef> frame_refs = fill(first, TrueTime{});
  EXPECT_GT(frame_refs.size(), 400);
  EXPECT_FALSE(first.leave(frame_of(0), TrueTime{} + kKeep - 1ns));
  for (std::uint32_t n = 0; n < frame_refs.size(); ++n) ASSERT_EQ(redeem(frame_refs[n], n), frame_of(n));
}

TEST_F(DepotTest, AFrameRefWhosePlaceHasBeenUsedAgainIsRefused) {
  const std::vector<FrameRef> old = fill(first, TrueTime{});
  EXPECT_EQ(fill(first, TrueTime{} + kKeep).size(), old.size());
  for (std::uint32_t n = 0; n < old.size(); ++n) ASSERT_FALSE(redeem(old[n], n));
}

TEST_F(DepotTest, ASwitchThatRestartsKeepsWhatItLeftInItsLastLife) {
  const FrameRef before = first.leave(frame_of(7), TrueTime{});
  FrameStore restarted(memory.bytes(), kBays, kKeep);
  EXPECT_FALSE(fill(restarted, TrueTime{} + 1ms).empty());
  EXPECT_EQ(redeem(before, 7), frame_of(7));
}

TEST_F(DepotTest, ASwitchWithNoBaysLeavesNothing) { EXPECT_FALSE(last.leave(frame_of(0), TrueTime{})); }

// The race is the subject, so the writer is another process, as it is in a plant.
TEST_F(DepotTest, AReaderThatIsBeingOvertakenGetsTheRightFrameOrNone) {
  const SharedMemory trunk = SharedMemory::create(Ring::footprint(256)).value();
  const pid_t writer = fork();
  if (writer == 0) {
    FrameStore hasty(memory.bytes(), {0, 1}, 0ns);
    for (std::uint32_t n = 0; n < 1'000'000; ++n) {
      const FrameRef ref = hasty.leave(frame_of(n), TrueTime{});
      if (ref.place == 0) Ring(trunk.bytes()).write(bytes_of(ref), bytes_of(n));
    }
    _exit(0);
  }
  std::uint32_t wrong = 0;
  for (bool over = false; !over;) {
    over = waitpid(writer, nullptr, WNOHANG) != 0;
    Ring(trunk.bytes()).read([&](Bytes message) {
      const auto ref = take_value<FrameRef>(message);
      const auto n = take_value<std::uint32_t>(message);
      for (int again = 0; again < 1000; ++again) {
        const std::optional<Buffer> frame = redeem(ref, n);
        if (!frame) break;
        wrong += *frame != frame_of(n);
      }
    });
  }
  EXPECT_EQ(wrong, 0);
}

}  // namespace
}  // namespace corvane::rig
