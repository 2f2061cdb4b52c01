#include "trunk/trunk.hpp"

#include <utility>

#include "base/byte_cursor.hpp"
#include "wire/classify.hpp"

namespace corvane::trunk {
namespace {

constexpr auto kTrial = static_cast<Kind>(16);

constexpr std::size_t kProbeBytes = 25;
constexpr std::int64_t kNoFloor = std::numeric_limits<std::int64_t>::min();

constexpr Duration kBetweenProbes = 4ms;
constexpr Duration kBetweenUnansweredProbes = 50ms;

/// A switch forgets who has joined what when the carrier drops, so a stall must not drop it.
constexpr Duration kLeastSilenceOfACut = 1s;

/// So that the switch sees a new session as a new cable, and the first stamps rest on several probes.
constexpr Duration kBeforeCarrier = 8 * kBetweenProbes;

bool is_frame_size(std::size_t size) { return size >= wire::kEthernetHeaderSize && size <= wire::kMaxFrameSize; }

bool is_within(std::optional<LocalTime> time, Duration span, LocalTime now) { return time && now - *time < span; }

}  // namespace

// The tunnel makes room for twice the load that it is told of.
Trunk::Trunk(const Settings& settings, Transport& transport, Deliver deliver)
    : channel_(settings.number, settings.keys, settings.listener, settings.mtu, transport, settings.suite),
      deliver_(std::move(deliver)),
      spec_{.patience = settings.latency, .bytes_per_second = static_cast<double>(settings.bits_per_second) / 8 / 2},
      trial_(settings.mtu - kDatagramOverhead) {
  trial_.front() = static_cast<std::uint8_t>(kTrial);
  make_tunnel(settings.mtu - kDatagramOverhead);
}

void Trunk::set_latency(Duration latency) {
  if (std::exchange(spec_.patience, latency) == latency) return;
  sender_->set_patience(latency);
  receiver_->set_patience(latency);
}

Duration Trunk::silence_of_a_cut() const { return std::max(kLeastSilenceOfACut, spec_.patience); }

void Trunk::make_tunnel(std::size_t content_bytes) {
  spec_.content_bytes = content_bytes;
  sender_.emplace(spec_, [this](Bytes piece) { channel_.queue(piece); });
  receiver_.emplace(
      spec_, [this](Bytes batch) { unpack(batch); }, [this](Bytes want) { channel_.send_now(want); });
  batch_.resize(spec_.batch_bytes());
  pieces_flushed_ = 0;
}

void Trunk::begin_session(LocalTime now) {
  sessions_ = channel_.counts().sessions;
  if (channel_.content_bytes() != spec_.content_bytes) make_tunnel(channel_.content_bytes());
  receiver_->restart();
  batched_ = 0;
  session_began_ = probe_due_ = now;
  floor_ = {};
  width_ = {};
  heard_at_ = answered_at_ = std::nullopt;
  latest_floor_ = round_trip_ = std::nullopt;
  has_carrier_ = false;
}

// ---- Receiving

bool Trunk::receive(Bytes datagram, wire::Endpoint from, LocalTime arrived) {
  channel_.hold_for(silence_of_a_cut());
  const std::optional<Bytes> content = channel_.receive(datagram, from, arrived);
  if (channel_.counts().sessions != sessions_) begin_session(arrived);
  if (!content) return false;
  arrived_ = arrived;
  const auto kind = static_cast<Kind>(content->front());
  if (kind == Kind::piece) receiver_->hear_piece(*content, arrived);
  if (kind == Kind::want) sender_->hear_want(*content, std::max(arrived, flushed_at_), round_trip_.value_or(0ns) / 2);
  if (kind == Kind::note) hear_probe(*content, arrived);
  if (kind == kTrial) hear_trial(*content, arrived);
  return channel_.peer() == from;
}

void Trunk::hear_trial(Bytes content, LocalTime arrived) {
  if (content.size() > channel_.content_bytes()) return;
  if (!channel_.calls()) return channel_.send_now(Bytes(trial_).first(content.size()));
  width_.hear_echo(content.size() + kDatagramOverhead, channel_.mtu(), arrived);
}

void Trunk::hear_probe(Bytes content, LocalTime arrived) {
  LocalTime sent;
  std::uint64_t pieces = 0;
  LocalTime way_back;
  ByteReader in(content.subspan(1));
  in(sent, pieces, way_back);
  if (!in.ok() || !is_plausible(sent)) return;
  heard_at_ = arrived;
  floor_.add(sent, arrived - sent);
  latest_floor_ = floor_.at(sent);
  if (is_plausible(way_back)) {
    answered_at_ = arrived;
    round_trip_ = std::clamp<Duration>(*latest_floor_ + Duration{way_back.ns}, 0ns, silence_of_a_cut());
  }
  receiver_->hear_probe({sent, pieces, *latest_floor_, round_trip_.value_or(0ns)}, arrived);
  if (is_frame_size(in.rest().size())) deliver_(in.rest(), sent + *latest_floor_);
}

void Trunk::unpack(Bytes batch) {
  for (ByteReader in(batch); !in.rest().empty();) {
    std::uint16_t size = 0;
    in(size);
    const Bytes frame = in.take(size);
    if (!in.ok() || !is_frame_size(size)) return;
    deliver_(frame, arrived_);
  }
}

// ---- Sending

bool Trunk::send(Bytes frame, LocalTime now) {
  if (!has_carrier_ || !is_frame_size(frame.size())) return false;
  // PTP that is too long for one datagram goes with the rest. Its stamp is then late, which a clock can tell.
  if (wire::classify(frame) == wire::Traffic::timing && kProbeBytes + frame.size() <= spec_.content_bytes) {
    send_probe(frame, now);
    return true;
  }
  if (batched_ + 2 + frame.size() > batch_.size()) send_batch(now);
  store_be(&batch_[batched_], static_cast<std::uint16_t>(frame.size()));
  copy_bytes(frame, &batch_[batched_ + 2]);
  batched_ += 2 + frame.size();
  return true;
}

void Trunk::send_batch(LocalTime now) { sender_->send(Bytes(batch_).first(std::exchange(batched_, 0)), now); }

void Trunk::send_probe(Bytes frame, LocalTime now) {
  std::array<std::uint8_t, kProbeBytes + wire::kMaxFrameSize> content;
  ByteWriter out(content);
  out(Kind::note, now, pieces_flushed_,
      is_within(heard_at_, silence_of_a_cut(), now) ? latest_floor_->count() : kNoFloor);
  copy_bytes(frame, out.take(frame.size()).data());
  channel_.send_now(out.written());
}

// Probes and PTP are short, so a path that drops fragments would otherwise give a carrier and time, and no sound.
void Trunk::try_width(LocalTime now) {
  if (const std::optional<std::size_t> narrower = width_.narrower()) {
    has_narrowed_ = true;
    return channel_.narrow_to(*narrower);
  }
  width_.tend(channel_.mtu(), round_trip_.value_or(0ns), now,
              [this](std::size_t size) { channel_.send_now(Bytes(trial_).first(size - kDatagramOverhead)); });
}

LocalTime Trunk::flush(LocalTime now) {
  flushed_at_ = now;
  if (now >= probe_due_) {
    const bool is_heard = is_within(heard_at_.value_or(session_began_), silence_of_a_cut(), now);
    if (channel_.has_session()) send_probe({}, now);
    probe_due_ = now + (channel_.has_session() && is_heard ? kBetweenProbes : kBetweenUnansweredProbes);
  }
  if (has_carrier_ && channel_.calls()) try_width(now);
  channel_.tend(now);
  if (channel_.has_session()) {
    receiver_->tend(now);
    if (batched_ > 0) send_batch(now);
    pieces_flushed_ = sender_->pieces_sent();
  }
  has_carrier_ = is_within(answered_at_, silence_of_a_cut(), now) && now - session_began_ >= kBeforeCarrier;
  return probe_due_;
}

Trunk::Status Trunk::status() const {
  return {channel_.counts(), receiver_->counts(), channel_.peer(), round_trip_, channel_.mtu(), has_narrowed_};
}

}  // namespace corvane::trunk
