#include "native/take_recorder.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "native/host_clock.hpp"

namespace corvane::native {
namespace {

constexpr Duration kInterval = 100ms;
constexpr std::int64_t kMostFrames = media::samples_in(2 * kInterval);

/// A shorter stall is a gap in the take, so that what follows keeps its place. After a longer one it gets a new part.
constexpr std::int64_t kLongestStall = media::samples_in(1min);

/// That part begins with the sound that the outputs still hold.
constexpr std::int64_t kHeld = media::samples_in(8s);

/// The crew is told of a stall well before it costs any sound.
constexpr Duration kAlarmingStall = 3s;

}  // namespace

TakeRecorder::TakeRecorder(std::filesystem::path folder)
    : facts_{std::move(folder)}, thread_(std::bind_front(&TakeRecorder::run, this)) {}

void TakeRecorder::follow(const control::NodeSettings& settings) {
  const std::scoped_lock lock(mutex_);
  facts_ = {facts_.folder, settings.name, settings.outputs, settings.timing.profile.time_zone_minutes,
            facts_.utc_offset};
  schedule_.follow(settings.transport.value_or(media::Transport{}).takes, settings.show.version);
}

void TakeRecorder::stand_by() {
  const std::scoped_lock lock(mutex_);
  schedule_.follow({}, 0);
}

void TakeRecorder::attend(std::chrono::seconds utc_offset) {
  const std::scoped_lock lock(mutex_);
  facts_.utc_offset = utc_offset;
  if (ports_.has_time()) schedule_.update(ports_.count(), ports_.map(), facts_.channels);
  if (const std::optional<Error> error = syncer_.take_error()) schedule_.loss = error->message;
}

control::RecorderTrouble TakeRecorder::trouble() const {
  const bool is_stalled = at_disk_since_.load() < machine_now() - kAlarmingStall;
  const std::scoped_lock lock(mutex_);
  return {schedule_.failure, is_stalled && schedule_.loss.empty() ? "Its disk has stalled" : schedule_.loss};
}

void TakeRecorder::run(const std::stop_token& stop) {
  for (bool is_last = false; !is_last;) {
    std::this_thread::sleep_for(kInterval);
    is_last = stop.stop_requested();
    const media::SampleTime now = ports_.count();
    for (bool has_more = true; has_more; has_more = record_some(now)) at_disk_since_ = machine_now();
    at_disk_since_ = TrueTime::never();
  }
  close_file();
}

/// False once nothing before `latest` is left to record.
bool TakeRecorder::record_some(media::SampleTime latest) {
  std::unique_lock lock(mutex_);
  const std::optional<TakeSchedule::Part> part = schedule_.first_part();
  if (!part || latest <= part->from) return false;
  const recording::TakeFile::Facts facts = facts_;
  lock.unlock();

  const Result<> recorded = record(*part, facts, std::min(latest, part->until.value_or(latest)));
  const bool is_over = part->until && std::max(next_, part->from) >= *part->until;
  if (recorded && !is_over) return next_ < latest;
  close_file();
  lock.lock();
  schedule_.drop_first_part();
  if (!recorded) {
    schedule_.failure = recorded.error().message;
    spdlog::error("take {} has ended: {}", part->take.number, schedule_.failure);
  } else if (const auto rest = schedule_.first_part(); !rest || rest->take.number != part->take.number) {
    spdlog::info("take {} is complete", part->take.number);
  }
  return true;
}

Result<> TakeRecorder::record(const TakeSchedule::Part& part, recording::TakeFile::Facts facts, media::SampleTime end) {
  if (end <= part.from || (file_ && end <= next_)) return {};
  if (const media::SampleTime now = ports_.count(); now > std::max(next_, part.from) + kLongestStall) {
    close_file();
    next_ = now - kHeld;
  }
  if (!file_) {
    if (next_ > part.from)
      note_loss(fmt::format("Take {} is not whole, as this recorder was held up or told late", part.take.number));
    next_ = std::max(next_, part.from);
    if (end <= next_) return {};
    facts.channels = part.channels;
    Result<recording::TakeFile> created = recording::TakeFile::create(facts, part.take, part.map.show_time(next_));
    if (!created) return tl::unexpected(created.error());
    file_ = std::move(*created);
    file_map_ = part.map;
    is_in_gap_.assign(part.channels, 0);
    spdlog::info("it records take {}", part.take.number);
  }
  return write_until(std::min(end, next_ + kMostFrames), part.take).map([&] { syncer_.add(file_->paths()); });
}

Result<> TakeRecorder::write_until(media::SampleTime end, const media::Take& take) {
  const media::SampleTime first = std::exchange(next_, end);
  const std::size_t channels = is_in_gap_.size();
  std::vector<std::uint8_t> is_missing(end - first);
  std::vector<std::int32_t> samples(is_missing.size() * channels);
  bool is_overwritten = false;
  for (std::size_t channel = 0; channel < channels; ++channel) {
    ports_.outputs.take_audio(channel, first, is_missing.size(), &samples[channel], channels, is_missing.data());
    for (std::int64_t frame = 0; frame < end - first; ++frame) {
      is_overwritten |= is_missing[frame] != 0 && ports_.outputs.is_overwritten(channel, first + frame);
      if (std::exchange(is_in_gap_[channel], is_missing[frame]) != is_missing[frame])
        file_->mark(file_map_.show_time(first + frame), channel, is_missing[frame] != 0);
    }
  }
  if (is_overwritten) note_loss(fmt::format("Take {} has a marked gap, as this recorder fell behind", take.number));
  return file_->append(samples);
}

void TakeRecorder::note_loss(const std::string& loss) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(schedule_.loss, loss) != loss) spdlog::error(loss);
}

void TakeRecorder::close_file() {
  if (!file_) return;
  const std::vector<std::filesystem::path> paths = file_->paths();
  file_.reset();
  syncer_.add(paths);
}

}  // namespace corvane::native
