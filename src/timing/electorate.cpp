#include "timing/electorate.hpp"

namespace corvane::timing {
namespace {

/// Long enough for a declaration to cross the plant and for the voters' answers to come back, with some loss.
constexpr Duration kRollCall = 1s;

}  // namespace

Electorate::Electorate(const Settings& settings) : settings_(settings), declaration_{.on = VoterSet(settings.voters)} {}

void Electorate::reset() {
  declaration_ = {.on = VoterSet(settings_.voters)};
  grew_at_.reset();
  in_force_.reset();
}

void Electorate::declare(LocalTime now) { open(declaration_.serial + 1, now); }

void Electorate::open(std::uint32_t serial, LocalTime now) {
  if (settings_.voters > kMostVotersToDeclare) return;
  declaration_.serial = serial;
  declaration_.on.clear();
  if (settings_.voter) declaration_.on.insert(*settings_.voter);
  grew_at_ = now;
}

void Electorate::hear(std::uint32_t serial, std::size_t first, Bytes bits, LocalTime now) {
  if (serial > declaration_.serial) open(serial, now);
  if (serial == 0 || serial != declaration_.serial) return;
  const std::uint16_t before = declaration_.on.size();
  declaration_.on.merge(first, bits);
  if (grew_at_ && declaration_.on.size() > before) grew_at_ = now;
  if (in_force_) in_force_->merge(declaration_.on);
}

void Electorate::update(LocalTime now) {
  if (!grew_at_ || now - *grew_at_ < kRollCall + 2 * settings_.profile.grace) return;
  grew_at_.reset();
  in_force_ = declaration_.on;
}

}  // namespace corvane::timing
