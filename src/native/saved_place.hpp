// Keeps what a sender knows of the last `playback play` through a restart, as a line of numbers in a file of its own.
#pragma once

#include <filesystem>
#include <fstream>
#include <optional>

#include "media/file_place.hpp"
#include "os/file_syncer.hpp"

namespace corvane::native {

/// A file that cannot be written, or is torn, costs only what it would have saved.
class SavedPlace {
 public:
  /// `file` is empty for a device that has no disk.
  explicit SavedPlace(std::filesystem::path file) : file_(std::move(file)) {
    std::ifstream text(file_);
    if (!(text >> place_.command.n >> place_.jumps >> place_.has_lapsed)) place_ = {};
    text >> place_.lapsed_at.n >> place_.jump_count;
  }

  const media::FilePlace& place() const { return place_; }

  void save(const media::FilePlace& place) {
    const media::FilePlace known = place.command == place_.command ? place_ : media::FilePlace{place.command};
    if (file_.empty() || place == known) return;
    place_ = place;
    std::ofstream(file_) << place.command.n << ' ' << place.jumps << ' ' << place.has_lapsed << ' ' << place.lapsed_at.n
                         << ' ' << place.jump_count << '\n';
    if (!syncer_) syncer_.emplace();
    syncer_->add({file_, file_.has_parent_path() ? file_.parent_path() : "."});
  }

 private:
  std::filesystem::path file_;
  media::FilePlace place_;
  std::optional<FileSyncer> syncer_;
};

}  // namespace corvane::native
