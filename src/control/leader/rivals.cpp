#include "control/leader/rivals.hpp"

#include <algorithm>
#include <tuple>

namespace corvane::control {
namespace {

/// A working leader answers a claim at once, and this allows for four tries.
constexpr Duration kListening = 80ms;
constexpr Duration kBetweenTries = 20ms;
/// A claim that may be a recording holds a controller up for no longer.
constexpr Duration kLongestListening = 1s;
/// Four regular claims missed, or two reports of every node.
constexpr Duration kSilence = 2200ms;
/// A claim is no recording if it echoes one that is no older.
constexpr Duration kLongestRoundTrip = 4s;
constexpr std::size_t kMostOthers = 16;

auto rank_of(const proto::Claim& claim) { return std::tuple(claim.promise(), claim.store(), claim.life()); }

}  // namespace

Rivals::Rivals(Life life, std::uint64_t store, bool is_alone, bool needs_command) : is_alone_(is_alone) {
  own_.set_life(life);
  own_.set_store(store);
  if (!needs_command) lead();
}

void Rivals::lead() {
  if (state_ != State::waiting) return;
  state_ = is_alone_ ? State::working : State::listening;
  hearing_since_.reset();
  is_urgent_ = true;
}

bool Rivals::is_rival(const Other& other, LocalTime now) { return other.rival_at && now - *other.rival_at < kSilence; }

bool Rivals::has_rival(LocalTime now) const {
  return std::ranges::any_of(others_, [&](const auto& each) { return is_rival(each.second, now); });
}

bool Rivals::has_just_lost_rival(LocalTime now) const {
  return rival_heard_ && now - *rival_heard_ > kSilence / 2 && now - *rival_heard_ < 2 * kSilence;
}

void Rivals::note_node(LocalTime now) {
  if (!hearing_since_ || now - node_heard_ > kSilence) hearing_since_ = now;
  node_heard_ = now;
}

/// Two leaders that have met must compare the same two promises.
void Rivals::note_promise(std::uint64_t promise) {
  if (std::ranges::none_of(others_, [](const auto& each) { return each.second.claim.works(); }))
    own_.set_promise(promise);
}

void Rivals::hear(const proto::Claim& claim, LocalTime now) {
  if (claim.life() == own_.life()) return;
  if (!others_.contains(claim.life()) && others_.size() >= kMostOthers) {
    const auto staleness = [](const auto& each) { return std::pair(each.second.rival_at, each.second.heard); };
    others_.erase(std::ranges::min_element(others_, {}, staleness));
  }
  Other& other = others_[claim.life()];
  if (claim.sequence() <= other.claim.sequence()) return;
  const bool is_news = other.claim.sequence() == 0 || other.claim.works() != claim.works();
  other.claim = claim;
  other.heard = now;
  const auto echo = std::ranges::find(claim.echoes(), own_.life(), &proto::Claim::Echo::life);
  is_urgent_ |= is_news || claim.listens();
  if (echo == claim.echoes().end() || own_.sequence() - echo->sequence() >= claimed_.size()) return;
  if (claim.store() != own_.store() || echo->has_committed_since()) rival_heard_ = other.rival_at = now;
}

bool Rivals::wants_commit() const {
  return std::ranges::any_of(others_, [](const auto& each) { return each.second.proof != Proof::committed; });
}

void Rivals::begin_commit() {
  for (auto& [life, other] : others_) other.proof = std::max(other.proof, Proof::committing);
}

void Rivals::end_commit() {
  for (auto& [life, other] : others_) {
    if (other.proof != Proof::committing) continue;
    other.proof = Proof::committed;
    is_urgent_ = true;
  }
}

Rivals::State Rivals::next_state(LocalTime now) const {
  const bool hears_the_plant = hearing_since_ && now - node_heard_ <= kSilence;
  const Duration listened = hears_the_plant ? now - *hearing_since_ : 0ns;
  const bool works = state_ == State::working && listened >= kListening;
  bool is_in_doubt = false;
  for (const auto& [life, other] : others_) {
    if (!other.claim.works()) continue;
    if (is_rival(other, now) && (!works || rank_of(other.claim) > rank_of(own_))) return State::standing_by;
    is_in_doubt = true;
  }
  if (needs_command()) return State::waiting;
  return works || listened >= (is_in_doubt ? kLongestListening : kListening) ? State::working : State::listening;
}

LocalTime Rivals::run(LocalTime now) {
  if (is_alone_) return LocalTime::never();
  std::erase_if(others_, [&](const auto& each) { return now - each.second.heard > kSilence; });
  while (!claimed_.empty() && now - claimed_.front() > kLongestRoundTrip) claimed_.pop_front();
  const State next = next_state(now);
  is_urgent_ |= std::exchange(state_, next) != next;
  own_.set_listens(state_ == State::listening && hearing_since_ && now - node_heard_ <= kSilence);
  if (!own_.listens()) return LocalTime::never();
  // Two that listen must not answer each other without end.
  is_urgent_ = claimed_.empty() || now - claimed_.back() >= kBetweenTries;
  return (is_urgent_ ? now : claimed_.back()) + kBetweenTries;
}

proto::Claim Rivals::claim(LocalTime now) {
  is_urgent_ = false;
  claimed_.push_back(now);
  own_.set_sequence(own_.sequence() + 1);
  own_.set_works(state_ == State::working);
  own_.set_waits(needs_command());
  proto::Claim claim = own_;
  for (const auto& [life, other] : others_) {
    proto::Claim::Echo& echo = *claim.add_echoes();
    echo.set_life(life);
    echo.set_sequence(other.claim.sequence());
    echo.set_has_committed_since(other.proof == Proof::committed);
  }
  return claim;
}

}  // namespace corvane::control
