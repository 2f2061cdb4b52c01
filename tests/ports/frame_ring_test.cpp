#include "ports/frame_ring.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "base/key_value.hpp"
#include "base/random.hpp"
#include "os/shared_memory.hpp"

namespace corvane::ports {
namespace {

/// Its length and every byte follow from its number.
Blob frame_numbered(std::int64_t number) {
  Random random(static_cast<std::uint64_t>(number));
  Blob frame(1 + random.next() % wire::kMaxFrameSize);
  std::ranges::fill(frame, static_cast<std::uint8_t>(random.next()));
  return frame;
}

/// Each side has a mapping of its own, as processes do.
struct Ring {
  explicit Ring(std::size_t blocks)
      : memory(SharedMemory::create(FrameRing::footprint(blocks)).value()),
        readers_memory(SharedMemory::map(Descriptor(dup(memory.descriptor()))).value()) {}

  void write(std::int64_t count) {
    for (; count > 0; --count, ++written) writer.write({written}, frame_numbered(written));
  }

  void stream(std::int64_t count) {
    std::deque<Blob> bytes;
    std::vector<TimedFrame> frames;
    for (; count > 0; --count, ++written) frames.push_back({bytes.emplace_back(frame_numbered(written)), {written}});
    writer.stream(frames);
  }

  std::size_t resident_bytes() const {
    std::vector<unsigned char> pages(memory.bytes().size() / 4096 + 1);
    EXPECT_EQ(mincore(memory.bytes().data(), memory.bytes().size(), pages.data()), 0);
    return static_cast<std::size_t>(getpagesize() * std::ranges::count(pages, 1));
  }

