// The report's player: two listened devices laid over each other in true time, so that any slip is heard as smear.
#include <sodium/utils.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <sndfile.hh>

#include "checker/page/parts.hpp"
#include "media/sample_time.hpp"
#include "worlds/scratch.hpp"

namespace corvane::checker::page {
namespace {

constexpr Duration kExcerpt = 20s;
constexpr sf_count_t kSamplesInRow = media::kSampleRate / 1000;

/// The stretch that is most worth hearing is where the clocks were furthest apart, once the show was playing.
TrueTime excerpt_start(const Report& report) {
  const Duration slice = report.chronicle.slice;
  const std::vector<Slice>& slices = report.chronicle.slices;
  const Duration earliest = report.cold_start.value_or(0ns);
  const auto first = slices.begin() + std::min(earliest / slice, std::ssize(slices) - 1);
  const Duration worst = slice * (std::ranges::max_element(first, slices.end(), {}, &Slice::spread) - slices.begin());
  return TrueTime{} + std::max(earliest, std::min(worst - kExcerpt / 2, slice * std::ssize(slices) - kExcerpt));
}

/// One device's first output, as a function of true time.
class Recording {
 public:
  Recording(std::filesystem::path wav, TrueTime from) {
    SndfileHandle sound(wav.c_str());
    std::ifstream table(wav.replace_extension(".csv"));
    table.ignore(100, '\n');
    std::vector<float> frames(static_cast<std::size_t>(kSamplesInRow * sound.channels()));
    sf_count_t sample = 0;
    char comma = 0;
    for (TrueTime began; table >> sample >> comma >> began.ns && began < from + kExcerpt;) {
      if (began < from) continue;
      if (sound.seek(sample, SEEK_SET) < 0 || sound.readf(frames.data(), kSamplesInRow) != kSamplesInRow) break;
      rows_.push_back(began);
      for (sf_count_t i = 0; i < kSamplesInRow; ++i) samples_.push_back(frames[i * sound.channels()]);
    }
  }

  /// Interpolated, so that less than a sample of slip counts too. Silence where it fired nothing.
  float at(TrueTime time) const {
    const auto next = std::ranges::upper_bound(rows_, time);
    if (next == rows_.begin() || time - next[-1] > 1010us) return 0;
    const double place =
        static_cast<double>((next - rows_.begin() - 1) * kSamplesInRow) + seconds(time - next[-1]) * media::kSampleRate;
    const auto whole = static_cast<std::size_t>(place);
    if (whole + 1 >= samples_.size()) return 0;
    return std::lerp(samples_[whole], samples_[whole + 1], static_cast<float>(place - std::floor(place)));
  }

  /// When each sample fired.
  std::vector<TrueTime> instants() const {
    std::vector<TrueTime> all;
    for (const TrueTime row : rows_) {
      for (sf_count_t i = 0; i < kSamplesInRow; ++i) all.push_back(row + (media::time_of({i}) - ShowTime{}));
    }
    return all;
  }

 private:
  std::vector<TrueTime> rows_;
  std::vector<float> samples_;
};

std::string base64_of(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  const std::vector<unsigned char> bytes(std::istreambuf_iterator<char>(in), {});
  std::string text(sodium_base64_ENCODED_LEN(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

}  // namespace

std::string player(const Report& report, const std::filesystem::path& listen) {
  std::vector<std::filesystem::path> wavs;
  for (const show::Node& node : report.manifest.show.nodes) {
    if (const auto wav = listen / (node.name + ".wav"); exists(wav)) wavs.push_back(wav);
  }
  if (wavs.size() < 2 || report.chronicle.slices.empty()) return "";

  const TrueTime from = excerpt_start(report);
  const Recording one(wavs[0], from);
  const Recording other(wavs[1], from);
  std::vector<float> sum;
  for (const TrueTime at : one.instants()) sum.push_back((one.at(at) + other.at(at)) / 2);
  if (sum.empty()) return "";

  const evidence::Scratch folder;
  const std::filesystem::path file = folder.path() / "sum.wav";
  SndfileHandle(file.c_str(), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, media::kSampleRate)
      .write(sum.data(), std::ssize(sum));
  return fmt::format(
      "<h2>As the crowd would hear it</h2>\n<p>The first outputs of {} and {}, summed as they really fired, from "
      "{} on: the stretch in which the clocks were furthest apart. A slip would be heard as smear.</p>\n"
      "<audio controls src='data:audio/wav;base64,{}'></audio>\n",
      escaped(wavs[0].stem().string()), escaped(wavs[1].stem().string()), stopwatch(from - TrueTime{}),
      base64_of(file));
}

}  // namespace corvane::checker::page
