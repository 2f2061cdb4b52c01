// Sends spdlog's lines to the standard output through the log's queue, so that no thread waits for their reader.
#pragma once

#include <spdlog/sinks/base_sink-inl.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <mutex>

#include "base/inheriting_mutex.hpp"
#include "base/log.hpp"

namespace corvane::cli {

class LogSink final : public spdlog::sinks::base_sink<InheritingMutex> {
 public:
  explicit LogSink(int descriptor) : descriptor_(descriptor) {}

  /// Only the first call counts, since another node of this process may be logging by the second.
  static void install(int descriptor = STDOUT_FILENO) {
    static std::once_flag once;
    std::call_once(once, [=] {
      spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<LogSink>(descriptor)));
    });
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    write_log(descriptor_, fmt::to_string(line));
  }
  void flush_() override {}

  int descriptor_;
};

}  // namespace corvane::cli