  SharedMemory memory;
  SharedMemory readers_memory;
  FrameWriter writer{FrameRing(memory.bytes())};
  FrameReader first{FrameRing(readers_memory.bytes())};
  FrameReader second{FrameRing(readers_memory.bytes()), FrameReader::Place::second};
  std::int64_t written = 0;
};

/// The numbers of the frames that were waiting. Each must be whole.
std::vector<std::int64_t> drain(FrameReader& reader, TrueTime until = TrueTime::never()) {
  std::vector<std::int64_t> numbers;
  wire::FrameBuffer buffer;
  while (const auto frame = reader.take(buffer, until)) {
    if (frame->at.ns % 3 == 0) reader.prefetch_further(5 * frame->bytes.size());
    EXPECT_TRUE(std::ranges::equal(frame->bytes, frame_numbered(frame->at.ns))) << frame->at.ns;
    numbers.push_back(frame->at.ns);
  }
  reader.commit();
  return numbers;
}

std::vector<std::int64_t> from_to(std::int64_t first, std::int64_t end) {
  std::vector<std::int64_t> numbers;
  while (first < end) numbers.push_back(first++);
  return numbers;
}

TEST(FrameRing, CarriesEveryFrameInOrderWhateverTheBatches) {
  Ring ring(64);
  Random random(1);
  for (int batch = 0; batch < 2000; ++batch) {
    const std::int64_t first = ring.written;
    ring.write(static_cast<std::int64_t>(random.next() % 200));
    ASSERT_EQ(drain(ring.first), from_to(first, ring.written));
    ASSERT_TRUE(ring.first.is_empty());
  }
  EXPECT_EQ(ring.first.overruns() + ring.writer.overwritten(), 0u);
}

TEST(FrameRing, StreamedFramesMayBeMixedWithOthersAndAreSeenOncePublished) {
  Ring ring(64);
  Random random(1);
  for (int batch = 0; batch < 5000; ++batch) {
    const std::int64_t first = ring.written;
    ring.stream(static_cast<std::int64_t>(1 + random.next() % 12));
    ASSERT_TRUE(ring.first.is_empty() || !LineStream::is_supported());
    batch % 3 == 0 ? ring.write(1) : ring.writer.publish();
    ASSERT_EQ(drain(ring.first), from_to(first, ring.written));
  }
  EXPECT_EQ(ring.first.overruns() + ring.writer.overwritten(), 0u);
}

TEST(FrameRing, AStreamedFrameOfAnyLengthArrivesWholeAndLeavesNoByteOfAnotherRings) {
  for (std::size_t length = 1; length <= 300; ++length) {
    Ring ring(2);
    Ring other(2);
    Blob frame(length);
    std::ranges::generate(frame, [n = 0]() mutable { return static_cast<std::uint8_t>(n++ % 199); });
    const Blob secret(1000, 0xfe);
    wire::FrameBuffer buffer;
    for (int n = 0; n < 5; ++n) {
      other.writer.stream(std::array{TimedFrame{secret, {1}}});
      ring.writer.stream(std::array{TimedFrame{frame, {1}}});
      ring.writer.publish();
      ASSERT_TRUE(std::ranges::equal(ring.first.take(buffer, {1}).value().bytes, frame)) << length;
    }
    const Bytes all = ring.memory.bytes();
    ASSERT_TRUE(std::search_n(all.begin(), all.end(), 2, 0xfe) == all.end());
  }
}

TEST(FrameRing, JoinsAHeadAndABody) {
  Ring ring(2);
  ring.writer.write({7}, Blob{1, 2}, Blob{3});
  wire::FrameBuffer buffer;
  EXPECT_TRUE(std::ranges::equal(ring.first.take(buffer, {7}).value().bytes, Blob{1, 2, 3}));
}

TEST(FrameRing, LeavesAFrameUntilItsTime) {
  Ring ring(8);
  ring.write(10);
  EXPECT_EQ(drain(ring.first, {3}), from_to(0, 4));
  EXPECT_EQ(ring.first.next_time(), TrueTime{4});
  EXPECT_EQ(drain(ring.first), from_to(4, 10));
  EXPECT_EQ(ring.first.next_time(), TrueTime::never());
}

TEST(FrameRing, TakesOnlyTheMemoryOfItsBacklogThoughTwoReadersAreNeverBothUpToDate) {
  Ring ring(FrameRing::kMostBlocks);
  ring.write(1);
  drain(ring.second);
  for (int turn = 0; turn < 20'000; ++turn) {
    ring.write(4);
    ASSERT_GE(drain(turn % 2 == 0 ? ring.first : ring.second).size(), 4u);
  }
  EXPECT_EQ(ring.first.overruns() + ring.second.overruns(), 0u);
  EXPECT_LE(ring.resident_bytes(), std::max<std::size_t>(6 * FrameRing::kBlockBytes, 2 * getpagesize()));
}

TEST(FrameRing, AReaderThatWasFrozenForTooLongLosesItsBacklogAndGoesOn) {
  Ring ring(4);
  ring.write(1000);
  EXPECT_GT(ring.writer.overwritten(), 0u);
  EXPECT_EQ(drain(ring.first), from_to(0, 0));
  EXPECT_EQ(ring.first.overruns(), 1u);
  ring.write(5);
  EXPECT_EQ(drain(ring.first), from_to(1000, 1005));
}

TEST(FrameRing, AFrozenFirstReaderCostsTheSecondNothing) {
  Ring ring(8);
  for (int batch = 0; batch < 500; ++batch) {
    ring.write(10);
    ASSERT_EQ(drain(ring.second), from_to(ring.written - 10, ring.written));
  }
}

TEST(FrameRing, TheSecondReaderCanBeginWhereTheFirstStopped) {
  Ring ring(64);
  for (int batch = 0; batch < 100; ++batch) {
    ring.write(20);
    drain(ring.first);
  }
  ring.write(200);
  wire::FrameBuffer buffer;
  ring.first.take(buffer, TrueTime::never());  // and stalls before it has dealt with it
  ring.second.skip_committed();
  EXPECT_EQ(drain(ring.second), from_to(2000, 2200));
  EXPECT_EQ(ring.second.overruns(), 0u);
}

class LappedRing : public testing::TestWithParam<std::pair<std::size_t, bool>> {};
INSTANTIATE_TEST_SUITE_P(FrameRing, LappedRing,
                         testing::Values(std::pair(2, false), std::pair(2, true), std::pair(64, true)));

TEST_P(LappedRing, NoFrameIsTornOrRepeatedWhileTheWriterLapsTheReader) {
  Ring ring(GetParam().first);
  if (GetParam().second) ring.first.keep_what_is_whole();
  constexpr std::int64_t kFrames = 200'000;
  std::atomic<bool> is_done = false;
  std::jthread writer([&] {
    ring.write(kFrames / 2);
    for (; ring.written < kFrames; ring.writer.publish()) ring.stream(4);
    is_done = true;
  });
  std::int64_t last = -1;
  while (!is_done || !ring.first.is_empty()) {
    for (const std::int64_t number : drain(ring.first)) ASSERT_LT(std::exchange(last, number), number);
  }
  EXPECT_TRUE(last == kFrames - 1 || ring.first.overruns() > 0);
}

TEST(FrameRing, WorksAgainOnceThePeerHasStoppedScribbling) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Ring ring(4);
    Random random(seed);
    wire::FrameBuffer buffer;
    for (int step = 0; step < 300; ++step) {
      ring.write(1);
      const MutableBytes all = ring.memory.bytes();
      all[random.next() % (step % 2 == 0 ? all.size() : 192)] = static_cast<std::uint8_t>(random.next());
      ring.first.take(buffer, TrueTime::never());
    }
    ring.write(100);
    while (!ring.first.is_empty()) ring.first.take(buffer, TrueTime::never());
    ring.first.commit();
    ring.write(3);
    ASSERT_EQ(drain(ring.first), from_to(400, 403)) << seed;
  }
}

}  // namespace
}  // namespace corvane::ports
