// Judges `play`, `gaps`, `ack` and `keep`: each life of each receiver for its patch, with a ledger for each route.
#pragma once

#include <list>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "audit/align.hpp"
#include "audit/echo.hpp"
#include "audit/latency.hpp"
#include "audit/outputs.hpp"
#include "audit/patch.hpp"

namespace corvane::audit {

class PlayJudge {
 public:
  PlayJudge(Hearing& hearing, AlignJudge& align, RejoinJudge& rejoin);

  void hear(const Testimony& testimony);

  /// Judges the packets stamped up to `until`. The evidence must have been heard up to `heard`.
  void judge(TrueTime until, TrueTime heard);
  void finish();

  /// When the last of the show's routes first played, if all did.
  std::optional<TrueTime> all_playing() const;

 private:
  using Key = std::tuple<NodeId, std::size_t, media::OutputId, StreamId>;  ///< the second is the life

  Ledger* ledger_of(const Testimony& testimony, media::OutputId output, StreamId stream);
  void learn(const evidence::Described& described);
  void follow_boxes();
  void hear_patch(const Testimony& testimony);
  void stop(const Testimony& testimony, media::OutputId output, media::SampleTime from);
  Ledger* ledger_before_move(const Testimony& testimony, const media::Gap& gap);
  void note_remnant(const Testimony& testimony, const evidence::RouteStarted& started);
  void renumber(const Testimony& testimony, const evidence::RouteRenumbered& route);
  void close(const Key& key, Ledger& ledger);
  void judge_silent_routes();

  Hearing& hearing_;
  AlignJudge& align_;
  OutputJudge outputs_{hearing_};
  EchoJudge echo_{hearing_};
  LatencyJudge latency_{hearing_};
  Ledger::Books books_;
  std::map<NodeId, Rack> racks_;
  std::map<std::pair<NodeId, std::size_t>, PatchJudge> patches_;  ///< by life
  std::map<Key, Ledger> ledgers_;
  std::list<std::pair<Key, Ledger>> superseded_;  ///< by a later ledger, when their routes were renumbered
  std::set<Key> remnants_;  ///< began as what was left of a wider route, so their outputs were playing already
  std::map<std::pair<NodeId, media::OutputId>, TrueTime> first_played_;
};

}  // namespace corvane::audit
