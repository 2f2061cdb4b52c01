#include "checker/judge_set.hpp"

#include "checker/ack.hpp"
#include "checker/limits.hpp"
#include "evidence/condenser.hpp"

namespace corvane::checker {
namespace {

/// Samples of a picture, or a packet whose time would not fit in 64 bits.
bool names_no_packet(const evidence::Fact& fact, const CheckContext& context) {
  constexpr media::SampleTime kLast = media::sample_at(ShowTime{} + 24h * 365 * 97);
  if (const auto* played = std::get_if<evidence::Played>(&fact); played && context.knows(played->stream)) {
    return media::Cadence(context.format_of(played->stream)).is_video();
  }
  return std::visit(
      [&](const auto& it) {
        if constexpr (requires { it.stream + it.first + it.packets; }) {
          return context.knows(it.stream) &&
                 (it.first < 0 || it.first > media::Cadence(context.format_of(it.stream)).first_from(kLast));
        }
        return false;
      },
      fact);
}

bool has_installed_nodes(const evidence::Manifest& run) { return run.world == "native" || run.world == "installed"; }

}  // namespace

// A packet is handed over within the latency, and its run is written within kLongestRun of that.
Duration JudgeSet::lead() const { return context_.longest_latency() + evidence::kLongestRun + 2s; }

void JudgeSet::hear(NodeId node, const evidence::Record& record) {
  const std::optional<std::size_t> life = continuity_.hear(node, record);
  if (!life) return;
  if (names_no_packet(record.fact, context_)) {
    context_.report.evidence.add({record.at, context_.name(node), "names a packet that there cannot be"});
    return;
  }
  const ReportedStatus testimony{node, *life, record.at, record.fact};
  // No receiver can compare such a stream with its source. The rig's nodes read no file for it.
  if (const auto* sent = testimony.as<evidence::Carries>(); sent && context_.is_device(node) &&
                                                            has_installed_nodes(context_.report.manifest) &&
                                                            context_.versions.is_always_a_file(sent->stream))
    context_.report[Promise::play].add({record.at, context_.name(node), "sent the test signal in place of a WAV file"});
  if (const auto* clock = testimony.as<evidence::ClockReading>()) {
    context_.clocks[node].add({record.at, Duration{clock->reading.ns - record.at.ns}, *life});
  }
  context_.sample_clocks[node].hear(record.at, *life, record.fact);
  moments_.hear(testimony);
  slew_.hear(testimony);
  play_.hear(testimony);
  chronicler_.hear(testimony);
}

void JudgeSet::judge(TrueTime until) {
  while (const std::optional<Moment> moment = moments_.next(std::min(until, context_.history.end()))) {
    time_.judge(*moment);
    align_.judge(*moment);
    election_.judge(*moment);
    status_.judge(*moment);
    rejoin_.judge(*moment);
    chronicler_.watch(*moment);
  }
  // A packet's fate turns on what its receiver said up to its deadline, which must therefore have been judged.
  const bool last = until >= context_.history.end();
  play_.judge(last ? until : until - context_.longest_latency() - kLongestFrame, until + lead());
  note_receivers_on_another_time(context_, between(std::exchange(judged_until_, until), until));
  const TrueTime stale = until - context_.longest_latency() - 3s;
  for (ClockTrack& clock : context_.clocks) clock.forget_before(stale);
  for (SampleTrack& clock : context_.sample_clocks) clock.count.forget_before(stale - kMeeting);
  context_.meetings.forget_before(stale - 2 * kMeeting);
  for (Spans& times : context_.may_mute) forget_before(times, stale.ns);
}

void JudgeSet::finish() {
  continuity_.finish();
  play_.finish();

  std::optional<TrueTime> up = play_.all_playing();
  if (up) context_.report.all_playing = *up - TrueTime{};
  const bool must_lock = !has_coarse_stamps(context_.report.manifest);
  for (NodeId node = 0; must_lock && node < context_.node_count() && up; ++node) {
    if (!context_.is_device(node) || !context_.versions.at_start(node)) continue;
    if (!context_.history.node(node).ever_runs()) continue;
    const std::optional<TrueTime> locked = status_.first_lock(node);
    up = locked ? std::max(up, locked) : std::nullopt;
  }
  if (up) context_.report.cold_start = *up - TrueTime{};
}

}  // namespace corvane::checker
