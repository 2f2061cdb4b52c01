#include "native/take_recorder.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

namespace corvane::native {
namespace {

constexpr Duration kInterval = 100ms;
constexpr std::int64_t kMostFrames = media::samples_in(2 * kInterval);

/// A shorter stall is a gap in the take, so that what follows keeps its place. After a longer one it gets a new part.
constexpr std::int64_t kLongestStall = media::samples_in(1min);
constexpr std::int64_t kLongestStepBack = media::samples_in(10s);

/// A take of which it is told late still begins on time, if it is by no more than this.
constexpr std::int64_t kLatestStart = media::samples_in(5s);

}  // namespace

TakeRecorder::TakeRecorder(std::filesystem::path folder)
    : facts_{std::move(folder)}, thread_(std::bind_front(&TakeRecorder::run, this)) {}

void TakeRecorder::follow(const control::NodeSettings& settings) {
  const std::scoped_lock lock(mutex_);
  facts_ = {facts_.folder, settings.name, settings.outputs, settings.timing.profile.time_zone_minutes};
  takes_ = settings.transport.value_or(media::Transport{}).takes;
}

std::string TakeRecorder::trouble() const {
  const std::scoped_lock lock(mutex_);
  return trouble_;
}

void TakeRecorder::run(const std::stop_token& stop) {
  for (bool is_last = false; !is_last;) {
    std::this_thread::sleep_for(kInterval);
    is_last = stop.stop_requested();
    const std::optional<ShowTime> time = ports_.now();
    if (!time) continue;
    const media::SampleTime now = media::sample_at(*time);
    if (now > next_ + kLongestStall || now < next_ - kLongestStepBack) {
      if (file_) spdlog::warn("the take is cut off, as time has jumped by {} s", (now - next_) / media::kSampleRate);
      file_.reset();
      next_ = now;
      done_from_ = std::min(done_from_, now);
    }
    std::unique_lock lock(mutex_);
    const auto found = std::ranges::find_if(takes_, [&](const auto& it) { return it.from > done_from_; });
    const std::optional<media::Take> take = found == takes_.end() ? std::nullopt : std::optional(*found);
    const recording::TakeFile::Facts facts = facts_;
    if (take) trouble_.clear();
    lock.unlock();

    if (!take || take->from != file_from_ || facts.channels != is_in_gap_.size()) file_.reset();
    if (!file_) next_ = std::max(next_, now - kLatestStart);
    const Result<> recorded = take ? record(*take, facts, now) : Result<>();
    if (take && (!recorded || take->is_over_at(next_))) done_from_ = take->from;
    if (recorded) continue;
    spdlog::error("take {} has ended: {}", take->number, recorded.error().message);
    lock.lock();
    trouble_ = recorded.error().message;
  }
}

Result<> TakeRecorder::record(const media::Take& take, const recording::TakeFile::Facts& facts, media::SampleTime now) {
  if (now <= take.from) return {};
  next_ = std::max(next_, take.from);
  if (!file_) {
    if (take.is_over_at(next_)) return {};
    Result<recording::TakeFile> created = recording::TakeFile::create(facts, take, next_);
    if (!created) return tl::unexpected(created.error());
    file_ = std::move(*created);
    file_from_ = take.from;
    is_in_gap_.assign(facts.channels, 0);
    spdlog::info("it records take {}", take.number);
  }
  const media::SampleTime end = take.is_over_at(now) ? take.until : now;
  Result<> written;
  while (written && next_ < end) written = write_until(std::min(end, next_ + kMostFrames));
  if (written && take.is_over_at(next_)) spdlog::info("take {} is complete", take.number);
  return written;
}

Result<> TakeRecorder::write_until(media::SampleTime end) {
  const media::SampleTime first = std::exchange(next_, end);
  const std::size_t channels = is_in_gap_.size();
  std::vector<std::uint8_t> is_missing(end - first);
  std::vector<std::int32_t> samples(is_missing.size() * channels);
  for (std::size_t channel = 0; channel < channels; ++channel) {
    ports_.outputs.take_audio(channel, first, is_missing.size(), &samples[channel], channels, is_missing.data());
    for (std::int64_t frame = 0; frame < end - first; ++frame) {
      if (std::exchange(is_in_gap_[channel], is_missing[frame]) != is_missing[frame]) {
        file_->mark(first + frame, channel, is_missing[frame] != 0);
      }
    }
  }
  return file_->append(samples);
}

}  // namespace corvane::native
