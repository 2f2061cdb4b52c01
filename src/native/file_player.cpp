#include "native/file_player.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <ctime>

#include "show/sound_check.hpp"

namespace corvane::native {
namespace {

using recording::SoundFile;
using Mode = media::Playback::Mode;

constexpr std::int64_t kAhead = media::samples_in(3s);
constexpr std::int64_t kBehind = media::samples_in(2s);  // a sender catches up for as long as the longest latency

/// A file that does not say how long it is counts as whole once nothing has been written to it for this long.
constexpr std::time_t kQuietSeconds = 3;

Result<> check_whole(const std::filesystem::path& file) {
  struct stat facts {};
  if (stat(file.c_str(), &facts) != 0 || !S_ISREG(facts.st_mode)) return {};
  const show::FileEnd end = show::end_of_file(file);
  if (end == show::FileEnd::cut)
    return fail("{} is shorter than it says; wait until it has been copied, or copy it again", file.string());
  if (end == show::FileEnd::unstated && std::abs(std::time(nullptr) - facts.st_ctime) <= kQuietSeconds)
    return fail("{} may still be being copied", file.string());
  return {};
}

}  // namespace

// The end is checked first, since a copy could finish between the two.
Result<FilePlayer> FilePlayer::open(const std::filesystem::path& file, std::uint16_t channels) {
  if (const Result<> whole = check_whole(file); !whole) return tl::unexpected(whole.error());
  return SoundFile::open(file, channels).and_then([](std::unique_ptr<SoundFile> sound) {
    FilePlayer player;
    player.is_streamed_ = sound->frames() > 2 * (kAhead + kBehind);
    player.sound_ = std::move(sound);
    return (player.is_streamed_ ? Result<>() : player.sound_->load_all()).map([&] { return std::move(player); });
  });
}

FilePlayer::Run FilePlayer::run_at(const FileSchedule& schedule, media::SampleTime stamp, std::int64_t most) const {
  for (const media::Playback& change : schedule.transport.playback) {
    if (change.from > stamp) most = std::min(most, change.from - stamp);
  }
  const media::Playback playback = schedule.transport.playback_at(stamp);
  const std::int64_t length = sound_->frames();
  const std::int64_t position = playback.mode == Mode::loop
                                    ? ((playback.loop_time_at(stamp) - schedule.start) % length + length) % length
                                    : playback.position_at(stamp);
  if (playback.mode == Mode::stop || position < 0 || position >= length) return {std::nullopt, most};
  return {position, std::min({most, length - position, SoundFile::kBlockFrames - position % SoundFile::kBlockFrames})};
}

Result<> FilePlayer::read_ahead(const FileSchedule& schedule, media::SampleTime now) {
  std::vector<std::int64_t> frames;
  const media::SampleTime due = now - media::samples_in(20ms);  // after a jump, a packet is waiting for this
  for (const media::SampleSpan span : {media::SampleSpan{due, now + kAhead}, {now - kBehind, due}}) {
    for (media::SampleTime stamp = span.from; stamp < span.until;) {
      const Run run = run_at(schedule, stamp, span.until - stamp);
      if (run.position) frames.push_back(*run.position);
      stamp = stamp + run.frames;
    }
  }
  return sound_->keep_only(frames);
}

bool FilePlayer::render(const FileSchedule& schedule, media::SampleTime stamp, MutableBytes content) const {
  while (!content.empty()) {
    const Run run = run_at(schedule, stamp, static_cast<std::int64_t>(content.size() / sound_->frame_bytes()));
    if (run.frames == 0) return false;
    const MutableBytes piece = content.first(run.frames * sound_->frame_bytes());
    if (!run.position) std::ranges::fill(piece, 0);
    if (run.position && !sound_->read(*run.position, piece)) return false;
    content = content.subspan(piece.size());
    stamp = stamp + run.frames;
  }
  return true;
}

}  // namespace corvane::native
