// Puts the records of one node's threads into one order of time.
#pragma once

#include <vector>

#include "base/message_ring.hpp"
#include "evidence/records.hpp"

namespace corvane::evidence {

/// Says only that its thread will write nothing dated earlier. At never, it says that the thread has ended.
inline Record progress_mark(TrueTime at) { return {at, Lost{0}}; }

inline bool is_progress_mark(const Record& record) {
  const auto* lost = std::get_if<Lost>(&record.fact);
  return lost != nullptr && lost->records == 0;
}

/// A record is held until every thread has reached its time. A thread counts from its first record on.
///
/// Thread 1 is a device's first lane, and thread 2 its standby. A standby may play a route before the stalled first
/// lane has recorded its start, so what it has played is dated at the end of the first lane's next turn.
class RecordMerger {
 public:
  explicit RecordMerger(std::size_t threads) : threads_(threads) {}

  /// Takes one thread's records, in order. Give a thread that starts the others its records first.
  Sink& input(std::size_t thread) { return threads_[thread]; }

  /// The same from a ring, and returns how many. Unless it is to take `all`, a backlog stays in the ring until the
  /// records before it have been released, or the ring is half full.
  std::size_t read(std::size_t thread, MessageRing ring, bool all = false);

  /// Whether read() may have left some, which a release() can make room for.
  bool has_read_ahead() const;

  /// With `all`, it holds nothing back. The `sink` may write to the inputs.
  void release(Sink& sink, bool all = false);

  /// Whether it has so many of a thread's records that it no longer waits for the other threads.
  bool is_full() const;

 private:
  struct Thread final : Sink {
    void write(const Record& record) override;

    std::size_t waiting() const { return held.size() - released; }
    bool has_read_ahead() const;
    void drop_released();

    std::vector<Record> held;
    std::size_t released = 0;  ///< of those
    TrueTime reached = TrueTime::never();
  };

  void lapse_lock(TrueTime now, Sink& sink);
  void pass_on(Record& record, Sink& sink);
  void pass_on_standbys(Sink& sink);

  std::vector<Thread> threads_;
  std::vector<Record> played_by_standby_;
  TrueTime released_;
  bool claims_lock_ = false;  ///< or holdover, by the last status
};

}  // namespace corvane::evidence
