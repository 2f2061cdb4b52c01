#include "trunk/noise.hpp"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <set>

#include "base/random.hpp"
#include "trunk/replay_window.hpp"

namespace corvane::trunk {
namespace {

using Buffer = std::vector<std::uint8_t>;

Buffer bytes(const std::string& hex) {
  Buffer made;
  boost::algorithm::unhex(hex, std::back_inserter(made));
  return made;
}

Key key(const std::string& hex) {
  Key made{};
  boost::algorithm::unhex(hex, made.begin());
  return made;
}

// Noise_NNpsk0_25519_ChaChaPoly_SHA256, from the public-domain vectors of Cacophony (vectors/cacophony.txt).
struct Published : testing::Test {
  const Key shared = key("54686973206973206d7920417573747269616e20706572737065637469766521");
  const Buffer prologue = bytes("4a6f686e2047616c74");
  Handshake initiator{shared, prologue, key("893e28b9dc6ca8d611ab664754b8ceb7bac5117349a4439a6b0569da977c464a")};
  Handshake responder{shared, prologue, key("bbdb4cdbd309f1a1f2e1456967fe288cadd6f712d65dc7b7793d5e63da6b375b")};
  const std::vector<std::pair<Buffer, Buffer>> messages{
      {bytes("4c756477696720766f6e204d69736573"),
       bytes("ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c7944"
             "79b962b8aff8485742ac32f905ba45369e2465fb59e138a93d67a0d1266b6a54")},
      {bytes("4d757272617920526f746862617264"),
       bytes("95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f144808843"
             "d6062704d5a9c422a8e834423f8c1feada7e8d0d910a1a2cd030fb584221e3")},
      {bytes("462e20412e20486179656b"), bytes("e632c3763d7669067383433197a3baddf146e9e70ad4b4e9e59e0f")},
      {bytes("4361726c204d656e676572"), bytes("64c6bee32ea91c8474bb4c21d7a700109ad45af77b29764ba5eb1e")},
      {bytes("4a65616e2d426170746973746520536179"),
       bytes("e2fa0bed0603b62d3ccac2ecabbf3fe33f3e86514909b323361626266cb2471cc8")},
      {bytes("457567656e2042f6686d20766f6e2042617765726b"),
       bytes("0c01dc9cec1fe4ddd692e8dd32188aa351088dc91183639a53b57aa4692b5ebdef8b8ca111")}};
};

TEST_F(Published, VectorsAreWrittenAndRead) {
  for (std::size_t n = 0; n < messages.size(); ++n) {
    const auto& [payload, message] = messages[n];
    Handshake& writer = n % 2 == 0 ? initiator : responder;
    Handshake& reader = n % 2 == 0 ? responder : initiator;
    Buffer written(message.size());
    Buffer read(payload.size());
    if (n < 2) {
      ASSERT_TRUE(writer.write(payload, written));
      ASSERT_TRUE(reader.read(message, read));
    } else {
      writer.split().out.encrypt(n / 2 - 1, payload, written);
      ASSERT_TRUE(reader.split().in.decrypt(n / 2 - 1, message, read));
    }
    EXPECT_EQ(written, message) << n;
    EXPECT_EQ(read, payload) << n;
  }
  EXPECT_EQ(initiator.hash(), key("f4d03dc34495c95729ea6de9e1b59004b59733102488b3e24bc441e0be208eaf"));
  EXPECT_EQ(responder.hash(), initiator.hash());
}

TEST_F(Published, AnswerIsStillTakenAfterChangedOnes) {
  Buffer written(messages[0].second.size());
  initiator.write(messages[0].first, written);
  Buffer read(messages[1].first.size());
  for (std::size_t at = 0; at < messages[1].second.size(); ++at) {
    Buffer changed = messages[1].second;
    changed[at] ^= 0x80;
    EXPECT_FALSE(initiator.read(changed, read)) << at;
  }
  EXPECT_TRUE(initiator.read(messages[1].second, read));
}

TEST(ReplayWindow, AcceptsEachRecentCounterOnceInAnyOrder) {
  Random random(1);
  ReplayWindow window;
  std::set<std::uint64_t> used{0};
  for (int step = 0; step < 200'000; ++step) {
    const std::uint64_t highest = *used.rbegin();
    const std::uint64_t ahead = random.chance(0.001) ? 40'000 : 100;
    const std::uint64_t behind = random.below(random.chance(0.5) ? 200 : 17'000);
    const std::uint64_t counter =
        random.chance(0.1) ? highest + random.below(ahead) : highest - std::min(highest, behind);
    ASSERT_EQ(window.is_unused(counter), !used.contains(counter) && counter + ReplayWindow::kWidth > highest) << step;
    if (!window.is_unused(counter)) continue;
    window.use(counter);
    used.insert(counter);
  }
}

}  // namespace
}  // namespace corvane::trunk
