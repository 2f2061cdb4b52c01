#include "ports/frame_ring.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/assert.hpp"
#include "base/prefetch.hpp"

namespace corvane::ports {
namespace {

constexpr int kOffsetBits = std::countr_zero(FrameRing::kBlockBytes);
constexpr int kIndexBits = std::countr_zero(FrameRing::kMostBlocks);

/// Goes before each frame. One with no length ends its block.
struct RecordHeader {
  std::atomic<std::int64_t> time;
  std::atomic<std::uint32_t> length;
  std::atomic<std::uint32_t> next_block;
};

LineStream::Header header_of(TrueTime at, std::size_t length, std::uint32_t next_block) {
  const std::array words{static_cast<std::uint32_t>(length), next_block};
  return {static_cast<std::uint64_t>(at.ns), std::bit_cast<std::uint64_t>(words)};
}

constexpr std::size_t kAlignment = sizeof(RecordHeader);
constexpr std::size_t kRecordRoom = FrameRing::kBlockBytes - kAlignment;

/// What another core has written is slow to come, but many lines can be on their way at once.
constexpr std::size_t kReadAhead = 2048;

constexpr std::size_t record_bytes(std::size_t length) {
  return sizeof(RecordHeader) + (length + kAlignment - 1) / kAlignment * kAlignment;
}

/// A block always keeps room for the header that ends it.
constexpr bool fits(std::size_t offset, std::size_t length) {
  return offset + record_bytes(length) + sizeof(RecordHeader) <= kRecordRoom;
}

constexpr std::uint64_t serial_of(std::uint64_t position) { return position >> (kOffsetBits + kIndexBits); }
constexpr std::size_t index_of(std::uint64_t position) { return (position >> kOffsetBits) % FrameRing::kMostBlocks; }
constexpr std::size_t offset_of(std::uint64_t position) { return position % FrameRing::kBlockBytes; }
constexpr std::uint64_t start_of(std::uint64_t serial, std::size_t index) {
  return (serial << kIndexBits | index % FrameRing::kMostBlocks) << kOffsetBits;
}

std::atomic<FrameRing::Position>* position_at(MutableBytes memory, std::size_t line) {
  return reinterpret_cast<std::atomic<FrameRing::Position>*>(&memory[line * kCacheLineBytes]);
}

}  // namespace

struct FrameRing::Block {
  /// Changes before the block is written again, so a reader that checks it after copying has a whole frame.
  std::atomic<std::uint64_t> serial;
  std::atomic<std::uint32_t> next;  ///< once the block is full. It only tells a reader what to prefetch
  alignas(kAlignment) std::array<std::uint8_t, kRecordRoom> records;

