// RTP and its raw-video payload header, as other senders may write them.
#include "wire/rtp.hpp"

#include <gmock/gmock.h>

#include <vector>

#include "wire/raw_video.hpp"

namespace corvane::wire {
namespace {

using testing::ElementsAre;

const std::vector<std::uint8_t> kDressedPacket{0xb1, 0xe1, 0x12, 0x34, 0, 0, 0, 48,
                                               0,    0,    0,    9,  // padded, extended, one contributor, marked
                                               1,    1,    1,    1,  // the contributor
                                               0xbe, 0xde, 0,    1,    2, 2, 2, 2,  // an extension of one word
                                               7,    8,    9,                       // the payload
                                               0,    2};                            // the padding

const std::vector<std::uint8_t> kTwoRows{0, 3,                   // the extended sequence number
                                         0, 5, 0, 7, 0x80, 126,  // the end of row 7, and there is more
                                         0, 5, 0, 8, 0,    0,    // the start of row 8
                                         1, 2, 3, 4, 5,    6,   7, 8, 9, 10};

TEST(Rtp, FindsThePayloadBehindContributorsAnExtensionAndPadding) {
  const auto packet = parse_rtp(kDressedPacket);
  ASSERT_TRUE(packet);
  EXPECT_EQ(packet->header, (RtpHeader{true, 97, 0x1234, 48, 9}));
  EXPECT_THAT(std::vector(packet->payload.begin(), packet->payload.end()), ElementsAre(7, 8, 9));
}

TEST(Rtp, RefusesAnotherVersionAndLengthsThatOverrunThePacket) {
  const auto parses_with = [](std::size_t at, std::uint8_t value) {
    auto bytes = kDressedPacket;
    bytes[at] = value;
    return parse_rtp(bytes).has_value();
  };
  EXPECT_FALSE(parses_with(0, 0x71));
  EXPECT_FALSE(parses_with(0, 0xbf));
  EXPECT_FALSE(parses_with(19, 2));
  EXPECT_FALSE(parses_with(28, 6));
  EXPECT_FALSE(parses_with(28, 0));
  for (std::size_t size = 0; size < 25; ++size) EXPECT_FALSE(parse_rtp(Bytes(kDressedPacket).first(size)));
}

TEST(RawVideo, ReadsAndWritesContinuedRows) {
  const auto video = parse_raw_video(kTwoRows);
  ASSERT_TRUE(video);
  EXPECT_EQ(video->segments, (RowSegments{{{{5, 7, 126}, {5, 8, 0}}}, 2}));

  std::vector<std::uint8_t> written(kTwoRows.size());
  std::ranges::copy(video->pixels, write_raw_video(video->sequence_high, video->segments, written).begin());
  EXPECT_EQ(written, kTwoRows);
}

TEST(RawVideo, RefusesAPayloadCutShortOrEndlessRows) {
  for (std::size_t size = 0; size < kTwoRows.size(); ++size) EXPECT_FALSE(parse_raw_video(Bytes(kTwoRows).first(size)));

  std::vector<std::uint8_t> endless(2 + 6 * 10);
  for (std::size_t at = 6; at < endless.size(); at += 6) endless[at] = 0x80;
  EXPECT_FALSE(parse_raw_video(endless));
}

}  // namespace
}  // namespace corvane::wire
