#include "trunk/tunnel.hpp"

#include <array>
#include <utility>

#include "base/byte_cursor.hpp"

namespace corvane::trunk {
namespace {

constexpr std::size_t kPieceHeaderBytes = 19;
constexpr std::size_t kPlaceAt = 9;
constexpr std::uint8_t kRepeated = 0x80;
constexpr std::size_t kShortestBatch = 8'000;

/// A path that loses because it is full must not be buried in repeats. They are spread over all the time in which
/// they could help, because the wants that wait in a stalled path all come out of it together.
constexpr int kMostRepeats = 12;
constexpr Duration kFirstWaitForARepeat = 12ms;

/// A first ask waits for pieces that are only out of order, for at most this share of the patience.
constexpr int kReorderingShare = 5;
constexpr Duration kReorderingRemembered = 5s;

/// A tunnel over TCP stops for 200 ms or more when it loses a segment, and only between those two machines.
constexpr Duration kBetweenTallies = 10ms;
constexpr Duration kStall = 20ms;
constexpr Duration kBetweenPleas = 4ms;

/// That a show with latency to spare sits out. Clocks and joins cannot wait much longer, whatever the latency.
constexpr Duration kLongestStall = 60ms;

/// Against the line's own pace. A whole backlog at once would overflow the path that brings it. And a piece that is
/// asked for again may only be slow, so later asks are what could flood a machine with copies.
constexpr double kPaceOfFirstAsks = 3;
constexpr double kPaceOfLaterAsks = 0.6;

/// To ask for what a full path still holds brings a second copy, which fills the machine more. So much of that is
/// borne.
constexpr double kPaceOfWaste = 0.03;
constexpr Duration kWasteSavedFor = 5s;

/// A narrow path with a short queue is never behind, and loses instead. Beyond this share it is left to rest.
constexpr double kPaceOfLosses = 0.1;
constexpr Duration kLossesSavedFor = 200ms;
constexpr Duration kRest = 500ms;

constexpr std::size_t kSpareStoreBytes = 256 << 10;

/// A line sends something each millisecond or so, however little it carries.
constexpr double kSmallPiecesPerSecond = 4000;

constexpr double kTurnsPerSecond = 1000;

double pieces_per_second(const TunnelSpec& spec) {
  return spec.bytes_per_second / static_cast<double>(spec.piece_bytes()) + kTurnsPerSecond;
}

Duration borne(const TunnelSpec& spec) { return std::clamp(spec.patience / 10, kStall, kLongestStall); }

/// Twice the planned load, for routes that are added later and for catching up.
std::size_t bytes_in_flight(const TunnelSpec& spec) {
  return kSpareStoreBytes + static_cast<std::size_t>(2 * spec.bytes_per_second * seconds(spec.patience));
}

std::size_t pieces_in_flight(const TunnelSpec& spec) {
  return bytes_in_flight(spec) / spec.piece_bytes() +
         static_cast<std::size_t>(kSmallPiecesPerSecond * seconds(spec.patience));
}

}  // namespace

std::size_t TunnelSpec::piece_bytes() const { return content_bytes - kPieceHeaderBytes; }
std::size_t TunnelSpec::batch_bytes() const { return (kShortestBatch / piece_bytes() + 1) * piece_bytes(); }

// ---- Sending

TunnelSender::TunnelSender(const TunnelSpec& spec, Dispatch post)
    : spec_(spec),
      post_(std::move(post)),
      store_bytes_(bytes_in_flight(spec) / 2 * 2),
      store_(std::make_unique_for_overwrite<std::uint8_t[]>(store_bytes_)),
      kept_(pieces_in_flight(spec)) {}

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
    const Way way = diverts_until_ > now ? Way::detour : Way::direct;
    post_(out.written(), way);
    if (way == Way::direct) spoke_ = now;
  }
}

void TunnelSender::hear_want(Bytes content, LocalTime now, Way way) {
  for (Bytes rest = content.subspan(1); rest.size() >= 8; rest = rest.subspan(8)) {
    const auto number = load_be<std::uint64_t>(rest.data());
    Kept& piece = kept_[number % kept_.size()];
    const bool whole = piece.number == number && piece.size > 0 && stored_ - piece.position <= store_bytes_;
    if (!whole || now - piece.sent > spec_.patience || now < piece.next_repeat) continue;
    piece.next_repeat = now + kFirstWaitForARepeat / 2;
    const MutableBytes kept(&store_[piece.position % store_bytes_], piece.size);
    kept[kPlaceAt] |= kRepeated;
    post_(kept, way);
  }
  if (way == Way::detour && static_cast<Kind>(content[0]) == Kind::plea) diverts_until_ = now + kStall;
}

void TunnelSender::tend(LocalTime now) {
  if (spec_.bytes_per_second == 0 || abs(now - spoke_) < kBetweenTallies) return;
  spoke_ = now;
  std::array<std::uint8_t, 17> content{};
  ByteWriter out(content);
  out(Kind::tally, next_, now);
  post_(out.written(), Way::direct);
}

