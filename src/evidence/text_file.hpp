// One witness's file, written or read a line at a time. It is open only while a buffer moves.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "evidence/records.hpp"

namespace corvane::evidence {

/// Writes every record as it is. A witness that never speaks gets no file. One named .gz is packed.
class FileSink final : public Sink {
 public:
  explicit FileSink(std::filesystem::path path) : path_(std::move(path)) {}

  void write(const Record& record) override;

  /// Ends what has been written with a count of its lines, unless that is so already. More may follow.
  void seal();

  /// Waits until what has been sealed is on the disk.
  void sync();

  /// Seals the file, and reports the first error of any write.
  Result<> close();

 private:
  void flush();

  std::filesystem::path path_;
  std::string buffer_;
  std::uint64_t lines_ = 0;
  std::uint64_t sealed_lines_ = 0;
  TrueTime last_;
  Result<> outcome_;
};

class FileReader {
 public:
  explicit FileReader(std::filesystem::path path) : path_(std::move(path)) {}

  /// For a file that a dead machine left: whatever follows its last good seal is passed over, and is no damage.
  /// Returns the time of that seal, if it has one. To be called before any reading.
  std::optional<TrueTime> stop_at_last_seal();

  /// Passes over every line with another word, without parsing it. damage() then means nothing.
  void read_only(std::vector<std::string_view> words) { only_ = std::move(words); }

  /// The next record if it is from before `limit`. Lines that make no sense are passed over, and count as damage.
  std::optional<Record> next_before(TrueTime limit);

  /// The first sign that the file is not as it was written. Complete only when it has been read to its end.
  const std::optional<std::string>& damage() const { return damage_; }

  /// The time of the last record that was read before any damage.
  TrueTime sound_until() const { return sound_until_; }

 private:
  std::optional<Record> next();
  std::optional<std::string_view> next_line();
  bool refill();
  void complain(std::string what);

  std::filesystem::path path_;
  std::string buffer_;
  std::size_t consumed_ = 0;  ///< of the buffer
  std::int64_t offset_ = 0;   ///< in the file, of the buffer's end
  std::uint64_t lines_ = 0;
  std::uint64_t most_lines_ = ~0ULL;
  std::uint64_t sealed_lines_ = 0;  ///< up to the last seal before any damage
  TrueTime sealed_at_;
  bool ended_ = false;
  bool sealed_ = false;
  TrueTime last_;
  TrueTime sound_until_;
  std::vector<std::string_view> only_;
  std::optional<Record> ahead_;
  std::optional<std::string> damage_;
};

}  // namespace corvane::evidence
