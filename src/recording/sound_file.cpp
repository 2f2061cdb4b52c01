#include "recording/sound_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "media/packetiser.hpp"
#include "show/sound_check.hpp"

namespace corvane::recording {
namespace {

/// Exact for files of up to 24 bits. Floating-point files may exceed full scale, and are clipped.
std::int32_t to_l24(double sample) {
  constexpr double kFullScale = 1 << 23;
  return static_cast<std::int32_t>(std::lround(std::clamp(sample * kFullScale, -kFullScale, kFullScale - 1)));
}

Result<> written_over(const std::filesystem::path& path, std::string_view with) {
  return fail("{} has been written over with {}; apply it under a new name", path.string(), with);
}

}  // namespace

SoundFile::Stamp SoundFile::read_stamp() const {
  struct stat facts {};
  fstat(descriptor_, &facts);
  return {facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec};
}

Result<> SoundFile::read_header() {
  stamp_.reset();
  // Opening a pipe could wait for ever.
  if (std::error_code unreadable; !std::filesystem::is_regular_file(path_, unreadable))
    return fail("cannot read {} as sound: there is no such file", path_.string());
  descriptor_ = ::open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor_ < 0) return fail("cannot read {} as sound: {}", path_.string(), std::strerror(errno));
  const Stamp stamp = read_stamp();
  sound_ = SndfileHandle(descriptor_, true);
  if (sound_.error()) return fail("cannot read {} as sound: {}", path_.string(), sound_.strError());
  if (sound_.samplerate() != media::kSampleRate) {
    return fail("{} is at {} Hz; resample it to {} Hz", path_.string(), sound_.samplerate(), media::kSampleRate);
  }
  return show::check_sound(path_, sound_).map([&](std::int64_t frames) {
    stamp_ = stamp;
    frames_now_ = frames;
    next_frame_ = 0;
  });
}

/// A frame of an MP3 takes bits from those before it, so its decoder needs a run-up.
bool SoundFile::go_to(std::int64_t frame) {
  if (frame == next_frame_) return true;
  const bool is_mp3 = (sound_.format() & SF_FORMAT_SUBMASK) == SF_FORMAT_MPEG_LAYER_III;
  const std::int64_t run_up = is_mp3 ? std::min(frame, 4 * kBlockFrames) : 0;
  std::vector<float> unused(file_channels_ * run_up);
  return sound_.seek(frame - run_up, SEEK_SET) == frame - run_up && sound_.readf(unused.data(), run_up) == run_up;
}

Result<std::unique_ptr<SoundFile>> SoundFile::open(const std::filesystem::path& file, std::uint16_t channels) {
  auto opened = std::make_unique<SoundFile>();
  opened->path_ = file;
  if (const Result<> header = opened->read_header(); !header) return tl::unexpected(header.error());
  const SndfileHandle& sound = opened->sound_;
  if (sound.frames() <= 0) return fail("{} holds no samples; give a file with some sound in it", file.string());
  opened->file_channels_ = sound.channels();
  opened->opened_at_ = opened->same_at_ = opened->stamp_;
  opened->frames_ = opened->frames_now_;
  opened->frame_bytes_ = channels * media::kSampleBytes;
  opened->blocks_ = std::vector<Block>((opened->frames_ + kBlockFrames - 1) / kBlockFrames);
  return opened;
}

