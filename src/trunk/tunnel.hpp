// Cuts batches into numbered pieces of one datagram each, keeps those for a repeat, and joins them again. No batch
// waits for another. TunnelReceiver decides what to ask for.
//
//   piece:  kind (1)  number (8)  place in its batch (1)  pieces in the batch (1)  sent (8)  bytes
//           The top bit of the place marks a repeat.
//   want:   kind (1)  number (8)...
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace corvane::trunk {

/// The first byte of a datagram's content. A note is not the tunnel's, but its owner's, and so are higher kinds.
enum class Kind : std::uint8_t { note, piece, want };

/// A machine that has said nothing for this long is taken to be out of reach.
inline constexpr Duration kSilence = 400ms;

/// Whether a time that another machine sent is small enough to reckon with.
template <class Base>
constexpr bool is_plausible(Instant<Base> time) {
  constexpr std::int64_t kLimit = std::int64_t{1} << 61;
  return time.ns > -kLimit && time.ns < kLimit;
}

using Post = std::function<void(Bytes)>;

struct TunnelSpec {
  std::size_t content_bytes = 0;  ///< the most that one datagram holds
  Duration patience{};            ///< after which a lost piece is of no use
  double bytes_per_second = 0;    ///< to make room for. None where no cable crosses

  std::size_t piece_bytes() const;

  /// A batch is a few pieces long, so that a frame can be longer than a datagram and little room is wasted.
  std::size_t batch_bytes() const;

  /// The most that are sent within the patience.
  std::size_t bytes_in_flight() const;
  std::size_t pieces_in_flight() const;
};

/// Of the pieces that one end should have got.
struct TunnelCounts {
  std::uint64_t datagrams = 0;  ///< that came
  std::uint64_t bytes = 0;
  std::uint64_t lost = 0;        ///< or overtaken, at the first attempt
  std::uint64_t unrepaired = 0;  ///< of those, the ones that did not come in time either
  std::uint64_t unheard = 0;     ///< sent into a silence, and not counted as lost
};

struct Piece {
  /// Nothing if it is malformed.
  static std::optional<Piece> read(Bytes content, const TunnelSpec& spec);

  std::uint64_t number = 0;
  std::uint8_t place = 0;
  std::uint8_t pieces = 0;
  bool is_repeat = false;
  LocalTime sent;  ///< for the first time, by its sender's clock
  Bytes bytes;
};

/// Nothing here allocates after it is made.
class TunnelSender {
 public:
  TunnelSender(const TunnelSpec& spec, Post post);

  /// It allocates if it needs more room, and the pieces that it had kept can then not be repeated.
  void set_patience(Duration patience);

  void send(Bytes batch, LocalTime now);

  /// Repeats those of the wanted pieces that are still of use after the path's `transit` time.
  void hear_want(Bytes content, LocalTime now, Duration transit);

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
  Post post_;
  std::size_t store_bytes_;
  std::unique_ptr<std::uint8_t[]> store_;  ///< touched only as far as the real load needs
  LocalTime half_began_;
  std::vector<Kept> kept_;
  std::uint64_t stored_ = 0;
  std::uint64_t next_ = 0;
};

/// Nothing here allocates after it is made.
class BatchAssembler {
 public:
  BatchAssembler(const TunnelSpec& spec, Post deliver);

  /// Takes each piece once at most, and delivers its batch if that is now whole.
  void add(const Piece& piece, LocalTime now);

  void forget_before(LocalTime limit);

  /// It allocates if it needs more room, and keeps what it has.
  void make_room(const TunnelSpec& spec);

 private:
  struct Partial {
    std::uint8_t* bytes = nullptr;
    std::uint64_t first = 0;
    LocalTime began;
    std::size_t pieces = 0;
    std::size_t come = 0;
    std::size_t size = 0;
  };

  std::size_t piece_bytes_;
  Post deliver_;
  std::unique_ptr<std::uint8_t[]> room_;  ///< touched only as far as losses need
  std::vector<Partial> partials_;
  std::size_t in_use_ = 0;  ///< the first so many partials
};

}  // namespace corvane::trunk
