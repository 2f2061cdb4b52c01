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

struct Vector {
  Suite suite;
  std::string hash;
  std::vector<std::string> messages;
};

// From the public-domain vectors of Cacophony (vectors/cacophony.txt). Both have the same keys and payloads.
const Vector kVectors[] = {{Suite::chacha_poly,
                            "f4d03dc34495c95729ea6de9e1b59004b59733102488b3e24bc441e0be208eaf",
                            {("ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c7944"
                              "79b962b8aff8485742ac32f905ba45369e2465fb59e138a93d67a0d1266b6a54"),
                             ("95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f144808843"
                              "d6062704d5a9c422a8e834423f8c1feada7e8d0d910a1a2cd030fb584221e3"),
                             "e632c3763d7669067383433197a3baddf146e9e70ad4b4e9e59e0f",
                             "64c6bee32ea91c8474bb4c21d7a700109ad45af77b29764ba5eb1e",
                             "e2fa0bed0603b62d3ccac2ecabbf3fe33f3e86514909b323361626266cb2471cc8",
                             "0c01dc9cec1fe4ddd692e8dd32188aa351088dc91183639a53b57aa4692b5ebdef8b8ca111"}},
                           {Suite::aes_gcm,
                            "9f3b1f9afd7767767b5b9d1069844a6154fdbdcc36dfb3e31c0fffc5c973d530",
                            {("ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c7944"
                              "7c37a89fc17813788d30df2d59501d6066f5f8aecc3406bbd9829f2d24a531b1"),
                             ("95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f144808843"
                              "2f29d79368ef9de4e1ae7a362fb05bf0ad668e026bf5714554497b3a720461"),
                             "7c01e898a6201f36aecee532e29cd0b7f8ffa29d3366ad0dce39a6",
                             "a9ff535aace3db6a1da1a7fb00fe2de2622bb373abad9fb42c00e0",
                             "6cfc49a3e65472edc2d0152abe5ce950170a8a47c959f30bd48b5f0aacf29adbfd",
                             "9bc86e6d974ed21ba04604a94aa68de21677eb409ead070c0cd569b069ee19ba142aa4c1a9"}}};

struct Published : testing::TestWithParam<int> {
  void SetUp() override {
    if (vector.suite > best_suite()) GTEST_SKIP() << "this processor has no AES instructions";
    const char* const payloads[] = {"4c756477696720766f6e204d69736573",
                                    "4d757272617920526f746862617264",
                                    "462e20412e20486179656b",
                                    "4361726c204d656e676572",
                                    "4a65616e2d426170746973746520536179",
                                    "457567656e2042f6686d20766f6e2042617765726b"};
    for (const char* payload : payloads) messages.emplace_back(bytes(payload), bytes(vector.messages[messages.size()]));
  }

  const Vector& vector = kVectors[GetParam()];
  const Key shared = key("54686973206973206d7920417573747269616e20706572737065637469766521");
  const Buffer prologue = bytes("4a6f686e2047616c74");
  Handshake initiator{vector.suite, shared, prologue,
                      key("893e28b9dc6ca8d611ab664754b8ceb7bac5117349a4439a6b0569da977c464a")};
  Handshake responder{vector.suite, shared, prologue,
                      key("bbdb4cdbd309f1a1f2e1456967fe288cadd6f712d65dc7b7793d5e63da6b375b")};
  std::vector<std::pair<Buffer, Buffer>> messages;
};

INSTANTIATE_TEST_SUITE_P(Noise, Published, testing::Values(0, 1));

TEST_P(Published, VectorsAreWrittenAndRead) {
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
  EXPECT_EQ(initiator.hash(), key(vector.hash));
  EXPECT_EQ(responder.hash(), initiator.hash());
}

TEST_P(Published, AnswerIsStillTakenAfterChangedOnes) {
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
