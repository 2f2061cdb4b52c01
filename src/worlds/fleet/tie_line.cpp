#include "worlds/fleet/tie_line.hpp"

#include "base/byte_cursor.hpp"

namespace corvane::fleet {
namespace {

constexpr std::size_t kPieceHeaderBytes = 19;
constexpr std::size_t kShortestParcel = 8'000;

/// A path that loses because it is full must not be buried in repeats. They are spread over all the time in which
/// they could help, because the wants that wait in a stalled path all come out of it together.
constexpr int kMostRepeats = 12;

constexpr std::size_t kMostHoles = 4096;
constexpr std::size_t kSpareStoreBytes = 256 << 10;

/// A line sends something each millisecond or so, however little it carries.
constexpr double kSmallPiecesPerSecond = 4000;

/// Twice the planned load, for routes that are added later and for catching up.
std::size_t bytes_in_flight(const TieLineSpec& spec) {
  return kSpareStoreBytes + static_cast<std::size_t>(2 * spec.bytes_per_second * seconds(spec.patience));
}

}  // namespace

std::size_t TieLineSpec::piece_bytes() const { return content_bytes - kPieceHeaderBytes; }
std::size_t TieLineSpec::parcel_bytes() const { return (kShortestParcel / piece_bytes() + 1) * piece_bytes(); }

// ---- Sending

TieSender::TieSender(const TieLineSpec& spec, Post post)
    : spec_(spec),
      post_(std::move(post)),
      store_(bytes_in_flight(spec)),
      kept_(store_.size() / spec.piece_bytes() +
            static_cast<std::size_t>(kSmallPiecesPerSecond * seconds(spec.patience))) {}

void TieSender::send(Bytes parcel, TrueTime now) {
  CORVANE_ASSERT(parcel.size() <= spec_.parcel_bytes());
  const auto pieces = static_cast<std::uint8_t>((parcel.size() + spec_.piece_bytes() - 1) / spec_.piece_bytes());
  for (std::uint8_t place = 0; place < pieces; ++place) {
    const Bytes bytes = parcel.first(std::min(parcel.size(), spec_.piece_bytes()));
    parcel = parcel.subspan(bytes.size());
    const std::size_t size = kPieceHeaderBytes + bytes.size();
    if (const std::size_t left = store_.size() - stored_ % store_.size(); left < size) stored_ += left;

    ByteWriter out(MutableBytes(store_).subspan(stored_ % store_.size()));
    out(Kind::piece, next_, place, pieces, now);
    copy_bytes(bytes, out.take(bytes.size()).data());
    kept_[next_ % kept_.size()] = {next_, stored_, size, now, now};
    ++next_;
    stored_ += size;
    post_(out.written());
  }
}

void TieSender::hear_want(Bytes content, TrueTime now) {
  for (Bytes rest = content.subspan(1); rest.size() >= 8; rest = rest.subspan(8)) {
    const auto number = load_be<std::uint64_t>(rest.data());
    Kept& piece = kept_[number % kept_.size()];
    const bool whole = piece.number == number && piece.size > 0 && stored_ - piece.position <= store_.size();
    if (!whole || now - piece.sent > spec_.patience || now < piece.next_repeat) continue;
    piece.next_repeat = now + spec_.patience / (2 * kMostRepeats);
    post_(Bytes(store_).subspan(piece.position % store_.size(), piece.size));
  }
}

// ---- Receiving

TieReceiver::TieReceiver(const TieLineSpec& spec, Post deliver, Post ask)
    : spec_(spec), deliver_(std::move(deliver)), ask_(std::move(ask)), want_(spec.content_bytes) {
  holes_.reserve(kMostHoles);
  if (spec.parcel_bytes() > spec.piece_bytes()) {
    partials_.resize(bytes_in_flight(spec) / spec.parcel_bytes(),
                     {.bytes = std::vector<std::uint8_t>(spec.parcel_bytes())});
  }
  delays_.add(1min, 0);
}

void TieReceiver::hear_piece(Bytes content, TrueTime arrived) {
  std::uint64_t number = 0;
  std::uint8_t place = 0;
  std::uint8_t pieces = 0;
  TrueTime sent;
  ByteReader in(content.subspan(1));
  in(number, place, pieces, sent);
  const bool fits = in.rest().size() <= spec_.piece_bytes() && pieces * spec_.piece_bytes() <= spec_.parcel_bytes();
  if (!in.ok() || !fits || place >= pieces || !is_news(number, arrived)) return;
  ++totals_.datagrams;
  totals_.bytes += content.size();
  delays_.add(std::min<Duration>(arrived - sent, 1min));
  pieces == 1 ? deliver_(in.rest()) : assemble(number - place, place, pieces, in.rest());
}

bool TieReceiver::is_news(std::uint64_t number, TrueTime now) {
  hear_count(number, now);
  if (number == *next_) return ++*next_, true;
  const auto hole = std::ranges::lower_bound(holes_, number, {}, &Hole::number);
  if (hole == holes_.end() || hole->number != number) return false;
  holes_.erase(hole);
  return true;
}

void TieReceiver::hear_count(std::uint64_t pieces, TrueTime now) {
  next_ = next_.value_or(pieces);
  const bool in_silence = now - std::exchange(heard_, now) >= kSilence;
  if (pieces <= *next_) return;
  const std::uint64_t missing = pieces - *next_;
  const std::uint64_t remembered = std::min<std::uint64_t>(missing, kMostHoles - holes_.size());
  (in_silence ? totals_.unheard : totals_.lost) += missing;
  if (!in_silence) totals_.unrepaired += missing - remembered;
  for (std::uint64_t number = pieces - remembered; number < pieces; ++number)
    holes_.push_back({number, now, in_silence});
  next_ = pieces;
}

// The oldest gives way, and one that is free counts as oldest of all.
void TieReceiver::assemble(std::uint64_t first, std::size_t place, std::size_t pieces, Bytes bytes) {
  auto partial = std::ranges::find(partials_, first, &Partial::first);
  if (partial == partials_.end()) {
    partial = std::ranges::find(partials_, std::optional<std::uint64_t>{}, &Partial::first);
    if (partial == partials_.end()) partial = std::ranges::min_element(partials_, {}, &Partial::first);
    *partial = {first, 0, 0, std::move(partial->bytes)};
  }
  copy_bytes(bytes, &partial->bytes[place * spec_.piece_bytes()]);
  partial->size = std::max(partial->size, place * spec_.piece_bytes() + bytes.size());
  if (++partial->pieces < pieces) return;
  partial->first.reset();
  deliver_(Bytes(partial->bytes).first(partial->size));
}

void TieReceiver::tend(TrueTime now, Duration round_trip) {
  give_up_before(now - spec_.patience);
  const Duration again = std::max(round_trip * 3 / 2, spec_.patience / kMostRepeats);
  ByteWriter out(want_);
  out(Kind::want);
  for (Hole& hole : holes_) {
    if (out.written().size() + 8 > want_.size()) break;
    if (hole.asked && now - *hole.asked < again) continue;
    hole.asked = now;
    out(hole.number);
  }
  if (out.written().size() > 1) ask_(out.written());
}

void TieReceiver::give_up_before(TrueTime limit) {
  const auto kept = std::ranges::find_if(holes_, [&](const Hole& hole) { return hole.noticed >= limit; });
  totals_.unrepaired += static_cast<std::uint64_t>(std::ranges::count(holes_.begin(), kept, false, &Hole::in_silence));
  holes_.erase(holes_.begin(), kept);
}

void TieReceiver::restart() {
  give_up_before(TrueTime::never());
  next_.reset();
  for (Partial& partial : partials_) partial.first.reset();
}

void TieReceiver::count_into(evidence::PathLog& log) const {
  log.datagrams = totals_.datagrams;
  log.bytes = totals_.bytes;
  log.lost = totals_.lost;
  log.unrepaired = totals_.unrepaired;
  log.unheard = totals_.unheard;
  log.delay_p50 = delays_.at(0.5);
  log.delay_p99 = delays_.at(0.99);
  log.delay_max = delays_.at(1);
}

}  // namespace corvane::fleet
