#include "rig/fleet/tunnel.hpp"

#include "base/byte_cursor.hpp"

namespace corvane::fleet {
namespace {

constexpr std::size_t kPieceHeaderBytes = 19;
constexpr std::size_t kShortestParcel = 8'000;

/// A path that loses because it is full must not be buried in repeats. They are spread over all the time in which
/// they could help, because the wants that wait in a stalled path all come out of it together.
constexpr int kMostRepeats = 12;
constexpr Duration kFirstWaitForARepeat = 12ms;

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
std::size_t TunnelSpec::parcel_bytes() const { return (kShortestParcel / piece_bytes() + 1) * piece_bytes(); }

// ---- Sending

TunnelSender::TunnelSender(const TunnelSpec& spec, Dispatch post)
    : spec_(spec), post_(std::move(post)), store_(bytes_in_flight(spec)), kept_(pieces_in_flight(spec)) {}

void TunnelSender::send(Bytes parcel, TrueTime now) {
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
    const Way way = diverts_until_ > now ? Way::detour : Way::direct;
    post_(out.written(), way);
    if (way == Way::direct) spoke_ = now;
  }
}

void TunnelSender::hear_want(Bytes content, TrueTime now, Way way) {
  for (Bytes rest = content.subspan(1); rest.size() >= 8; rest = rest.subspan(8)) {
    const auto number = load_be<std::uint64_t>(rest.data());
    Kept& piece = kept_[number % kept_.size()];
    const bool whole = piece.number == number && piece.size > 0 && stored_ - piece.position <= store_.size();
    if (!whole || now - piece.sent > spec_.patience || now < piece.next_repeat) continue;
    piece.next_repeat = now + kFirstWaitForARepeat / 2;
    post_(Bytes(store_).subspan(piece.position % store_.size(), piece.size), way);
  }
  if (way == Way::detour && static_cast<Kind>(content[0]) == Kind::plea) diverts_until_ = now + kStall;
}

void TunnelSender::tend(TrueTime now) {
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
  if (spec.parcel_bytes() > spec.piece_bytes()) {
    partials_.resize(bytes_in_flight(spec) / spec.parcel_bytes(),
                     {.bytes = std::vector<std::uint8_t>(spec.parcel_bytes())});
  }
  waste_.earn(kWasteSavedFor);
  losses_.earn(kLossesSavedFor);
  delays_.add(1min, 0);
}

void TunnelReceiver::hear_piece(Bytes content, TrueTime arrived, Way way) {
  std::uint64_t number = 0;
  std::uint8_t place = 0;
  std::uint8_t pieces = 0;
  TrueTime sent;
  ByteReader in(content.subspan(1));
  in(number, place, pieces, sent);
  const bool fits = in.rest().size() <= spec_.piece_bytes() && pieces * spec_.piece_bytes() <= spec_.parcel_bytes();
  if (!in.ok() || !fits || !is_plausible(sent) || place >= pieces) return;
  note_pace(sent, arrived, way);
  if (!is_news(number, arrived, way)) return waste_.owe();
  totals_.detoured += way == Way::detour;
  ++totals_.datagrams;
  totals_.bytes += content.size();
  delays_.add(std::min<Duration>(arrived - sent, 1min));
  pieces == 1 ? deliver_(in.rest()) : assemble(number - place, place, pieces, in.rest());
}

void TunnelReceiver::hear_tally(Bytes content, TrueTime arrived, Way way) {
  std::uint64_t pieces = 0;
  TrueTime sent;
  ByteReader in(content.subspan(1));
  in(pieces, sent);
  if (!in.ok() || !is_plausible(sent)) return;
  note_pace(sent, arrived, way);
  hear_count(pieces, arrived, way);
}

void TunnelReceiver::note_pace(TrueTime sent, TrueTime arrived, Way way) {
  if (way == Way::detour) return;
  latest_direct_ = std::max(latest_direct_.value_or(sent), sent);
  quickest_ = std::clamp<Duration>(arrived - sent, 0ns, quickest_.value_or(1min));
}

// Whether it is silent or only behind, the newest thing that it has brought is old.
bool TunnelReceiver::is_stalled(TrueTime now) const {
  return spec_.bytes_per_second > 0 && latest_direct_ && now - *latest_direct_ > *quickest_ + borne(spec_);
}

bool TunnelReceiver::is_news(std::uint64_t number, TrueTime now, Way way) {
  hear_count(number, now, way);
  if (number == *next_) return ++*next_, true;
  const auto hole = std::ranges::lower_bound(holes_, number, {}, &Hole::number);
  return hole != holes_.end() && hole->number == number && !std::exchange(hole->filled, true);
}

void TunnelReceiver::hear_count(std::uint64_t pieces, TrueTime now, Way way) {
  next_ = next_.value_or(pieces);
  const Duration quiet = now - std::exchange(heard_, now);
  if (pieces <= *next_) return;
  const bool in_silence = quiet >= kSilence;
  const std::uint64_t missing = pieces - *next_;
  const std::uint64_t remembered = std::min<std::uint64_t>(missing, holes_.capacity() - holes_.size());
  const bool overtaken = way == Way::detour || (pleaded_ && now - *pleaded_ < 3 * kStall);
  if (in_silence || !overtaken) (in_silence ? totals_.unheard : totals_.lost) += missing;
  if (!in_silence && !overtaken && !losses_.spend(static_cast<double>(missing))) rests_until_ = now + kRest;
  if (!in_silence) totals_.unrepaired += missing - remembered;
  for (std::uint64_t number = pieces - remembered; number < pieces; ++number) {
    const double share = static_cast<double>(pieces - 1 - number) / static_cast<double>(missing);
    holes_.push_back({number, now - from_seconds(seconds(quiet) * share), in_silence, overtaken});
  }
  next_ = pieces;
}

// The oldest gives way, and one that is free counts as oldest of all.
void TunnelReceiver::assemble(std::uint64_t first, std::size_t place, std::size_t pieces, Bytes bytes) {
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

void TunnelReceiver::tend(TrueTime now) {
  give_up_before(now - spec_.patience);
  first_asks_.earn(now - tended_);
  later_asks_.earn(now - tended_);
  waste_.earn(now - tended_);
  losses_.earn(now - tended_);
  tended_ = now;
  ask(Way::direct, now);
  ask(Way::detour, now);
}

// One that was only overtaken is given time to come, and much more once copies have become a burden.
bool TunnelReceiver::is_due(const Hole& hole, TrueTime now) const {
  const bool choked = waste_.left <= 0;
  if (hole.asks == 0) return !hole.overtaken || now - hole.missed >= (choked ? spec_.patience / 3 : borne(spec_));
  // By the path at its best: a stall inflates any mean just when repeats are wanted.
  const Duration again =
      4 * quickest_.value_or(0ns) + std::min(hole.asks * kFirstWaitForARepeat, spec_.patience / kMostRepeats);
  return now - hole.asked >= (choked ? spec_.patience / 3 : again);
}

// The want may be what is lost, so every other one takes a detour. In a stall all do.
void TunnelReceiver::ask(Way way, TrueTime now) {
  const bool stalled = is_stalled(now) || rests_until_ > now;
  const bool pleads = stalled && way == Way::detour;
  ByteWriter out(want_);
  out(pleads ? Kind::plea : Kind::want);
  for (Hole& hole : holes_) {
    if (out.written().size() + 8 > want_.size()) break;
    const Way its_way = stalled || hole.asks % 2 == 1 ? Way::detour : Way::direct;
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

void TunnelReceiver::give_up_before(TrueTime limit) {
  std::erase_if(holes_, [&](const Hole& hole) {
    totals_.unrepaired += !hole.filled && hole.missed < limit && !hole.in_silence;
    return hole.filled || hole.missed < limit;
  });
}

void TunnelReceiver::restart() {
  give_up_before(TrueTime::never());
  next_.reset();
  latest_direct_.reset();
  rests_until_.reset();
  for (Partial& partial : partials_) partial.first.reset();
}

void TunnelReceiver::count_into(evidence::PathLog& log) const {
  log.datagrams = totals_.datagrams;
  log.bytes = totals_.bytes;
  log.lost = totals_.lost;
  log.unrepaired = totals_.unrepaired;
  log.unheard = totals_.unheard;
  log.detoured = totals_.detoured;
  log.delay_p50 = delays_.at(0.5);
  log.delay_p99 = delays_.at(0.99);
  log.delay_max = delays_.at(1);
}

}  // namespace corvane::fleet
