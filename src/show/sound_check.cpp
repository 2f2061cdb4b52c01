#include "show/sound_check.hpp"

#include <fcntl.h>
#include <mpg123.h>

#include <fstream>
#include <memory>
#include <optional>
#include <vector>

#include "media/packetiser.hpp"

namespace corvane::show {
namespace {

/// Bytes beyond the end read as zeros.
class RawFile {
 public:
  explicit RawFile(const std::filesystem::path& path)
      : in_(path, std::ios::binary | std::ios::ate), size_(std::max<std::streamoff>(in_.tellg(), 0)) {}

  std::uint64_t size() const { return size_; }

  std::string text(std::uint64_t at, std::size_t count) {
    std::string bytes(count, '\0');
    in_.clear();
    in_.seekg(static_cast<std::streamoff>(at)).read(bytes.data(), std::ssize(bytes));
    return bytes;
  }

  std::uint64_t little_endian(std::uint64_t at, std::size_t count) {
    const std::string bytes = text(at, count);
    return number_in({bytes.rbegin(), bytes.rend()}, 8);
  }

  std::uint64_t big_endian(std::uint64_t at, int bits_a_byte = 8) { return number_in(text(at, 4), bits_a_byte); }

  /// Where the ID3v2 tags that begin at `at` end.
  std::uint64_t after_tags(std::uint64_t at) {
    while (text(at, 3) == "ID3") at += 10 + big_endian(at + 6, 7);
    return at;
  }

 private:
  static std::uint64_t number_in(const std::string& bytes, int bits_a_byte) {
    std::uint64_t number = 0;
    for (const char byte : bytes) number = number << bits_a_byte | static_cast<std::uint8_t>(byte);
    return number;
  }

