#include "evidence/record_merger.hpp"

#include <algorithm>

namespace corvane::evidence {
namespace {

/// A thread that hangs must not fill the memory with the others' records. Its own are then dated late.
constexpr std::size_t kMostHeld = 1 << 20;

}  // namespace

void RecordMerger::Thread::write(const Record& record) {
  reached = record.at;
  if (!is_progress_mark(record)) held.push_back(record);
}

void RecordMerger::release(Sink& sink, bool all) {
  const TrueTime until = all ? TrueTime::never() : std::ranges::min_element(threads_, {}, &Thread::reached)->reached;
  const auto first_time = [](const Thread& it) { return it.held.empty() ? TrueTime::never() : it.held.front().at; };
  const auto is_full = [](const Thread& it) { return it.held.size() > kMostHeld; };
  for (;;) {
    std::deque<Record>& held = std::ranges::min_element(threads_, {}, first_time)->held;
    if (held.empty() || (held.front().at > until && std::ranges::none_of(threads_, is_full))) return;
    held.front().at = released_ = std::max(released_, held.front().at);
    sink.write(held.front());
    held.pop_front();
  }
}

}  // namespace corvane::evidence
