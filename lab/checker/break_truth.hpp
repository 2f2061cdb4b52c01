// What really happened in a run, as far as the report of breaks in the sound is to say it. All of it is in true time.
#pragma once

#include <map>
#include <set>

#include "checker/break_report.hpp"
#include "checker/history.hpp"
#include "checker/sample_track.hpp"
#include "show/tree.hpp"

namespace corvane::checker {

struct BreakTruth {
  struct Gap {
    int output = 0;
    StreamId stream = 0;
    media::GapCause cause{};
    Span stamps;  ///< when its packets were due to be sent
  };

  struct Node {
    std::set<Uid> uids;  ///< that the box has had
    Uid last_uid = 0;
    std::vector<Gap> gaps;       ///< as it recorded them. The promise `gaps` is that these are the true ones
    std::vector<Span> restarts;  ///< the times without power, between a life that played and one that had routes
    Spans without_time;
    Spans retimed;     ///< when a route began again with another delay or latency
    Spans patched;     ///< when any route began
    Spans new_places;  ///< from when it had no place, until just after the show gave it one
    Spans in_former_places;
    std::map<StreamId, Spans> captured;
    std::map<std::uint32_t, std::map<TrueTime, bool>> mutes;  ///< by output
    SampleTrack clock;
  };

  struct Start {
    NodeId node = 0;
    TrueTime at;
  };

  show::Show show;
  History history;
  std::vector<Node> nodes;
  std::map<StreamId, media::Format> foreign;
  std::map<std::uint64_t, Start> lives;  ///< by the product's id
  Spans new_versions;
  bool has_several_shows = false;
  TrueTime store_lost_until;  ///< when the nodes had had time to tell a store that was lost all over again

  /// Off or frozen.
  Spans out(NodeId node) const { return history.node(node).off() + history.node(node).frozen; }
  /// Off, or on for only a few seconds.
  Spans starting(NodeId node) const;
  /// When a fault on it could cost media, or a request for media.
  Spans harmful(LinkId link) const;
  Spans gaps_of(NodeId node, std::initializer_list<media::GapCause> causes = {}) const;
  Spans muted(NodeId node, std::uint32_t output) const;
  /// The gaps of `receiver` for which `sender` did not capture the stream.
  Spans uncaptured(NodeId sender, NodeId receiver) const;
  /// Whether their show times differed by a packet or more, then or just before.
  bool were_apart(NodeId one, NodeId other, Span when) const;
};

Result<BreakTruth> read_break_truth(const std::filesystem::path& run, const LastLog& log);

}  // namespace corvane::checker
