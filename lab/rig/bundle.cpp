#include "rig/bundle.hpp"

#include <algorithm>
#include <cstring>
#include <optional>
#include <utility>

#include "base/assert.hpp"
#include "base/prefetch.hpp"

namespace corvane::rig {

BundleWriter::BundleWriter(RunToken run, PortId port, std::size_t most_bytes) : buffer_(most_bytes) {
  CORVANE_ASSERT(most_bytes > kBundleHeaderBytes + kPieceHeaderBytes);
  store_be(&buffer_[0], run);
  store_be(&buffer_[12], port);
}

std::size_t BundleWriter::add_piece(Bytes frame, std::size_t offset, TrueTime arrival) {
  CORVANE_ASSERT(frame.size() <= wire::kMaxFrameSize);
  const std::size_t size = std::min(frame.size() - offset, buffer_.size() - used_ - kPieceHeaderBytes);
  std::uint8_t* piece = &buffer_[used_];
  prefetch_to_append(buffer_, used_, kPieceHeaderBytes + size);
  store_be(piece, arrival.ns);
  store_be(piece + 8, static_cast<std::uint16_t>(frame.size()));
  store_be(piece + 10, static_cast<std::uint16_t>(offset));
  std::memcpy(piece + kPieceHeaderBytes, &frame[offset], size);
  used_ += kPieceHeaderBytes + size;
  return size;
}

Bytes BundleWriter::take(TrueTime origin) {
  for (std::size_t at = kBundleHeaderBytes; origin != TrueTime{} && at < used_;) {
    store_be(&buffer_[at], load_be<std::int64_t>(&buffer_[at]) - origin.ns);
    at += kPieceHeaderBytes + load_be<std::uint16_t>(&buffer_[at + 8]) - load_be<std::uint16_t>(&buffer_[at + 10]);
  }
  store_be(&buffer_[8], sequence_++);
  return {buffer_.data(), std::exchange(used_, kBundleHeaderBytes)};
}

struct BundleReader::Piece {
  TrueTime arrival;
  std::size_t length;
  std::size_t offset;
  Bytes bytes;

  /// Takes one off the front of `rest`.
  static std::optional<Piece> take(Bytes& rest, TrueTime origin) {
    if (rest.size() <= kPieceHeaderBytes) return std::nullopt;
    Piece piece{{load_be<std::int64_t>(&rest[0])}, load_be<std::uint16_t>(&rest[8]), load_be<std::uint16_t>(&rest[10])};
    if (piece.length > wire::kMaxFrameSize || piece.offset >= piece.length) return std::nullopt;
    if (piece.arrival.ns < -origin.ns || piece.arrival.ns >= TrueTime::never().ns - origin.ns) return std::nullopt;
    piece.arrival.ns += origin.ns;
    rest = rest.subspan(kPieceHeaderBytes);
    piece.bytes = rest.first(std::min(rest.size(), piece.length - piece.offset));
    rest = rest.subspan(piece.bytes.size());
    return piece;
  }
};

bool BundleReader::SplitFrame::join(const Piece& piece, std::uint32_t sequence) {
  const bool continues = sequence == next_sequence && piece.length == length && piece.offset == filled;
  if (piece.offset != 0 && !continues) {
    length = 0;
    return false;
  }
  copy_bytes(piece.bytes, &bytes[piece.offset]);
  next_sequence = sequence + 1;
  length = piece.length;
  filled = piece.offset + piece.bytes.size();
  return filled == length;
}

bool BundleReader::read(Bytes datagram, FrameSink& sink, TrueTime origin) {
  if (datagram.size() <= kBundleHeaderBytes || load_be<RunToken>(&datagram[0]) != run_) return false;
  const auto sequence = load_be<std::uint32_t>(&datagram[8]);
  const auto port = load_be<PortId>(&datagram[12]);
  if (port >= split_.size()) return false;

  for (Bytes rest = datagram.subspan(kBundleHeaderBytes); !rest.empty();) {
    if (!Piece::take(rest, origin)) return false;
  }
  for (Bytes rest = datagram.subspan(kBundleHeaderBytes); !rest.empty();) {
    const Piece piece = *Piece::take(rest, origin);
    if (piece.bytes.size() == piece.length) {
      sink.arrive(port, piece.bytes, piece.arrival);
    } else if (split_[port].join(piece, sequence)) {
      sink.arrive(port, Bytes(split_[port].bytes).first(piece.length), piece.arrival);
    }
  }
  return true;
}

}  // namespace corvane::rig
