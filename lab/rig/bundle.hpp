// The datagram that a cable carries: Ethernet frames, each with the true time at which it reaches the far end.
//
//   bundle:  run (8)  sequence (4)  port (2)  piece...
//   piece:   arrival (8)  length of the frame (2)  offset in the frame (2)  bytes
//
// A piece runs to the end of its frame or of the bundle. Only a frame too long for any bundle is split.
// With kernel stamps no true time crosses: an arrival is counted from the moment at which the datagram was sent.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "rig/cables.hpp"
#include "wire/ethernet.hpp"

namespace corvane::rig {

/// Drawn for each run, so that no other run's datagrams, and no junk, can pass for this one's.
using RunToken = std::uint64_t;

inline constexpr std::size_t kBundleHeaderBytes = 14;
inline constexpr std::size_t kPieceHeaderBytes = 12;

/// Fills the bundles of one direction of one cable.
class BundleWriter {
 public:
  /// `port` is the one at the far end. No bundle is longer than `most_bytes`.
  BundleWriter(RunToken run, PortId port, std::size_t most_bytes);

  /// Adds a frame, and calls `ship()` to take() each bundle that fills meanwhile.
  template <class Ship>
  void add(Bytes frame, TrueTime arrival, Ship&& ship) {
    for (std::size_t offset = 0; offset < frame.size();) {
      if (!empty() && used_ + kPieceHeaderBytes + frame.size() - offset > buffer_.size()) ship();
      offset += add_piece(frame, offset, arrival);
    }
  }

  bool empty() const { return used_ == kBundleHeaderBytes; }

  /// Closes the bundle. Its bytes last until the next add(). Its arrivals are counted from `origin`.
  Bytes take(TrueTime origin = {});

 private:
  std::size_t add_piece(Bytes frame, std::size_t offset, TrueTime arrival);

  std::vector<std::uint8_t> buffer_;
  std::size_t used_ = kBundleHeaderBytes;
  std::uint32_t sequence_ = 0;
};

/// Opens the bundles for all of one node's ports.
class BundleReader {
 public:
  BundleReader(RunToken run, PortId ports) : run_(run), split_(ports) {}

  /// Hands over the frames of `datagram`. False, with nothing handed over, when it is not a bundle of this run.
  bool read(Bytes datagram, FrameSink& sink, TrueTime origin = {});

 private:
  struct Piece;

  /// The frame that is being put together again.
  struct SplitFrame {
    std::uint32_t next_sequence = 0;
    std::size_t length = 0;
    std::size_t filled = 0;
    std::array<std::uint8_t, wire::kMaxFrameSize> bytes{};

    /// True when `piece` completes it.
    bool join(const Piece& piece, std::uint32_t sequence);
  };

  RunToken run_;
  std::vector<SplitFrame> split_;
};

}  // namespace corvane::rig
