// Tells the bulletins that a node sends now from recordings of earlier ones.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "control/status_report.hpp"

namespace corvane::control {

/// A life of a node is believed from the bulletin in which it echoes a challenge, and no challenge serves twice.
class Challenges {
 public:
  /// `entropy` differs at each start of the controller.
  explicit Challenges(std::uint64_t entropy) : entropy_(entropy) {}

  /// A bulletin with no echo is from a plant without keys, or from an earlier build, and cannot be doubted.
  bool is_fresh(Uid node, const StatusReport& bulletin) const {
    const Proof proof = proof_of(node);
    if (bulletin.life == proof.life) return bulletin.sequence >= proof.sequence;
    return !bulletin.echo || *bulletin.echo == challenge_after(proof);
  }

  /// For a bulletin that is not fresh. Empty if its life has answered already.
  std::optional<Order> challenge(Uid node, const StatusReport& bulletin) const {
    const Proof proof = proof_of(node);
    if (bulletin.life == proof.life) return std::nullopt;
    return Order{challenge_after(proof), Order::kChallenge, 0, bulletin.life, bulletin.sequence};
  }

  /// For a fresh bulletin. True for the first of its life on that leg, whose source is where the node really is.
  bool accept(Uid node, Leg leg, const StatusReport& bulletin) {
    if (!bulletin.echo) return false;
    Proof& proof = proofs_[node];
    if (bulletin.life != proof.life) proof = {bulletin.life, bulletin.sequence, proof.count + 1};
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