// ---- Receiving

TunnelReceiver::TunnelReceiver(const TunnelSpec& spec, Post deliver, Dispatch ask)
    : spec_(spec),
      deliver_(std::move(deliver)),
      ask_(std::move(ask)),
      first_asks_{kPaceOfFirstAsks * pieces_per_second(spec), 8ms},
      later_asks_{kPaceOfLaterAsks * pieces_per_second(spec), 200ms},
      waste_{kPaceOfWaste * pieces_per_second(spec), kWasteSavedFor},
      losses_{kPaceOfLosses * pieces_per_second(spec), kLossesSavedFor},
      want_(spec.content_bytes) {
  holes_.reserve(pieces_in_flight(spec));
  if (spec.batch_bytes() > spec.piece_bytes()) {
    partials_.resize(bytes_in_flight(spec) / spec.batch_bytes());
    partials_room_ = std::make_unique_for_overwrite<std::uint8_t[]>(partials_.size() * spec.batch_bytes());
    for (std::size_t n = 0; n < partials_.size(); ++n) partials_[n].bytes = &partials_room_[n * spec.batch_bytes()];
  }
  waste_.earn(kWasteSavedFor);
  losses_.earn(kLossesSavedFor);
}

std::optional<Duration> TunnelReceiver::hear_piece(Bytes content, LocalTime arrived, Way way) {
  std::uint64_t number = 0;
  std::uint8_t place = 0;
  std::uint8_t pieces = 0;
  LocalTime sent;
  ByteReader in(content.subspan(1));
  in(number, place, pieces, sent);
  const bool is_repeat = (place & kRepeated) != 0;
  place &= ~kRepeated;
  const bool fits = in.rest().size() <= spec_.piece_bytes() && pieces * spec_.piece_bytes() <= spec_.batch_bytes();
  if (!in.ok() || !fits || !is_plausible(sent) || place >= pieces) return std::nullopt;
  note_pace(sent, arrived, way);
  if (!is_repeat && !spec_.has_detours && number < next_.value_or(0)) note_reordering(number, arrived);
  if (!is_news(number, arrived, way)) {
    waste_.owe();
    return std::nullopt;
  }
  totals_.detoured += way == Way::detour;
  ++totals_.datagrams;
  totals_.bytes += content.size();
  pieces == 1 ? deliver_(in.rest()) : assemble(number - place, place, pieces, in.rest(), arrived);
  return arrived - sent;
}

// If its hole is gone, a repeat has come first, and all that is known is that the wait was too short.
void TunnelReceiver::note_reordering(std::uint64_t number, LocalTime now) {
  const auto hole = std::ranges::lower_bound(holes_, number, {}, &Hole::number);
  const bool is_open = hole != holes_.end() && hole->number == number;
  const Duration enough = is_open ? (now - hole->seen) * 5 / 4 : reordering_ + 1ms;
  reordering_ = std::min(std::max(reordering_, enough), spec_.patience / kReorderingShare);
}

void TunnelReceiver::hear_tally(Bytes content, LocalTime arrived, Way way) {
  std::uint64_t pieces = 0;
  LocalTime sent;
  ByteReader in(content.subspan(1));
  in(pieces, sent);
  if (!in.ok() || !is_plausible(sent)) return;
  note_pace(sent, arrived, way);
  hear_count(pieces, arrived, way);
}

void TunnelReceiver::note_pace(LocalTime sent, LocalTime arrived, Way way) {
  if (way == Way::detour || !spec_.has_detours) return;
  latest_direct_ = std::max(latest_direct_.value_or(sent), sent);
  quickest_ = std::clamp<Duration>(arrived - sent, 0ns, quickest_.value_or(1min));
}

// Whether it is silent or only behind, the newest thing that it has brought is old.
bool TunnelReceiver::is_stalled(LocalTime now) const {
  return spec_.bytes_per_second > 0 && latest_direct_ && now - *latest_direct_ > *quickest_ + borne(spec_);
}

bool TunnelReceiver::is_news(std::uint64_t number, LocalTime now, Way way) {
  hear_count(number, now, way);
  if (number == *next_) return ++*next_, true;
  const auto hole = std::ranges::lower_bound(holes_, number, {}, &Hole::number);
  return hole != holes_.end() && hole->number == number && !std::exchange(hole->filled, true);
}

void TunnelReceiver::hear_count(std::uint64_t pieces, LocalTime now, Way way) {
  next_ = next_.value_or(pieces);
  const Duration quiet = now - std::exchange(heard_, now);
  if (pieces <= *next_) return;
  const bool in_silence = quiet >= kSilence;
  const std::uint64_t missing = pieces - *next_;
  const std::uint64_t remembered = std::min<std::uint64_t>(missing, holes_.capacity() - holes_.size());
  const bool overtaken = way == Way::detour || (pleaded_ && now - *pleaded_ < 3 * kStall);
  if (in_silence || !overtaken) (in_silence ? totals_.unheard : totals_.lost) += missing;
  if (spec_.has_detours && !in_silence && !overtaken && !losses_.spend(static_cast<double>(missing)))
    rests_until_ = now + kRest;
  if (!in_silence) totals_.unrepaired += missing - remembered;
  for (std::uint64_t number = pieces - remembered; number < pieces; ++number) {
    const double share = static_cast<double>(pieces - 1 - number) / static_cast<double>(missing);
    holes_.push_back({number, now - from_seconds(seconds(quiet) * share), now, in_silence, overtaken});
  }
  next_ = pieces;
}

