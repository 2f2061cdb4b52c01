#include "wire/frame.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.hpp"
#include "wire/checksum.hpp"
#include "wire/classify.hpp"
#include "wire/igmp.hpp"

namespace corvane::wire {
namespace {

using Buffer = std::vector<std::uint8_t>;

constexpr Endpoint kSender{Ipv4::of(10, 1, 0, 7), 5004};
constexpr Endpoint kGroup{Ipv4::of(239, 1, 0, 3), 5004};

Buffer noise(std::size_t size, Random& random) {
  Buffer bytes(size);
  for (auto& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  return bytes;
}

Buffer udp_frame(Endpoint destination, Bytes payload, Traffic traffic = Traffic::audio) {
  FrameBuffer buffer;
  const Bytes frame = build_udp_frame(buffer, {kSender, destination, dscp_of(traffic), payload});
  return {frame.begin(), frame.end()};
}

std::uint16_t textbook_checksum(Bytes bytes) {
  std::uint32_t sum = 0;
  for (std::size_t i = 0; i < bytes.size(); ++i) sum += i % 2 == 0 ? bytes[i] << 8 : bytes[i];
  while (sum >> 16 != 0) sum = (sum >> 16) + (sum & 0xffff);
  return static_cast<std::uint16_t>(~sum);
}

TEST(Frame, IsPlainUdpExactlyWhenParsingFindsItSo) {
  Random random(3);
  int plain = 0;
  for (int trial = 0; trial < 200'000; ++trial) {
    Buffer frame = udp_frame(random.chance(0.5) ? kGroup : kSender, noise(random.below(100), random));
    frame[random.below(kUdpFrameOverhead)] ^= static_cast<std::uint8_t>(1 << random.below(8));
    if (random.chance(0.5)) store_be<std::uint16_t>(&frame[40], 0);  // UDP's checksum may be left out
    if (random.chance(0.5)) {
      store_be<std::uint16_t>(&frame[24], 0);
      store_be(&frame[24], internet_checksum(Bytes(frame).subspan(kEthernetHeaderSize, 20)));
    }
    if (random.chance(0.2)) frame.resize(random.below(frame.size() + 4));
    const std::optional<Frame> parsed = parse_frame(frame);
    const bool expected = parsed && parsed->content == Content::udp &&
                          parsed->datagram.payload.size() + kUdpFrameOverhead == frame.size();
    ASSERT_EQ(is_plain_udp(frame), expected) << trial;
    plain += expected;
  }
  EXPECT_GT(plain, 10'000);
}

TEST(Checksum, AgreesWithTheTextbookAtEveryLength) {
  Random random(1);
  for (std::size_t size = 0; size <= kMaxFrameSize; ++size) {
    for (const Buffer& bytes : {noise(size, random), Buffer(size, 0xff), Buffer(size, 0)}) {
      ASSERT_EQ(internet_checksum(bytes), textbook_checksum(bytes)) << size;
    }
  }
}

TEST(Frame, GivesBackTheDatagramThatWentIn) {
  Random random(2);
  for (const std::size_t size : {std::size_t{0}, std::size_t{1}, std::size_t{300}, kMaxDatagramPayload}) {
    const Buffer payload = noise(size, random);
    const Buffer bytes = udp_frame(kGroup, payload);
    const auto frame = parse_frame(bytes);
    ASSERT_TRUE(frame);
    EXPECT_EQ(frame->destination.bits, 0x0100'5e01'0003);
    for (const Datagram& datagram : {frame->datagram, *peek_udp(bytes)}) {
      EXPECT_EQ(datagram.source, kSender);
      EXPECT_EQ(datagram.destination, kGroup);
      EXPECT_EQ(datagram.dscp, 34);
      EXPECT_TRUE(std::ranges::equal(datagram.payload, payload));
    }
  }
}

TEST(Frame, WithAnyOneBitFlippedIsMalformed) {
  Random random(3);
  FrameBuffer buffer;
  QueryBuffer query;
  const Bytes igmp = build_igmp_frame(buffer, kSender.address, kAllHosts, build_query(query, {}, 7));
  for (Buffer bytes : {udp_frame(kGroup, noise(301, random)), udp_frame({Ipv4::of(10, 1, 0, 9), 80}, noise(4, random)),
                       Buffer(igmp.begin(), igmp.end())}) {
    ASSERT_TRUE(parse_frame(bytes));
    for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      bytes[bit / 8] ^= 1 << bit % 8;
      EXPECT_FALSE(parse_frame(bytes)) << "byte " << bit / 8;
      bytes[bit / 8] ^= 1 << bit % 8;
    }
  }
}

TEST(Frame, CutShortAnywhereIsMalformed) {
  const Buffer bytes = udp_frame(kGroup, Buffer(20, 1));
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(parse_frame(Bytes(bytes).first(size))) << size;
}

TEST(Frame, FromAGuestMayBePaddedAndHaveItsOwnAddressAndNoUdpChecksum) {
  Buffer bytes = udp_frame(kGroup, Buffer(3, 9));
  store_be<std::uint64_t, 6>(&bytes[6], 0x001d'c112'3456);
  store_be<std::uint16_t>(&bytes[40], 0);
  bytes.resize(60);
  const auto frame = parse_frame(bytes);
  ASSERT_TRUE(frame);
  EXPECT_EQ(frame->datagram.payload.size(), 3);
}

TEST(Classifier, KnowsEachClassByItsMark) {
  for (const Traffic traffic : {Traffic::control, Traffic::audio, Traffic::video, Traffic::other}) {
    EXPECT_EQ(classify(udp_frame(kGroup, {}, traffic)), traffic);
  }
  EXPECT_EQ(classify(Buffer(5)), Traffic::other);
}

TEST(Classifier, TellsPtpFromAudioThatHasTheSameMark) {
  for (const std::uint16_t port : {ptp::kEventPort, ptp::kGeneralPort})
    EXPECT_EQ(classify(udp_frame({ptp::kGroup, port}, {}, Traffic::timing)), Traffic::timing);
  EXPECT_EQ(classify(udp_frame(kGroup, {}, Traffic::timing)), Traffic::audio);
}

TEST(Classifier, GoesByTheShowsOwnMarks) {
  const Marks marks{.timing = 56, .control = 8, .audio = 42, .video = 34};
  EXPECT_EQ(traffic_of(56, ptp::kEventPort, marks), Traffic::timing);
  EXPECT_EQ(traffic_of(8, kControlPort, marks), Traffic::control);
  EXPECT_EQ(traffic_of(42, 5004, marks), Traffic::audio);
  EXPECT_EQ(traffic_of(34, 5004, marks), Traffic::video);
}

}  // namespace
}  // namespace corvane::wire
