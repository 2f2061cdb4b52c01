// Judges `election`: within 2 s of a grandmaster's failure there is exactly one in each part that has a candidate.
#pragma once

#include <optional>
#include <vector>

#include "checker/moments.hpp"

namespace corvane::checker {

class ElectionJudge {
 public:
  explicit ElectionJudge(CheckContext& context)
      : context_(context),
        was_candidate_(context.node_count()),
        was_leader_(context.node_count()),
        electorates_(context.node_count()) {}

  void judge(const Moment& moment);

 private:
  struct Dispute {
    NodeId node = 0;
    std::string what;
    bool leaderless = false;
    std::optional<NodeId> beside{};  ///< the other, if two lead
  };

  /// A grandmaster that has begun to lead beside another, and may be taking the lead back.
  struct Heir {
    NodeId node = 0;
    NodeId incumbent = 0;
    TrueTime since;  ///< as it was before
  };

  /// The grandmasters that a node may be joined to, and whether most voters are; then the same for sound paths.
  using Choice = std::vector<std::int64_t>;
  static constexpr std::int64_t kMajority = -1;
  static constexpr std::int64_t kMinority = -2;

  struct Electorate {
    Choice choice;
    TrueTime since;
  };

  void judge_hand_back(const Moment& moment, const std::optional<Dispute>& dispute);
  void note_electorates(const Moment& moment);
  bool is_candidate(const Moment& moment, NodeId node) const;
  std::optional<Dispute> find_dispute(const Moment& moment) const;

  CheckContext& context_;
  std::vector<bool> was_candidate_;
  std::vector<bool> was_leader_;
  std::vector<Electorate> electorates_;  ///< by node
  TrueTime since_;  ///< the failure, or else the last fault; or a later handover or arrival of a candidate
  TrueTime began_;  ///< the present dispute
  std::optional<Heir> heir_;
  bool after_failure_ = false;
  bool won_ = false;          ///< amid half-failing links, whose later disputes are not part of the election
  bool handed_back_ = false;  ///< since the last fault
  bool was_led_ = false;
  bool disputed_ = false;
  Onset overdue_;
};

}  // namespace corvane::checker
