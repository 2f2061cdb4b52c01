#include "evidence/record_merger.hpp"

#include <algorithm>

namespace corvane::evidence {
namespace {

/// A thread that hangs must not fill the memory with the others' records. Its own are then dated late, or left out.
constexpr std::size_t kMostHeld = 1 << 20;

}  // namespace

void RecordMerger::Thread::write(const Record& record) {
  reached = record.at;
  if (record.at != TrueTime::never()) held.push_back(record);
}

bool RecordMerger::is_full() const {
  return std::ranges::any_of(threads_, [](const Thread& it) { return it.held.size() > kMostHeld; });
}

void RecordMerger::release(Sink& sink, bool all) {
  const TrueTime until = all ? TrueTime::never() : std::ranges::min_element(threads_, {}, &Thread::reached)->reached;
  const auto first_time = [](const Thread& it) { return it.held.empty() ? TrueTime::never() : it.held.front().at; };
  for (;;) {
    const auto thread = std::ranges::min_element(threads_, {}, first_time);
    if (thread->held.empty() || (thread->held.front().at > until && !is_full())) break;
    Record& record = thread->held.front();
    const std::ptrdiff_t number = thread - threads_.begin();
    if (number == 2 && (std::holds_alternative<Played>(record.fact) || std::holds_alternative<Shown>(record.fact))) {
      played_by_standby_.push_back(record);
    } else if (!is_progress_mark(record)) {
      if (std::holds_alternative<Boot>(record.fact) || std::holds_alternative<End>(record.fact)) pass_on_standbys(sink);
      pass_on(record, sink);
    } else if (number == 1 || played_by_standby_.size() > kMostHeld) {
      pass_on_standbys(sink);
    }
    thread->held.pop_front();
  }
  if (all) pass_on_standbys(sink);
}

void RecordMerger::pass_on(Record& record, Sink& sink) {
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
