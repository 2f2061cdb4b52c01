// Joins a lane's records of packets into runs as the lane writes them, so that its queues carry a hundredth as many.
// See journal/runs-at-the-source.md.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/message_ring.hpp"
#include "evidence/records.hpp"

namespace corvane::evidence {

/// Plain data that begins as zeros, and takes only the pages that it uses. In memory that outlives the lane's process,
/// a kill at any instant loses no run and repeats none. Safe in real time.
class PacketRuns {
 public:
  struct Output {
    Sink& sink;
    const MessageRing* ring = nullptr;  ///< that `sink` writes to, if that outlives the process too
  };

  /// A record that joins no run goes on at once, after any run that must come before it.
  void write(const Record& record, const Output& output);

  bool has_open_runs() const { return open_ > 0; }

  /// Passes on the runs, dated as the last record. The tallies of `ready` follow them now and then.
  void close_runs(const Output& output);

  /// Passes on everything, once the lane has ended or been killed.
  void finish(const Output& output);

  /// See Doubt. From any thread or process.
  void set_doubt(TrueTime until) { doubt_until_.store(until, std::memory_order_relaxed); }

  /// For a turn like the last.
  void forecast(Forecast& forecast) const;

 private:
  static constexpr std::size_t kOutputs = 1024;
  static constexpr std::size_t kStreams = 256;
  static constexpr std::size_t kBuckets = 1024;  ///< of a Histogram, which reach to 2.1 s

  template <class Kind>
  struct Run {
    bool is_open;
    bool has_begun;  ///< `fact` names the stream of the last packet
    Kind fact;
  };

  struct Gaps {
    Run<Missed> noticed;
    Run<media::Gap> reported;
  };

  struct Bucket {
    std::uint32_t packets;
    std::uint32_t longest_ns;
  };

  /// The places in a list that have been used.
  struct Used {
    std::size_t add(std::size_t place);
    auto of(auto& list) const { return std::span(list).subspan(first, end - first); }

    std::uint16_t first;
    std::uint16_t end;
  };

  void take(const Played& played, const Output& output);
  void take(const Shown& shown, const Output& output);
  void take(const Captured& captured, const Output& output);
  void take(const Missed& missed, const Output& output);
  void take(const media::Gap& gap, const Output& output);

  bool tally(Duration ready);
  void pass_tallies(const Output& output);
  void close_every_run(const Output& output);
  template <class Kind>
  void begin(Run<Kind>& run, const Kind& first, const Output& output);
  template <class Kind>
  void close(Run<Kind>& run, const Output& output);
  template <class Word>
  void pass(const Fact& fact, Word& to_clear, const Output& output);

  std::array<Bucket, kBuckets> buckets_;
  std::atomic<TrueTime> doubt_until_;
  TrueTime at_;  ///< of the last record
  TrueTime tallies_due_;
  Duration slowest_undoubted_;
  std::uint32_t open_;  ///< runs; after a kill it may be one out
  Used used_buckets_, used_played_, used_captured_, used_shown_, used_gaps_;

  // While a record is on its way out: the word that says it is still here, and how far the ring had been written.
  std::uint32_t leaving_offset_;
  std::uint32_t leaving_bytes_;
  std::uint64_t ring_before_;

  std::array<Run<Played>, kOutputs> played_;
  std::array<Run<Captured>, kStreams> captured_;
  std::array<Run<Shown>, kOutputs> shown_;
  std::array<Gaps, kOutputs> gaps_;
};

}  // namespace corvane::evidence
