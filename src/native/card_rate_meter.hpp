// Counts a sound card's frames against the machine's crystal, in a count that no jump resets.
#pragma once

#include <array>
#include <optional>

#include "evidence/true_time.hpp"

namespace corvane::native {

/// A period is only ever noticed late, so the earliest of each block of them is kept. A line is fitted to those, with a
/// step wherever the card has lost time. For the card's thread, and safe in real time.
class CardRateMeter {
 public:
  /// A reading rests on so many blocks at most, and each block gives a new one.
  static constexpr std::size_t kMostPoints = 128;

  struct Reading {
    double drift = 0;  ///< how much longer the card's frames last than their nominal rate says
    double doubt = 0;  ///< either way
  };

  /// A period that nominally lasts `span` seconds began at `now`. True if there is a new reading().
  bool add(TrueTime now, double span);

  /// The card may have lost time. A server can tell of that a period late.
  void note_xrun();

  /// Nothing until a quarter of a second, and five periods, have passed in an orderly way.
  const std::optional<Reading>& reading() const { return reading_; }

 private:
  struct Point {
    TrueTime at;
    double counted = 0;  ///< nominal seconds since the point before
    bool follows_an_xrun = false;
  };

  void end_block();
  std::optional<Reading> fit(std::size_t count) const;

  std::array<Point, kMostPoints> points_{};  ///< the newest last
  std::size_t size_ = 0;
  std::optional<Reading> reading_;

  std::optional<TrueTime> block_began_;
  Point earliest_;
  double counted_ = 0;  ///< since the newest point
  int blocks_near_an_xrun_ = 0;
};

}  // namespace corvane::native
