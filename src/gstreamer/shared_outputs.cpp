#include "shared_outputs.hpp"

#include <algorithm>

namespace corvane::gstreamer {

void SharedOutputs::set_reader(const void* reader, Range outputs) {
  const std::scoped_lock lock(mutex_);
  readers_[reader] = outputs;
  if (outputs.count == 0) readers_.erase(reader);
}

std::int64_t SharedOutputs::receive(corvane_device* device, Range outputs, std::int64_t first,
                                    std::span<std::int32_t> samples) {
  const std::scoped_lock lock(mutex_);
  const auto overlaps = [&](const auto& it) {
    return it.second.first < outputs.first + outputs.count && outputs.first < it.second.first + it.second.count;
  };
  const std::size_t frames = samples.size() / outputs.count;
  if (std::ranges::count_if(readers_, overlaps) < 2 && !histories_.contains(outputs.first))
    return corvane_receive_audio(device, outputs.first, outputs.count, first, samples.data(), frames);
  std::vector<std::int32_t> one(frames);
  for (int channel = 0; channel < outputs.count; ++channel) {
    if (const std::int64_t error = receive_one(device, outputs.first + channel, first, one); error < 0) return error;
    for (std::size_t frame = 0; frame < frames; ++frame) samples[frame * outputs.count + channel] = one[frame];
  }
  return 0;
}

std::int64_t SharedOutputs::receive_one(corvane_device* device, int output, std::int64_t first,
                                        std::span<std::int32_t> samples) {
  const std::int64_t jumps = corvane_time_jumps(device);
  const std::int64_t begin = first - jumps;
  const std::int64_t end = begin + std::ssize(samples);
  History& history = histories_[output];
  if (end - history.until > History::kLength) history.from = history.until = begin;
  while (history.until < end) {
    const std::int64_t slot = history.until % History::kLength;
    const auto frames = std::min<std::int64_t>({end - history.until, History::kLength - slot, CORVANE_SAMPLE_RATE});
    const std::int64_t error =
        corvane_receive_audio(device, output, 1, history.until + jumps, &history.ring[slot], frames);
    if (error < 0) return error;
    history.until += frames;
    history.from = std::max(history.from, history.until - History::kLength);
  }
  const std::int64_t kept = std::clamp(history.from, begin, end);
  for (std::int64_t at = kept; at < end; ++at) samples[at - begin] = history.ring[at % History::kLength];
  return kept == begin ? 0 : corvane_receive_audio(device, output, 1, first, samples.data(), kept - begin);
}

}  // namespace corvane::gstreamer
