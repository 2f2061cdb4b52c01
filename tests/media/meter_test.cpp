// Levels and thumbnails, from blocks whose content is known.
#include "media/meter.hpp"

#include <gmock/gmock.h>

#include "media/allocations.hpp"
#include "media/raster.hpp"

namespace corvane::media {
namespace {

using testing::ElementsAre;

TEST(Meter, HoldsThePeakOfEachRoutedChannelUntilItIsTaken) {
  const Route route{{.format = AudioFormat{3, 2}}, 1, 2, 4};
  const std::vector<std::uint8_t> samples{0x7f, 0xff, 0xff, 0x10, 0, 0, 0, 0, 0, 0, 0, 0, 0xe0, 0, 0, 0x80, 0, 0};
  Meter meter(route);
  meter.measure({.route = route, .content = samples});
  const Reading reading = meter.take(true).value();
  EXPECT_EQ(reading.output, 4);
  EXPECT_THAT(reading.peaks, ElementsAre(0x2000, 0x8000));
  EXPECT_FALSE(meter.take(true));
}

TEST(Meter, FindsAPeakOfEitherSignInAnyFrameOfAPacket) {
  const Route route{{.format = AudioFormat{2, 20}}, 0, 2};
  Meter meter(route);
  for (std::size_t frame = 0; frame < 20; ++frame) {
    std::vector<std::uint8_t> samples(120, 1);
    samples[6 * frame] = 0x7f;
    samples[6 * frame + 3] = 0x80;
    samples[6 * frame + 4] = 0;
    meter.measure({.route = route, .content = samples});
    EXPECT_THAT(meter.take(false).value().peaks, ElementsAre(0x7f01, 0x8000)) << frame;
  }
}

TEST(Meter, HearsEachSampleOnItsOwnChannelAtAnyWidthAndLength) {
  for (const std::uint16_t channels : {1, 2, 3, 8}) {
    for (const std::uint16_t frames : {1, 7, 8, 47, 48, 49, 60, 96}) {
      const Route route{{.format = AudioFormat{channels, frames}}, 0, channels};
      Meter meter(route);
      for (std::size_t sample = 0; sample < std::size_t{channels} * frames; ++sample) {
        // What follows the packet is loud.
        std::vector<std::uint8_t> samples(std::size_t{3} * channels * frames);
        const std::size_t bytes = samples.size();
        samples.resize(2 * bytes, 0x7f);
        samples[3 * sample] = 0xed;
        samples[3 * sample + 1] = 0xcc;
        std::vector<std::uint16_t> expected(channels);
        expected[sample % channels] = 0x1234;
        meter.measure({.route = route, .content = Bytes(samples).first(bytes)});
        ASSERT_EQ(meter.take(false).value().peaks, expected) << frames << " frames, sample " << sample;
      }
    }
  }
}

TEST(Meter, ShrinksAPictureOfAnyShapeAndFillsEveryPixel) {
  for (const VideoFormat format : {VideoFormat{64, 36}, VideoFormat{190, 50}, VideoFormat{1920, 1080}}) {
    const Route route{{.format = format}};
    const Raster raster(format);
    Meter meter(route);
    for (int packet = 0; packet < raster.packets(); ++packet) {
      const std::vector<std::uint8_t> white(raster.segments(packet).pixel_bytes(), 0xff);
      meter.measure({.route = route, .packet = 7 * raster.packets() + packet, .content = white});
    }
    const Thumbnail picture = meter.take(true).value().picture;
    EXPECT_EQ(picture.width, 64);
    EXPECT_THAT(picture.pixels, testing::Each(0xff));
  }
}

TEST(Meter, AllocatesNothingForAFirstReadingOrWhileAnOutputChangesItsRoute) {
  const VideoFormat format{190, 50};
  const Route routes[] = {
      {{.format = AudioFormat{8, 2}}, 0, 8}, {{.format = AudioFormat{8, 2}}, 0, 1}, {{.format = format}}};
  const std::vector<std::uint8_t> content(Raster(format).segments(0).pixel_bytes());
  const std::uint64_t at_first = test::allocations();
  Meter meters[] = {Meter(routes[0]), Meter(routes[1]), Meter(routes[2])};
  const std::uint64_t when_fitted = test::allocations();
  for (const std::size_t each : {0, 1, 2}) meters[each].measure({.route = routes[each], .content = content});
  EXPECT_EQ(test::allocations(), when_fitted);
  EXPECT_GT(when_fitted, at_first);
}

}  // namespace
}  // namespace corvane::media
