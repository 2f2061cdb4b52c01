// A file of whole lines. At 8 MiB it becomes NAME.1.EXTENSION, and seven such older files are kept.
#pragma once

#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "os/descriptor.hpp"

namespace corvane::api {

class RotatingFile {
 public:
  static Result<RotatingFile> open(const std::filesystem::path& path);

  /// A line that fails leaves nothing in the file, so it may be tried again.
  Result<> append(const std::string& line);

  /// How many lines have gone with the oldest files since the last call.
  std::size_t take_pushed_out() { return std::exchange(pushed_out_, 0); }

  /// All that an append may have changed: the file, what it was until a rotation, and their folder.
  std::vector<std::filesystem::path> paths() const;

 private:
  std::filesystem::path of_age(int age) const;
  Result<> reopen();
  Result<> rotate();
  Result<> write_whole(std::string_view text);
  off_t size() const;

  std::filesystem::path path_;
  std::size_t pushed_out_ = 0;
  Descriptor file_;  ///< closed after a failure, since the folder may be replaced before the next try
};

}  // namespace corvane::api
