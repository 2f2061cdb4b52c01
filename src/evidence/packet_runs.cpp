#include "evidence/packet_runs.hpp"

#include <limits>

#include "evidence/histogram.hpp"
#include "evidence/runs.hpp"

namespace corvane::evidence {
namespace {

/// After a longer silence the open runs keep the date of the record before it, or a freeze would make them look late.
constexpr Duration kLongestSilence = 100ms;

constexpr Duration kTallyInterval = 16s;

/// The stores before this are made before those after it, as whoever finds a killed process's memory relies on.
void keep_order() { std::atomic_signal_fence(std::memory_order_seq_cst); }

StreamId stream_of(const auto& fact) { return fact.stream; }
StreamId stream_of(const Missed& missed) { return missed.gap.stream; }

/// A lane that catches up hands each packet over less late than the last.
bool extend_late(Played& run, const Played& next) {
  const Duration fall = run.ready - next.ready;
  const bool falls = fall.count() >= run.ready_fall_ns && fall.count() <= std::numeric_limits<std::uint32_t>::max();
  const bool fits =
      run.late_packets < std::numeric_limits<std::uint16_t>::max() && next.samples * run.late_packets == run.samples;
  if (!falls || !fits) return false;
  run.samples += next.samples;
  ++run.late_packets;
  run.ready_fall_ns = static_cast<std::uint32_t>(fall.count());
  return true;
}

}  // namespace

inline std::size_t PacketRuns::Used::add(std::size_t place) {
  const bool is_empty = end == 0;
  if (place >= end) end = static_cast<std::uint16_t>(place + 1);
  keep_order();
  if (place < first || is_empty) first = static_cast<std::uint16_t>(place);
  return place;
}

// Whoever finds `leaving_bytes_` set can tell from the ring whether the record got there.
template <class Word>
void PacketRuns::pass(const Fact& fact, Word& to_clear, const Output& output) {
  if (output.ring != nullptr) ring_before_ = output.ring->written();
  leaving_offset_ = static_cast<std::uint32_t>(reinterpret_cast<char*>(&to_clear) - reinterpret_cast<char*>(this));
  keep_order();
  leaving_bytes_ = sizeof to_clear;
  keep_order();
  output.sink.write({at_, fact});
  keep_order();
  to_clear = {};
  keep_order();
  leaving_bytes_ = 0;
  keep_order();
}

template <class Kind>
void PacketRuns::close(Run<Kind>& run, const Output& output) {
  if (!run.is_open) return;
  pass(run.fact, run.is_open, output);
  --open_;
}

// The first packet of each stream in turn goes on alone, so that its record dates the start.
template <class Kind>
void PacketRuns::begin(Run<Kind>& run, const Kind& first, const Output& output) {
  close(run, output);
  const bool is_new = !std::exchange(run.has_begun, true) || stream_of(run.fact) != stream_of(first);
  run.fact = first;
  if (is_new) return output.sink.write({at_, first});
  keep_order();
  run.is_open = true;
  ++open_;
}

// A packet in doubt may still be tallied when one beyond doubt was as slow: it cannot then be the maximum.
inline bool PacketRuns::tally(Duration ready) {
  const std::size_t place = Histogram::bucket_of(ready);
  if (ready < 0ns || place >= kBuckets) return false;
  if (ready > slowest_undoubted_) {
    if (at_ < doubt_until_.load(std::memory_order_relaxed)) return false;
    slowest_undoubted_ = ready;
  }
  Bucket& bucket = buckets_[used_buckets_.add(place)];
  bucket.longest_ns = std::max(bucket.longest_ns, static_cast<std::uint32_t>(ready.count()));
  keep_order();
  ++bucket.packets;
  return true;
}

// The blocks of a route with two sources go on one by one, for a PrecedenceFilter.
inline void PacketRuns::take(const Played& played, const Output& output) {
  if (played.output >= kOutputs) return output.sink.write({at_, played});
  Run<Played>& run = played_[played.output];
  const bool is_late = played.outcome == Outcome::late;
  if (played.precedence != media::Precedence::only || (!is_late && !tally(played.ready))) [[unlikely]] {
    close(run, output);
    return output.sink.write({at_, played});
  }
  if (run.is_open && follows(run.fact, played)) [[likely]] {
    if (!is_late) {
      run.fact.ready = std::max(run.fact.ready, played.ready);
      run.fact.samples += played.samples;
      return;
    }
    if (extend_late(run.fact, played)) return;
  }
  Played first = played;
  first.is_tallied = !is_late;
  first.late_packets = is_late ? 1 : 0;
  used_played_.add(played.output);
  begin(run, first, output);
}

inline void PacketRuns::take(const Shown& shown, const Output& output) {
  if (shown.output >= kOutputs) return output.sink.write({at_, shown});
  Run<Shown>& run = shown_[used_shown_.add(shown.output)];
  if (!run.is_open || !extend(run.fact, shown)) begin(run, shown, output);
}

inline void PacketRuns::take(const Captured& captured, const Output& output) {
  Run<Captured>& run = captured_[used_captured_.add(captured.stream % kStreams)];
  if (!run.is_open || !extend(run.fact, captured)) begin(run, captured, output);
}

void PacketRuns::take(const Missed& missed, const Output& output) {
  if (missed.gap.output >= kOutputs) return output.sink.write({at_, missed});
  Run<Missed>& run = gaps_[used_gaps_.add(missed.gap.output)].noticed;
  if (!run.is_open || !extend(run.fact.gap, missed.gap)) begin(run, missed, output);
}

// A report cancels only the notices that came before it.
void PacketRuns::take(const media::Gap& gap, const Output& output) {
  if (gap.output >= kOutputs) return output.sink.write({at_, gap});
  Gaps& gaps = gaps_[used_gaps_.add(gap.output)];
  if (gaps.reported.is_open && extend(gaps.reported.fact, gap)) return;
  close(gaps.noticed, output);
  begin(gaps.reported, gap, output);
}

void PacketRuns::write(const Record& record, const Output& output) {
  if (record.at - at_ > kLongestSilence && has_open_runs()) [[unlikely]]
    close_every_run(output);
  at_ = record.at;
  if (const auto* played = std::get_if<Played>(&record.fact)) return take(*played, output);
  if (const auto* shown = std::get_if<Shown>(&record.fact)) return take(*shown, output);
  if (const auto* captured = std::get_if<Captured>(&record.fact)) return take(*captured, output);
  if (const auto* missed = std::get_if<Missed>(&record.fact)) return take(*missed, output);
  if (const auto* gap = std::get_if<media::Gap>(&record.fact)) return take(*gap, output);
  // Any other record may change what a route's packets mean, but for these two.
  const bool is_aside =
      std::holds_alternative<Tapped>(record.fact) || std::holds_alternative<media::RouteStats>(record.fact);
  if (!is_aside && has_open_runs()) close_every_run(output);
  output.sink.write(record);
}

void PacketRuns::close_every_run(const Output& output) {
  for (Run<Captured>& run : used_captured_.of(captured_)) close(run, output);
  for (Run<Played>& run : used_played_.of(played_)) close(run, output);
  for (Run<Shown>& run : used_shown_.of(shown_)) close(run, output);
  for (Gaps& gaps : used_gaps_.of(gaps_)) {
    close(gaps.noticed, output);
    close(gaps.reported, output);
  }
}

void PacketRuns::pass_tallies(const Output& output) {
  for (Bucket& bucket : used_buckets_.of(buckets_)) {
    if (bucket.packets > 0) pass(ReadyTally{Duration{bucket.longest_ns}, bucket.packets}, bucket.packets, output);
    bucket.longest_ns = 0;
  }
}

void PacketRuns::close_runs(const Output& output) {
  if (!has_open_runs()) return;
  close_every_run(output);
  if (at_ < tallies_due_) return;
  tallies_due_ = at_ + kTallyInterval;
  pass_tallies(output);
}

void PacketRuns::finish(const Output& output) {
  if (leaving_bytes_ > 0 && output.ring != nullptr && output.ring->written() != ring_before_)
    std::memset(reinterpret_cast<char*>(this) + leaving_offset_, 0, leaving_bytes_);
  leaving_bytes_ = 0;
  const auto forget_streams = [](auto runs) {
    for (auto& run : runs) run.has_begun = false;
  };
  // A kill may have come between the counts of a late run.
  for (Run<Played>& run : used_played_.of(played_)) run.fact.ready_fall_ns = 0;
  close_every_run(output);
  pass_tallies(output);
  open_ = 0;
  forget_streams(used_captured_.of(captured_));
  forget_streams(used_played_.of(played_));
  forget_streams(used_shown_.of(shown_));
  for (Gaps& gaps : used_gaps_.of(gaps_)) gaps.reported.has_begun = false;
}

void PacketRuns::forecast(Forecast& forecast) const {
  constexpr std::size_t kMostBytes = 32 * kCacheLineBytes;
  forecast.will_read(&doubt_until_, &used_gaps_);
  const auto will_use = [&](auto runs) { forecast.will_read(runs.data(), std::min(runs.size_bytes(), kMostBytes)); };
  will_use(used_played_.of(played_));
  will_use(used_captured_.of(captured_));
  will_use(used_shown_.of(shown_));
}

}  // namespace corvane::evidence
