#include "timing/electorate.hpp"

#include <algorithm>
#include <utility>

namespace corvane::timing {
namespace {

/// Long enough for a declaration to cross the plant and for the voters' answers to come back, with some loss.
constexpr Duration kRollCall = 1s;

/// Of a copy, without a quorum: enough for a takeover or a leader's quick restart, with its roll call.
constexpr Duration kLifetime = 4s;

/// An older copy is not taken from a neighbour. A voter may have come back while that neighbour was out of touch, and
/// the clocks that saw it may have lost their power and their disks since.
constexpr Duration kOldestToTake = 2s;

/// Two orders must not get one serial, even if the second is given to a clock that never heard of the first.
constexpr std::uint32_t kLargestStep = 1 << 20;

}  // namespace

Electorate::Electorate(const Settings& settings, LocalTime boot, Random random)
    : settings_(settings),
      boot_(boot),
      random_(random),
      seats_(settings),
      declaration_{.on = VoterSet(settings.voters)} {}

void Electorate::reset() {
  declaration_ = {.on = VoterSet(settings_.voters)};
  grew_at_.reset();
  in_force_.reset();
}

std::uint16_t Electorate::declared_on() const {
  return std::max(in_force_->size(), std::min(known_on_, seats_.count()));
}

bool Electorate::is_quorum(const VoterSet& votes) const {
  return in_force_ ? 2 * votes.size_before(pledges_at(settings_.voters)) > declared_on() : seats_.is_quorum(votes);
}

bool Electorate::is_own_seat_declared_off() const {
  return in_force_ && !grew_at_ && settings_.voter && !declaration_.on.contains(*settings_.voter);
}

/// A clock that led for want of a grandmaster would renew its copy with the vote of one that has just restarted. So
/// only a grandmaster counts by an old copy. The others keep theirs, so that it can count their votes, until
/// they hear a fresh one.
bool Electorate::is_dormant(LocalTime now) const {
  return declaration_.serial != 0 && settings_.role != ClockRole::candidate &&
         now - declaration_.renewed_at >= kOldestToTake + 2 * settings_.profile.grace;
}

void Electorate::declare(LocalTime now) {
  update(now);
  open(std::max(declaration_.serial, lapsed_) + 1 + random_.next() % kLargestStep, now, now);
  ordered_ = declaration_.serial;
}

void Electorate::open(std::uint32_t serial, LocalTime renewed_at, LocalTime now) {
  if (settings_.voters > kMostVotersToDeclare) return;
  declaration_.serial = serial;
  declaration_.renewed_at = renewed_at;
  declaration_.on.clear();
  add_own_seat();
  grew_at_ = now;
}

void Electorate::add_own_seat() {
  if (declaration_.serial == 0 || !settings_.voter || !seats_.may_vote()) return;
  declaration_.on.insert(*settings_.voter);
  if (in_force_) in_force_->insert(*settings_.voter);
}

void Electorate::hear(const DeclarationView& heard, bool is_live, LocalTime now) {
  const Duration oldest = kOldestToTake + 2 * settings_.profile.grace;
  const Duration age = std::chrono::milliseconds(heard.age_ms);
  // This clock may have seen voters come back in an earlier life, while that neighbour was out of touch. Its disk
  // cannot say that it did not, since the disk may be an old one.
  const bool is_current = now - age >= boot_;
  const bool is_new = heard.serial > declaration_.serial || (heard.serial == declaration_.serial && is_dormant(now));
  if (is_new && is_live && age < oldest && is_current) open(heard.serial, now - age, now);
  if (heard.serial == 0 || heard.serial != declaration_.serial) return;
  const std::uint16_t before = declaration_.on.size();
  declaration_.on.merge(heard.first, heard.bits);
  if (grew_at_ && declaration_.on.size() > before) grew_at_ = now;
  if (in_force_) in_force_->merge(declaration_.on);
}

void Electorate::renew(LocalTime confirmed_at, LocalTime now) {
  if (!is_dormant(now)) declaration_.renewed_at = std::max(declaration_.renewed_at, confirmed_at);
}

void Electorate::update(LocalTime now) {
  if (declaration_.serial == 0) return;
  add_own_seat();
  if (std::exchange(known_, declaration_.serial) != declaration_.serial) known_on_ = 0;
  known_on_ = std::max(known_on_, declaration_.on.size());
  if (now - declaration_.renewed_at >= kLifetime + 4 * settings_.profile.grace) {
    lapsed_ = declaration_.serial;
    return reset();
  }
  if (is_dormant(now)) {
    in_force_.reset();
    grew_at_ = now;
  }
  if (grew_at_ && now - *grew_at_ < kRollCall + 2 * settings_.profile.grace) return;
  if (grew_at_) in_force_ = declaration_.on;
  grew_at_.reset();
}

void Electorate::list(LinkMemory& into) const {
  seats_.list(into);
  into.declaration = known_;
  into.declared_on = known_on_;
}

void Electorate::recall(const LinkMemory& stored) {
  seats_.recall(stored);
  if (known_ == 0) known_ = stored.declaration;
  if (known_ == stored.declaration) known_on_ = std::max(known_on_, stored.declared_on);
  add_own_seat();
}

}  // namespace corvane::timing
