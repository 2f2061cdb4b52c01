#include "rig/fleet/rig_time.hpp"

#include <algorithm>

namespace corvane::fleet {
namespace {

constexpr Duration kFresh = 1500ms;
constexpr std::size_t kSamplesToAdopt = 8;

/// A round trip that is this much slower than the path's best says more about queues than about time.
constexpr Duration kChoked = 8ms;

// In seconds. Slow beside the age of a sample, so that the loop cannot ring.
constexpr double kToCloseADifference = 5;
constexpr double kToLearnARate = 20;

/// Asymmetry makes the differences round a loop of machines add up to more than nothing. If a rate were never
/// forgotten, all would chase each other faster for ever.
constexpr double kToForgetARate = 200;

constexpr double kMostRate = 500e-6;

}  // namespace

void RigTime::begin(MachineTime now, TrueTime reading) { course_ = {now, reading}; }

bool RigTime::adopt(show::MachineId from, MachineTime now) {
  const Comparison* comparison = peers_[from].heard >= kSamplesToAdopt ? best(peers_[from], now) : nullptr;
  if (comparison) begin(comparison->sample.at, comparison->sample.theirs);
  return comparison != nullptr;
}

TrueTime RigTime::at(MachineTime now) const {
  if (!course_) return {};
  const Duration elapsed = now - course_->since;
  return course_->reading + elapsed + from_seconds(seconds(elapsed) * course_->rate);
}

void RigTime::hear(show::MachineId from, const Sample& sample) {
  Peer& peer = peers_[from];
  peer.quickest = std::min(peer.quickest, sample.round_trip);
  peer.latest[peer.heard++ % peer.latest.size()] = {
      sample, course_ ? std::optional(sample.theirs - at(sample.at)) : std::nullopt};
}

const RigTime::Comparison* RigTime::best(const Peer& peer, MachineTime now) const {
  const Comparison* found = nullptr;
  for (const Comparison& each : std::span(peer.latest).first(std::min(peer.heard, peer.latest.size()))) {
    const bool usable = now - each.sample.at < kFresh && each.sample.round_trip < peer.quickest + kChoked &&
                        each.ahead.has_value() == has_begun();
    if (usable && (!found || each.sample.round_trip < found->sample.round_trip)) found = &each;
  }
  return found;
}

std::optional<RigTime::Difference> RigTime::difference(show::MachineId from, MachineTime now) const {
  const Comparison* comparison = has_begun() ? best(peers_[from], now) : nullptr;
  if (!comparison) return std::nullopt;
  return Difference{*comparison->ahead, comparison->sample.round_trip / 2};
}

void RigTime::steer(MachineTime now) {
  if (!course_) return;
  differences_.assign(1, 0ns);
  for (show::MachineId peer = 0; peer < peers_.size(); ++peer) {
    if (const auto known = difference(peer, now)) differences_.push_back(known->ahead);
  }
  std::ranges::sort(differences_);
  const std::size_t count = differences_.size();
  const double pull = seconds(differences_[count / 2] + differences_[(count - 1) / 2]) / 2 / kToCloseADifference;

  // Alone, it holds the rate that it has learnt.
  const double elapsed = count > 1 ? seconds(std::min(now - course_->since, kFresh)) : 0;
  learnt_rate_ += elapsed * (std::clamp(pull, -kMostRate, kMostRate) / kToLearnARate - learnt_rate_ / kToForgetARate);
  learnt_rate_ = std::clamp(learnt_rate_, -kMostRate, kMostRate);
  course_ = {now, at(now), std::clamp(learnt_rate_ + pull, -kMostRate, kMostRate)};
}

}  // namespace corvane::fleet
