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

 private:
  evidence::Sink& log_;
  evidence::Sink* probe_;
  TurnObserver* observer_;
  bool logs_packets_;
  TrueTime mark_due_;
};

}  // namespace corvane::native
