#include <gtest/gtest.h>

#include <set>

#include "base/random.hpp"
#include "rig/fleet/parcel.hpp"
#include "rig/fleet/seal.hpp"

namespace corvane::fleet {
namespace {

using Buffer = std::vector<std::uint8_t>;

Buffer noise(Random& random, std::size_t size) {
  Buffer bytes(size);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  return bytes;
}

TEST(Parcel, HoldsAFrameOnceHoweverManyCablesCarryIt) {
  Random random(2);
  std::size_t bytes = 0;
  using Copy = std::tuple<LinkId, Buffer, TrueTime>;
  std::multiset<Copy> sent, received;
  Packer packer(8478, [&](Bytes parcel) {
    bytes += parcel.size();
    unpack(parcel, [&](LinkId link, Bytes frame, TrueTime at) {
      received.emplace(link, Buffer(frame.begin(), frame.end()), at);
    });
  });
  const std::vector frames{noise(random, 1514), noise(random, 60), noise(random, 1200)};
  for (LinkId link = 0; link < 300; ++link) {
    for (const Buffer& frame : frames) {
      const TrueTime arrival = TrueTime{} + 1h + Duration{random.below(1'000'000)} + (link == 7 ? 10s : 0s);
      sent.emplace(link, frame, arrival);
      packer.add(link, frame, arrival);
    }
  }
  packer.flush();
  EXPECT_TRUE(sent == received);
  EXPECT_LT(bytes, 20'000);
}

TEST(Seal, OpensOnlyWithTheSameKeyAndNotABitChanged) {
  Seal sender("secret", 3);
  const Seal recipient("secret", 0);
  const Bytes closed = sender.close({0, recipient.life(), 2}, Buffer{1, 2, 3});
  Buffer datagram(closed.begin(), closed.end());
  const std::optional<Letter> letter = recipient.open(datagram);
  ASSERT_TRUE(letter);
  EXPECT_EQ(std::tie(letter->from, letter->sender, letter->to.life), std::tuple(3, sender.life(), recipient.life()));
  EXPECT_EQ(letter->to.care_of, 2);
  EXPECT_FALSE(Seal("another", 0).open(datagram));
  for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    Buffer changed = datagram;
    changed[bit / 8] ^= static_cast<std::uint8_t>(1 << bit % 8);
    EXPECT_FALSE(recipient.open(changed)) << bit;
  }
}

}  // namespace
}  // namespace corvane::fleet
