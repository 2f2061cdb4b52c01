#include "checker/spread.hpp"

#include <cmath>

namespace corvane::checker {

void Spread::clear() {
  pieces_.clear();
  lowest_ = highest_ = 0;
  several_ = false;
}

void Spread::add(NodeId node, const ClockTrack& clock, TrueTime from, TrueTime until, Duration behind) {
  clock.for_each_piece(from, until, [&](ClockPoint start, ClockPoint end) {
    start.offset -= behind;
    end.offset -= behind;
    if (pieces_.empty()) {
      origin_ = start;
      drift_ = seconds(end.offset - start.offset) / seconds(end.at - start.at);
    }
    const Piece& piece = pieces_.emplace_back(Piece{node, start.at, end.at, height_of(start), height_of(end)});
    lowest_ = std::min({lowest_, piece.first, piece.last});
    highest_ = std::max({highest_, piece.first, piece.last});
    several_ |= node != pieces_.front().node;
  });
}

double Spread::height_of(const ClockPoint& point) const {
  return (seconds(point.offset - origin_.offset) - drift_ * seconds(point.at - origin_.at)) * 1e9;
}

// Two straight pieces are furthest apart where one of them ends. Only an end that lies far enough from the envelope of
// them all needs comparing with the rest.
std::optional<Spread::Widest> Spread::widest(Duration floor) const {
  Widest widest{.distance = floor};
  for (const Piece& piece : pieces_) {
    for (const bool at_start : {true, false}) {
      const double height = at_start ? piece.first : piece.last;
      const double most = std::max(highest_ - height, height - lowest_);
      if (most > static_cast<double>(widest.distance.count())) compare(piece, at_start, widest);
    }
  }
  return widest.distance > floor ? std::optional(widest) : std::nullopt;
}

void Spread::compare(const Piece& piece, bool at_start, Widest& widest) const {
  const TrueTime at = at_start ? piece.from : piece.until;
  for (const Piece& other : pieces_) {
    if (at_start ? at < other.from || at >= other.until : at <= other.from || at > other.until) continue;
    const double lead = (at_start ? piece.first : piece.last) - other.at(at);
    if (const Duration distance{std::llround(std::abs(lead))}; distance > widest.distance) {
      widest = lead > 0 ? Widest{at, piece.node, other.node, distance} : Widest{at, other.node, piece.node, distance};
    }
  }
}

}  // namespace corvane::checker
