#include "api/show_log_writer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace corvane::api {
namespace {

constexpr std::chrono::milliseconds kBetweenTries{250};
constexpr std::size_t kBytesAtOnce = 16'384;

std::string loss_of(std::size_t entries) {
  return fmt::format(R"({{"time":null,"kind":"entries-lost","count":{},"local_time":null}})", entries);
}

}  // namespace

ShowLogWriter::ShowLogWriter(RotatingFile file)
    : file_(std::move(file)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void ShowLogWriter::add(std::string line) {
  const std::scoped_lock lock(mutex_);
  if (waiting_.size() == kMostWaiting) {
    dropped_ += 1 + std::ranges::count(waiting_.front(), '\n');
    waiting_.pop_front();
  }
  waiting_.push_back(std::move(line));
  changed_.notify_one();
}

void ShowLogWriter::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !waiting_.empty(); })) {
    const std::size_t dropped = std::exchange(dropped_, 0);
    std::string lines = std::move(waiting_.front());
    for (waiting_.pop_front(); !waiting_.empty() && lines.size() < kBytesAtOnce; waiting_.pop_front())
      lines.append(1, '\n').append(waiting_.front());
    lock.unlock();
    if (dropped > 0 && !write(loss_of(dropped), stop)) return;
    if (!write(lines, stop)) return;
    const std::size_t pushed_out = file_.take_pushed_out();
    if (pushed_out > 0 && !write(loss_of(pushed_out), stop)) return;
    syncer_.add(file_.paths());
    if (const std::optional<Error> error = syncer_.take_error()) spdlog::warn("{}", error->message);
    lock.lock();
  }
}

/// False if the disk still refuses the line as the controller stops.
bool ShowLogWriter::write(const std::string& line, const std::stop_token& stop) {
  Result<> written = file_.append(line);
  if (written) return true;
  spdlog::warn("the show log's entries wait in memory: {}", written.error().message);
  for (bool is_last_try = false; !written && !is_last_try; written = file_.append(line)) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, kBetweenTries, [] { return false; });
    is_last_try = stop.stop_requested();
  }
  written ? spdlog::info("the show log is written again") : spdlog::error("the show log's waiting entries are lost");
  return written.has_value();
}

}  // namespace corvane::api
