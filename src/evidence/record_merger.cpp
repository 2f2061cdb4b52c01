#include "evidence/record_merger.hpp"

#include <algorithm>
#include <utility>

#include "evidence/record_ring.hpp"
#include "timing/limits.hpp"

namespace corvane::evidence {
namespace {

/// A thread that hangs must not fill the memory with the others' records. Its own are then dated late, or left out.
constexpr std::size_t kMostHeld = 1 << 20;

constexpr std::size_t kKeptRoom = 256;

/// A copy of a whole backlog would take three times the ring's memory, and a node's heap never shrinks.
constexpr std::size_t kReadAhead = 512;
constexpr std::size_t kSliceBytes = 16 << 10;

}  // namespace

void RecordMerger::Thread::write(const Record& record) {
  reached = record.at;
  if (record.at != TrueTime::never()) held.push_back(record);
}

// The room of a long stall is given back.
void RecordMerger::Thread::drop_released() {
  if (released < waiting()) return;
  const bool is_too_big = held.capacity() > kKeptRoom + 8 * held.size();
  held.erase(held.begin(), held.begin() + static_cast<std::ptrdiff_t>(std::exchange(released, 0)));
  if (is_too_big) held.shrink_to_fit();
}

// A thread whose last word is that it is idle holds nothing back, so what it has said since must be read.
bool RecordMerger::Thread::has_read_ahead() const { return waiting() >= kReadAhead && reached != TrueTime::never(); }

bool RecordMerger::has_read_ahead() const { return std::ranges::any_of(threads_, &Thread::has_read_ahead); }

std::size_t RecordMerger::read(std::size_t thread, MessageRing ring, bool all) {
  std::size_t taken = 0;
  while (all || !threads_[thread].has_read_ahead() || is_over_half_full(ring)) {
    const std::size_t slice = read_records(ring, threads_[thread], kSliceBytes);
    if (slice == 0) break;
    taken += slice;
  }
  return taken;
}

bool RecordMerger::is_full() const {
  return std::ranges::any_of(threads_, [](const Thread& it) { return it.waiting() > kMostHeld; });
}

void RecordMerger::release(Sink& sink, bool all) {
  const TrueTime until = all ? TrueTime::never() : std::ranges::min_element(threads_, {}, &Thread::reached)->reached;
  const auto first_time = [](const Thread& it) {
    return it.waiting() == 0 ? TrueTime::never() : it.held[it.released].at;
  };
  for (;;) {
    const auto thread = std::ranges::min_element(threads_, {}, first_time);
    if (thread->waiting() == 0 || (first_time(*thread) > until && !is_full())) break;
    Record record = thread->held[thread->released++];  // the sink may write to the inputs
    const std::ptrdiff_t number = thread - threads_.begin();
    if (number > 0 && claims_lock_) lapse_lock(record.at, sink);
    if (number == 2 && (std::holds_alternative<Played>(record.fact) || std::holds_alternative<Shown>(record.fact))) {
      played_by_standby_.push_back(record);
    } else if (!is_progress_mark(record)) {
      if (std::holds_alternative<Boot>(record.fact) || std::holds_alternative<End>(record.fact)) pass_on_standbys(sink);
      pass_on(record, sink);
    } else if (number == 1 || played_by_standby_.size() > kMostHeld) {
      pass_on_standbys(sink);
    }
    if (thread->released >= kMostHeld) thread->drop_released();
  }
  for (Thread& thread : threads_) thread.drop_released();
  if (all) pass_on_standbys(sink);
}

// Control records the lapse itself when it wakes. But the lanes' records may have gone ahead by then, or it may never.
void RecordMerger::lapse_lock(TrueTime now, Sink& sink) {
  const Thread& control = threads_.front();
  if (control.waiting() > 0 || control.reached >= now - timing::kLeaderTimeout) return;
  Record lapse{control.reached + timing::kLeaderTimeout, timing::ClockStatus{.reason = timing::Reason::no_source}};
  pass_on(lapse, sink);
}

void RecordMerger::pass_on(Record& record, Sink& sink) {
  if (const auto* status = std::get_if<timing::ClockStatus>(&record.fact))
    claims_lock_ = status->state != timing::LockState::unlocked;
  // At another date, a reading would say that the clock had jumped.
  const bool is_reading =
      std::holds_alternative<ClockReading>(record.fact) || std::holds_alternative<SampleClockReading>(record.fact);
  if (is_reading && record.at < released_) return;
  record.at = released_ = std::max(released_, record.at);
  sink.write(record);
}

void RecordMerger::pass_on_standbys(Sink& sink) {
  for (Record& record : played_by_standby_) pass_on(record, sink);
  played_by_standby_.clear();
}

}  // namespace corvane::evidence
