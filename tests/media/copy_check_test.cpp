// Two copies of a packet are told apart, wherever they differ.
#include "media/copy_check.hpp"

#include <gtest/gtest.h>

#include "media/each_processor.hpp"
#include "media/packet_digest.hpp"

namespace corvane::media {
namespace {

std::uint32_t content_digest(Bytes content) { return digest_of(content, content).content; }

TEST(CopyCheck, SeesOneChangedBitInAnyByteOfSilenceOfAnyLength) {
  CopyCheck check(Cadence(AudioFormat{}), 4ms);
  PacketNumber packet = 0;
  int missed = 0;
  for (const std::size_t size : {3, 18, 64, 288, 1440}) {
    const std::vector<std::uint8_t> silence(size);
    for (std::size_t at = 0; at < size; ++at) {
      std::vector<std::uint8_t> forged = silence;
      forged[at] ^= 1U << at % 8;
      ASSERT_TRUE(check.agrees(Leg::red, ++packet, content_digest(silence), {}));
      ASSERT_TRUE(check.agrees(Leg::red, packet, content_digest(silence), {}));
      missed += check.agrees(Leg::blue, packet, content_digest(forged), {});
    }
  }
  EXPECT_LE(missed, 1) << "the key is random, so one pair in 2^31 has equal digests";
}

TEST(PacketDigest, SeesOneChangedBitInTheHeadersOrTheContentOnEveryProcessor) {
  for_each_processor([] {
    int missed = 0;
    for (const auto& [headers, size] : {std::pair{12, 15}, {12, 76}, {28, 172}, {108, 120}, {32, 1472}, {1400, 1472}}) {
      std::vector<std::uint8_t> packet(size);
      const Bytes content = Bytes(packet).subspan(headers);
      const PacketDigest before = digest_of(packet, content);
      for (int at = 0; at < size; ++at) {
        packet[at] ^= 1U << at % 8;
        const PacketDigest after = digest_of(packet, content);
        packet[at] = 0;
        missed += after.whole == before.whole || (after.content == before.content) != (at < headers) ? 1 : 0;
      }
    }
    EXPECT_LE(missed, 1) << "the key is random";
  });
}

}  // namespace
}  // namespace corvane::media
