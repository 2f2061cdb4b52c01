#include "control/table/backup_fit.hpp"

#include "control/request.hpp"

namespace corvane::control {

Result<std::uint16_t> fit_backup(const Feed& route, const Source& first, const Source& backup, std::uint32_t asked) {
  for (const Source* source : {&first, &backup}) {
    if (!std::holds_alternative<media::AudioFormat>(source->stream.format))
      return fail("{} is video, and only audio can have a backup source", source->name);
  }
  if (first.stream == backup.stream) return fail("{} cannot be its own backup; name another stream", first.name);
  const std::uint64_t width = channels_of(backup.stream);
  const std::uint64_t channel = asked != kSameChannels ? asked : width == route.outputs.count ? 0 : route.first_channel;
  if (channel + route.outputs.count <= width) return static_cast<std::uint16_t>(channel);
  return fail("{} has no channel {}: it has {}; choose the backup's first channel", backup.name,
              channel + route.outputs.count, width);
}

}  // namespace corvane::control
