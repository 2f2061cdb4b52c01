// One thread's records, which go to the node's log, and in a rehearsal to the probe as well.
#pragma once

#include "evidence/record_merger.hpp"
#include "native/node_log.hpp"
#include "native/probe.hpp"

namespace corvane::native {

/// Safe in real time.
class ThreadRecords final : public evidence::Sink {
 public:
  ThreadRecords(std::size_t thread, NodeLog& log, Probe* probe)
      : log_(log.input(thread)),
        probe_(probe ? &probe->records(thread) : nullptr),
        observer_(probe ? probe->turn_observer(thread) : nullptr),
        logs_packets_(log.wants_packets()) {}

  void write(const evidence::Record& record) override {
    ++written_;
    if (probe_) probe_->write(record);
    const evidence::Fact& fact = record.fact;
    const bool is_of_a_packet = std::holds_alternative<evidence::Played>(fact) ||
                                std::holds_alternative<evidence::Shown>(fact) ||
                                std::holds_alternative<evidence::Captured>(fact);
    if (is_of_a_packet ? logs_packets_ : !probe_ || !std::holds_alternative<evidence::Tapped>(fact)) log_.write(record);
  }

  /// Null unless the run is profiled.
  TurnObserver* observer() const { return observer_; }

  bool wants_packets() const { return probe_ != nullptr || logs_packets_; }

  /// In every turn, so that the other threads' records are not held back for long.
  void mark_progress(TrueTime now, Duration interval = 5ms) {
    if (now < mark_due_) return;
    mark_due_ = now + interval;
    write(evidence::progress_mark(now));
  }

  /// The thread is about to sleep for long, and holds no other's records back until mark_busy().
  void mark_idle() { write(evidence::progress_mark(TrueTime::never())); }

  /// Before it reads the clock again. `last` is its latest reading.
  void mark_busy(TrueTime last) {
    mark_due_ = {};
    write(evidence::progress_mark(last));
  }

  /// After each turn, for another like it.
  void forecast_next(Forecast& forecast) {
    constexpr std::size_t kMost = 32;
    const std::size_t records = std::min(std::exchange(written_, 0) + 1, kMost);
    forecast.will_use(*this, 1);
    if (probe_) probe_->forecast(forecast, records);
    log_.forecast(forecast, logs_packets_ ? records : 1);
  }

 private:
  evidence::Sink& log_;
  evidence::Sink* probe_;
  TurnObserver* observer_;
  bool logs_packets_;
  TrueTime mark_due_;
  std::size_t written_ = 0;
};

}  // namespace corvane::native