// When there is no room, the oldest gives way.
void TunnelReceiver::assemble(std::uint64_t first, std::size_t place, std::size_t pieces, Bytes bytes, LocalTime now) {
  const auto unused = partials_.begin() + static_cast<std::ptrdiff_t>(partials_in_use_);
  auto partial = std::ranges::find(partials_.begin(), unused, first, &Partial::first);
  if (partial == unused) {
    if (unused == partials_.end()) partial = std::ranges::min_element(partials_, {}, &Partial::first);
    partials_in_use_ += partial == unused ? 1 : 0;
    *partial = {partial->bytes, first, now, pieces};
  }
  if (pieces != partial->pieces || (place + 1 < pieces && bytes.size() < spec_.piece_bytes())) return;
  copy_bytes(bytes, partial->bytes + place * spec_.piece_bytes());
  partial->size = std::max(partial->size, place * spec_.piece_bytes() + bytes.size());
  if (++partial->come < pieces) return;
  deliver_({partial->bytes, partial->size});
  std::swap(*partial, partials_[--partials_in_use_]);
}

void TunnelReceiver::tend(LocalTime now) {
  give_up_before(now - spec_.patience);
  first_asks_.earn(now - tended_);
  later_asks_.earn(now - tended_);
  waste_.earn(now - tended_);
  losses_.earn(now - tended_);
  reordering_ -= from_seconds(seconds(reordering_) *
                              std::clamp(seconds(now - tended_) / seconds(kReorderingRemembered), 0.0, 1.0));
  tended_ = now;
  ask(Way::direct, now);
  if (spec_.has_detours) ask(Way::detour, now);
}

// One that was only overtaken is given time to come, and much more once copies have become a burden.
bool TunnelReceiver::is_due(const Hole& hole, LocalTime now) const {
  const bool choked = waste_.left <= 0;
  const Duration if_overtaken = choked ? spec_.patience / 3 : borne(spec_);
  if (hole.asks == 0) return hole.overtaken ? now - hole.missed >= if_overtaken : now - hole.seen >= reordering_;
  // By the path at its best: a stall inflates any mean just when repeats are wanted. On a long path there is no time
  // to wait for each answer, so only the first is waited for. Few pieces are lost twice, so that wastes little.
  const Duration round_trip = 2 * quickest_.value_or(0ns);
  const Duration answered = round_trip + std::min<Duration>(round_trip, kFirstWaitForARepeat);
  const Duration spacing = spec_.patience / kMostRepeats;
  const Duration again = hole.asks > 1 && answered > 2 * spacing
                             ? std::min(kFirstWaitForARepeat, spacing)
                             : answered + std::min(hole.asks * kFirstWaitForARepeat, spacing);
  return now - hole.asked >= (choked ? spec_.patience / 3 : again);
}

// The want may be what is lost, so every other one takes a detour. In a stall all do.
void TunnelReceiver::ask(Way way, LocalTime now) {
  const bool stalled = is_stalled(now) || rests_until_ > now;
  const bool pleads = stalled && way == Way::detour;
  ByteWriter out(want_);
  out(pleads ? Kind::plea : Kind::want);
  for (Hole& hole : holes_) {
    if (out.written().size() + 8 > want_.size()) break;
    const Way its_way = spec_.has_detours && (stalled || hole.asks % 2 == 1) ? Way::detour : Way::direct;
    if (its_way != way || !is_due(hole, now) || !(hole.asks == 0 ? first_asks_ : later_asks_).spend()) continue;
    hole.asked = now;
    ++hole.asks;
    out(hole.number);
  }
  const bool plea_due = pleads && (!pleaded_ || now - *pleaded_ >= (now - heard_ < kSilence ? kBetweenPleas : kStall));
  if (out.written().size() == 1 && !plea_due) return;
  if (pleads) pleaded_ = now;
  ask_(out.written(), way);
}

void TunnelReceiver::give_up_before(LocalTime limit) {
  std::erase_if(holes_, [&](const Hole& hole) {
    totals_.unrepaired += !hole.filled && hole.missed < limit && !hole.in_silence;
    return hole.filled || hole.missed < limit;
  });
  for (std::size_t n = partials_in_use_; n-- > 0;) {
    if (partials_[n].began < limit - spec_.patience) std::swap(partials_[n], partials_[--partials_in_use_]);
  }
}

void TunnelReceiver::restart() {
  give_up_before(LocalTime::never());
  next_.reset();
  latest_direct_.reset();
  rests_until_.reset();
}

}  // namespace corvane::trunk
