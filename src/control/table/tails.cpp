#include "control/table/tails.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

/// A route ends with a whole packet, and a foreign stream's may be this long.
constexpr Duration kLongestPacket = 20ms;

std::uint64_t origin_of(const media::Stream& stream) { return std::uint64_t{stream.sender} << 32 | stream.ssrc_salt; }

}  // namespace

bool Tails::loses_any(const Sources& old, const Sources& next) {
  const bool is_reverted = old[1].is_selected_backup && !next[1].is_selected_backup && next[1].stream == old[1].stream;
  return is_reverted || std::ranges::any_of(old, [&](const Channel& had) {
           const auto is_same = [&](const Channel& it) { return it.stream == had.stream && it.number == had.number; };
           return had.stream != 0 && (had.is_moved || std::ranges::none_of(next, is_same));
         });
}

void Tails::note_table(const Table& table) {
  for (Output& output : outputs_) {
    for (Channel& channel : output.sources) {
      const Source* source = channel.stream != 0 ? table.source(channel.stream) : nullptr;
      channel.is_moved = source != nullptr && origin_of(source->stream) != channel.origin;
    }
  }
}

void Tails::note_failovers(const Outputs& playing) {
  for (std::size_t index = 0; index < std::min(playing.size(), outputs_.size()); ++index) {
    Channel& backup = outputs_[index].sources[1];
    backup.is_selected_backup |= playing[index].on_backup() && playing[index].backup() == backup.stream;
  }
}

void Tails::note_latency(Duration latency, LocalTime now) {
  if (latency == latency_) return;
  for (std::size_t index = 0; index < outputs_.size(); ++index) outputs_[index].loaded_until = silent_from(index, now);
  latency_ = latency;
}

void Tails::note_patch(std::span<const media::Route> routes) {
  std::vector<Output> next(outputs_.size());
  for (const media::Route& route : routes) {
    next.resize(std::max(next.size(), std::size_t{route.output} + route.channels));
    for (std::uint32_t each = 0; each < route.channels; ++each) {
      Output& output = next[route.output + each];
      output.sources[0] = {stream_key(route.stream), route.first_channel + each, origin_of(route.stream)};
      if (const auto& backup = route.backup)
        output.sources[1] = {stream_key(backup->stream), backup->first_channel + each, origin_of(backup->stream),
                             backup->is_selected};
      output.delay = Duration{1s} * route.delay_samples / media::kSampleRate;
    }
  }
  outputs_.resize(next.size());
  for (std::size_t index = 0; index < next.size(); ++index) {
    Output& output = outputs_[index];
    const bool loses = loses_any(std::exchange(output.sources, next[index].sources), next[index].sources);
    output.is_losing_a_source |= loses;
    if (loses || output.delay != next[index].delay)
      output.cut_delay = std::max(output.cut_delay, std::exchange(output.delay, next[index].delay));
  }
}

void Tails::note_hold(LocalTime now) {
  for (Output& output : outputs_) {
    output.loaded_until = end_of(output, std::exchange(output.cut_delay, std::nullopt), now);
    if (std::exchange(output.is_losing_a_source, false)) output.played_out = output.loaded_until;
  }
}

bool Tails::is_losing_a_source(std::size_t output, const OutputState& wanted) const {
  const Sources next{
      {{wanted.stream(), wanted.channel()}, {wanted.backup(), wanted.backup_channel(), 0, wanted.on_backup()}}};
  return output < outputs_.size() && (outputs_[output].is_losing_a_source || loses_any(outputs_[output].sources, next));
}

LocalTime Tails::played_out(std::size_t output) const {
  return output < outputs_.size() ? outputs_[output].played_out : LocalTime{};
}

LocalTime Tails::silent_from(std::size_t output, LocalTime now) const {
  if (output >= outputs_.size()) return {};
  const Output& own = outputs_[output];
  return end_of(own, std::max(own.delay, own.cut_delay), now);
}

/// When the output has fired all that it was given until `now` with that delay.
LocalTime Tails::end_of(const Output& output, std::optional<Duration> delay, LocalTime now) const {
  return delay ? std::max(output.loaded_until, now + latency_ + *delay + kLongestPacket) : output.loaded_until;
}

}  // namespace corvane::control
