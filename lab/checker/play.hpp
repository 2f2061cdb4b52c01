// Judges `play`, `gaps`, `ack` and `keep`: each life of each receiver for its patch, with a ledger for each route.
#pragma once

#include <list>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "checker/align.hpp"
#include "checker/echo.hpp"
#include "checker/latency.hpp"
#include "checker/levels.hpp"
#include "checker/outputs.hpp"
#include "checker/patch.hpp"

namespace corvane::checker {

class PlayJudge {
 public:
  PlayJudge(CheckContext& context, AlignJudge& align, RejoinJudge& rejoin);

  void hear(const ReportedStatus& testimony);

  /// Judges the packets stamped up to `until`. The evidence must have been heard up to `heard`.
  void judge(TrueTime until, TrueTime heard);
  void finish();

  /// When the last of the show's routes first played, if all did.
  std::optional<TrueTime> all_playing() const;

 private:
  using Key = std::tuple<NodeId, std::size_t, media::OutputId, StreamId>;  ///< the second is the life

  OutputAccount* ledger_of(const ReportedStatus& testimony, media::OutputId output, StreamId stream);
  void withhold(const ReportedStatus& testimony, const media::Gap& gap);
  void learn(const evidence::Described& described);
  void hear_patch(const ReportedStatus& testimony);
  void start(const ReportedStatus& testimony, const evidence::RouteStarted& started);
  void stop(const ReportedStatus& testimony, media::OutputId output, media::SampleTime from);
  OutputAccount* ledger_before_move(const ReportedStatus& testimony, const media::Gap& gap);
  void note_remnant(const ReportedStatus& testimony, const evidence::RouteStarted& started);
  void renumber(const ReportedStatus& testimony, const evidence::RouteRenumbered& route);
  void close(const Key& key, OutputAccount& ledger);
  void judge_silent_routes();

  CheckContext& context_;
  AlignJudge& align_;
  OutputJudge outputs_{context_};
  EchoJudge echo_{context_};
  LatencyJudge latency_{context_};
  LevelJudge levels_{context_};
  OutputAccount::Books books_;
  std::map<NodeId, Rack> racks_;
  std::map<std::tuple<NodeId, std::size_t, PortId, StreamId>, std::pair<int, TrueTime>> flows_;
  std::map<std::pair<NodeId, std::size_t>, PatchJudge> patches_;  ///< by life
  std::map<Key, OutputAccount> ledgers_;
  std::map<NodeId, std::optional<evidence::OtherSource>> other_sources_;  ///< of the next route to start
  std::map<NodeId, TrueTime> table_changed_;
  std::set<std::uint64_t> blank_tables_;                 ///< by digest
  std::map<NodeId, Spans> withheld_;                     ///< when a receiver was silent for want of a table
  std::list<std::pair<Key, OutputAccount>> superseded_;  ///< by a later ledger, when their routes were renumbered
  std::set<Key> remnants_;  ///< began as what was left of a wider route, so their outputs were playing already
  std::map<std::pair<NodeId, media::OutputId>, TrueTime> first_played_;
};

}  // namespace corvane::checker
