#include "timing/votes.hpp"

#include <algorithm>
#include <bit>

namespace corvane::timing {

void VoterSet::clear() {
  std::ranges::fill(std::span(bits_).subspan(first_, end_ - first_), 0);
  first_ = end_ = 0;
}

void VoterSet::insert(std::uint16_t voter) {
  const auto bit = static_cast<std::uint8_t>(1 << voter % 8);
  merge(voter / 8, Bytes(&bit, 1));
}

void VoterSet::merge(std::size_t first, Bytes bits) {
  const std::size_t end = std::min(first + bits.size(), bits_.size());
  if (first >= end) return;
  for (std::size_t i = first; i < end; ++i) bits_[i] |= bits[i - first];
  first_ = first_ == end_ ? first : std::min(first_, first);
  end_ = std::max(end_, end);
}

std::uint16_t VoterSet::size_before(std::size_t end) const {
  int total = 0;
  for (std::size_t i = first_; i < std::min(end, end_); ++i) total += bits_[i] == 0 ? 0 : std::popcount(bits_[i]);
  return static_cast<std::uint16_t>(total);
}

std::uint16_t VoterSet::size_below(std::uint16_t voter) const {
  const unsigned last = voter / 8u < bits_.size() ? bits_[voter / 8] & ((1u << voter % 8) - 1) : 0;
  return static_cast<std::uint16_t>(size_before(voter / 8) + std::popcount(last));
}

void Ballot::open(TermId id) {
  reign = id;
  pulse = Pulse::never();
  voters.clear();
  has_device = released = hears_rival = has_listened = doubts_voters = false;
}

void Ballot::count(const Ballot& other, Pulse since) {
  if (other.reign != reign) return;
  has_device |= other.has_device;
  released |= other.released;
  hears_rival |= other.hears_rival;
  has_listened |= other.has_listened;
  doubts_voters |= other.doubts_voters;
  if (other.pulse < since || other.voters.size() == 0) return;
  voters.merge(other.voters);
  pulse = std::min(pulse, other.pulse);
}

bool Lease::vote(TermId reign, Pulse pulse, LocalTime now) {
  if (reign != reign_ && now < free_at_) return false;
  if (reign != reign_ || pulse > pulse_) {
    reign_ = reign;
    pulse_ = pulse;
    free_at_ = now + held_;
  }
  return true;
}

void Lease::release(TermId reign, LocalTime now) {
  if (reign == reign_ && reign != 0) free_at_ = std::min(free_at_, now);
}

}  // namespace corvane::timing
