// Two copies of a packet are told apart, wherever they differ.
#include "media/copy_check.hpp"

#include <gtest/gtest.h>

namespace corvane::media {
namespace {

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

}  // namespace
}  // namespace corvane::media
