// The shared-memory ring, and evidence through it.
#include "rig/ring.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "os/shared_memory.hpp"
#include "rig/record_ring.hpp"

namespace corvane::rig {
namespace {

struct RingTest : testing::Test {
  SharedMemory memory = SharedMemory::create(Ring::footprint(4096)).value();
  SharedMemory other_side = SharedMemory::map(Descriptor(dup(memory.descriptor()))).value();
  Ring writer{memory.bytes()};
  Ring reader{other_side.bytes()};
};

TEST_F(RingTest, MessagesOfEverySizeCrossWholeAndInOrderBetweenThreads) {
  constexpr std::uint32_t kMessages = 50'000;
  const auto body_of = [](std::uint32_t number) {
    return std::vector(number % 301, static_cast<std::uint8_t>(number));
  };
  const std::jthread sender([&] {
    for (std::uint32_t number = 0; number < kMessages; ++number) {
      while (!writer.write(bytes_of(number), body_of(number))) std::this_thread::yield();
    }
  });
  std::uint32_t wrong = 0;
  for (std::uint32_t next = 0; next < kMessages; std::this_thread::yield()) {
    reader.read([&](Bytes message) {
      const auto number = take_value<std::uint32_t>(message);
      wrong += number != next++ || !std::ranges::equal(message, body_of(number));
    });
  }
  EXPECT_EQ(wrong, 0u);
}

TEST_F(RingTest, EveryMessageIsEitherReadOrCountedAsLost) {
  for (int number = 0; number < 1000; ++number) writer.write(bytes_of(number));
  int read = 0;
  reader.read([&](Bytes message) { EXPECT_EQ(take_value<int>(message), read++); });
  EXPECT_GT(reader.lost(), 0u);
  EXPECT_EQ(read + reader.lost(), 1000u);
  EXPECT_TRUE(writer.write(bytes_of(read)));
}

TEST_F(RingTest, OnceEmptiedItStartsAfreshWithAllItsRoom) {
  const auto fill_and_empty = [&](int most) {
    std::vector<const std::uint8_t*> places;
    for (int number = 0; number < most; ++number) writer.write(bytes_of(number));
    reader.read([&](Bytes message) { places.push_back(message.data()); });
    return places;
  };
  const auto whole_ring = fill_and_empty(1000);
  EXPECT_EQ(fill_and_empty(3).front(), whole_ring.front());
  EXPECT_EQ(fill_and_empty(1000), whole_ring);
}

TEST_F(RingTest, RecordsKeepTheirTimeAndKind) {
  struct Kept final : evidence::Sink {
    void write(const evidence::Record& record) override { all.push_back(record); }
    std::vector<evidence::Record> all;
  } kept;
  RecordWriter(writer).write({{5}, evidence::Boot{}});
  RecordWriter(writer).write({{7}, evidence::Captured{3, 99}});
  read_records(reader, kept);
  ASSERT_EQ(kept.all.size(), 2u);
  EXPECT_TRUE(std::holds_alternative<evidence::Boot>(kept.all[0].fact));
  EXPECT_EQ(kept.all[1].at.ns, 7);
  EXPECT_EQ(std::get<evidence::Captured>(kept.all[1].fact).first, 99);
}

}  // namespace
}  // namespace corvane::rig
