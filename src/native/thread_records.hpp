// One thread's records, which go to the node's log, and in a rehearsal to the probe as well.
#pragma once

#include "evidence/packet_runs.hpp"
#include "evidence/record_merger.hpp"
#include "native/node_log.hpp"
#include "native/probe.hpp"

namespace corvane::native {

/// Safe in real time. A lane's packets go on as runs, at its marks of progress and when it ends.
class ThreadRecords final : public evidence::Sink {
 public:
  ThreadRecords(std::size_t thread, NodeLog& log, Probe* probe)
      : queues_(log.input(thread), probe ? &probe->records(thread) : nullptr, log.wants_packets()),
        observer_(probe ? probe->turn_observer(thread) : nullptr),
        longest_run_(thread == 1 ? kLongestRun : kLongestRunOfAStandby) {
    if (thread == 0 || !wants_packets()) return;
    std::tie(runs_, ring_) = probe ? probe->runs(thread) : std::pair(&log.runs(thread), nullptr);
  }
  ThreadRecords(const ThreadRecords&) = default;
  ~ThreadRecords() override {
    if (runs_) runs_->finish(output());
  }

  void write(const evidence::Record& record) override {
    runs_ ? runs_->write(record, output()) : queues_.write(record);
  }

  /// Null unless the run is profiled.
  TurnObserver* observer() const { return observer_; }

  bool wants_packets() const { return queues_.probe != nullptr || queues_.logs_packets; }

  /// In every turn, so that the other threads' records are not held back for long.
  void mark_progress(TrueTime now, Duration interval = 5ms) {
    if (now - marked_ < interval || (now - marked_ < longest_run_ && runs_ && runs_->has_open_runs())) return;
    mark(marked_ = now);
  }

  /// The thread is about to sleep for long, and holds no other's records back until mark_busy().
  void mark_idle() { mark(TrueTime::never()); }

  /// Before it reads the clock again. `last` is its latest reading.
  void mark_busy(TrueTime last) {
    marked_ = {};
    mark(last);
  }

  /// After each turn, for another like it.
  void forecast_next(Forecast& forecast) {
    constexpr std::size_t kMost = 32;
    const std::size_t records = std::min(std::exchange(queues_.written, 0), kMost);
    forecast.will_use(*this, 1);
    if (runs_) runs_->forecast(forecast);
    // One turn that closes runs says nothing of the next.
    if (std::exchange(last_records_, records) == 0 || records == 0) return;
    if (queues_.probe) queues_.probe->forecast(forecast, records);
    queues_.log.forecast(forecast, queues_.logs_packets ? records : 1);
  }

 private:
  static constexpr Duration kLongestRun = 100ms;

  /// What it has played fills holes between the first lane's runs.
  static constexpr Duration kLongestRunOfAStandby = 20ms;

  struct Queues final : evidence::Sink {
    Queues(Sink& to_log, Sink* to_probe, bool packets) : log(to_log), probe(to_probe), logs_packets(packets) {}

    void write(const evidence::Record& record) override {
      ++written;
      if (probe) probe->write(record);
      const evidence::Fact& fact = record.fact;
      const bool is_of_a_packet = std::holds_alternative<evidence::Played>(fact) ||
                                  std::holds_alternative<evidence::Shown>(fact) ||
                                  std::holds_alternative<evidence::Captured>(fact);
      if (is_of_a_packet ? logs_packets : !probe || !std::holds_alternative<evidence::Tapped>(fact)) log.write(record);
    }

    Sink& log;
    Sink* probe;
    bool logs_packets;
    std::size_t written = 0;
  };

  evidence::PacketRuns::Output output() { return {queues_, ring_}; }

  void mark(TrueTime at) {
    if (runs_) runs_->close_runs(output());
    queues_.write(evidence::progress_mark(at));
  }

  Queues queues_;
  TurnObserver* observer_;
  evidence::PacketRuns* runs_ = nullptr;
  const MessageRing* ring_ = nullptr;
  Duration longest_run_;
  TrueTime marked_;
  std::size_t last_records_ = 0;
};

}  // namespace corvane::native
