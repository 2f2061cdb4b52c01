#include "rig/sieve.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "rig/arrivals.hpp"

namespace corvane::rig {
namespace {

/// A frame for each millisecond of a freeze, handed over 16 at a time, at a microsecond each.
class Thaw : public testing::Test, public Cables {
 public:
  TrueTime now() const { return now_; }

 protected:
  void pile_up(wire::Traffic traffic, Duration freeze) {
    Buffer frame(64);
    store_be(&frame[12], wire::kEtherTypeIpv4);
    frame[15] = static_cast<std::uint8_t>(wire::dscp_of(traffic) << 2);
    for (TrueTime at = now_ - freeze; at < now_; at += 1ms) waiting.push_back({0, frame, at});
  }

  int turns_until_a_frame() {
    int turns = 0;
    for (bool more = true; more && node.all.empty(); ++turns) more = sieve.receive(*this, *this);
    return turns;
  }

  Arrivals node;
  Sieve sieve{node, TrueTime{} + 1s, 600ms};
  std::deque<Arrival> waiting;

 private:
  bool receive(FrameSink& sink) override {
    for (int i = 0; i < 16 && !waiting.empty(); ++i, now_ += 1us, waiting.pop_front()) {
      sink.arrive(0, waiting.front().frame, waiting.front().at);
    }
    return !waiting.empty();
  }
  void send(PortId, Bytes, TrueTime) override {}
  std::optional<TrueTime> send_stamped(PortId, Bytes) override { return {}; }
  void flush(TrueTime) override {}
  CableTotals take_totals() override { return {}; }

  TrueTime now_ = TrueTime{} + 20s;
};

TEST_F(Thaw, ElevenSecondsOfDeadAudioAreSkippedInAFewTurnsButNotInOne) {
  pile_up(wire::Traffic::audio, 11s);
  const int turns = turns_until_a_frame();
  EXPECT_GT(turns, 1);
  EXPECT_LE(turns, 6);
  EXPECT_NEAR(seconds(now() - node.all.at(0).at), 0.6, 0.002);
  EXPECT_LE(node.all.size(), 16);
}

TEST_F(Thaw, OldControlTrafficIsKeptButNotWhatCameBeforeThePower) {
  pile_up(wire::Traffic::control, 20s);
  turns_until_a_frame();
  EXPECT_EQ(node.all.at(0).at, TrueTime{} + 1s);
}

}  // namespace
}  // namespace corvane::rig
