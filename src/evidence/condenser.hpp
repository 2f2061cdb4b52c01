// Makes a node's thousands of records a second into a few lines: packets become runs, and reports are thinned.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "evidence/doubt.hpp"
#include "evidence/histogram.hpp"
#include "evidence/precedence_filter.hpp"
#include "evidence/records.hpp"
#include "show/show.hpp"

namespace corvane::evidence {

/// A run is dated when it is closed, which is no later than this after its first record.
inline constexpr Duration kLongestRun = 4s;

/// Counters are written this often: finely enough to draw a short run, and seldom enough to keep a long one small.
constexpr Duration report_interval(TrueTime now) { return now - TrueTime{} < 400s ? kLongestRun : 4 * kLongestRun; }

class Condenser final : public Sink {
 public:
  Condenser(const show::Show& show, const Doubt& doubt, Sink& next) : show_(show), doubt_(doubt), next_(next) {}

  void write(const Record& record) override;

  /// Passes on everything that is held back, once a life is over.
  void flush();

  /// Only the packets, which are all that a promise turns on.
  void flush_runs();

 private:
  /// The first packet of each stream in turn is passed on alone, so that its line dates the start.
  template <class Kind>
  struct Run {
    std::optional<Kind> open;
    std::optional<StreamId> begun;
    std::vector<Kind> beyond;  ///< a hole that follows `open`, in order
  };

  /// The last route to start on an output.
  struct Running {
    StreamId stream = 0;
    media::PacketNumber first = 0;
  };

  void take(const Described& stream);
  void take(const ClockReading& clock);
  void take(const SampleClockReading& clock);
  void take(const RouteRenumbered& route);
  void take(const Captured& captured);
  void take(const Played& played);
  void take(const Shown& shown);
  void take(const media::Gap& gap);
  void take(const Missed& missed);
  void take(const RouteStopped& route);
  void take(const RouteStarted& route);
  void take(const Tapped&) {}
  void take(const ReadyTally& tally) { ready_.add(tally.ready, tally.packets); }
  void take(const Harmed& harmed);
  void take(const timing::ClockStatus& status);
  void take(const PortCounters& counters);
  void take(const media::RouteStats& stats);
  void take(const auto& fact) { pass(fact); }

  template <class Kind>
  void add(Run<Kind>& run, const Kind& next);
  template <class Kind>
  void close(Run<Kind>& run);

  media::PacketNumber first_packet(StreamId stream, media::SampleTime from) const;
  void add_played(TrueTime given, const Played& played);
  static bool fill_hole(Run<Played>& run, const Played& next);
  void add_late_packets(const Played& run);
  void release_pairs(TrueTime now = TrueTime::never());
  bool tally(TrueTime given, const Played& played);
  bool continues(const Harmed& run, const Harmed& next) const;
  void flush_what_is_due(TrueTime now);
  void flush_reports();
  void flush_tallies();
  void pass(const Fact& fact);

  const show::Show& show_;
  const Doubt& doubt_;
  Sink& next_;
  TrueTime now_;
  TrueTime passed_;
  TrueTime runs_due_;
  TrueTime reports_due_;
  TrueTime tallies_due_;

  PrecedenceFilter pairs_;
  std::map<StreamId, Run<Captured>> captured_;
  std::vector<Run<Played>> played_;              ///< by output
  std::vector<Run<Shown>> shown_;                ///< by output
  std::vector<Run<media::Gap>> gaps_;            ///< by output
  std::vector<std::vector<media::Gap>> missed_;  ///< by output: noticed, and not reported yet
  std::vector<Running> running_;                 ///< by output
  std::map<StreamId, media::Format> foreign_;
  std::unordered_map<std::uint64_t, Harmed> harmed_;  ///< by port, harm and stream
  std::map<PortId, PortCounters> counters_;
  std::map<media::OutputId, media::RouteStats> stats_;
  std::optional<timing::ClockStatus> status_;
  TrueTime status_at_;
  Histogram ready_;
  Duration slowest_undoubted_{};
};

}  // namespace corvane::evidence