Result<> SoundFile::decode(std::size_t block, std::vector<std::uint8_t>& bytes) {
  const std::int64_t first = static_cast<std::int64_t>(block) * kBlockFrames;
  const std::int64_t frames = std::min(kBlockFrames, frames_ - first);
  std::vector<double> chunk(file_channels_ * frames);
  if (!go_to(first) || sound_.readf(chunk.data(), frames) != frames || stamp_ != read_stamp()) {
    stamp_.reset();  // a decoder that has failed may not seek again
    return fail("cannot read {} beyond {} s", path_.string(), first / media::kSampleRate);
  }
  next_frame_ = first + frames;
  bytes.resize(frames * frame_bytes_);
  std::uint8_t* out = bytes.data();
  for (std::size_t frame = 0; frame < chunk.size(); frame += file_channels_) {
    for (std::size_t channel = 0; channel * media::kSampleBytes < frame_bytes_; ++channel, out += media::kSampleBytes) {
      const std::size_t source = channel < file_channels_ ? channel : channel % file_channels_;
      store_be<std::int32_t, media::kSampleBytes>(out, to_l24(chunk[frame + source]));
    }
  }
  const std::size_t digest = std::hash<std::string_view>{}({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  std::optional<std::size_t>& known = blocks_[block].digest;
  if (stamp_ != opened_at_ && known && known != digest) {
    same_at_.reset();
    std::erase(sounding_, block);
    sounding_.insert(sounding_.begin(), block);
    return written_over(path_, "another sound");
  }
  if (!known && std::ranges::any_of(bytes, [](std::uint8_t it) { return it != 0; })) sounding_.push_back(block);
  known = digest;
  return {};
}

/// By its old header, a file that has been written over could be loud noise. But it may only have been copied again, so
/// it plays on if samples of all that has been read of it are the same, until it comes to a block that is not, or that
/// it has never read and so cannot compare.
Result<> SoundFile::read_again() {
  constexpr std::size_t kSamples = 16;
  Result<> same = read_header();
  if (!same || stamp_ == same_at_) return same;
  if (std::cmp_not_equal(sound_.channels(), file_channels_))
    return fail("{} no longer has {} channels", path_.string(), file_channels_);
  if (frames_now_ != frames_) return written_over(path_, "another length");
  std::vector<std::uint8_t> unused;
  for (std::size_t each = 0; same && each < sounding_.size(); each += sounding_.size() / kSamples + 1)
    same = decode(sounding_[each], unused);
  if (same) same_at_ = stamp_;
  return same;
}

Result<> SoundFile::load(std::size_t block) {
  Block& own = blocks_[block];
  if (own.bytes.empty()) {
    if (Result<> same = stamp_ == read_stamp() && stamp_ == same_at_ ? Result<>() : read_again(); !same) return same;
    if (stamp_ != opened_at_ && !own.digest) return written_over(path_, "what may be another sound");
    std::vector<std::uint8_t> bytes;
    if (Result<> decoded = decode(block, bytes); !decoded) return decoded;
    own.bytes = std::move(bytes);
    held_.push_back(block);
  }
  own.is_loaded = true;
  return {};
}

Result<> SoundFile::load_all() {
  Result<> loaded;
  for (std::size_t block = 0; loaded && block < blocks_.size(); ++block) loaded = load(block);
  is_whole_ = loaded.has_value();
  if (is_whole_) sound_ = SndfileHandle();
  return loaded;
}

Result<> SoundFile::keep_only(const std::vector<std::int64_t>& frames) {
  const auto block_of = [](std::int64_t frame) { return static_cast<std::size_t>(frame / kBlockFrames); };
  std::erase_if(held_, [&](std::size_t block) {
    if (std::ranges::count(frames, block, block_of) > 0) return false;
    blocks_[block].is_loaded = false;
    if (blocks_[block].readers > 0) return false;
    blocks_[block].bytes = std::vector<std::uint8_t>();
    return true;
  });
  // So that many files all get their first blocks before any gets its last.
  const std::size_t most_held = held_.size() + 4;
  Result<> loaded;
  for (auto frame = frames.begin(); loaded && frame != frames.end() && held_.size() < most_held; ++frame)
    loaded = load(block_of(*frame));
  return loaded;
}

bool SoundFile::read(std::int64_t position, MutableBytes content) const {
  position = (position % frames_ + frames_) % frames_;
  while (!content.empty()) {
    const Block& block = blocks_[position / kBlockFrames];
    const std::int64_t frames = std::min(kBlockFrames - position % kBlockFrames, frames_ - position);
    const std::size_t size = std::min(content.size(), frames * frame_bytes_);
    if (!is_whole_) ++block.readers;
    const bool is_loaded = block.is_loaded;
    if (is_loaded) std::copy_n(&block.bytes[position % kBlockFrames * frame_bytes_], size, content.begin());
    if (!is_whole_) --block.readers;
    if (!is_loaded) return false;
    content = content.subspan(size);
    position = (position + frames) % frames_;
  }
  return true;
}

}  // namespace corvane::recording
