#include "audit/panel.hpp"

#include "audit/ack.hpp"
#include "audit/limits.hpp"
#include "evidence/condenser.hpp"

namespace corvane::audit {
namespace {

/// Samples of a picture, or a packet whose time would not fit in 64 bits.
bool names_no_packet(const evidence::Fact& fact, const Hearing& hearing) {
  constexpr media::SampleTime kLast = media::sample_at(ShowTime{} + 24h * 365 * 97);
  if (const auto* played = std::get_if<evidence::Played>(&fact); played && hearing.knows(played->stream)) {
    return media::Cadence(hearing.format_of(played->stream)).is_video();
  }
  return std::visit(
      [&](const auto& it) {
        if constexpr (requires { it.stream + it.first + it.packets; }) {
          return hearing.knows(it.stream) &&
                 (it.first < 0 || it.first > media::Cadence(hearing.format_of(it.stream)).first_from(kLast));
        }
        return false;
      },
      fact);
}

}  // namespace

// A packet is handed over within the latency, and its run is written within kLongestRun of that.
Duration Panel::lead() const { return hearing_.longest_latency() + evidence::kLongestRun + 2s; }

void Panel::hear(NodeId node, const evidence::Record& record) {
  const std::optional<std::size_t> life = continuity_.hear(node, record);
  if (!life) return;
  if (names_no_packet(record.fact, hearing_)) {
    hearing_.report.evidence.add({record.at, hearing_.name(node), "names a packet that there cannot be"});
    return;
  }
  const Testimony testimony{node, *life, record.at, record.fact};
  if (const auto* clock = testimony.as<evidence::ClockReading>()) {
    hearing_.clocks[node].add({record.at, Duration{clock->reading.ns - record.at.ns}, *life});
  }
  hearing_.sample_clocks[node].hear(record.at, *life, record.fact);
  moments_.hear(testimony);
  slew_.hear(testimony);
  play_.hear(testimony);
  chronicler_.hear(testimony);
}

void Panel::judge(TrueTime until) {
  while (const std::optional<Moment> moment = moments_.next(std::min(until, hearing_.history.end()))) {
    time_.judge(*moment);
    align_.judge(*moment);
    election_.judge(*moment);
    status_.judge(*moment);
    rejoin_.judge(*moment);
    chronicler_.watch(*moment);
  }
  // A packet's fate turns on what its receiver said up to its deadline, which must therefore have been judged.
  const bool last = until >= hearing_.history.end();
  play_.judge(last ? until : until - hearing_.longest_latency() - kLongestFrame, until + lead());
  note_receivers_on_another_time(hearing_, between(std::exchange(judged_until_, until), until));
  const TrueTime stale = until - hearing_.longest_latency() - 3s;
  for (ClockTrack& clock : hearing_.clocks) clock.forget_before(stale);
  for (SampleTrack& clock : hearing_.sample_clocks) clock.count.forget_before(stale - kMeeting);
  hearing_.meetings.forget_before(stale - 2 * kMeeting);
  for (Spans& times : hearing_.without_time) forget_before(times, stale.ns);
  for (Spans& times : hearing_.may_mute) forget_before(times, stale.ns);
}

void Panel::finish() {
  continuity_.finish();
  play_.finish();

  std::optional<TrueTime> up = play_.all_playing();
  const bool must_lock = !has_coarse_stamps(hearing_.report.manifest);
  for (NodeId node = 0; must_lock && node < hearing_.node_count() && up; ++node) {
    if (!hearing_.is_device(node) || !hearing_.versions.at_start(node)) continue;
    if (!hearing_.history.node(node).ever_runs()) continue;
    const std::optional<TrueTime> locked = status_.first_lock(node);
    up = locked ? std::max(up, locked) : std::nullopt;
  }
  if (up) hearing_.report.cold_start = *up - TrueTime{};
}

}  // namespace corvane::audit
