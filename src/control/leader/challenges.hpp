// Tells the status reports that a node sends now from recordings of earlier ones.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "control/status_report.hpp"

namespace corvane::control {

/// A life of a node is believed from the report in which it echoes a challenge, and no challenge serves twice.
class Challenges {
 public:
  /// `entropy` differs at each start of the controller.
  explicit Challenges(std::uint64_t entropy) : entropy_(entropy) {}

  /// A status report with no echo is from a plant without keys, or from an earlier build, and cannot be doubted.
  bool is_fresh(Uid node, const StatusReport& report) const {
    const Proof proof = proof_of(node);
    if (report.life == proof.life) return report.sequence >= proof.sequence;
    return !report.echo || *report.echo == challenge_after(proof);
  }

  /// For a status report that is not fresh. Empty if its life has answered already.
  std::optional<Order> challenge(Uid node, const StatusReport& report) const {
    const Proof proof = proof_of(node);
    if (report.life == proof.life) return std::nullopt;
    return Order{challenge_after(proof), Order::kChallenge, 0, report.life, report.sequence};
  }

  /// For a fresh status report. True for the first of its life on that leg, whose source is where the node really is.
  bool accept(Uid node, Leg leg, const StatusReport& report) {
    if (!report.echo) return false;
    Proof& proof = proofs_[node];
    if (report.life != proof.life) proof = {report.life, report.sequence, proof.count + 1};
    return !std::exchange(proof.is_heard[leg], true);
  }

 private:
  struct Proof {
    std::uint64_t life = 0;
    std::uint64_t sequence = 0;
    std::uint64_t count = 0;  ///< of the lives that have answered
    PerLeg<bool> is_heard{};
  };

  Proof proof_of(Uid node) const {
    const auto found = proofs_.find(node);
    return found == proofs_.end() ? Proof{} : found->second;
  }

  std::uint64_t challenge_after(const Proof& proof) const { return (entropy_ | 1) + 2 * proof.count; }

  std::uint64_t entropy_;
  std::map<Uid, Proof> proofs_;
};

}  // namespace corvane::control
