// Judges `rejoin`: a device cut from both networks marks its output unlocked, and its return costs nobody else.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "checker/moments.hpp"
#include "checker/status.hpp"

namespace corvane::checker {

class RejoinJudge {
 public:
  RejoinJudge(CheckContext& context, const StatusJudge& status)
      : context_(context), status_(status), devices_(context.node_count()) {}

  /// After the judge of `status` has seen the same moment.
  void judge(const Moment& moment);

  /// Told of each avoidable gap, once the moments that hold it have been judged.
  void hear_gap(NodeId receiver, TrueTime at, std::uint64_t packets);

 private:
  struct Device {
    TrueTime was_unable;  ///< to lock
    TrueTime was_joined;
    bool cut_off = false;
    bool secure = false;  ///< locked, over a sound path
    Onset unmarked;
  };
  /// The time after a return in which any harm is put down to it.
  struct Return {
    Span span;
    std::set<NodeId> devices;
  };

  void judge_mark(const Moment& moment, NodeId node);
  void note_return(NodeId node, TrueTime at);
  void blame(NodeId victim, TrueTime at, const std::string& harm, bool is_gap);

  CheckContext& context_;
  const StatusJudge& status_;
  std::vector<Device> devices_;
  std::deque<Return> returns_;
  TrueTime upheaval_;  ///< the last fault on a switch, a grandmaster or their links
};

}  // namespace corvane::checker
