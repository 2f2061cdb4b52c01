#include "rig/fleet/peer.hpp"

namespace corvane::fleet {
namespace {

using trunk::is_plausible;

/// A machine whose round trip has grown by this much has troubles of its own, and is spared those of others.
constexpr Duration kSluggish = 15ms;

}  // namespace

Peer::Peer(show::MachineId id, const TunnelSpec& out, const TunnelSpec& in, RigTime& time, Services services)
    : time_(time),
      services_(std::move(services)),
      parcel_bytes_(out.batch_bytes()),
      sender_(out,
              [this](Bytes content, Way way) { post(content, way == Way::detour ? asked_through_ : std::nullopt); }),
      receiver_(in, services_.deliver,
                [this](Bytes content, Way way) {
                  post(content, way == Way::detour ? services_.go_between() : std::nullopt);
                }),
      log_{.from = id} {
  if (out.bytes_per_second > 0) packer_.emplace(parcel_bytes_, [this](Bytes parcel) { send_parcel(parcel); });
  delays_.add(1min, 0);
}

void Peer::hear(const Letter& letter, MachineTime arrived, std::uint64_t run) {
  if (letter.sender != life_) {
    if (past_lives_.contains(letter.sender)) return;
    past_lives_.insert(std::exchange(life_, letter.sender));
    receiver_.restart();
    note_.reset();
    next_counter_ = 0;
    in_this_run_ = false;
  }
  if (letter.counter >= next_counter_) note_presence(arrived);
  next_counter_ = std::max(next_counter_, letter.counter + 1);
  const auto kind = static_cast<Kind>(letter.content[0]);
  if (kind == Kind::note) hear_note(letter.content, arrived, run);
  if (!in_this_run_) return;
  const Way way = letter.to.care_of ? Way::detour : Way::direct;
  if (kind == Kind::piece) {
    if (const auto delay = receiver_.hear_piece(letter.content, tunnel_time(arrived), way))
      delays_.add(std::min<Duration>(*delay, 1min));
  }
  if (kind == kTally) receiver_.hear_tally(letter.content, tunnel_time(arrived), way);
  if (kind != Kind::want && kind != kPlea) return;
  if (way == Way::detour) asked_through_ = letter.to.care_of;
  sender_.hear_want(letter.content, tunnel_time(now_), way);
}

void Peer::post(Bytes content, std::optional<show::MachineId> care_of) {
  services_.post({id(), life_, care_of}, content);
}

bool Peer::is_prompt(MachineTime now) const {
  return in_this_run_ && !sluggish_ && now - note_came_ < kBetweenNotes * 3 / 2 &&
         !receiver_.is_stalled(tunnel_time(now));
}

void Peer::hear_note(Bytes content, MachineTime arrived, std::uint64_t run) {
  Note note;
  ByteReader in(content.subspan(1));
  lay_out(in, note);
  if (!in.ok() || !is_plausible(note.rig_time) || !is_plausible(note.sent) || !is_plausible(note.echo)) return;
  if (note_ && note.sent <= note_->sent) return;  // replayed, or overtaken
  note_ = note;
  note_came_ = arrived;
  in_this_run_ = run != 0 && note.run == run;
  if (in_this_run_) receiver_.hear_count(note.pieces, tunnel_time(arrived));
  if (note.echo == MachineTime{} || note.echo > arrived) return;

  const Duration round_trip = arrived - note.echo;
  quickest_ = std::min(quickest_, round_trip);
  sluggish_ = round_trip > quickest_ + kSluggish;
  if (round_trip >= kSilence) return;  // A path that was never any quicker must not pass for a sound one.
  if (in_this_run_ || (run == 0 && note.run != 0))
    time_.hear(id(), {arrived, note.rig_time + round_trip / 2, round_trip});
}

// Any letter ends a silence, and not only a note: the checker dates a heal by it, and frames flow from the first.
void Peer::note_presence(MachineTime arrived) {
  if (heard_ && arrived - *heard_ >= kSilence && time_.has_begun()) {
    log_.silences.push_back({time_.at(*heard_), time_.at(arrived)});
  }
  heard_ = arrived;
}

void Peer::send_note(Note note, std::optional<Life> life) {
  if (note_ && !life) note.echo = note_->sent + (note.sent - note_came_);
  note.pieces = sender_.pieces_sent();
  std::array<std::uint8_t, sizeof(Note) + 1> content{};
  ByteWriter out(content);
  out(Kind::note);
  lay_out(out, note);
  services_.post({id(), life.value_or(life_)}, out.written());
}

void Peer::send_frame(LinkId link, Bytes frame, TrueTime arrival) {
  if (in_this_run_) packer_->add(link, frame, arrival);
}

void Peer::send_parcel(Bytes parcel) {
  if (in_this_run_) sender_.send(parcel, tunnel_time(now_));
}

void Peer::flush(MachineTime now) {
  now_ = now;
  if (packer_) packer_->flush();
  if (in_this_run_) sender_.tend(tunnel_time(now));
  receiver_.tend(tunnel_time(now));
}

void Peer::compare_time(MachineTime now) {
  const std::optional<RigTime::Difference> difference = time_.difference(id(), now);
  if (!difference) return;
  log_.disagreement = std::max(log_.disagreement, abs(difference->ahead));
  log_.doubt = std::max(log_.doubt, difference->doubt);
}

evidence::PathLog Peer::log(MachineTime now) const {
  evidence::PathLog log = log_;
  const trunk::TunnelCounts& counts = receiver_.counts();
  log.datagrams = counts.datagrams;
  log.bytes = counts.bytes;
  log.lost = counts.lost;
  log.unrepaired = counts.unrepaired;
  log.unheard = counts.unheard;
  log.detoured = receiver_.detoured();
  log.delay_p50 = delays_.at(0.5);
  log.delay_p99 = delays_.at(0.99);
  log.delay_max = delays_.at(1);
  if (!heard_ || now - *heard_ >= kSilence) log.silences.push_back({heard_ ? time_.at(*heard_) : TrueTime{}});
  return log;
}

}  // namespace corvane::fleet
