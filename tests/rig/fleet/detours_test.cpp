#include "rig/fleet/detours.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/byte_cursor.hpp"
#include "base/random.hpp"

namespace corvane::fleet {
namespace {

using Buffer = std::vector<std::uint8_t>;

constexpr TunnelSpec kSpec{.content_bytes = 1432, .patience = 100ms, .bytes_per_second = 10e6};

Buffer noise(Random& random, std::size_t size) {
  Buffer bytes(size);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  return bytes;
}

/// A millisecond each way, losing and repeating datagrams in both directions. A detour is no different.
struct Path {
  using Queue = std::deque<std::pair<Buffer, Way>>;

  explicit Path(double its_loss) : loss(its_loss) {}

  Dispatch into(Queue& queue) {
    return [this, &queue](Bytes content, Way way) {
      EXPECT_LE(content.size(), kSpec.content_bytes);
      pieces_posted += static_cast<Kind>(content[0]) == Kind::piece;
      if (random.chance(loss)) return;
      for (int copies = 1 + random.chance(loss > 0 ? 0.1 : 0); copies > 0; --copies)
        queue.emplace_back(Buffer(content.begin(), content.end()), way);
    };
  }

  Queue take(Queue& queue) const {
    Queue taken;
    for (auto& each : std::exchange(queue, {}))
      (stalled.contains(each.second) ? queue : taken).push_back(std::move(each));
    return taken;
  }

  /// The two ways share the receiving machine's bandwidth, and what finds no room waits.
  Queue through_the_neck(Queue come) {
    std::size_t direct = 0;
    for (auto& each : come) waiting[each.second == Way::detour].push_back(std::move(each));
    Queue through;
    for (room = std::min(room, 0.0) + bytes_each_ms; room > 0 && !(waiting[0].empty() && waiting[1].empty());) {
      Queue& way = waiting[++turns % 7 > 0];  // there are more detours than direct paths
      if (waiting[1].empty() && direct == most_direct_each_ms) break;
      if (way.empty() || (&way == &waiting[0] && direct == most_direct_each_ms)) continue;
      direct += &way == &waiting[0];
      room -= static_cast<double>(way.front().first.size());
      through.push_back(std::move(way.front()));
      way.pop_front();
    }
    if (waiting[0].size() > longest_queue) waiting[0].resize(longest_queue);
    return through;
  }

  void pass(Duration span) {
    for (const LocalTime until = now + span; now < until; now += 1ms) {
      for (const auto& [content, way] : through_the_neck(take(out))) {
        const bool is_piece = static_cast<Kind>(content[0]) == Kind::piece;
        if (!is_piece) receiver.hear_tally(content, now, way);
        if (is_piece) longest_delay = std::max(longest_delay, receiver.hear_piece(content, now, way).value_or(0ns));
      }
      sender.tend(now);
      if (loss > 0) receiver.hear_count(sender.pieces_sent(), now);  // as a note would
      for (const auto& [want, way] : take(back)) sender.hear_want(want, now, way);
      receiver.tend(now);
    }
  }

  /// At the planned rate.
  void carry(Duration span) {
    for (const LocalTime until = now + span; now < until; pass(1ms)) {
      sender.send(*sent.insert(noise(random, kSpec.batch_bytes())), now);
    }
  }

  const TunnelCounts& log() const { return receiver.counts(); }

