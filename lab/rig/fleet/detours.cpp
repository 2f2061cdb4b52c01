#include "rig/fleet/detours.hpp"

#include <array>
#include <utility>

#include "base/byte_cursor.hpp"

namespace corvane::fleet {
namespace {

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

constexpr double kTurnsPerSecond = 1000;

double pieces_per_second(const TunnelSpec& spec) {
  return spec.bytes_per_second / static_cast<double>(spec.piece_bytes()) + kTurnsPerSecond;
}

Duration borne(const TunnelSpec& spec) { return std::clamp(spec.patience / 10, kStall, kLongestStall); }

}  // namespace

// ---- Sending

DetourSender::DetourSender(const TunnelSpec& spec, Dispatch post)
    : spec_(spec), post_(std::move(post)), sender_(spec, [this](Bytes piece) { post_(piece, way_); }) {}

void DetourSender::send(Bytes batch, LocalTime now) {
  way_ = diverts_until_ > now ? Way::detour : Way::direct;
  if (way_ == Way::direct && !batch.empty()) spoke_ = now;
  sender_.send(batch, now);
}

void DetourSender::hear_want(Bytes content, LocalTime now, Way way) {
  way_ = way;
  sender_.hear_want(content, now, 0ns);
  if (way == Way::detour && static_cast<Kind>(content[0]) == kPlea) diverts_until_ = now + kStall;
}

void DetourSender::tend(LocalTime now) {
  if (spec_.bytes_per_second == 0 || abs(now - spoke_) < kBetweenTallies) return;
  spoke_ = now;
  std::array<std::uint8_t, 17> content{};
  ByteWriter out(content);
  out(kTally, pieces_sent(), now);
  post_(out.written(), Way::direct);
}

// ---- Receiving

DetourReceiver::DetourReceiver(const TunnelSpec& spec, trunk::Post deliver, Dispatch ask)
    : spec_(spec),
      batches_(spec, std::move(deliver)),
      ask_(std::move(ask)),
      first_asks_{kPaceOfFirstAsks * pieces_per_second(spec), 8ms},
      later_asks_{kPaceOfLaterAsks * pieces_per_second(spec), 200ms},
      waste_{kPaceOfWaste * pieces_per_second(spec), kWasteSavedFor},
      losses_{kPaceOfLosses * pieces_per_second(spec), kLossesSavedFor},
      want_(spec.content_bytes) {
  holes_.reserve(spec.pieces_in_flight());
  waste_.earn(kWasteSavedFor);
  losses_.earn(kLossesSavedFor);
}

std::optional<Duration> DetourReceiver::hear_piece(Bytes content, LocalTime arrived, Way way) {
  const std::optional<trunk::Piece> piece = trunk::Piece::read(content, spec_);
  if (!piece) return std::nullopt;
  note_pace(piece->sent, arrived, way);
  if (!is_news(piece->number, arrived, way)) {
    waste_.owe();
    return std::nullopt;
  }
  detoured_ += way == Way::detour;
  ++totals_.datagrams;
  totals_.bytes += content.size();
  batches_.add(*piece, arrived);
  return arrived - piece->sent;
}

void DetourReceiver::hear_tally(Bytes content, LocalTime arrived, Way way) {
  std::uint64_t pieces = 0;
  LocalTime sent;
  ByteReader in(content.subspan(1));
  in(pieces, sent);
  if (!in.ok() || !trunk::is_plausible(sent)) return;
  note_pace(sent, arrived, way);
  hear_count(pieces, arrived, way);
}

void DetourReceiver::note_pace(LocalTime sent, LocalTime arrived, Way way) {
  if (way == Way::detour) return;
  latest_direct_ = std::max(latest_direct_.value_or(sent), sent);
  quickest_ = std::clamp<Duration>(arrived - sent, 0ns, quickest_.value_or(1min));
}

// Whether it is silent or only behind, the newest thing that it has brought is old.
bool DetourReceiver::is_stalled(LocalTime now) const {
  return spec_.bytes_per_second > 0 && latest_direct_ && now - *latest_direct_ > *quickest_ + borne(spec_);
}

bool DetourReceiver::is_news(std::uint64_t number, LocalTime now, Way way) {
  hear_count(number, now, way);
  if (number == *next_) return ++*next_, true;
  const auto hole = std::ranges::lower_bound(holes_, number, {}, &Hole::number);
  return hole != holes_.end() && hole->number == number && !std::exchange(hole->filled, true);
}

void DetourReceiver::hear_count(std::uint64_t pieces, LocalTime now, Way way) {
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

void DetourReceiver::tend(LocalTime now) {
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
bool DetourReceiver::is_due(const Hole& hole, LocalTime now) const {
  const bool choked = waste_.left <= 0;
  const Duration if_overtaken = choked ? spec_.patience / 3 : borne(spec_);
  if (hole.asks == 0) return !hole.overtaken || now - hole.missed >= if_overtaken;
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
void DetourReceiver::ask(Way way, LocalTime now) {
  const bool stalled = is_stalled(now) || rests_until_ > now;
  const bool pleads = stalled && way == Way::detour;
  ByteWriter out(want_);
  out(pleads ? kPlea : Kind::want);
  for (Hole& hole : holes_) {
    if (out.written().size() + 8 > want_.size()) break;
    const Way its_way = (stalled || hole.asks % 2 == 1) ? Way::detour : Way::direct;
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

void DetourReceiver::give_up_before(LocalTime limit) {
  std::erase_if(holes_, [&](const Hole& hole) {
    totals_.unrepaired += !hole.filled && hole.missed < limit && !hole.in_silence;
    return hole.filled || hole.missed < limit;
  });
  batches_.forget_before(limit - spec_.patience);
}

void DetourReceiver::restart() {
  give_up_before(LocalTime::never());
  next_.reset();
  latest_direct_.reset();
  rests_until_.reset();
}

}  // namespace corvane::fleet
