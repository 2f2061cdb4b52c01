// Batches of SipHash and of tags, against libsodium's one at a time.
#include "media/siphash_batch.hpp"

#include <sodium.h>

#include "base/random.hpp"
#include "media/each_processor.hpp"
#include "media/sender.hpp"

namespace corvane::media {
namespace {

std::vector<std::uint8_t> noise(std::size_t size, Random& random) {
  std::vector<std::uint8_t> bytes(size);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  return bytes;
}

std::uint64_t by_libsodium(const std::uint8_t* key, Bytes message) {
  std::array<std::uint8_t, 8> digest{};
  crypto_shorthash_siphash24(digest.data(), message.data(), message.size(), key);
  return load_be<std::uint64_t>(digest.data());
}

TagKeys three_keys(Random& random) {
  TagKeys keys{.count = 3};
  for (TagKeys::Key& key : keys.all) std::ranges::copy(noise(key.size(), random), key.begin());
  return keys;
}

/// Of random formats and content.
struct Packets {
  Packets(std::size_t count, const TagKeys& keys, Random& random) {
    for (std::size_t each = 0; each < count; ++each) {
      Sender& sender =
          senders.emplace_back(Stream{0, audio_format(static_cast<std::uint16_t>(1 + random.below(64)))}, 4ms);
      sender.set_tag_keys(keys);
      const auto number = static_cast<PacketNumber>(random.below(1ULL << 40));
      std::vector<std::uint8_t>& buffer = buffers.emplace_back(wire::kMaxDatagramPayload);
      const auto blank = sender.packetiser().begin(number, buffer, {}, sender.info());
      std::ranges::copy(noise(blank.content.size(), random), blank.content.begin());
      untagged.push_back(
          {MutableBytes(buffer).first(blank.packet.size()), sender.packetiser().cadence().stamp(number)});
    }
  }

  std::vector<Sender> senders;
  std::vector<std::vector<std::uint8_t>> buffers;
  std::vector<Untagged> untagged;
};

/// As docs/design/media.md gives it.
std::uint64_t plain_tag(const TagKeys::Key& key, const Untagged& packet) {
  const auto era = static_cast<std::uint8_t>(packet.stamp.n >> 31);
  std::array<std::uint8_t, 21> covered{};
  std::copy_n(packet.bytes.begin(), 12, covered.begin());
  store_be(&covered[12], by_libsodium(key.data(), packet.bytes.subspan(12 + 4 * (packet.bytes[0] & 15))));
  covered.back() = era;
  return by_libsodium(&key[16], covered) << 8 | era;
}

TEST(ABatchOfSipHashes, HasLibsodiumsDigestsForAnyCountAndLengths) {
  for_each_processor([] {
    Random random(1);
    for (std::size_t round = 0; round < 3000; ++round) {
      const std::vector<std::uint8_t> key = noise(16, random);
      const std::size_t longest = std::array{9, 40, 1473}[round % 3];
      const std::size_t same = random.below(longest);
      std::vector<std::vector<std::uint8_t>> messages(random.below(20));
      for (auto& message : messages) message = noise(round % 2 == 0 ? same : random.below(longest), random);
      std::vector<std::uint64_t> digests(messages.size());
      siphash_batch(key.data(), std::vector<Bytes>(messages.begin(), messages.end()), digests.data());
      for (std::size_t each = 0; each < messages.size(); ++each)
        ASSERT_EQ(digests[each], by_libsodium(key.data(), messages[each])) << messages[each].size() << " bytes";
    }
  });
}

TEST(ABatchOfPackets, HasTheTagsThatEachWouldHaveHadAlone) {
  for_each_processor([] {
    Random random(2);
    for (int round = 0; round < 200; ++round) {
      const TagKeys keys = three_keys(random);
      const Packets packets(1 + random.below(kTagBatch), keys, random);
      write_tags(keys, packets.untagged);
      for (const Untagged& packet : packets.untagged) {
        const std::size_t tags = (packet.bytes[0] & 15) / 2;
        ASSERT_GT(tags, 0U);
        for (std::size_t generation = 0; generation < tags; ++generation)
          ASSERT_EQ(load_be<std::uint64_t>(&packet.bytes[12 + 8 * generation]),
                    plain_tag(keys.all[generation], packet));
      }
    }
  });
}

TEST(PacketsThatAreForeseen, PassOnlyIfTheirOwnTagsAreGood) {
  Random random(3);
  const TagKeys keys = three_keys(random);
  const Packets packets(16, keys, random);
  std::vector<Bytes> payloads;
  for (const Untagged& packet : packets.untagged) {
    write_tags(keys, std::array{packet});
    payloads.emplace_back(packet.bytes);
  }
  const std::vector<std::uint8_t> stub{0x8f};
  payloads.insert(payloads.begin() + 2, {Bytes(stub), Bytes()});
  BodyDigests ahead;
  // The same memory holds other bytes in each round, as a ring's does.
  for (std::size_t forged = 0; forged < packets.untagged.size(); ++forged) {
    packets.untagged[forged].bytes.back() ^= 1;
    ahead.foresee(payloads);
    for (std::size_t each = forged % 3; each < packets.untagged.size(); ++each) {
      EXPECT_EQ(find_good_tag(keys, packets.untagged[each].bytes, &ahead).has_value(), each != forged);
    }
    packets.untagged[forged].bytes.back() ^= 1;
  }
}

}  // namespace
}  // namespace corvane::media
