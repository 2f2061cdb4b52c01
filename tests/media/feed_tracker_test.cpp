// The arrivals of `ffmpeg -re`, as recorded from FLAC files, at every phase of the tracker's windows.
#include "media/feed_tracker.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "media/receiver_bench.hpp"

namespace corvane::media {
namespace {

struct Ffmpeg {
  int packets_in_block = 0;  ///< of 5 ms
  Duration between_packets{};
  Duration first_pause{};  ///< after its first block, while it reads ahead
};

class ALongBlockSender : public testing::TestWithParam<Ffmpeg> {};

TEST_P(ALongBlockSender, PlaysAtItsTruePitchFromItsFirstPauseToItsLastBlocks) {
  const auto [packets_in_block, between_packets, first_pause] = GetParam();
  const Duration block = packets_in_block * 5ms;
  const auto buffer = std::make_unique<FeedBuffer>(2, 3);
  for (int phase = 0; phase < 100; ++phase) {
    const auto tracker = std::make_unique<FeedTracker>(*buffer);
    tracker->set_range({10ms, 320ms}, kNoon);
    Random random(phase);
    ShowTime window = kNoon + FeedBuffer::kSegment;
    ShowTime arrived = kNoon;
    bool has_played = false;
    std::uint32_t timestamp = 0;
    for (Duration sent{}; sent < 12s; sent += block) {
      // It sends its last blocks one block sooner.
      const Duration due = sent == 0ns ? sent : sent + first_pause - (sent > 10s ? block : 0ns);
      arrived = std::max(arrived, kNoon + phase * 1ms + due + from_seconds(random.uniform(0, 0.01)));
      for (int packet = 0; packet < packets_in_block; ++packet, timestamp += 240, arrived += between_packets) {
        for (; window <= arrived; window += FeedBuffer::kSegment) {
          tracker->advance(window, true);
          ASSERT_TRUE(tracker->is_playing() || !has_played) << phase;
          has_played = tracker->is_playing();
          ASSERT_TRUE(!has_played || abs(tracker->status(window).drift) <= 500us) << phase;
        }
        tracker->hear(Leg::red, timestamp, 240, arrived, true);
      }
    }
    EXPECT_TRUE(has_played) << phase;
  }
}

INSTANTIATE_TEST_SUITE_P(Each, ALongBlockSender,
                         testing::Values(Ffmpeg{21, 10us, 1500ms}, Ffmpeg{21, 150us, 1500ms}, Ffmpeg{21, 150us},
                                         Ffmpeg{18, 50us, 1300ms}, Ffmpeg{37, 50us}, Ffmpeg{5, 400us}));

}  // namespace
}  // namespace corvane::media
