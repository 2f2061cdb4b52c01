// Judges the evidence itself: each life of each node must be accounted for from its power-up to its kill or the end.
#pragma once

#include <optional>
#include <vector>

#include "checker/check_context.hpp"

namespace corvane::checker {

class ContinuityJudge {
 public:
  explicit ContinuityJudge(CheckContext& context) : context_(context), witnesses_(context.node_count()) {}

  /// The life that a record belongs to, if it belongs to any.
  std::optional<std::size_t> hear(NodeId node, const evidence::Record& record);
  void finish();

 private:
  struct Witness {
    std::optional<std::size_t> life;
    TrueTime spoke;
    std::optional<TrueTime> clock_known;  ///< since it claimed show time, or by its last reading
    bool ended = false;
    bool has_clock = false;  ///< on a provisional time it has only a sample clock
    Onset stray;
  };

  void boot(NodeId node, TrueTime at);
  void close_lives(NodeId node, std::size_t before);
  void expect_heard(NodeId node, TrueTime until);
  bool too_long(NodeId node, TrueTime from, TrueTime until) const;
  void complain(NodeId node, TrueTime at, std::string what);

  CheckContext& context_;
  std::vector<Witness> witnesses_;
};

}  // namespace corvane::checker
