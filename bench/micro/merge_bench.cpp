// Three ways to merge two legs, on the same copies: what each costs, and how many playable packets it loses.
#include <benchmark/benchmark.h>

#include <array>
#include <map>

#include "base/random.hpp"
#include "base/wrap.hpp"
#include "media/merge.hpp"

namespace corvane::media {
namespace {

constexpr std::int64_t kPackets = 100'000;
constexpr Duration kLatency = 3500us;

struct Arrival {
  Duration at;
  Leg leg;
  PacketNumber packet;
  std::uint16_t sequence;

  Duration deadline() const { return packet * 1ms + kLatency; }
};

enum Night { whole, lossy_and_skewed, long_outage, sender_restart };

std::vector<Arrival> arrivals_of(Night night) {
  std::vector<Arrival> arrivals;
  Random random(1);
  for (PacketNumber packet = 0; packet < kPackets; ++packet) {
    if (night == long_outage && packet >= 10'000 && packet < 50'000) continue;
    const auto sequence =
        static_cast<std::uint16_t>(night == sender_restart && packet >= 50'000 ? packet - 9999 : packet);
    for (const Leg leg : kLegs) {
      if (night == lossy_and_skewed && leg == Leg::red && random.chance(0.05)) continue;
      const Duration skew = night == lossy_and_skewed && leg == Leg::blue ? 2ms : 0ms;
      arrivals.push_back({(packet + 1) * 1ms + skew + 1us * random.below(100), leg, packet, sequence});
    }
  }
  std::ranges::stable_sort(arrivals, {}, &Arrival::at);
  return arrivals;
}

/// Ours.
struct TimestampRing {
  void take(const Arrival& copy) {
    while (unsettled < copy.packet - 50) unsettled = merge.run_from(unsettled, copy.packet - 10).end;
    played += merge.offer(copy.packet, copy.leg, copy.deadline() - copy.at).is_to_play;
  }

  Merge merge{1024};
  PacketNumber unsettled = 0;
  std::int64_t played = 0;
};

/// Plays whatever is newer than anything before it.
struct HighWaterMark {
  void take(const Arrival& copy) {
    if (copy.packet <= newest) return;
    newest = copy.packet;
    ++played;
  }

  PacketNumber newest = -1;
  std::int64_t played = 0;
};

/// The usual jitter buffer: content queued by sequence number until its deadline, and a fresh start after 200 old
/// copies.
struct SequenceQueue {
  struct Held {
    Duration deadline;
    std::array<std::uint8_t, 288> content;
  };

  void take(const Arrival& copy) {
    for (; !held.empty() && held.begin()->second.deadline <= copy.at; held.erase(held.begin())) {
      released = held.begin()->first;
    }
    const std::int64_t sequence = extend(copy.sequence, released);
    if (sequence <= released && ++old_in_a_row < 200) return;
    released = std::min(released, sequence - 1);
    old_in_a_row = 0;
    played += held.try_emplace(sequence, Held{copy.deadline()}).second;
  }

  std::map<std::int64_t, Held> held;
  std::int64_t released = -1;
  int old_in_a_row = 0;
  std::int64_t played = 0;
};

template <class Design>
void merge(benchmark::State& state) {
  const auto night = static_cast<Night>(state.range(0));
  const std::vector<Arrival> arrivals = arrivals_of(night);
  for (auto _ : state) {
    Design design;
    for (const Arrival& copy : arrivals) design.take(copy);
    state.counters["avoidable_gaps"] =
        static_cast<double>(kPackets - (night == long_outage ? 40'000 : 0) - design.played);
  }
  state.SetItemsProcessed(state.iterations() * std::ssize(arrivals));
  state.SetLabel(std::array{"whole", "lossy and skewed", "long outage", "sender restart"}[night]);
}

BENCHMARK(merge<TimestampRing>)->DenseRange(whole, sender_restart);
BENCHMARK(merge<HighWaterMark>)->DenseRange(whole, sender_restart);
BENCHMARK(merge<SequenceQueue>)->DenseRange(whole, sender_restart);

}  // namespace
}  // namespace corvane::media
