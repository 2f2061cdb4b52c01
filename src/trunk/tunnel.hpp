// Carries batches one way over a path that loses datagrams, and stalls. What is lost is asked for again while it could
// still play, and no batch waits for another. Where there are detours, they relieve a path that is behind.
//
//   piece:  kind (1)  number (8)  place in its batch (1)  pieces in the batch (1)  sent (8)  bytes
//           The top bit of the place marks a repeat.
//   want:   kind (1)  number (8)...
//   plea:   a want, from a receiver whose direct path has stalled
//   tally:  kind (1)  pieces sent so far (8)  sent (8)
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace corvane::trunk {

/// The first byte of a datagram's content. A note is not the tunnel's, but its owner's.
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
  bool has_detours = false;       ///< by way of third machines. Both ends must then keep one time

  std::size_t piece_bytes() const;

  /// A batch is a few pieces long, so that a frame can be longer than a datagram and little room is wasted.
  std::size_t batch_bytes() const;
};

/// Of the pieces that one end should have got.
struct TunnelCounts {
  std::uint64_t datagrams = 0;  ///< that came
  std::uint64_t bytes = 0;
  std::uint64_t lost = 0;        ///< or overtaken, at the first attempt
  std::uint64_t unrepaired = 0;  ///< of those, the ones that did not come in time either
  std::uint64_t unheard = 0;     ///< sent into a silence, and not counted as lost
  std::uint64_t detoured = 0;
};

/// Nothing here allocates after it is made.
class TunnelSender {
 public:
  TunnelSender(const TunnelSpec& spec, Dispatch post);

  void send(Bytes batch, LocalTime now);

  /// It answers by the way that the want came. While pleas come, new pieces go that way too, and only that way: to send
  /// them by both would keep a machine choked that had once fallen behind.
  void hear_want(Bytes content, LocalTime now, Way way);

  /// Sends a tally when it has been idle, so that silence means a stall.
  void tend(LocalTime now);

  std::uint64_t pieces_sent() const { return next_; }

 private:
  MutableBytes make_room(std::size_t size, LocalTime now);

  struct Kept {
    std::uint64_t number = ~0ULL;
    std::uint64_t position = 0;  ///< counted through every turn of the store
    std::size_t size = 0;
    LocalTime sent;
    LocalTime next_repeat;
  };

  TunnelSpec spec_;
  Dispatch post_;
  LocalTime spoke_;
  std::optional<LocalTime> diverts_until_;
  std::size_t store_bytes_;
  std::unique_ptr<std::uint8_t[]> store_;  ///< touched only as far as the real load needs
  LocalTime half_began_;
  std::vector<Kept> kept_;
  std::uint64_t stored_ = 0;
  std::uint64_t next_ = 0;
};

class TunnelReceiver {
 public:
  /// `deliver` gets each batch once at most. `ask` posts a want.
  TunnelReceiver(const TunnelSpec& spec, Post deliver, Dispatch ask);

  /// For a piece that is news, gives its arrival less the time at which its sender says that it first left.
  std::optional<Duration> hear_piece(Bytes content, LocalTime arrived, Way way);
  void hear_tally(Bytes content, LocalTime arrived, Way way);

  /// The sender has sent so many. Nothing else would show that the last was lost.
  void hear_count(std::uint64_t pieces, LocalTime now, Way way = Way::direct);

  /// Of the path at its best. Ends that keep one time measure it themselves.
  void set_round_trip(Duration round_trip) { quickest_ = round_trip / 2; }

  /// Asks for what is missing, and gives up what is too old.
  void tend(LocalTime now);

  bool is_stalled(LocalTime now) const;

  /// The sender has begun another life.
  void restart();

  const TunnelCounts& counts() const { return totals_; }

 private:
  struct Hole {
    std::uint64_t number;
    LocalTime missed;  ///< about when it should have come
    LocalTime seen;
    bool in_silence;
    bool overtaken;  ///< by one that went another way, so that it may yet come
    bool filled = false;
    int asks = 0;
    LocalTime asked;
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
    std::uint8_t* bytes = nullptr;
    std::uint64_t first = 0;
    LocalTime began;
    std::size_t pieces = 0;
    std::size_t come = 0;
    std::size_t size = 0;
  };

  bool is_news(std::uint64_t number, LocalTime now, Way way);
  void note_reordering(std::uint64_t number, LocalTime now);
  void note_pace(LocalTime sent, LocalTime arrived, Way way);
  bool is_due(const Hole& hole, LocalTime now) const;
  void ask(Way way, LocalTime now);
  void give_up_before(LocalTime limit);
  void assemble(std::uint64_t first, std::size_t place, std::size_t pieces, Bytes bytes, LocalTime now);

  TunnelSpec spec_;
  Post deliver_;
  Dispatch ask_;
  std::optional<std::uint64_t> next_;
  LocalTime heard_;
  std::optional<LocalTime> latest_direct_;  ///< when the newest datagram that came straight was sent
  std::optional<Duration> quickest_;
  Duration reordering_{};  ///< how long a piece that has been overtaken may still take to come
  LocalTime tended_;
  std::optional<LocalTime> pleaded_;
  std::optional<LocalTime> rests_until_;  ///< the direct path, which has lost too much
  Allowance first_asks_;
  Allowance later_asks_;
  Allowance waste_;
  Allowance losses_;
  std::vector<Hole> holes_;                        ///< in order
  std::unique_ptr<std::uint8_t[]> partials_room_;  ///< touched only as far as losses need
  std::vector<Partial> partials_;
  std::size_t partials_in_use_ = 0;  ///< the first so many
  std::vector<std::uint8_t> want_;
  TunnelCounts totals_;
};

}  // namespace corvane::trunk
