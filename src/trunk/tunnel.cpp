#include "trunk/tunnel.hpp"

#include <algorithm>
#include <utility>

#include "base/byte_cursor.hpp"

namespace corvane::trunk {
namespace {

constexpr std::size_t kPieceHeaderBytes = 19;
constexpr std::size_t kPlaceAt = 9;
constexpr std::uint8_t kRepeated = 0x80;
constexpr std::size_t kShortestBatch = 8'000;

/// Of one piece. The wants that wait in a stalled path all come out of it together.
constexpr Duration kBetweenRepeats = 6ms;

constexpr std::size_t kSpareStoreBytes = 256 << 10;

/// A line sends something each millisecond or so, however little it carries.
constexpr double kSmallPiecesPerSecond = 4000;

}  // namespace

std::size_t TunnelSpec::piece_bytes() const { return content_bytes - kPieceHeaderBytes; }
std::size_t TunnelSpec::batch_bytes() const { return (kShortestBatch / piece_bytes() + 1) * piece_bytes(); }

// Twice the planned load, for routes that are added later and for catching up.
std::size_t TunnelSpec::bytes_in_flight() const {
  return kSpareStoreBytes + static_cast<std::size_t>(2 * bytes_per_second * seconds(patience));
}

std::size_t TunnelSpec::pieces_in_flight() const {
  return bytes_in_flight() / piece_bytes() + static_cast<std::size_t>(kSmallPiecesPerSecond * seconds(patience));
}

// ---- Sending

TunnelSender::TunnelSender(const TunnelSpec& spec, Post post)
    : spec_(spec),
      post_(std::move(post)),
      store_bytes_(spec.bytes_in_flight() / 2 * 2),
      store_(std::make_unique_for_overwrite<std::uint8_t[]>(store_bytes_)),
      kept_(spec.pieces_in_flight()) {}

void TunnelSender::set_patience(Duration patience) {
  spec_.patience = patience;
  if (spec_.pieces_in_flight() <= kept_.size()) return;
  store_bytes_ = spec_.bytes_in_flight() / 2 * 2;
  store_ = std::make_unique_for_overwrite<std::uint8_t[]>(store_bytes_);
  kept_.assign(spec_.pieces_in_flight(), {});
  stored_ = 0;
}

// The store is a ring. Once one half has been in use for the patience, nothing in the other is wanted any more, so the
// rest of this one is skipped.
MutableBytes TunnelSender::make_room(std::size_t size, LocalTime now) {
  const std::size_t half = store_bytes_ / 2;
  const std::size_t left = half - stored_ % half;
  if (left <= size || now - half_began_ > spec_.patience) {
    stored_ += left;
    half_began_ = now;
  }
  return {&store_[stored_ % store_bytes_], size};
}

void TunnelSender::send(Bytes batch, LocalTime now) {
  CORVANE_ASSERT(batch.size() <= spec_.batch_bytes());
  const auto pieces = static_cast<std::uint8_t>((batch.size() + spec_.piece_bytes() - 1) / spec_.piece_bytes());
  for (std::uint8_t place = 0; place < pieces; ++place) {
    const Bytes bytes = batch.first(std::min(batch.size(), spec_.piece_bytes()));
    batch = batch.subspan(bytes.size());
    const std::size_t size = kPieceHeaderBytes + bytes.size();
    ByteWriter out(make_room(size, now));
    out(Kind::piece, next_, place, pieces, now);
    copy_bytes(bytes, out.take(bytes.size()).data());
    kept_[next_ % kept_.size()] = {next_, stored_, size, now, now};
    ++next_;
    stored_ += size;
    post_(out.written());
  }
}

void TunnelSender::hear_want(Bytes content, LocalTime now, Duration transit) {
  for (Bytes rest = content.subspan(1); rest.size() >= 8; rest = rest.subspan(8)) {
    const auto number = load_be<std::uint64_t>(rest.data());
    Kept& piece = kept_[number % kept_.size()];
    const bool whole = piece.number == number && piece.size > 0 && stored_ - piece.position <= store_bytes_;
    if (!whole || now + transit - piece.sent > spec_.patience || now < piece.next_repeat) continue;
    piece.next_repeat = now + kBetweenRepeats;
    const MutableBytes kept(&store_[piece.position % store_bytes_], piece.size);
    kept[kPlaceAt] |= kRepeated;
    post_(kept);
  }
}

// ---- Receiving

std::optional<Piece> Piece::read(Bytes content, const TunnelSpec& spec) {
  Piece piece;
  ByteReader in(content.subspan(1));
  in(piece.number, piece.place, piece.pieces, piece.sent);
  piece.is_repeat = (piece.place & kRepeated) != 0;
  piece.place &= ~kRepeated;
  piece.bytes = in.rest();
  const bool fits = piece.bytes.size() <= spec.piece_bytes() && piece.pieces * spec.piece_bytes() <= spec.batch_bytes();
  if (!in.ok() || !fits || !is_plausible(piece.sent) || piece.place >= piece.pieces) return std::nullopt;
  return piece;
}

BatchAssembler::BatchAssembler(const TunnelSpec& spec, Post deliver)
    : piece_bytes_(spec.piece_bytes()), deliver_(std::move(deliver)) {
  make_room(spec);
}

void BatchAssembler::make_room(const TunnelSpec& spec) {
  const std::size_t batches = spec.bytes_in_flight() / spec.batch_bytes();
  if (spec.batch_bytes() == piece_bytes_ || batches <= partials_.size()) return;
  partials_.resize(batches);
  auto room = std::make_unique_for_overwrite<std::uint8_t[]>(batches * spec.batch_bytes());
  for (std::size_t n = 0; n < batches; ++n) {
    std::uint8_t* const place = &room[n * spec.batch_bytes()];
    if (n < in_use_) std::copy_n(partials_[n].bytes, partials_[n].size, place);
    partials_[n].bytes = place;
  }
  room_ = std::move(room);
}

// When there is no room, the oldest gives way.
void BatchAssembler::add(const Piece& piece, LocalTime now) {
  if (piece.pieces == 1) return deliver_(piece.bytes);
  const std::uint64_t first = piece.number - piece.place;
  const auto unused = partials_.begin() + static_cast<std::ptrdiff_t>(in_use_);
  auto partial = std::ranges::find(partials_.begin(), unused, first, &Partial::first);
  if (partial == unused) {
    if (unused == partials_.end()) partial = std::ranges::min_element(partials_, {}, &Partial::first);
    in_use_ += partial == unused ? 1 : 0;
    *partial = {partial->bytes, first, now, piece.pieces};
  }
  const bool is_last = piece.place + 1 == piece.pieces;
  if (piece.pieces != partial->pieces || (!is_last && piece.bytes.size() < piece_bytes_)) return;
  copy_bytes(piece.bytes, partial->bytes + piece.place * piece_bytes_);
  partial->size = std::max(partial->size, piece.place * piece_bytes_ + piece.bytes.size());
  if (++partial->come < partial->pieces) return;
  deliver_({partial->bytes, partial->size});
  std::swap(*partial, partials_[--in_use_]);
}

void BatchAssembler::forget_before(LocalTime limit) {
  for (std::size_t n = in_use_; n-- > 0;) {
    if (partials_[n].began < limit) std::swap(partials_[n], partials_[--in_use_]);
  }
}

}  // namespace corvane::trunk
