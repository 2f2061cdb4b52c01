#include "nodes/sound_watch.hpp"

#include <algorithm>

namespace corvane::nodes {
namespace {

using control::Observation;
using Kind = Observation::Kind;

/// Packets that are later than this were not held up on their way: their sender is on another time.
constexpr Duration kLongestJourney = 10s;

/// A route begins within this of the stamp that was asked for.
constexpr Duration kPatching = 20ms;

/// Routes that come later than this after show time were not there to be missed.
constexpr Duration kLongestStart = 5s;

/// Each patch may name new foreign streams.
constexpr std::size_t kMostSources = 4096;

}  // namespace

std::size_t SoundWatch::blocks() const {
  return (outputs_.size() + Observation::kMaskBits - 1) / Observation::kMaskBits;
}

template <class Has>
std::uint64_t SoundWatch::mask_of(std::size_t block, const Has& has) const {
  std::uint64_t mask = 0;
  const std::size_t first = block * Observation::kMaskBits;
  for (std::size_t output = first; output < std::min(outputs_.size(), first + Observation::kMaskBits); ++output) {
    if (outputs_[output].is_routed && has(output)) mask |= std::uint64_t{1} << (output - first);
  }
  return mask;
}

void SoundWatch::set_senders(std::span<const Sending> senders) {
  auto before = std::exchange(sent_, {});
  for (const Sending& each : senders) {
    const std::uint32_t ssrc = each.sender.packetiser().ssrc();
    const auto known = before.find(ssrc);
    sent_[ssrc] = known == before.end() ? Sent{each.sender.shortfalls()} : known->second;
  }
  for (const auto& [ssrc, sent] : before) {
    if (!sent_.contains(ssrc)) log_.set(Kind::sending, ssrc, 0, clock_.now());
  }
  for (const auto& [ssrc, sent] : sent_) log_.set(Kind::sending, ssrc, has_time_ ? 1 : 0, clock_.now());
}

/// True if that is news.
bool SoundWatch::learn(const media::Stream& stream, LocalTime at) {
  const auto group_on = [&](Leg leg) { return stream.flows[leg].exists() ? stream.flows[leg].group.address.bits : 0; };
  const bool is_foreign = media::is_foreign(stream.id);
  const control::ObservedStream observed{is_foreign ? stream.id : stream.uid,
                                         is_foreign ? 0 : stream.sender,
                                         is_foreign ? stream.id : media::ssrc_of(stream) ^ stream.ssrc_salt,
                                         {group_on(Leg::red), group_on(Leg::blue)}};
  const auto known = sources_.find(stream.id);
  if (known != sources_.end() && known->second[0].stream == observed) return false;
  const Source source{observed, media::Cadence(stream.format), at + kPatching};
  sources_.insert_or_assign(stream.id, std::array{source, known == sources_.end() ? source : known->second[0]});
  return true;
}

void SoundWatch::note_patch(std::span<const media::Route> routes, media::SampleTime from) {
  if (sources_.size() > kMostSources) sources_.clear();
  const LocalTime at =
      std::max(clock_.now(), samples_.count() ? samples_.count()->local_time(media::time_of(from)) : LocalTime{});
  reformed_.clear();
  before_patch_ = outputs_;
  for (Output& output : outputs_) output.is_routed = output.begins_route = false;
  for (const media::Route& route : routes) {
    if (learn(route.stream, at)) reformed_.push_back(route.stream.id);
    if (route.backup && learn(route.backup->stream, at)) reformed_.push_back(route.backup->stream.id);
    const bool has_new_form = std::ranges::count(reformed_, route.selected().id) > 0;
    outputs_.resize(std::max<std::size_t>(outputs_.size(), route.output + route.channels));
    for (std::uint16_t channel = 0; channel < route.channels; ++channel) {
      Output& output = outputs_[route.output + channel];
      const auto channels = static_cast<std::uint16_t>(route.channels - channel);
      const bool was_routed =
          route.output + channel < std::ssize(before_patch_) && before_patch_[route.output + channel].is_routed;
      const bool goes_on = was_routed && output.stream == route.selected().id && !has_new_form;
      output = {true,     output.is_muted, route.selected().id,          route.delay_samples,
                channels, channel == 0,    goes_on ? output.patched : at};
    }
  }
  before_patch_.resize(outputs_.size());
  has_new_mutes_ = true;
  if (!samples_.count()) return;
  for (std::size_t block = 0; block < blocks(); ++block) {
    std::int64_t most = 0;
    const std::uint64_t delayed = mask_of(block, [&](std::size_t output) {
      const Output& before = before_patch_[output];
      const bool stays = before.is_routed && before.stream == outputs_[output].stream;
      const std::int64_t change = stays ? std::abs(outputs_[output].delay_samples - before.delay_samples) : 0;
      most = std::max(most, change);
      return change > 0;
    });
    if (delayed == 0) continue;
    log_.mark({Kind::delayed, static_cast<std::uint32_t>(block), delayed}, at, media::time_of({most}) - ShowTime{});
  }
}

void SoundWatch::note_mute(media::OutputId output, bool is_muted) {
  outputs_.resize(std::max<std::size_t>(outputs_.size(), output + 1));
  has_new_mutes_ |= std::exchange(outputs_[output].is_muted, is_muted) != is_muted;
}

Observation SoundWatch::of_route(Kind kind, media::OutputId output, const Source& source) const {
  const Output routed = output < outputs_.size() ? outputs_[output] : Output{};
  const std::int64_t lag = source.cadence.playout_offset(receiver_.latency()) + routed.delay_samples;
  return {kind, output, routed.channels, source.stream, media::time_of({lag}) - ShowTime{}};
}

/// `from` and `until` are when the packets should have been sent.
Kind SoundWatch::kind_of(const media::Gap& gap, LocalTime from, LocalTime until) const {
  switch (gap.cause) {
    case media::GapCause::lost:
    case media::GapCause::waiting:
      break;
    case media::GapCause::late:
      return Kind::late;
    case media::GapCause::overrun:
      return Kind::overrun;
    case media::GapCause::muted:
      return Kind::unlocked_mute;
    case media::GapCause::wrong_stream:
      return Kind::wrong_stream;
    case media::GapCause::realigned:
      return Kind::realigned;
    case media::GapCause::no_table:
      return Kind::no_table;
  }
  // Unless packets that could be played have come since, as after any loss.
  const std::optional<media::Receiver::Unplayable> came = receiver_.last_unplayable(gap.stream);
  if (!came || came->at < std::max(from, until - ObservationLog::kLongRun)) return Kind::lost;
  return came->margin > 0ns || came->margin < -kLongestJourney ? Kind::early : Kind::late;
}

void SoundWatch::note_gap(const media::Gap& gap) {
  const auto forms = sources_.find(gap.stream);
  if (forms == sources_.end() || !samples_.count()) return;
  const Timeline& count = *samples_.count();
  const auto& [present, former] = forms->second;
  // A packet's number means a time only in its own form.
  const auto seconds_from = [&](const Source& it, LocalTime time) {
    const media::PacketNumber then = it.cadence.first_from(media::sample_at(count.show_time(time)));
    return static_cast<double>(gap.first - then) / it.cadence.packets_per_second();
  };
  const bool fits_former =
      std::abs(seconds_from(former, clock_.now())) <= std::abs(seconds_from(present, clock_.now()));
  const bool fits_present =
      std::abs(seconds_from(present, clock_.now())) <= std::abs(seconds_from(former, clock_.now()));
  const Source& source = fits_former && (!fits_present || seconds_from(present, present.since) < 0) ? former : present;
  const LocalTime from = count.local_time(source.cadence.send_time(gap.first));
  const LocalTime until = count.local_time(source.cadence.send_time(gap.first + gap.packets));
  Observation what = of_route(kind_of(gap, from, until), gap.output, source);
  what.is_from_start =
      gap.output < outputs_.size() && from < std::max(outputs_[gap.output].patched, timed_at_) + kPatching;
  log_.note(what, {from, until}, clock_.now());
}

void SoundWatch::note_wait(const media::Route& route, media::Gap gap) {
  learn(route.selected(), clock_.now());
  outputs_.resize(std::max<std::size_t>(outputs_.size(), route.output + route.channels));
  if (!outputs_[route.output].is_routed) outputs_[route.output].channels = route.channels;
  // However late its table has come, the route was silent through the restart too.
  if (!has_resumed_ && clock_.now() - timed_at_ >= kLongestStart)
    log_.mark(of_route(Kind::resumed, route.output, sources_.at(gap.stream)[0]), timed_at_);
  gap.cause = media::GapCause::no_table;
  note_gap(gap);
}

void SoundWatch::note_resumed() {
  for (std::size_t output = 0; output < outputs_.size(); ++output) {
    if (!outputs_[output].begins_route) continue;
    has_resumed_ = true;
    const Source& source = sources_.at(outputs_[output].stream)[0];
    log_.mark(of_route(Kind::resumed, static_cast<media::OutputId>(output), source), clock_.now());
  }
}

void SoundWatch::take_shortfalls(std::uint32_t ssrc, Sent& sent) {
  const media::Shortfalls& all = *sent.shortfalls;
  const std::array<std::pair<const media::Shortfall*, Kind>, 4> kinds{{{&all.unsent, Kind::unsent},
                                                                       {&all.unsent_by_standby, Kind::unsent},
                                                                       {&all.late, Kind::sent_late},
                                                                       {&all.late_by_standby, Kind::sent_late}}};
  const Timeline& count = *samples_.count();
  for (std::size_t each = 0; each < kinds.size(); ++each) {
    const std::optional<media::Shortfall::Tally> tally = kinds[each].first->read();
    if (!tally || tally->total == sent.taken[each].total) continue;
    const media::Shortfall::Tally before = std::exchange(sent.taken[each], *tally);
    const auto note = [&](ShowTime from, ShowTime until, Duration missed, std::uint32_t repeats) {
      log_.note({.kind = kinds[each].second, .subject = ssrc, .lag = latency_},
                {count.local_time(from), count.local_time(until), std::max(until - from - missed, 0ns), repeats},
                clock_.now());
    };
    const ShowTime last_from = std::max(tally->from, before.until);
    // Only the last run has its times. The others came since the last look.
    if (const Duration earlier = tally->total - before.total - (tally->until - last_from); earlier > 0ns) {
      const std::uint32_t runs = tally->runs - before.runs - 1;
      const ShowTime from = runs == 0 ? before.until : std::max(before.until, looked_at_ - latency_);
      note(std::min(from, last_from - earlier), runs == 0 ? from + earlier : last_from - 1ms, earlier, runs);
    }
    note(last_from, tally->until, tally->until - last_from, 0);
  }
}

void SoundWatch::look() {
  const LocalTime now = clock_.now();
  log_.set(Kind::no_time, 0, samples_.count() ? 0 : 1, now);
  if (!samples_.count()) {
    has_time_ = has_new_mutes_ = false;
    return;
  }
  const bool had_time = std::exchange(has_time_, true);
  if (!had_time) {
    for (const auto& [ssrc, sent] : sent_) log_.set(Kind::sending, ssrc, 1, now);
    timed_at_ = now;
    renumbering_ = samples_.renumbering();
    has_new_mutes_ = true;
  }
  const Duration latency_change = abs(std::exchange(latency_, receiver_.latency()) - receiver_.latency());
  for (std::size_t block = 0; had_time && latency_change > 0ns && block < blocks(); ++block) {
    if (const std::uint64_t all = mask_of(block, [](std::size_t) { return true; }))
      log_.mark({Kind::delayed, static_cast<std::uint32_t>(block), all}, now, latency_change);
  }
  if (!has_resumed_ && now - timed_at_ < kLongestStart) note_resumed();
  for (std::size_t block = 0; has_new_mutes_ && block < blocks(); ++block) {
    log_.set(Kind::muted, static_cast<std::uint32_t>(block),
             mask_of(block, [this](std::size_t output) { return outputs_[output].is_muted; }), now);
  }
  has_new_mutes_ = false;
  if (std::exchange(renumbering_, samples_.renumbering()) != samples_.renumbering()) log_.mark({Kind::renumbered}, now);
  for (auto& [ssrc, sent] : sent_) take_shortfalls(ssrc, sent);
  looked_at_ = samples_.count()->show_time(now);
}

}  // namespace corvane::nodes
