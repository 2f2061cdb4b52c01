// Carries parcels one way over a path that loses datagrams, and stalls. What is lost is asked for again while it could
// still play, a path that is behind is relieved by way of other machines, and no parcel waits for another.
//
//   piece:  kind (1)  number (8)  place in its parcel (1)  pieces in the parcel (1)  sent (8)  bytes
//   want:   kind (1)  number (8)...
//   plea:   a want, from a receiver whose direct path has stalled
//   tally:  kind (1)  pieces sent so far (8)  sent (8)
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "evidence/histogram.hpp"
#include "worlds/machine_log.hpp"

namespace corvane::fleet {

/// The first byte of a letter's content.
enum class Kind : std::uint8_t { note, piece, want, plea, tally };

enum class Way : std::uint8_t { direct, detour };

/// A machine that has said nothing for this long is taken to be out of reach.
inline constexpr Duration kSilence = 400ms;

/// Whether a time that another machine sent is small enough to reckon with.
template <class Base>
constexpr bool is_plausible(Instant<Base> time) {
  constexpr std::int64_t kLimit = std::int64_t{1} << 61;
  return time.ns > -kLimit && time.ns < kLimit;
}

using Post = std::function<void(Bytes)>;
using Dispatch = std::function<void(Bytes, Way)>;

struct TunnelSpec {
  std::size_t content_bytes = 0;  ///< the most that one datagram holds
  Duration patience{};            ///< after which a lost piece is of no use
  double bytes_per_second = 0;    ///< to make room for. None where no cable crosses

  std::size_t piece_bytes() const;

  /// A parcel is a few pieces long, so that a frame can be longer than a datagram and little room is wasted.
  std::size_t parcel_bytes() const;
};

/// Nothing here allocates after it is made.
class TunnelSender {
 public:
  TunnelSender(const TunnelSpec& spec, Dispatch post);

  void send(Bytes parcel, TrueTime now);

  /// It answers by the way that the want came. While pleas come, new pieces go that way too, and only that way: to send
  /// them by both would keep a machine choked that had once fallen behind.
  void hear_want(Bytes content, TrueTime now, Way way);

  /// Sends a tally when it has been idle, so that silence means a stall.
  void tend(TrueTime now);

  std::uint64_t pieces_sent() const { return next_; }

 private:
  struct Kept {
    std::uint64_t number = ~0ULL;
    std::uint64_t position = 0;  ///< counted through every turn of the store
    std::size_t size = 0;
    TrueTime sent;
    TrueTime next_repeat;
  };

  TunnelSpec spec_;
  Dispatch post_;
  TrueTime spoke_;
  std::optional<TrueTime> diverts_until_;
  std::vector<std::uint8_t> store_;
  std::vector<Kept> kept_;
  std::uint64_t stored_ = 0;
  std::uint64_t next_ = 0;
};

class TunnelReceiver {
 public:
  /// `deliver` gets each parcel once at most. `ask` posts a want.
  TunnelReceiver(const TunnelSpec& spec, Post deliver, Dispatch ask);

  void hear_piece(Bytes content, TrueTime arrived, Way way);
  void hear_tally(Bytes content, TrueTime arrived, Way way);

  /// The sender has sent so many. Nothing else would show that the last was lost.
  void hear_count(std::uint64_t pieces, TrueTime now, Way way = Way::direct);

  /// Asks for what is missing, and gives up what is too old.
  void tend(TrueTime now);

  bool is_stalled(TrueTime now) const;

  /// The sender has begun another life.
  void restart();

  void count_into(evidence::PathLog& log) const;

 private:
  struct Hole {
    std::uint64_t number;
    TrueTime missed;  ///< about when it should have come
    bool in_silence;
    bool overtaken;  ///< by one that went another way, so that it may yet come
    bool filled = false;
    int asks = 0;
    TrueTime asked;
  };
  /// So many pieces a second, saved up for a while at most.
  struct Allowance {
    double pace;
    Duration saved_for;
    double left = 0;

    double most() const { return pace * seconds(saved_for); }
    void earn(Duration elapsed) { left = std::min(left + pace * std::max(0.0, seconds(elapsed)), most()); }
    void owe() { left = std::max(left - 1, -most() / 4); }
    bool spend(double pieces = 1) { return left >= pieces && (left -= pieces, true); }
  };
  struct Partial {
    std::optional<std::uint64_t> first;
    std::size_t pieces = 0;
    std::size_t size = 0;
    std::vector<std::uint8_t> bytes;
  };

  bool is_news(std::uint64_t number, TrueTime now, Way way);
  void note_pace(TrueTime sent, TrueTime arrived, Way way);
  bool is_due(const Hole& hole, TrueTime now) const;
  void ask(Way way, TrueTime now);
  void give_up_before(TrueTime limit);
  void assemble(std::uint64_t first, std::size_t place, std::size_t pieces, Bytes bytes);

  TunnelSpec spec_;
  Post deliver_;
  Dispatch ask_;
  std::optional<std::uint64_t> next_;
  TrueTime heard_;
  std::optional<TrueTime> latest_direct_;  ///< when the newest datagram that came straight was sent
  std::optional<Duration> quickest_;
  TrueTime tended_;
  std::optional<TrueTime> pleaded_;
  std::optional<TrueTime> rests_until_;  ///< the direct path, which has lost too much
  Allowance first_asks_;
  Allowance later_asks_;
  Allowance waste_;
  Allowance losses_;
  std::vector<Hole> holes_;  ///< in order
  std::vector<Partial> partials_;
  std::vector<std::uint8_t> want_;
  evidence::PathLog totals_;
  evidence::Histogram delays_;
};

}  // namespace corvane::fleet
