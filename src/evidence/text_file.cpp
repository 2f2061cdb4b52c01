#include "evidence/text_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <utility>

#include "evidence/gzip.hpp"
#include "evidence/layout.hpp"
#include "evidence/line.hpp"

namespace corvane::evidence {
namespace {

/// Small, because ten festivals have 6,000 files on the go.
constexpr std::size_t kBufferBytes = kMemberBytes;

}  // namespace

void FileSink::write(const Record& record) {
  append_line(buffer_, record);
  ++lines_;
  last_ = record.at;
  if (buffer_.size() >= kBufferBytes - 256) flush();
}

void FileSink::seal() {
  if (lines_ == sealed_lines_) return;
  append_line(buffer_, {last_, Sealed{lines_}});
  sealed_lines_ = ++lines_;
  flush();
}

void FileSink::sync() {
  if (sealed_lines_ == 0) return;
  const int file = open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  if (fdatasync(file) != 0 && outcome_) outcome_ = fail("cannot sync {}: {}", path_.string(), std::strerror(errno));
  if (file >= 0) ::close(file);
}

Result<> FileSink::close() {
  seal();
  return outcome_;
}

void FileSink::flush() {
  const std::string packed = is_packed(path_) ? pack(buffer_) : std::string();
  std::string_view rest = packed.empty() ? buffer_ : packed;
  const int file = open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0666);
  while (file >= 0 && !rest.empty()) {
    const ssize_t written = ::write(file, rest.data(), rest.size());
    if (written < 0 && errno == EINTR) continue;
    if (written <= 0) break;
    rest.remove_prefix(static_cast<std::size_t>(written));
  }
  if (!rest.empty() && outcome_) outcome_ = fail("cannot write {}: {}", path_.string(), std::strerror(errno));
  if (file >= 0) ::close(file);
  buffer_.clear();
}

std::optional<TrueTime> FileReader::stop_at_last_seal() {
  FileReader scout(path_);
  while (scout.next()) {
  }
  most_lines_ = scout.sealed_lines_;
  sealed_ = true;
  return most_lines_ > 0 ? std::optional(scout.sealed_at_) : std::nullopt;
}

std::optional<Record> FileReader::next_before(TrueTime limit) {
  if (!ahead_) ahead_ = next();
  if (!ahead_ || ahead_->at >= limit) return std::nullopt;
  return std::exchange(ahead_, std::nullopt);
}

std::optional<Record> FileReader::next() {
  while (const auto line = next_line()) {
    ++lines_;
    const auto is_its_word = [&](std::string_view word) { return line->substr(line->find(' ') + 1).starts_with(word); };
    if (!only_.empty() && std::ranges::none_of(only_, is_its_word)) continue;
    const std::optional<Record> record = parse_line(*line);
    sealed_ = false;
    if (!record) {
      complain(fmt::format("line {} is not a record", lines_));
    } else if (const auto* seal = std::get_if<Sealed>(&record->fact)) {
      sealed_ = true;
      if (seal->lines != lines_ - 1) complain(fmt::format("it had {} lines, and now has {}", seal->lines, lines_ - 1));
      if (!damage_) sealed_lines_ = lines_, sealed_at_ = record->at;
    } else if (record->at < last_) {
      complain(fmt::format("time runs backwards at line {}", lines_));
    } else {
      last_ = record->at;
      if (!damage_) sound_until_ = last_;
      return record;
    }
  }
  if (!sealed_) complain(offset_ == 0 ? "it is missing" : fmt::format("it is cut short after line {}", lines_));
  return std::nullopt;
}

std::optional<std::string_view> FileReader::next_line() {
  if (lines_ == most_lines_) return std::nullopt;
  std::size_t end = 0;
  while ((end = buffer_.find('\n', consumed_)) == std::string::npos) {
    if (!refill()) return std::nullopt;
  }
  const std::size_t begin = std::exchange(consumed_, end + 1);
  return std::string_view(buffer_).substr(begin, end - begin);
}

bool FileReader::refill() {
  if (ended_) return false;
  buffer_.erase(0, std::exchange(consumed_, 0));
  char block[kLongestMember];
  std::ifstream file(path_, std::ios::binary);
  file.seekg(offset_).read(block, sizeof block);
  std::string_view read(block, static_cast<std::size_t>(file.gcount()));
  // No record is as long as a buffer, and a file with no line breaks must not fill the memory.
  ended_ = read.empty() || buffer_.size() >= kBufferBytes;
  if (ended_) return false;

  if (!is_packed(path_)) {
    buffer_ += read;
  } else if (const auto member = unpack_first(read, buffer_)) {
    read = read.substr(0, *member);
  } else {
    complain(fmt::format("it cannot be unpacked after line {}; if it was packed afresh, gunzip it", lines_));
    ended_ = true;
  }
  offset_ += std::ssize(read);
  return !ended_;
}

void FileReader::complain(std::string what) {
  if (!damage_) damage_ = std::move(what);
}

}  // namespace corvane::evidence
