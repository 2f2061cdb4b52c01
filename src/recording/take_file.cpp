#include "recording/take_file.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>

#include <cstring>

namespace corvane::recording {
namespace {

template <std::size_t kSize>
void set_text(char (&field)[kSize], const std::string& text) {
  text.copy(field, kSize);
}

}  // namespace

Result<TakeFile> TakeFile::create(const Facts& facts, const media::Take& take, media::SampleTime first) {
  const Duration ahead = facts.time_zone_minutes * 1min - facts.utc_offset;
  const std::int64_t by_watches = first.n + media::samples_in(ahead);
  const std::tm time = fmt::gmtime(static_cast<std::time_t>(by_watches / media::kSampleRate));
  SF_BROADCAST_INFO stamp{};
  set_text(stamp.description, fmt::format("show_sample={}", first.n));
  set_text(stamp.originator, facts.device);
  set_text(stamp.origination_date, fmt::format("{:%F}", time));
  set_text(stamp.origination_time, fmt::format("{:%T}", time));
  stamp.time_reference_low = static_cast<std::uint32_t>(by_watches % media::samples_in(24h));

  std::error_code told_below;
  std::filesystem::create_directories(facts.folder, told_below);
  TakeFile file;
  file.first_ = first;
  int descriptor = -1;
  for (int part = 1; descriptor < 0; ++part) {
    file.path_ =
        facts.folder / fmt::format("{}-take-{:03}{}{}{}.wav", facts.device, take.number, take.name.empty() ? "" : "-",
                                   take.name, part == 1 ? "" : fmt::format("-part-{}", part));
    descriptor = open(file.path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
    if (descriptor < 0 && errno != EEXIST) return fail("cannot make {}: {}", file.path_.string(), std::strerror(errno));
  }
  file.wav_ = SndfileHandle(descriptor, true, SFM_WRITE, SF_FORMAT_RF64 | SF_FORMAT_PCM_24,
                            static_cast<int>(facts.channels), media::kSampleRate);
  if (file.wav_.error() != 0) return fail("cannot write {}: {}", file.path_.string(), file.wav_.strError());
  file.wav_.command(SFC_RF64_AUTO_DOWNGRADE, nullptr, SF_TRUE);
  file.wav_.command(SFC_SET_BROADCAST_INFO, &stamp, sizeof stamp);
  file.gaps_.open(file.gaps_path(), std::ios::app);
  file.gaps_ << "frame,output,becomes\n";
  return file;
}

void TakeFile::mark(media::SampleTime sample, std::size_t channel, bool is_gap) {
  gaps_ << fmt::format("{},{},{}\n", sample - first_, channel + 1, is_gap ? "gap" : "sound");
}

Result<> TakeFile::append(std::span<const std::int32_t> samples) {
  const bool is_written = gaps_.flush() && wav_.write(samples.data(), std::ssize(samples)) == std::ssize(samples);
  wav_.command(SFC_UPDATE_HEADER_NOW, nullptr, 0);
  if (!is_written) return fail("cannot write {}; is the disk full?", path_.filename().string());
  return {};
}

}  // namespace corvane::recording
