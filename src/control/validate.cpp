#include "control/validate.hpp"

#include <algorithm>

#include "media/packetiser.hpp"
#include "timing/settings.hpp"

namespace corvane::control {
namespace {

constexpr Duration kLongest = 24h * 365 * 60;
/// In April 2067. Soon after, a count of samples overflows.
constexpr ShowTime kLastShowTime{3'070'000'000'000'000'000};

bool is_playable(const media::AudioFormat& audio) {
  return audio.channels >= 1 && audio.channels <= media::kMaxChannels && audio.samples_per_packet >= 6 &&
         48 % audio.samples_per_packet == 0;
}

bool is_playable(const media::VideoFormat& video) {
  return video.width >= 2 && video.width % 2 == 0 && video.width <= 7680 && video.height >= 1 && video.height <= 4320 &&
         video.rate_denominator >= 1 && video.rate_numerator >= video.rate_denominator &&
         video.rate_numerator <= std::uint64_t{240} * video.rate_denominator;
}

}  // namespace

// These switches have no default, so that the compiler asks for each word that is added.
// clang-format off
bool makes_sense(Leg leg) { return leg == Leg::red || leg == Leg::blue; }

bool makes_sense(Verb verb) {
  using enum Verb;
  switch (verb) {
    case add: case remove: case swap: case delay: case backup: case remove_backup: case revert: return true;
  }
  return false;
}

bool makes_sense(Outcome outcome) {
  using enum Outcome;
  switch (outcome) {
    case pending: case acknowledged: case unprotected: case superseded: case refused: case unavailable: return true;
  }
  return false;
}

bool makes_sense(media::GapCause cause) {
  using enum media::GapCause;
  switch (cause) { case lost: case late: case overrun: case muted: case wrong_stream: case realigned: case waiting: case no_table: return true; }
  return false;
}

bool makes_sense(timing::LockState state) {
  using enum timing::LockState;
  switch (state) { case unlocked: case holdover: case locked: return true; }
  return false;
}

bool makes_sense(timing::Reason reason) {
  using enum timing::Reason;
  switch (reason) {
    case in_step: case no_show_time: case no_source: case no_majority: case bound_too_wide: case slewing:
    case no_grandmaster: case legs_disagree: case provisional_time: return true;
  }
  return false;
}
// clang-format on

// An error bound may be the greatest of all, which means that there is none.
bool makes_sense(Duration span) { return span > -kLongest && (span < kLongest || span == Duration::max()); }

bool makes_sense(ShowTime time) { return time > ShowTime{} - kLongest && time < kLastShowTime; }

bool makes_sense(media::SampleTime time) {
  return time.n > -media::samples_in(kLongest) && time < media::sample_at(kLastShowTime);
}

bool makes_sense(const media::Gap& gap) { return gap.first >= 0 && gap.first < kLastShowTime.ns; }

bool makes_sense(const media::Stream& stream) {
  if (!std::visit([](const auto& format) { return is_playable(format); }, stream.format)) return false;
  if (!stream.dialect) return true;
  const int bits = stream.dialect->bits;
  return std::holds_alternative<media::AudioFormat>(stream.format) ? bits == 16 || bits == 24 : bits == 8 || bits == 10;
}

bool makes_sense(const media::ForeignFeed& feed) {
  const Duration buffer = feed.buffer.value_or(media::kShortestFeedBuffer);
  return buffer >= media::kShortestFeedBuffer && buffer <= media::kLongestFeedBuffer && media::feed_source(feed.sdp);
}

bool makes_sense(media::FeedState state) { return state <= media::FeedState::port_in_use; }

bool makes_sense(const media::Thumbnail& picture) {
  return picture.pixels.empty() || picture.pixels.size() == 3u * picture.width * picture.height;
}

bool makes_sense(const Feed& feed) {
  return feed.outputs.end() <= kAllOutputs.end() && feed.delay_samples >= 0 &&
         feed.delay_samples <= media::kMaxDelaySamples;
}

bool makes_sense(const Keyring& ring) { return !ring.generations.empty(); }

bool makes_sense(Refusal refusal) { return refusal <= Refusal::locked; }

bool makes_sense(Setting setting) { return setting <= Setting::restore_ends; }

bool makes_sense(const NodeSettings& settings) {
  const timing::Settings& timing = settings.timing;
  const auto is_own = [](const Input& input) {
    return !input.source.stream.dialect && (!input.feed || media::can_carry(input.source.stream, *input.feed));
  };
  const std::int8_t log_announce = timing.profile.log_announce();
  if (log_announce < timing::kLogInterval || log_announce > timing::kLongestLogAnnounceInterval) return false;
  const auto [shortest, longest] = std::minmax(
      {settings.latency, settings.latency_change.before, settings.own_latency.value.value_or(0s),
       settings.own_latency.change.before, settings.own_latencies.shortest, settings.own_latencies.longest});
  return timing.ports.size() == kLegs.size() && timing.voters <= timing::kMostVoters &&
         (!timing.voter || *timing.voter < timing::room_for_seats(timing.voters)) && shortest >= 0s &&
         longest <= 1min && std::ranges::all_of(settings.inputs, is_own);
}

bool makes_sense(const SwitchSettings& settings) {
  const std::int8_t log_announce = settings.timing.profile.log_announce();
  const auto is_usable = [](const Forwarding& it) {
    return it.latency.shortest > 0s && it.latency.shortest <= it.latency.longest && it.latency.longest <= 1min &&
           std::ranges::count(it.lines, 0U, &SwitchLine::bits_per_second) == 0;
  };
  return log_announce >= timing::kLogInterval && log_announce <= timing::kLongestLogAnnounceInterval &&
         (!settings.forwarding || is_usable(*settings.forwarding)) &&
         settings.neighbours.size() == settings.timing.ports.size();
}

}  // namespace corvane::control
