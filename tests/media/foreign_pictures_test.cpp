// Other makers' cameras, in every format but the one that their SDP says, and in that one.
#include <set>

#include "base/random.hpp"
#include "media/foreign_bench.hpp"
#include "media/raster.hpp"

namespace corvane::media {
namespace {

struct Camera {
  int width = 1280;
  int height = 4;
  int bits = 10;
  double rate = 25;
  Duration jitter{};  ///< of its timestamps
  int loss_percent = 0;
};

constexpr VideoFormat kSaid{.width = 1280, .height = 4, .rate_numerator = 25};

/// Each byte of a picture is its number. The packets are filled to the brim, as GStreamer's are.
class Cameras : public Foreign {
 protected:
  void patch(std::optional<std::uint32_t> offset = kOffset) {
    play({96, 10, offset}, kSaid);
    bench.receiver.set_latency(200ms, {}, 2);
  }

  void send_for(Duration span, const Camera& camera) {
    for (const ShowTime end = next_ + span; next_ < end; next_ += from_seconds(1 / camera.rate)) {
      const Duration stamp = next_ - kNoon + camera.jitter * static_cast<int>(random_.next() % 100) / 100;
      send_picture(camera, static_cast<std::uint32_t>(kNoon.ns / 100'000 * 9 + stamp.count() * 9 / 100'000 + kOffset));
    }
  }

  void send_picture(const Camera& camera, std::uint32_t timestamp) {
    const int in_row = camera.width / 2;
    const int group_bytes = camera.bits / 2;
    ++number_;
    for (int group = 0; group < in_row * camera.height;) {
      wire::RowSegments segments;
      for (int room = 1380 / group_bytes; room > 0 && segments.count < 3 && group < in_row * camera.height;) {
        const int groups = std::min(room, in_row - group % in_row);
        segments.list.at(segments.count++) = {static_cast<std::uint16_t>(groups * group_bytes),
                                              static_cast<std::uint16_t>(group / in_row),
                                              static_cast<std::uint16_t>(group % in_row * 2)};
        room -= groups;
        group += groups;
      }
      std::vector<std::uint8_t> bytes(wire::kRtpHeaderSize + segments.header_bytes() + segments.pixel_bytes());
      const MutableBytes payload =
          wire::write_rtp({.payload_type = 96, .sequence = ++sequence_, .timestamp = timestamp}, bytes);
      std::ranges::fill(wire::write_raw_video(0, segments, payload), number_);
      for (const Leg leg : kLegs) {
        if (static_cast<int>(random_.next() % 100) >= camera.loss_percent)
          bench.deliver(next_ + camera.jitter + 1ms, leg, stream, bytes);
      }
    }
  }

  /// The numbers that each frame holds.
  std::map<SampleTime, std::set<std::uint8_t>> shown() {
    bench.run_until(next_ + 300ms);
    std::map<SampleTime, std::set<std::uint8_t>> frames;
    for (const auto& block : bench.handed) frames[block.stamp].insert(block.content.begin(), block.content.end());
    return frames;
  }

  std::int64_t whole_pictures() const { return std::ssize(bench.handed) / Raster(kSaid).packets(); }

  ShowTime next_ = kNoon;
  std::uint8_t number_ = 0;
  std::uint16_t sequence_ = 65'500;
  Random random_{5};
};

class WrongCameras : public Cameras, public testing::WithParamInterface<Camera> {};

TEST_P(WrongCameras, AreNeverShownAndTheGapSaysWhy) {
  patch();
  send_for(2s, GetParam());
  EXPECT_THAT(shown(), testing::IsEmpty());
  EXPECT_GT(std::ranges::count(bench.gaps, GapCause::wrong_stream, &Gap::cause), 0);
}

TEST_P(WrongCameras, AreNeverShownByAClockOfTheirOwnOverLossyNetworks) {
  patch(std::nullopt);
  Camera camera = GetParam();
  camera.loss_percent = 10;
  send_for(2s, camera);
  EXPECT_THAT(shown(), testing::IsEmpty());
}

TEST_P(WrongCameras, ThatWereRightStopAndAreShownOnceTheyAreRightAgain) {
  patch();
  send_for(400ms, {});
  send_for(4s, GetParam());
  const SampleTime mended = sample_at(next_);
  send_for(5s, {});
  const auto frames = shown();
  EXPECT_EQ(frames.lower_bound(mended - samples_in(1s)), frames.lower_bound(mended - samples_in(40ms)));
  EXPECT_GE(std::distance(frames.lower_bound(mended), frames.end()), 20);
  for (const auto& [stamp, numbers] : frames) EXPECT_EQ(numbers.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Each, WrongCameras,
                         testing::Values(Camera{.bits = 8}, Camera{.width = 1600, .bits = 8}, Camera{.width = 1920},
                                         Camera{.width = 1276}, Camera{.width = 640}, Camera{.height = 3},
                                         Camera{.height = 8}, Camera{.rate = 50}, Camera{.rate = 30}));

TEST_F(Cameras, InTheRightFormatLoseOnlyTheirFirstPicture) {
  patch();
  send_for(2s, {});
  EXPECT_EQ(shown().size(), 49);
  EXPECT_EQ(whole_pictures(), 49);
}

TEST_F(Cameras, ThatLeavePicturesOutAreShownWithGaps) {
  patch();
  send_for(2s, {.rate = 12.5});
  EXPECT_EQ(shown().size(), 24);
}

TEST_F(Cameras, ThatStampABacklogInABunchAreShownAgainWithinAFewPictures) {
  patch();
  for (const Duration stall : {120ms, 700ms, 2000ms}) {
    next_ += stall;
    send_for(stall / 40, {.rate = 1000});
    next_ += 40ms - stall / 40 % 40ms;
    const SampleTime resumed = sample_at(next_);
    send_for(2s, {});
    const auto frames = shown();
    EXPECT_GE(std::distance(frames.lower_bound(resumed), frames.end()), 44) << stall.count();
    next_ += 320ms;
  }
}

TEST_F(Cameras, WhoseTimestampsJitterAcrossTheEdgeOfAFrameGiveNoFrameOfTwoPictures) {
  patch();
  next_ += 15ms;
  send_for(8s, {.jitter = 10ms, .loss_percent = 20});
  const auto frames = shown();
  EXPECT_GT(frames.size(), 120);
  for (const auto& [stamp, numbers] : frames) EXPECT_EQ(numbers.size(), 1);
}

}  // namespace
}  // namespace corvane::media
