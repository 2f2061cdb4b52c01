#include "media/feed_numbering.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::media {
namespace {

/// Packets whose sequence numbers are further apart say nothing of each other.
constexpr std::uint16_t kMostMissed = 100;

/// Of the frames that pass. The timestamps' clock may be so far from the samples', which no other format is.
constexpr double kMostDrift = 0.01;

constexpr std::size_t kProof = samples_in(100ms);

/// A sender whose timestamps are exact for so long does not round them. An error then means that it has left sound out.
constexpr std::size_t kRoundingLasts = samples_in(1s);

/// In samples. A sender that keeps its time in nanoseconds is no further out, and its packets need no proof.
constexpr std::int32_t kMostSlightError = 2;

std::int32_t distance(std::uint32_t from, std::uint32_t to) { return static_cast<std::int32_t>(to - from); }

}  // namespace

FeedNumbering::Verdict FeedNumbering::judge(Leg leg, const Packet& packet) {
  LegState& own = legs_[leg];
  const std::optional<Packet> last = std::exchange(own.last, packet);
  if (!last || last->source != packet.source) {
    own = {packet};
    return {};
  }
  const auto steps = static_cast<std::uint16_t>(packet.sequence - last->sequence);
  const bool was_right = own.is_right;
  const std::size_t in_doubt = own.frames_in_doubt + last->frames;
  if (steps == 1) {
    own.is_right = follows(own, *last, packet);
  } else if (steps > 1 && steps <= kMostMissed && packet.timestamp - last->timestamp == steps * last->frames) {
    own.is_right = true;
  }
  if (!own.is_right) return {{}, {static_cast<std::uint32_t>(own.end - in_doubt), was_right ? in_doubt : 0}};
  const Verdict verdict = place(packet, *last, own);
  own.end = static_cast<std::uint32_t>(*verdict.place + packet.frames);
  return verdict;
}

bool FeedNumbering::follows(LegState& leg, const Packet& last, const Packet& packet) {
  const std::int32_t error = distance(static_cast<std::uint32_t>(last.timestamp + last.frames), packet.timestamp);
  const double drift = kMostDrift * static_cast<double>(last.frames);
  const bool is_small = std::abs(error) <= std::max(drift, leg.error == 0 ? 1.0 : 0.0);
  const double sum = leg.error + error;
  leg.error = sum - std::clamp(sum, -drift, drift);
  if (std::abs(static_cast<double>(error)) > kMostError || std::abs(leg.error) > kMostError) {
    leg = {packet, leg.end};
    return false;
  }
  leg.frames_in_doubt = error == 0 ? 0 : std::min(leg.frames_in_doubt + last.frames, kProof);
  leg.has_leapt |= error > 0;
  leg.has_lagged |= error < 0;
  leg.frames_exact = error == 0 ? leg.frames_exact + last.frames : 0;
  if (leg.frames_exact >= kRoundingLasts) {
    leg.has_leapt = leg.has_lagged = false;
    leg.frames_since_inexact.reset();
  }
  if (leg.frames_since_inexact) *leg.frames_since_inexact += last.frames;
  if (!is_small && !leg.frames_since_inexact) leg.frames_since_inexact = 0;
  leg.is_rounding = leg.frames_since_inexact >= kProof && leg.has_leapt && leg.has_lagged;
  return is_small || leg.is_rounding;
}

/// The packet of the same sender that is so many `steps` after this one, if it has been placed.
FeedNumbering::Placed* FeedNumbering::neighbour(const Packet& packet, int steps) {
  const auto sequence = static_cast<std::uint16_t>(packet.sequence + steps);
  Placed& found = recent_[sequence % recent_.size()];
  const std::int64_t length = steps * static_cast<std::int64_t>(steps < 0 ? found.packet.frames : packet.frames);
  const std::int64_t error = distance(packet.timestamp, found.packet.timestamp) - length;
  const bool is_it = found.packet.frames > 0 && found.packet.sequence == sequence;
  return is_it && std::abs(error) <= (steps == 0 ? 0 : kMostError) ? &found : nullptr;
}

// After a loss the place is a guess. A hole is then left, or made, so that the break is reported.
FeedNumbering::Verdict FeedNumbering::place(const Packet& packet, const Packet& last, const LegState& leg) {
  if (const Placed* copy = neighbour(packet, 0)) return {copy->place, copy->spoilt()};
  Placed placed{packet, likely_place(packet.timestamp)};
  const auto steps = static_cast<std::uint16_t>(packet.sequence - last.sequence);
  if (const Placed* before = neighbour(packet, -1)) {
    placed.place = before->end();
  } else if (const Placed* earlier = leg.is_inexact() && steps <= kMostMissed ? neighbour(last, 0) : nullptr) {
    const auto if_alike = static_cast<std::uint32_t>(earlier->place + steps * last.frames);
    const std::int32_t most_error = leg.is_rounding ? kMostError : kMostSlightError;
    if (std::abs(static_cast<double>(distance(if_alike, placed.place))) <= most_error) placed.place = if_alike;
    if (distance(earlier->end(), placed.place) <= 0 && distance(last.timestamp, packet.timestamp) > 0)
      placed.place = earlier->end() + 1;
  }
  Placed* after = neighbour(packet, 1);
  if (after != nullptr) after->is_overlapped = distance(placed.end(), after->place) < 0;
  if (after == nullptr) offset_ = placed.place - packet.timestamp;
  recent_[packet.sequence % recent_.size()] = placed;
  return {placed.place, after != nullptr ? after->spoilt() : Span{}};
}

}  // namespace corvane::media