  RecordHeader& header_at(std::size_t offset) { return *reinterpret_cast<RecordHeader*>(&records[offset]); }
  std::uint8_t* frame_at(std::size_t offset) { return records.data() + offset + sizeof(RecordHeader); }
};

FrameRing::FrameRing(MutableBytes memory)
    : FrameRing({position_at(memory, 0), position_at(memory, 1), position_at(memory, 2)}, &memory[kPositionBytes],
                memory.size() / kBlockBytes, 1) {
  CORVANE_ASSERT(memory.size() == footprint(count_));
}

FrameRing::FrameRing(Positions positions, std::uint8_t* first, std::size_t count, std::size_t stride)
    : positions_(positions),
      blocks_(reinterpret_cast<Block*>(first)),
      count_(static_cast<std::uint32_t>(count)),
      stride_(static_cast<std::uint32_t>(stride)) {
  static_assert(sizeof(Block) == kBlockBytes);
  CORVANE_ASSERT(count >= 2 && count <= kMostBlocks);
}

FrameRing::Block& FrameRing::block_at(Position position) const { return blocks_[index_of(position) * stride_]; }

FrameWriter::FrameWriter(const FrameRing& ring) : ring_(ring), in_use_(ring.count_) {
  in_use_.push_back(0);
  free_.reserve(ring.count_);
}

[[gnu::always_inline]] inline std::uint8_t* FrameWriter::begin_record(TrueTime at, std::size_t length) {
  CORVANE_ASSERT(length > 0 && length <= wire::kMaxFrameSize);
  if (!fits(offset_of(position_), length)) open_block();
  FrameRing::Block& block = ring_.block_at(position_);
  const std::size_t offset = offset_of(position_);
  prefetch_to_write(&block.records[offset], record_bytes(length));
  block.header_at(offset).time.store(at.ns, std::memory_order_relaxed);
  block.header_at(offset).length.store(static_cast<std::uint32_t>(length), std::memory_order_relaxed);
  position_ += record_bytes(length);
  return block.frame_at(offset);
}

void FrameWriter::write(TrueTime at, Bytes head, Bytes body) {
  if (std::exchange(is_streaming_, false)) [[unlikely]]
    LineStream::fence();
  copy_bytes(body, copy_bytes(head, begin_record(at, head.size() + body.size())));
  ring_.positions_.written->store(position_, std::memory_order_release);
}

void FrameWriter::stream(std::span<const TimedFrame> frames) {
  if (!LineStream::is_supported()) {
    for (const TimedFrame& frame : frames) write(frame.at, frame.bytes);
    return;
  }
  const auto place = [this] { return ring_.block_at(position_).records.data() + offset_of(position_); };
  if (!std::exchange(is_streaming_, true)) lines_.move_to(place());
  for (const TimedFrame& frame : frames) {
    const std::size_t length = frame.bytes.size();
    CORVANE_ASSERT(length > 0 && length <= wire::kMaxFrameSize);
    if (!fits(offset_of(position_), length)) {
      const std::uint16_t next = choose_block(serial_of(position_) + 1);
      lines_.append(header_of({}, 0, next), {});
      lines_.flush();
      move_to_block(next);
      LineStream::fence();
      lines_.move_to(place());
    }
    lines_.append(header_of(frame.at, length, 0), frame.bytes);
    position_ += record_bytes(length);
  }
  lines_.flush();
}

void FrameWriter::publish() {
  if (is_streaming_) LineStream::fence();
  ring_.positions_.written->store(position_, std::memory_order_release);
}

void FrameWriter::prefetch(std::size_t bytes) const {
  const std::size_t offset = offset_of(position_);
  prefetch_to_write(ring_.positions_.written);
  if (is_streaming_) return;
  prefetch_to_write(&ring_.block_at(position_).records[offset], std::min(bytes, kRecordRoom - offset));
}

void FrameWriter::forecast(Forecast& forecast, std::size_t bytes) const {
  const std::size_t offset = offset_of(position_);
  forecast.will_use(*this);
  forecast.will_write(ring_.positions_.written);
  forecast.will_write(&ring_.block_at(position_).records[offset], std::min(bytes, kRecordRoom - offset));
  if (offset + bytes <= kRecordRoom) return;
  // As a rule the reader has finished with every block but this one, and the last of those is used first.
  forecast.will_read(&in_use_.front());
  forecast.will_read(free_.data());
  forecast.will_write(&ring_.block_at(position_).next);
  forecast.will_read(ring_.positions_.first_reader);
  if (in_use_.size() > 1)
    forecast.will_write(&ring_.block_at(start_of(0, in_use_[in_use_.size() - 2])), std::min(bytes, kRecordRoom));
}

void FrameWriter::open_block() {
  const std::uint16_t index = choose_block(serial_of(position_) + 1);
  RecordHeader& end = ring_.block_at(position_).header_at(offset_of(position_));
  end.length.store(0, std::memory_order_relaxed);
  end.next_block.store(index, std::memory_order_relaxed);
  prefetch_to_write(&ring_.block_at(start_of(0, index)), kReadAhead / 2);
  move_to_block(index);
  std::atomic_thread_fence(std::memory_order_release);
}

void FrameWriter::move_to_block(std::uint16_t index) {
  ring_.block_at(position_).next.store(index, std::memory_order_relaxed);
  in_use_.push_back(index);
  position_ = start_of(serial_of(position_) + 1, index);
  ring_.block_at(position_).serial.store(serial_of(position_), std::memory_order_relaxed);
}

std::uint16_t FrameWriter::choose_block(std::uint64_t serial) {
  const FrameRing::Position first = ring_.positions_.first_reader->load(std::memory_order_acquire);
  const FrameRing::Position second = ring_.positions_.second_reader->load(std::memory_order_acquire);
  const std::uint64_t oldest_wanted = serial_of(second == 0 ? first : std::min(first, second));
  for (; in_use_.size() > 1 && serial - in_use_.size() < oldest_wanted; in_use_.pop_front())
    free_.push_back(in_use_.front());
  if (free_.empty() && in_use_.full()) {
    ++overwritten_;
    free_.push_back(in_use_.front());
    in_use_.pop_front();
  }
  if (free_.empty()) return static_cast<std::uint16_t>(in_use_.size());  // the first that has never been used
  const std::uint16_t index = free_.back();
  free_.pop_back();
  return index;
}

FrameReader::FrameReader(const FrameRing& ring, Place place)
    : ring_(ring), committed_(place == Place::first ? ring.positions_.first_reader : ring.positions_.second_reader) {}

[[gnu::always_inline]] inline std::optional<FrameReader::Found> FrameReader::find() {
  if (position_ >= written_) written_ = ring_.positions_.written->load(std::memory_order_acquire);
  if (position_ == written_) return std::nullopt;
  for (;;) {
    const std::size_t offset = offset_of(position_);
    if (position_ >= written_ || index_of(position_) >= ring_.count_ || offset % kAlignment != 0 ||
        offset >= kRecordRoom) {
      return start_afresh();
    }
    FrameRing::Block& block = ring_.block_at(position_);
    const RecordHeader& header = block.header_at(offset);
    const TrueTime at{header.time.load(std::memory_order_relaxed)};
    const std::size_t length = header.length.load(std::memory_order_relaxed);
    const std::size_t next_block = header.next_block.load(std::memory_order_relaxed);
    if (!is_intact()) return start_afresh();
    if (length > 0 && length <= wire::kMaxFrameSize && fits(offset, length))
      return Found{at, {block.frame_at(offset), length}};
    if (length > 0 || offset == 0) return start_afresh();  // no block is empty, so this loop runs twice at most
    position_ = start_of(serial_of(position_) + 1, next_block);
  }
}

double FrameReader::fill() const {
  const FrameRing::Position written = ring_.positions_.written->load(std::memory_order_relaxed);
  return static_cast<double>(serial_of(written) - serial_of(position_) + 1) / ring_.count_;
}

std::optional<TimedFrame> FrameReader::take(std::span<std::uint8_t, wire::kMaxFrameSize> buffer, TrueTime until) {
  const std::optional<Found> found = find();
  if (!found || found->at > until) return std::nullopt;
  const std::size_t length = found->shared.size();
  if (fetched_ < std::min(written_, position_ + kReadAhead / 2)) prefetch_ahead();
  std::memcpy(buffer.data(), found->shared.data(), length);
  if (!is_intact()) return start_afresh();
  position_ += record_bytes(length);
  return TimedFrame{Bytes(buffer).first(length), found->at};
}

void FrameReader::prefetch() {
  if (position_ >= written_) written_ = ring_.positions_.written->load(std::memory_order_acquire);
  if (position_ >= written_ || index_of(position_) >= ring_.count_) return;
  prefetch_to_write(committed_);
  prefetch_to_read(&ring_.block_at(position_));
  prefetch_ahead();
}

// Only what has been written, or the writer would have to take the lines back.
void FrameReader::prefetch_ahead() {
  const auto fetch = [this](FrameRing::Position from, std::size_t until) {
    if (serial_of(from) == serial_of(written_)) until = std::min(until, offset_of(written_));
    until = std::min(until, kRecordRoom);
    const std::size_t offset = offset_of(from);
    if (offset >= until || index_of(from) >= ring_.count_) return;
    const std::size_t first = offset == 0 ? 0 : offset + kAlignment;
    corvane::prefetch(reinterpret_cast<const std::uint8_t*>(&ring_.block_at(from)) + first, until + kAlignment - first);
    fetched_ = from - offset + until;
  };
  const std::size_t ahead = offset_of(position_) + kReadAhead;
  fetch(std::max(fetched_, position_), ahead);
  if (ahead <= kRecordRoom || serial_of(written_) <= serial_of(position_) || index_of(position_) >= ring_.count_)
    return;
  const auto next = start_of(serial_of(position_) + 1, ring_.block_at(position_).next.load(std::memory_order_relaxed));
  fetch(next, kReadAhead / 2);
}

void FrameReader::prefetch_further(std::size_t bytes) {
  fetched_ = std::max(fetched_, position_);
  if (fetched_ >= written_ || index_of(fetched_) >= ring_.count_) return;
  const FrameRing::Block& block = ring_.block_at(fetched_);
  const std::size_t offset = std::min(offset_of(fetched_), kRecordRoom);
  const bool is_last = serial_of(fetched_) == serial_of(written_);
  const std::size_t until = std::min({offset + bytes, kRecordRoom, is_last ? offset_of(written_) : kRecordRoom});
  for (std::size_t at = offset; at < until; at += kCacheLineBytes) prefetch_to_read(&block.records[at]);
  fetched_ = until < kRecordRoom ? fetched_ - offset + until
                                 : start_of(serial_of(fetched_) + 1, block.next.load(std::memory_order_relaxed));
}

void FrameReader::forecast(Forecast& forecast, std::size_t bytes) const {
  forecast.will_use(*this);
  forecast.will_read(ring_.positions_.written);
  const std::size_t offset = offset_of(position_);
  if (bytes == 0 || index_of(position_) >= ring_.count_ || offset >= kRecordRoom) return;
  const FrameRing::Block& block = ring_.block_at(position_);
  forecast.will_write(committed_);
  forecast.will_read(&block.serial);
  forecast.will_read(&block.records[offset], std::min(bytes, kRecordRoom - offset));
}

TrueTime FrameReader::next_time() {
  const std::optional<Found> found = find();
  return found ? found->at : TrueTime::never();
}

bool FrameReader::is_intact() const {
  std::atomic_thread_fence(std::memory_order_acquire);
  return ring_.block_at(position_).serial.load(std::memory_order_relaxed) == serial_of(position_);
}

std::nullopt_t FrameReader::start_afresh() {
  ++overruns_;
  written_ = ring_.positions_.written->load(std::memory_order_acquire);
  keeps_what_is_whole_ ? resume_near_oldest_block() : void(position_ = written_);
  fetched_ = position_;
  return std::nullopt;
}

// The very oldest are the next to be overwritten. A reader that held no block back may find any of them reused, so it
// resumes only where all the later ones are there.
void FrameReader::resume_near_oldest_block() {
  const std::uint64_t newest = serial_of(written_);
  const std::uint64_t kept = ring_.count_ - ring_.count_ / 32 - 1;
  const bool was_lapped = position_ < written_ && newest - serial_of(position_) > kept;
  position_ = written_;
  if (!was_lapped) return;
  FrameRing::Position oldest = written_;
  std::uint64_t later = 0;
  for (std::size_t index = 0; index < ring_.count_; ++index) {
    const std::uint64_t serial = ring_.block_at(start_of(0, index)).serial.load(std::memory_order_relaxed);
    if (serial == newest - kept) oldest = start_of(serial, index);
    later += serial > newest - kept && serial <= newest ? 1 : 0;
    if (index > 0 && serial == 0) return;  // never used, and to read on would make the kernel give it memory
  }
  if (later == kept) position_ = oldest;
}

void FrameReader::commit() {
  if (committed_->load(std::memory_order_relaxed) != position_) committed_->store(position_, std::memory_order_release);
}

void FrameReader::skip_committed() {
  position_ = std::max(position_, ring_.positions_.first_reader->load(std::memory_order_acquire));
}

}  // namespace corvane::ports
