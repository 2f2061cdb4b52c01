#include "api/rotating_file.hpp"

#include <fcntl.h>

#include <algorithm>
#include <fstream>

namespace corvane::api {
namespace {

constexpr off_t kFileBytes = 8 << 20;
constexpr int kOlderFiles = 7;

std::size_t lines_in(const std::filesystem::path& file) {
  std::ifstream text(file);
  return std::count(std::istreambuf_iterator<char>(text), {}, '\n');
}

}  // namespace

Result<RotatingFile> RotatingFile::open(const std::filesystem::path& path) {
  RotatingFile file;
  file.path_ = path;
  return file.reopen().map([&] { return std::move(file); });
}

Result<> RotatingFile::append(const std::string& line) {
  Result<> ready = file_ ? Result<>() : reopen();
  if (ready && size() > 0 && size() + std::ssize(line) >= kFileBytes) ready = rotate();
  return ready.and_then([&] { return write_whole(line + '\n'); });
}

std::vector<std::filesystem::path> RotatingFile::paths() const {
  return {path_, of_age(1), path_.has_parent_path() ? path_.parent_path() : "."};
}

std::filesystem::path RotatingFile::of_age(int age) const {
  if (age == 0) return path_;
  return path_.parent_path() / fmt::format("{}.{}{}", path_.stem().string(), age, path_.extension().string());
}

Result<> RotatingFile::reopen() {
  std::error_code ignored;
  std::filesystem::create_directories(path_.parent_path(), ignored);
  file_ = Descriptor(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0666));
  if (!file_) return refused("open " + path_.string());
  // Half a line, which a power cut may leave, must not spoil the next.
  std::ifstream earlier(path_);
  return earlier.seekg(-1, std::ios::end) && earlier.get() != '\n' ? write_whole("\n") : Result<>();
}

Result<> RotatingFile::rotate() {
  file_ = {};
  // Only the files before the first free name move, so a rotation that is tried again pushes no more of them out.
  int age = 0;
  while (age < kOlderFiles && access(of_age(age).c_str(), F_OK) == 0) ++age;
  std::size_t oldest_lines = age == kOlderFiles ? lines_in(of_age(age)) : 0;
  for (; age > 0; --age) {
    const std::filesystem::path newer = of_age(age - 1);
    if (std::rename(newer.c_str(), of_age(age).c_str()) != 0) return refused("rename " + newer.string());
    pushed_out_ += std::exchange(oldest_lines, 0);
  }
  return reopen();
}

Result<> RotatingFile::write_whole(std::string_view text) {
  const off_t before = size();
  while (!text.empty()) {
    const ssize_t written = write(file_.number(), text.data(), text.size());
    if (written < 0 && errno == EINTR) continue;
    if (written <= 0) {
      const auto failure = refused("write " + path_.string());
      std::ignore = ftruncate(file_.number(), before);
      file_ = {};
      return failure;
    }
    text.remove_prefix(written);
  }
  return {};
}

off_t RotatingFile::size() const { return lseek(file_.number(), 0, SEEK_END); }

}  // namespace corvane::api
