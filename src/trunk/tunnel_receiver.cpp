#include "trunk/tunnel_receiver.hpp"

#include <algorithm>
#include <utility>

#include "base/byte_cursor.hpp"

namespace corvane::trunk {
namespace {

/// A first ask waits for pieces that are only out of order, for at most this share of the patience.
constexpr int kReorderingShare = 5;
constexpr Duration kReorderingRemembered = 5s;

/// For the sender's next turn, and for jitter on the way back.
constexpr Duration kLongestWaitForAnAnswer = 8ms;
constexpr Duration kBetweenCopies = 12ms;

/// Probes may pass a queue that pieces stand in, so they speak for the path only after this long with no piece.
constexpr Duration kIdle = 8ms;

}  // namespace

TunnelReceiver::TunnelReceiver(const TunnelSpec& spec, Post deliver, Post ask)
    : spec_(spec),
      batches_(spec, std::move(deliver)),
      ask_(std::move(ask)),
      pace_(spec.patience),
      want_(spec.content_bytes) {
  holes_.reserve(spec.pieces_in_flight());
}

void TunnelReceiver::set_patience(Duration patience) {
  spec_.patience = patience;
  batches_.make_room(spec_);
  pace_ = RepairPace(patience);
  holes_.reserve(spec_.pieces_in_flight());
}

// ---- Hearing

void TunnelReceiver::hear_piece(Bytes content, LocalTime arrived) {
  const std::optional<Piece> piece = Piece::read(content, spec_);
  if (!piece) return;
  heard_piece_ = arrived;
  if (piece->number >= next_.value_or(0)) {
    note_progress(piece->number, piece->sent, arrived);
    pace_.note_sent(1);
    next_ = piece->number + 1;
  } else {
    Hole* hole = find_hole(piece->number);
    if (!piece->is_repeat) note_reordering(hole, arrived);
    if (hole == nullptr || std::exchange(hole->filled, true)) return;
  }
  ++totals_.datagrams;
  totals_.bytes += content.size();
  batches_.add(*piece, arrived);
}

void TunnelReceiver::hear_probe(const Probe& probe, LocalTime arrived) {
  floor_ = probe.floor;
  round_trip_ = probe.round_trip;
  if (!next_ || (arrived - heard_piece_ >= kIdle && probe.pieces >= *next_))
    note_progress(probe.pieces, probe.sent, arrived);
}

TunnelReceiver::Hole* TunnelReceiver::find_hole(std::uint64_t number) {
  const auto hole = std::ranges::lower_bound(holes_, number, {}, &Hole::number);
  return hole != holes_.end() && hole->number == number ? &*hole : nullptr;
}

// The sender had sent so many pieces before the datagram that has just come.
void TunnelReceiver::note_progress(std::uint64_t pieces, LocalTime sent, LocalTime arrived) {
  const LocalTime due = floor_ ? std::clamp(sent + *floor_, arrived - 1min, arrived) : arrived;
  const Duration span = std::max<Duration>(due - std::exchange(horizon_, due), 0ns);
  const bool in_silence = arrived - std::exchange(heard_, arrived) >= kSilence;
  const std::uint64_t missing = pieces - next_.value_or(pieces);
  next_ = pieces;
  pace_.note_delay(arrived - due);
  if (missing == 0) return;
  const std::uint64_t remembered = std::min<std::uint64_t>(missing, holes_.capacity() - holes_.size());
  pace_.note_sent(remembered);
  (in_silence ? totals_.unheard : totals_.lost) += missing;
  if (!in_silence) totals_.unrepaired += missing - remembered;
  for (std::uint64_t number = pieces - remembered; number < pieces; ++number) {
    const double share = static_cast<double>(pieces - 1 - number) / static_cast<double>(missing);
    holes_.push_back({number, due - from_seconds(seconds(span) * share), arrived, in_silence});
  }
}

// If its hole is gone, a repeat has come first, and all that is known is that the wait was too short.
void TunnelReceiver::note_reordering(const Hole* hole, LocalTime now) {
  const Duration enough = hole != nullptr ? (now - hole->seen) * 5 / 4 : reordering_ + 1ms;
  reordering_ = std::min(std::max(reordering_, enough), spec_.patience / kReorderingShare);
}

// ---- Asking

void TunnelReceiver::tend(LocalTime now) {
  give_up_before(now - spec_.patience);
  pace_.advance(now, round_trip_);
  const double forgotten = seconds(now - std::exchange(tended_, now)) / seconds(kReorderingRemembered);
  reordering_ -= from_seconds(seconds(reordering_) * std::clamp(forgotten, 0.0, 1.0));
  ask(now);
}

// The newest loss is served first, so that a backlog which cannot all be mended holds up no later repair. Within one
// loss the oldest piece is, as it has the least time left.
void TunnelReceiver::ask(LocalTime now) {
  ByteWriter want(want_);
  want(Kind::want);
  for (auto end = holes_.end(); end != holes_.begin();) {
    auto begin = std::prev(end);
    while (begin != holes_.begin() && std::prev(begin)->seen == begin->seen) --begin;
    for (Hole& hole : std::span(begin, std::exchange(end, begin))) {
      if (want.written().size() + sizeof hole.number > want_.size() || !may_ask(hole, now)) continue;
      hole.asked = now;
      ++hole.asks;
      want(hole.number);
    }
  }
  if (want.written().size() > 1) ask_(want.written());
}

// After this its repeat would come too late, by way of the queue that the newest datagram met.
LocalTime TunnelReceiver::last_ask(const Hole& hole) const {
  return hole.due - round_trip_ / 2 + spec_.patience - round_trip_ - (heard_ - horizon_);
}

// A repeat counts as lost only once something has come that was sent after it, as in RACK (RFC 8985). So none is asked
// for again while it stands in a queue, or while the path is down.
bool TunnelReceiver::may_ask(Hole& hole, LocalTime now) {
  if (!hole.is_lost && now - hole.seen < reordering_) return false;
  if (!std::exchange(hole.is_lost, true)) pace_.note_loss();
  if (now > last_ask(hole)) return false;
  if (hole.asks == 0) return pace_.take();
  const Duration slack = std::min(kLongestWaitForAnAnswer, spec_.patience / 8);
  const LocalTime answered = hole.asked + round_trip_ + reordering_ + slack;
  if (horizon_ >= answered) return pace_.take();
  // A long path leaves no time to wait for a second answer. Few pieces are lost twice, so copies of those cost little.
  const bool is_last_chance = hole.asks > 1 && answered + (heard_ - horizon_) > last_ask(hole);
  return is_last_chance && now - hole.asked >= kBetweenCopies && pace_.take_for_a_copy();
}

void TunnelReceiver::give_up_before(LocalTime limit) {
  std::erase_if(holes_, [&](const Hole& hole) {
    totals_.unrepaired += !hole.filled && hole.due < limit && !hole.in_silence;
    return hole.filled || hole.due < limit;
  });
  batches_.forget_before(limit - spec_.patience);
}

void TunnelReceiver::restart() {
  give_up_before(LocalTime::never());
  next_.reset();
  floor_.reset();
}

}  // namespace corvane::trunk
