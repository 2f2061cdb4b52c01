// Timed Ethernet frames from one thread to another process, through shared memory. Neither side waits for the other.
#pragma once

#include <atomic>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "evidence/true_time.hpp"
#include "wire/ethernet.hpp"

namespace corvane::ports {

/// The memory is a chain of blocks. The writer reuses the block that was freed last, so a ring that is sized for a long
/// stall takes only as much memory and cache as its longest backlog. When no block is free, the oldest is overwritten.
/// See journal/memory-ports.md.
///
/// Either side may be killed at any instant, or write anything at all. That can cost only this ring's frames.
class FrameRing {
 public:
  static constexpr std::size_t kBlockBytes = 8192;
  static constexpr std::size_t kMostBlocks = 4096;

  static constexpr std::size_t footprint(std::size_t blocks) { return sizeof(Positions) + blocks * kBlockBytes; }

  /// `memory` is the footprint of 2 to kMostBlocks blocks, and was all zeros before either side first used it.
  explicit FrameRing(MutableBytes memory) : FrameRing(memory.first(footprint(0)), memory.subspan(footprint(0))) {}

  /// The same in two parts, of which the first is footprint(0) long. Several rings can then be polled on one page.
  FrameRing(MutableBytes positions, MutableBytes blocks);

 private:
  friend class FrameWriter;
  friend class FrameReader;

  /// From the top: how many blocks were filled before this one, which block it is, and the offset in its records.
  using Position = std::uint64_t;

  struct Positions {
    alignas(64) std::atomic<Position> written;
    alignas(64) std::atomic<Position> first_reader;
    alignas(64) std::atomic<Position> second_reader;  ///< zero while it holds no block back
  };
  struct Block;

  Block& block_at(Position position) const;

  Positions* positions_;
  Block* blocks_;
  std::size_t count_;
};

/// For one thread. Safe in real time, but for the page faults of a backlog that is longer than any before.
class alignas(64) FrameWriter {
 public:
  explicit FrameWriter(const FrameRing& ring);

  /// The frame is `head` and then `body`, of 1 to wire::kMaxFrameSize bytes together. Readers see it at once.
  void write(TrueTime at, Bytes head, Bytes body = {});

  /// Blocks that were overwritten before every reader had committed them.
  std::uint64_t overwritten() const { return overwritten_; }

 private:
  void open_block();
  std::uint16_t choose_block(std::uint64_t serial);

  FrameRing ring_;
  FrameRing::Position position_ = 0;
  boost::circular_buffer<std::uint16_t> in_use_;  ///< oldest first
  std::vector<std::uint16_t> free_;
  std::uint64_t overwritten_ = 0;
};

struct TimedFrame {
  Bytes bytes;
  TrueTime at;
};

/// For one thread. Safe in real time. A ring may have a second reader, which sees the same frames.
class alignas(64) FrameReader {
 public:
  enum class Place : std::uint8_t { first, second };

  explicit FrameReader(const FrameRing& ring, Place place = Place::first);

  bool is_empty() const { return position_ == ring_.positions_->written.load(std::memory_order_relaxed); }

  /// Copies the oldest unread frame into `buffer`, unless its time is after `until`.
  std::optional<TimedFrame> take(wire::FrameBuffer& buffer, TrueTime until);

  /// The time of the oldest unread frame, or never().
  TrueTime next_time();

  /// Lets the writer reuse the memory of all that has been taken. To be called after each batch.
  void commit();

  /// For the second reader: passes over all that the first has committed.
  void skip_committed();

  /// For the second reader: holds no memory back until its next commit(), so it may lose what the first has committed.
  void let_go() { ring_.positions_->second_reader.store(0, std::memory_order_relaxed); }

  /// How often the unread frames had been overwritten or made no sense. All that were then in the ring were lost.
  std::uint64_t overruns() const { return overruns_; }

 private:
  struct Found {
    TrueTime at;
    Bytes shared;  ///< may change at any instant
  };

  std::optional<Found> find();
  void prefetch_after(std::size_t length) const;
  bool is_intact() const;
  std::nullopt_t start_afresh();

  FrameRing ring_;
  std::atomic<FrameRing::Position>* committed_;
  FrameRing::Position position_ = 0;
  FrameRing::Position written_ = 0;  ///< as last seen
  std::uint64_t overruns_ = 0;
};

}  // namespace corvane::ports
