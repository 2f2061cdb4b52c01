#include <gtest/gtest.h>

#include <latch>

#include "native/node_log.hpp"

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

}  // namespace
}  // namespace corvane::native
