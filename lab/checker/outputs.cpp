#include "checker/outputs.hpp"

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/words.hpp"
#include "media/packetiser.hpp"

namespace corvane::checker {
namespace {

Duration length_of(std::int64_t samples) { return media::time_of({samples}) - ShowTime{}; }

/// How long `packets` last, which may be fewer than none.
Duration length_of(const media::Cadence& cadence, std::int64_t packets) {
  const Duration length = length_of(cadence.stamp(std::min(std::abs(packets), cadence.packets_in(24h * 365 * 97))).n);
  return packets < 0 ? -length : length;
}

}  // namespace

void OutputJudge::hear(const ReportedStatus& testimony, const evidence::Played& played, std::int64_t slip) {
  const media::Cadence cadence(context_.format_of(played.stream));
  const Duration shift = length_of(cadence, played.displacement.packets);
  const media::SampleTime captured = played.stamp - media::samples_in(shift);
  heard_.push_back({{testimony.node, played.output},
                    testimony.at,
                    {media::time_of(played.stamp).ns, media::time_of(played.stamp + played.samples).ns},
                    {.stream = played.stream,
                     .life = testimony.life,
                     .captured = {captured.n, captured.n + played.samples},
                     .shift = shift,
                     .lag = played.displacement.lag,
                     .slip = length_of(slip),
                     .setting = (played.fire - played.stamp - slip) * media::kMaxChannels + played.first_channel,
                     .marked = played.unlocked}});
}

void OutputJudge::hear(const ReportedStatus& testimony, const evidence::Shown& shown) {
  const media::Cadence cadence(context_.format_of(shown.stream));
  if (shown.outcome == evidence::Outcome::late || !cadence.is_video()) return;
  const Duration shift = length_of(cadence, shown.displacement.packets) + shown.displacement.lag;
  heard_.push_back(
      {{testimony.node, shown.output},
       testimony.at,
       {media::time_of(shown.stamp).ns, media::time_of(cadence.stamp(shown.first + shown.packets - 1)).ns + 1},
       {.stream = shown.stream, .life = testimony.life, .shift = shift, .marked = shown.unlocked},
       true});
}

void OutputJudge::enter(Heard heard) {
  const ClockTrack& clock = context_.sample_clocks[heard.output.first].count;
  const std::optional<Duration> near = clock.offset_near(heard.at, heard.sound.life);
  if (!near) return;
  const auto when = [&](std::int64_t count) {
    const TrueTime about = TrueTime{count} - *near;
    return TrueTime{count} - *clock.offset_near(about, heard.sound.life) + context_.show.latency + heard.sound.lag;
  };
  heard.sound.time = between(when(heard.counted.lower()), when(heard.counted.upper()));
  if (heard.is_video) return judge_place(heard.output, heard.sound, kMostMisalignment * 2);
  sounding_[{heard.output.first, heard.sound.stream}] +=
      between(start_of(heard.sound.time), end_of(heard.sound.time) + kLongestPause);
  log_[heard.output].emplace(std::max(start_of(heard.sound.time), judged_until_), heard.sound);
}

void OutputJudge::judge(TrueTime until) {
  for (const Heard& heard : std::exchange(heard_, {})) enter(heard);
  for (auto& [key, sounds] : log_) {
    for (auto next = sounds.lower_bound(judged_until_); next != sounds.end() && next->first < until; ++next) {
      Sound& sound = next->second;
      std::optional<Sound>& last = outputs_[key].last;
      const bool follows = last && last->life == sound.life && last->stream == sound.stream &&
                           last->setting == sound.setting && start_of(sound.time) - end_of(last->time) < kLongestPause;
      const Spans& sounding = sounding_[{key.first, sound.stream}];
      const auto unbroken = sounding.find(sound.time.lower());
      sound.unbroken_since = start_of(unbroken == sounding.end() ? sound.time : *unbroken);
      judge_place(key, sound);
      if (follows) judge_sequel(key, *last, sound);
      last = sound;
    }
  }
  judged_until_ = std::max(judged_until_, until);
}

void OutputJudge::forget_before(TrueTime limit) {
  for (auto& [key, sounds] : log_) {
    while (!sounds.empty() && end_of(sounds.begin()->second.time) < limit) sounds.erase(sounds.begin());
  }
}

/// The converter compared the content with the source, but took the receiver's word for the sender's count.
void OutputJudge::judge_place(const OutputKey& key, const Sound& sound, Duration tolerance) {
  if (media::is_foreign(sound.stream)) return;
  const NodeId sender = context_.sender_at(sound.stream, start_of(sound.time));
  const TrueTime captured = start_of(sound.time) - context_.show.latency;
  // A picture is sent until its deadline, by when its sender may have renumbered.
  const TrueTime deadline =
      captured + length_of(media::Cadence(context_.format_of(sound.stream)).playout_offset(context_.show.latency));
  const TrueTime margins[] = {captured - kLongestPause, captured, start_of(sound.time), deadline,
                              start_of(sound.time) + kLongestPause};
  bool right = false;
  for (const TrueTime sent : margins) {
    for (const TrueTime received : margins) {
      const Duration shift = context_.renumbering_of(sound.stream, sender, sent) -
                             context_.sample_clocks[key.first].renumbering_at(received);
      right |= abs(sound.shift - shift) <= tolerance;
    }
  }
  const bool excused = sound.marked && may_keep_its_place(key.first, sound);
  if (!right && excused) excuse(context_.report, "displaced-output", end_of(sound.time) - start_of(sound.time));
  if (!outputs_[key].misplaced((!right && !excused) || sound.lag != 0ns)) return;
  const Duration late = sound.shift + sound.lag - context_.right_shift(sound.stream, key.first, captured);
  complain(Promise::play, key, sound, fmt::format("played {} {}", in_words(abs(late)), late > 0ns ? "late" : "early"));
}

bool OutputJudge::may_keep_its_place(NodeId receiver, const Sound& sound) const {
  const NodeId sender = context_.sender_at(sound.stream, start_of(sound.time));
  const TrueTime at = start_of(sound.time);
  const Span lately = between(at - kSettling, at + kLongestPause);
  return !context_.meetings.agreed(sender, receiver, at - kMeeting) ||
         intersects(context_.sample_clocks[sender].renumbered(), lately) ||
         intersects(context_.sample_clocks[receiver].renumbered(), lately);
}

void OutputJudge::judge_sequel(const OutputKey& key, const Sound& last, const Sound& next) {
  const Duration step = next.shift + next.lag - last.shift - last.lag;
  if (step == 0ns) return;
  if (next.shift != last.shift && senders_life(last) == senders_life(next) &&
      next.captured.lower() < last.captured.upper() &&
      next.captured.upper() > last.captured.lower() - media::kSampleRate) {
    complain(Promise::play, key, next, "played samples twice, or out of order, under two stamps");
  }
  const Duration pause = start_of(next.time) - end_of(last.time);
  if (pause >= kShortestPause) return;

  // A slewing output moves a little with each packet, and with its sample clock besides.
  const Duration packet = length_of(media::Cadence(context_.format_of(next.stream)).stamp(1).n);
  const ClockTrack& clock = context_.sample_clocks[key.first].count;
  const TrueTime at = start_of(next.time);
  const Duration by_clock = *clock.offset_near(at, next.life) - *clock.offset_near(at - kStepWindow, next.life);
  const Duration by_output =
      abs(step) < kMostStep ? step * kStepWindow.count() / (packet + std::max(pause, 0ns)).count() : step;
  const Duration moved = abs(by_output - by_clock);
  note_worst(context_.report.clocks.largest_step, moved);
  if (outputs_[key].moving(moved > kMostStep))
    complain(Promise::slew, key, next, fmt::format("moved {} within a millisecond while it sounded", in_words(moved)));
}

/// A sender that restarts begins a new count.
std::optional<std::size_t> OutputJudge::senders_life(const Sound& sound) const {
  if (media::is_foreign(sound.stream)) return std::nullopt;
  return context_.history.node(context_.sender_at(sound.stream, start_of(sound.time)))
      .life_at(start_of(sound.time) - context_.show.latency);
}

void OutputJudge::complain(Promise promise, const OutputKey& key, const Sound& sound, std::string what) {
  const std::string who =
      fmt::format("{} output {} ({})", context_.name(key.first), key.second + 1, context_.show.name_of(sound.stream));
  context_.report[promise].add({start_of(sound.time), who, std::move(what)});
}

}  // namespace corvane::checker
