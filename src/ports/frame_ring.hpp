// Timed Ethernet frames from one thread to another process, through shared memory. Neither side waits for the other.
#pragma once

#include <atomic>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/forecast.hpp"
#include "base/line_list.hpp"
#include "evidence/true_time.hpp"
#include "ports/line_stream.hpp"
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

  /// From the top: how many blocks were filled before this one, which block it is, and the offset in its records.
  using Position = std::uint64_t;

  /// All in shared memory.
  struct Positions {
    std::atomic<Position>* written;
    std::atomic<Position>* first_reader;
    std::atomic<Position>* second_reader;  ///< zero while it holds no block back
  };

  static constexpr std::size_t footprint(std::size_t blocks) { return kPositionBytes + blocks * kBlockBytes; }

  /// `memory` is the footprint of 2 to kMostBlocks blocks, and was all zeros before either side first used it.
  explicit FrameRing(MutableBytes memory);

  /// One of several rings that share their memory: it has every `stride`th block from `first`, `count` in all. The
  /// few blocks that each ring mostly uses then lie under one page table.
  FrameRing(Positions positions, std::uint8_t* first, std::size_t count, std::size_t stride);

 private:
  friend class FrameWriter;
  friend class FrameReader;

  static constexpr std::size_t kPositionBytes = 192;

  struct Block;

  Block& block_at(Position position) const;

  Positions positions_;
  Block* blocks_;
  std::uint32_t count_;
  std::uint32_t stride_;
};

struct TimedFrame {
  Bytes bytes;
  TrueTime at;
};

/// For one thread. Safe in real time, but for the page faults of a backlog that is longer than any before.
class alignas(64) FrameWriter {
 public:
  explicit FrameWriter(const FrameRing& ring);

  /// The frame is `head` and then `body`, of 1 to wire::kMaxFrameSize bytes together. Readers see it at once.
  void write(TrueTime at, Bytes head, Bytes body = {});

  /// For a writer of many rings: the same as write() of one or more frames, but past the caches. Readers see them after
  /// publish(), which waits for all that this thread has streamed, and so is best left until it has written every ring.
  void stream(std::span<const TimedFrame> frames);
  void publish();

  /// Blocks that were overwritten before every reader had committed them.
  std::uint64_t overwritten() const { return overwritten_; }

  /// Takes the lines that the next `bytes` go to from the reader's core.
  void prefetch(std::size_t bytes) const;

  /// For a turn that writes frames of about `bytes` in all.
  void forecast(Forecast& forecast, std::size_t bytes) const;

 private:
  std::uint8_t* begin_record(TrueTime at, std::size_t length);
  void open_block();
  void move_to_block(std::uint16_t index);
  std::uint16_t choose_block(std::uint64_t serial);

  FrameRing ring_;
  FrameRing::Position position_ = 0;
  bool is_streaming_ = false;                     ///< the last frame went by stream(), so lines_ is at position_
  boost::circular_buffer<std::uint16_t> in_use_;  ///< oldest first
  std::vector<std::uint16_t> free_;
  std::uint64_t overwritten_ = 0;
  LineStream lines_;
};

/// For one thread. Safe in real time. A ring may have a second reader, which sees the same frames.
class alignas(64) FrameReader {
 public:
  enum class Place : std::uint8_t { first, second };

  explicit FrameReader(const FrameRing& ring, Place place = Place::first);

  /// From now on an overrun costs only the oldest frames, and not all that are in the ring. The search for the rest
  /// touches every block, so this is not for a reader whose writer may lie.
  void keep_what_is_whole() { keeps_what_is_whole_ = true; }

  bool is_empty() const { return position_ == ring_.positions_.written->load(std::memory_order_relaxed); }

  /// Copies the oldest unread frame into `buffer`, unless its time is after `until`.
  std::optional<TimedFrame> take(std::span<std::uint8_t, wire::kMaxFrameSize> buffer, TrueTime until);

  /// Asks for about so many more bytes of the unread frames. A reader that has other work spreads this over it.
  void prefetch_further(std::size_t bytes);

  /// Asks for the oldest unread frames, some time before they are taken.
  void prefetch();

  /// The time of the oldest unread frame, or never().
  TrueTime next_time();

  /// The part of the ring that the unread frames take, or will before the writer next needs a block.
  double fill() const;

  /// Lets the writer reuse the memory of all that has been taken. To be called after each batch.
  void commit();

  /// For the second reader: passes over all that the first has committed.
  void skip_committed();

  /// For the second reader: holds no memory back until its next commit(), so it may lose what the first has committed.
  void let_go() { ring_.positions_.second_reader->store(0, std::memory_order_relaxed); }

  /// How often the unread frames had been overwritten or made no sense.
  std::uint64_t overruns() const { return overruns_; }

  /// For a turn that finds frames of about `bytes` in all.
  void forecast(Forecast& forecast, std::size_t bytes) const;

 private:
  struct Found {
    TrueTime at;
    Bytes shared;  ///< may change at any instant
  };

  std::optional<Found> find();
  void prefetch_ahead();
  bool is_intact() const;
  std::nullopt_t start_afresh();
  void resume_near_oldest_block();

  FrameRing ring_;
  FrameRing::Position position_ = 0;
  FrameRing::Position written_ = 0;  ///< as last seen
  std::atomic<FrameRing::Position>* committed_;
  FrameRing::Position fetched_ = 0;  ///< how far it has asked for the frames
  std::uint64_t overruns_ = 0;
  bool keeps_what_is_whole_ = false;
};

}  // namespace corvane::ports
