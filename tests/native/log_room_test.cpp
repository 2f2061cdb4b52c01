#include <gtest/gtest.h>

#include <latch>

#include "native/node_log.hpp"
#include "native/thread_records.hpp"

namespace corvane::native {
namespace {

/// Stalls at its first record.
struct StallingSink : evidence::Sink {
  explicit StallingSink(std::size_t& count) : records(count) {}

  void write(const evidence::Record& /*record*/) override {
    if (records++ > 0) return;
    has_stalled.count_down();
    may_go_on.wait();
  }

  std::size_t& records;
  std::latch has_stalled{1};
  std::latch may_go_on{1};
};

TEST(NodeLog, HoldsALatencysRecordsAfterTheLatencyIsRaised) {
  constexpr std::size_t kBacklog = 64'000;
  show::Show show;
  show.latency = 4ms;
  show.nodes.emplace_back().outputs = 2;
  std::size_t records = 0;
  {
    std::vector<std::unique_ptr<evidence::Sink>> sinks;
    auto& sink = static_cast<StallingSink&>(*sinks.emplace_back(std::make_unique<StallingSink>(records)));
    NodeLog log(show, 0, 2, std::move(sinks));
    log.set_latency(2s);
    const evidence::Record record{TrueTime{1}, evidence::Renumbered{}};
    log.input(1).write(record);
    sink.has_stalled.wait();
    for (std::size_t each = 0; each < kBacklog; ++each) log.input(1).write(record);
    sink.may_go_on.count_down();
  }
  EXPECT_EQ(records, 1 + kBacklog);
}

TEST(NodeLog, KeepsAllOfTwentySecondsOfStallsThatItSleepsThrough) {
  constexpr std::int64_t kPackets = 20'000;
  constexpr media::OutputId kOutputs = 64;
  struct Counting final : StallingSink {
    Counting(std::size_t& count, std::int64_t& sum) : StallingSink(count), samples(sum) {}
    void write(const evidence::Record& record) override {
      if (const auto* played = std::get_if<evidence::Played>(&record.fact)) samples += played->samples;
      StallingSink::write(record);
    }
    std::int64_t& samples;
  };
  show::Show show;
  show.latency = 30ms;
  show.nodes.emplace_back().outputs = kOutputs;
  std::size_t records = 0;
  std::int64_t samples = 0;
  {
    std::vector<std::unique_ptr<evidence::Sink>> sinks;
    auto& sink = static_cast<Counting&>(*sinks.emplace_back(std::make_unique<Counting>(records, samples)));
    NodeLog log(show, 0, 2, std::move(sinks));
    ThreadRecords lane(1, log, nullptr);
    lane.write({TrueTime{1}, evidence::Renumbered{}});
    sink.has_stalled.wait();
    // The lane runs once in 100 ms, so most of its packets are late.
    for (std::int64_t packet = 0; packet < kPackets; ++packet) {
      const TrueTime turn = TrueTime{} + (packet / 100 + 1) * 100ms;
      const Duration ready = turn - (TrueTime{} + packet * 1ms);
      const auto outcome = ready < show.latency ? evidence::Outcome::intact : evidence::Outcome::late;
      for (media::OutputId output = 0; output < kOutputs; ++output) {
        const media::SampleTime stamp{48 * packet};
        lane.write(
            {turn,
             evidence::Played{
                 .output = output, .outcome = outcome, .samples = 48, .stamp = stamp, .fire = stamp, .ready = ready}});
      }
      if (packet % 100 == 99) lane.mark_progress(turn);
    }
    sink.may_go_on.count_down();
  }
  EXPECT_EQ(samples, 48 * kPackets * kOutputs);
  EXPECT_LT(records, kPackets * kOutputs / 40);
}

/// A lane that goes on writing, at half the speed at which this sink takes records.
struct BusyLaneSink : evidence::Sink {
  BusyLaneSink(std::size_t& count, std::size_t to_write) : records(count), left(to_write) {}

  void write(const evidence::Record& record) override {
    records += std::holds_alternative<evidence::Renumbered>(record.fact);
    if (left == 0 || (is_odd = !is_odd)) return;
    lane->write({TrueTime{3}, evidence::Renumbered{}});
    if (--left == 0) has_written_all.count_down();
  }

  std::size_t& records;
  std::size_t left;
  bool is_odd = false;
  evidence::Sink* lane = nullptr;
  std::latch has_written_all{1};
};

TEST(NodeLog, GoesOnEmptyingItsQueuesWhileItWritesWhatAStalledLaneHeldBack) {
  constexpr std::size_t kHeldBack = 16'000;
  constexpr std::size_t kMeanwhile = 7'000;  ///< control's queue holds under a third of these
  show::Show show;
  show.latency = 4ms;
  show.nodes.emplace_back().outputs = 2;
  std::size_t records = 0;
  {
    std::vector<std::unique_ptr<evidence::Sink>> sinks;
    auto& sink = static_cast<BusyLaneSink&>(*sinks.emplace_back(std::make_unique<BusyLaneSink>(records, kMeanwhile)));
    NodeLog log(show, 0, 3, std::move(sinks));
    sink.lane = &log.input(0);
    log.input(1).write(evidence::progress_mark(TrueTime{1}));
    for (std::size_t each = 0; each < kHeldBack; ++each) log.input(2).write({TrueTime{2}, evidence::Renumbered{}});
    log.input(1).write(evidence::progress_mark(TrueTime::never()));
    sink.has_written_all.wait();
  }
  EXPECT_EQ(records, kHeldBack + kMeanwhile);
}

}  // namespace
}  // namespace corvane::native
