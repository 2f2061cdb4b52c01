// A sound file whose blocks are kept in memory as they go on the wire: all of them, or those that are needed soon.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <sndfile.hh>
#include <vector>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace corvane::recording {

class SoundFile {
 public:
  static constexpr std::int64_t kBlockFrames = 4096;

  /// Loads nothing. A file with fewer channels than the stream is repeated across them.
  static Result<std::unique_ptr<SoundFile>> open(const std::filesystem::path& file, std::uint16_t channels);

  std::int64_t frames() const { return frames_; }
  std::size_t frame_bytes() const { return frame_bytes_; }

  // For one thread, which may wait for the disk.

  Result<> load_all();

  /// Drops the blocks that have none of these frames, and loads the first few of the others that are missing.
  Result<> keep_only(const std::vector<std::int64_t>& frames);

  /// Fills `content` from frame `position` on, going round at the end. False if some of that is not loaded.
  /// For any threads. Safe in real time.
  bool read(std::int64_t position, MutableBytes content) const;

 private:
  struct Block {
    std::vector<std::uint8_t> bytes;
    std::atomic<bool> is_loaded = false;
    mutable std::atomic<int> readers = 0;
    std::optional<std::size_t> digest;  ///< of what it last held
  };

  /// The file's size, and the time of its last change.
  using Stamp = std::array<std::int64_t, 3>;

  Stamp read_stamp() const;
  Result<> read_header();
  bool go_to(std::int64_t frame);
  Result<> decode(std::size_t block, std::vector<std::uint8_t>& bytes);
  Result<> read_again();
  Result<> load(std::size_t block);

  std::filesystem::path path_;
  SndfileHandle sound_;
  int descriptor_ = -1;         ///< which `sound_` owns
  std::optional<Stamp> stamp_;  ///< when the header was read. None if it must be read again
  std::size_t file_channels_ = 0;
  std::int64_t frames_ = 0;
  std::int64_t frames_now_ = 0;  ///< by the latest header
  std::int64_t next_frame_ = 0;  ///< that `sound_` would read
  std::size_t frame_bytes_ = 0;
  std::vector<Block> blocks_;
  std::vector<std::size_t> held_;  ///< the blocks that have memory
  std::vector<std::size_t>
      sounding_;                  ///< the blocks that have been read, but for silent ones. One that differs goes first
  std::optional<Stamp> same_at_;  ///< when the file was last known to hold the sound that it was opened with
  std::optional<Stamp> opened_at_;
  bool is_whole_ = false;
};

}  // namespace corvane::recording