  std::ifstream in_;
  std::uint64_t size_;
};

/// libsndfile 1.2 reads an extensible Wave64 as integers, whatever its subformat.
Result<> check_wave64(RawFile& file, int encoding) {
  constexpr std::uint64_t kChunkHeader = 24;
  if (encoding == SF_FORMAT_FLOAT || encoding == SF_FORMAT_DOUBLE) return {};
  std::uint64_t chunk = 40;
  while (file.text(chunk, 4) != "fmt ") {
    const std::uint64_t size = file.little_endian(chunk + 16, 8);
    if (size < kChunkHeader || size > file.size()) return fail("has a damaged header; export it again as RF64");
    chunk += (size + 7) / 8 * 8;
  }
  const bool is_extensible = file.little_endian(chunk + kChunkHeader, 2) == 0xfffe;
  if (!is_extensible || file.little_endian(chunk + kChunkHeader + 24, 2) == 1) return {};
  return fail("is a Wave64 whose samples are not integers, and would play as noise; export it as RF64, or as 24-bit");
}

/// WAV and AIFF count their bytes in 32 bits. A recorder that was cut off leaves a count that is too low.
Result<> check_counted_length(RawFile& file, int channels) {
  const std::uint64_t counted = 8 + (file.text(0, 4) == "RIFF" ? file.little_endian(4, 4) : file.big_endian(4));
  if (file.size() > (std::uint64_t{1} << 32) + 7)
    return fail("is over 4 GiB, which is more than its header can count; export it as RF64");
  const auto two_seconds = static_cast<std::uint64_t>(media::samples_in(2s) * channels * media::kSampleBytes);
  if (file.size() <= file.after_tags(counted) + two_seconds) return {};
  return fail("has {} bytes that its header does not count, and would end early; repair it, or export it again",
              file.size() - counted);
}

/// By a count of the file's own frames.
std::int64_t counted_length_of_mp3(const std::filesystem::path& path, int flags) {
  const std::unique_ptr<mpg123_handle, void (*)(mpg123_handle*)> mp3(mpg123_new(nullptr, nullptr), mpg123_delete);
  mpg123_param(mp3.get(), MPG123_FLAGS, MPG123_QUIET | flags, 0);
  const bool is_counted = mpg123_open(mp3.get(), path.c_str()) == MPG123_OK && mpg123_scan(mp3.get()) == MPG123_OK;
  return is_counted ? mpg123_length(mp3.get()) : 0;
}

/// libsndfile reads no further than the length that the first frame states, or that it guesses from that frame.
Result<std::int64_t> length_of_mp3(const std::filesystem::path& path, std::int64_t stated) {
  constexpr std::int64_t kMostPadding = 4608;  // the first frame, and what an encoder adds at both ends
  const std::int64_t counted = counted_length_of_mp3(path, MPG123_IGNORE_INFOFRAME);
  // The two counts differ only if the first frame states a length.
  if (counted < stated && counted != counted_length_of_mp3(path, 0))
    return fail("{} is an MP3 whose end has been cut off; copy it again, or convert it to a WAV", path.string());
  if (counted > 0 && counted <= stated + kMostPadding) return std::min(counted, stated);
  return fail("{} is an MP3 that does not say how long it is, and would end early; convert it to a WAV", path.string());
}

/// libsndfile mends some headers by itself, and then reads all that the file holds.
bool is_read_to_its_end(const RawFile& file, const SndfileHandle& sound) {
  constexpr std::uint64_t kHeader = 4096;
  const int bytes_a_second = sf_current_byterate(SndfileHandle(sound).rawHandle());
  return bytes_a_second > 0 &&
         static_cast<std::uint64_t>(sound.frames()) * (bytes_a_second / sound.samplerate()) + kHeader >= file.size();
}

bool is_cut_flac(const std::filesystem::path& path, SndfileHandle& sound, bool has_tag) {
  constexpr sf_count_t kFrames = 4096;
  std::vector<float> samples(kFrames * sound.channels());
  if (sound.seek(sound.frames() - 1, SEEK_SET) >= 0 && sound.readf(samples.data(), 1) == 1) return false;
  // A seek also fails in a whole file that has a long tag.
  if (!has_tag) return true;
  SndfileHandle again(::open(path.c_str(), O_RDONLY | O_CLOEXEC), true);
  sf_count_t left = sound.frames();
  for (sf_count_t got = 1; got > 0; left -= got) got = again.readf(samples.data(), kFrames);
  return left > 0;
}

/// Where the chunk of that `name` ends in a WAV or an AIFF. Nothing if it was written to a pipe, which leaves a count
/// of zero, or one near the largest that 31 or 32 bits can hold.
std::optional<std::uint64_t> end_of_chunk(RawFile& file, std::uint64_t start, std::string_view name) {
  constexpr std::uint64_t kNear = 1 << 25;  // SoX's AIFF has the whole frames that fit in 0x7f000000 bytes
  const bool is_little = file.text(start, 4) == "RIFF";
  for (std::uint64_t at = start + 12, size = 0; at < file.size(); at += 8 + size + size % 2) {
    size = is_little ? file.little_endian(at + 4, 4) : file.big_endian(at + 4);
    if (file.text(at, 4) != name) continue;
    const bool is_placeholder = size == 0 || size % (std::uint64_t{1} << 31) >= (std::uint64_t{1} << 31) - kNear ||
                                size == std::uint64_t{1} << 31;
    return is_placeholder ? std::nullopt : std::optional(at + 8 + size);
  }
  return std::nullopt;
}

std::optional<std::uint64_t> end_of_caf(RawFile& file) {
  for (std::uint64_t at = 8, size = 0; at < file.size(); at += 12 + size) {
    size = file.big_endian(at + 4) << 32 | file.big_endian(at + 8);
    if (size >> 62 != 0) break;
    if (file.text(at, 4) == "data") return at + 12 + size;
  }
  return std::nullopt;
}

/// Whether an Ogg ends with the whole of a page that says that it is the last (RFC 3533, 6).
bool has_last_page(RawFile& file) {
  constexpr std::uint64_t kLongestPage = 65'307;
  const std::uint64_t from = file.size() - std::min(file.size(), kLongestPage);
  const std::size_t found = file.text(from, kLongestPage).rfind("OggS");
  if (found == std::string::npos) return false;
  const std::uint64_t page = from + found;
  const std::string lengths = file.text(page + 27, file.little_endian(page + 26, 1));
  std::uint64_t end = page + 27 + lengths.size();
  for (const char length : lengths) end += static_cast<std::uint8_t>(length);
  return (file.little_endian(page + 5, 1) & 4) != 0 && end <= file.size();
}

/// How many bytes the header says that the file has, up to the end of its sound.
std::optional<std::uint64_t> stated_size(RawFile& file, std::uint64_t start, int kind) {
  if (kind == SF_FORMAT_WAV || kind == SF_FORMAT_WAVEX) return end_of_chunk(file, start, "data");
  if (kind == SF_FORMAT_AIFF) return end_of_chunk(file, start, "SSND");
  if (kind == SF_FORMAT_CAF) return end_of_caf(file);
  if (kind != SF_FORMAT_RF64 && kind != SF_FORMAT_W64) return std::nullopt;
  const std::uint64_t size = file.little_endian(start + (kind == SF_FORMAT_RF64 ? 20 : 16), 8);
  return size == 0 || size >> 62 != 0 ? std::nullopt : std::optional(size);
}

}  // namespace

FileEnd end_of_file(const std::filesystem::path& path) {
  constexpr std::uint64_t kMostMiscounted = 128;  // some programs count the header as sound
  SndfileHandle sound(::open(path.c_str(), O_RDONLY | O_CLOEXEC), true);
  const int kind = sound.format() & SF_FORMAT_TYPEMASK;
  RawFile file(path);
  const std::uint64_t start = file.after_tags(0);
  if (kind == SF_FORMAT_FLAC && sound.frames() != SF_COUNT_MAX)
    return is_cut_flac(path, sound, start > 0) ? FileEnd::cut : FileEnd::whole;
  if (kind == SF_FORMAT_MPEG) {
    const std::string first = file.text(start, 64);
    const bool has_length = first.find("Xing") != std::string::npos || first.find("Info") != std::string::npos;
    return has_length ? FileEnd::whole : FileEnd::unstated;
  }
  if (kind == SF_FORMAT_OGG) return has_last_page(file) ? FileEnd::whole : FileEnd::unstated;
  const std::optional<std::uint64_t> size = stated_size(file, start, kind);
  if (!size) return FileEnd::unstated;
  return *size > file.size() + kMostMiscounted ? FileEnd::cut : FileEnd::whole;
}

Result<std::int64_t> check_sound(const std::filesystem::path& path, const SndfileHandle& sound) {
  if (sound.frames() > media::samples_in(48h))
    return fail("{} does not say that it is under 48 hours long", path.string());
  RawFile file(path);
  const int kind = sound.format() & SF_FORMAT_TYPEMASK;
  const int encoding = sound.format() & SF_FORMAT_SUBMASK;
  if (kind == SF_FORMAT_MPEG || encoding == SF_FORMAT_MPEG_LAYER_III) return length_of_mp3(path, sound.frames());
  Result<> checked;
  if (kind == SF_FORMAT_W64) checked = check_wave64(file, encoding);
  if ((kind == SF_FORMAT_WAV || kind == SF_FORMAT_WAVEX || kind == SF_FORMAT_AIFF) && !is_read_to_its_end(file, sound))
    checked = check_counted_length(file, sound.channels());
  if (!checked) return fail("{} {}", path.string(), checked.error().message);
  return sound.frames();
}

}  // namespace corvane::show