  double loss;
  Random random{1};
  LocalTime now;
  Duration longest_delay{};
  Queue out, back;
  std::set<Way> stalled;
  double bytes_each_ms = 1e9;
  std::size_t most_direct_each_ms = 1000;  ///< datagrams
  std::size_t longest_queue = ~0U;         ///< on the direct path, which drops the rest
  double room = 0;
  std::size_t turns = 0;
  std::uint64_t pieces_posted = 0;  ///< repeats included
  std::array<Queue, 2> waiting;
  std::multiset<Buffer> sent, delivered;
  DetourSender sender{kSpec, into(out)};
  DetourReceiver receiver{kSpec, [this](Bytes batch) { delivered.emplace(batch.begin(), batch.end()); }, into(back)};
};

TEST(Detours, ATallyWithAnAbsurdTimeDoesNotHideLaterStalls) {
  Path path(0);
  path.carry(10ms);
  std::array<std::uint8_t, 17> tally{};
  ByteWriter out(tally);
  out(kTally, std::uint64_t{0}, LocalTime::never());
  path.receiver.hear_tally(out.written(), path.now, Way::direct);
  EXPECT_TRUE(path.receiver.is_stalled(path.now + 1s));
}

TEST(Detours, DeliversEveryBatchOnceOverALossyPathAndCountsTheLoss) {
  Path path(0.05);
  path.pass(1ms);
  std::multiset<Buffer> sent;
  for (int turn = 0; turn < 2000; ++turn) {
    path.sender.send(*sent.insert(noise(path.random, 8 + path.random.below(kSpec.batch_bytes() - 7))), path.now);
    path.pass(1ms);
  }
  path.pass(200ms);
  EXPECT_TRUE(path.delivered == sent);
  EXPECT_NEAR(static_cast<double>(path.log().lost) / static_cast<double>(path.log().datagrams), 0.05, 0.01);
  EXPECT_EQ(path.log().unrepaired, 0);
}

TEST(Detours, GivesUpWhatCanNoLongerPlayAndHoldsNothingElseBack) {
  Path path(1);
  path.pass(1ms);
  path.sender.send(Buffer{1}, path.now);
  path.pass(150ms);
  path.loss = 0;
  path.sender.send(Buffer{2}, path.now);
  path.pass(1ms);
  EXPECT_EQ(path.delivered, std::multiset<Buffer>{Buffer{2}});
  EXPECT_EQ(path.log().unrepaired, 1);
}

TEST(Detours, StillRepeatsAPieceAfterABurstOfWantsThatCameToNothing) {
  Path path(1);
  path.pass(1ms);
  path.sender.send(Buffer{1}, path.now);
  path.pass(1ms);
  const Buffer want{static_cast<std::uint8_t>(Kind::want), 0, 0, 0, 0, 0, 0, 0, 0};
  path.back.assign(20, {want, Way::direct});
  path.pass(70ms);
  path.loss = 0;
  path.pass(20ms);
  EXPECT_EQ(path.delivered.size(), 1);
}

TEST(Detours, FetchesByADetourWhatAStalledPathHolds) {
  Path path(0);
  path.carry(50ms);
  EXPECT_EQ(path.receiver.detoured(), 0);
  path.stalled = {Way::direct};
  path.carry(1s);
  path.stalled.clear();
  path.carry(50ms);
  EXPECT_TRUE(path.delivered == path.sent);
  EXPECT_LT(path.longest_delay, 30ms);
  EXPECT_EQ(path.log().lost, 0);
}

TEST(Detours, RepeatsNothingWhenTheDetourIsNoQuicker) {
  Path path(0);
  path.carry(50ms);
  path.stalled = {Way::direct, Way::detour};
  path.carry(70ms);
  path.stalled.clear();
  path.carry(50ms);
  EXPECT_TRUE(path.delivered == path.sent);
  EXPECT_EQ(path.pieces_posted, path.sender.pieces_sent());
}

TEST(Detours, RecoversFromAStallWithLittleBandwidthToSpare) {
  for (const double spare : {1.5, 1.15}) {
    Path path(0);
    path.bytes_each_ms = spare * static_cast<double>(kSpec.batch_bytes());
    path.carry(50ms);
    path.stalled = {Way::direct};
    path.carry(300ms);
    path.stalled.clear();
    path.carry(spare < 1.5 ? 3s : 1s);
    const std::uint64_t detoured = path.receiver.detoured();
    path.carry(100ms);
    EXPECT_EQ(path.receiver.detoured(), detoured) << spare;
    EXPECT_TRUE(path.waiting[0].empty()) << spare;
    EXPECT_TRUE(spare < 1.5 || path.delivered == path.sent);
  }
}

TEST(Detours, KeepsToDetoursWhileThePathIsTooNarrow) {
  Path path(0);
  path.most_direct_each_ms = 3;  // half of what it needs
  path.carry(10s);
  path.pass(200ms);
  EXPECT_TRUE(path.delivered == path.sent);
  EXPECT_LT(path.longest_delay, 60ms);
}

TEST(Detours, KeepsToDetoursWhileThePathDropsWhatItHasNoRoomFor) {
  Path path(0);
  path.most_direct_each_ms = 2;
  path.longest_queue = 10;
  path.carry(5s);
  path.pass(200ms);
  EXPECT_TRUE(path.delivered == path.sent);
  EXPECT_LT(path.longest_delay, 60ms);
}

TEST(Detours, AnIdleLineIsNotTakenForAStalledOne) {
  Path path(0);
  for (int turn = 0; turn < 200; ++turn) {
    path.pass(1ms);
    ASSERT_TRUE(path.back.empty());
  }
}

}  // namespace
}  // namespace corvane::fleet
