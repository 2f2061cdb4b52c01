// A node's log as one JSON object on each line, for collectors.
#pragma once

#include <spdlog/formatter.h>

#include <nlohmann/json.hpp>

namespace corvane::cli {

class JsonLines final : public spdlog::formatter {
 public:
  explicit JsonLines(std::string node) : node_(std::move(node)) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& line) override {
    const nlohmann::ordered_json entry{
        {"unix_s", std::chrono::duration<double>(message.time.time_since_epoch()).count()},
        {"level", fmt::to_string(spdlog::level::to_string_view(message.level))},
        {"node", node_},
        {"message", fmt::to_string(message.payload)}};
    line.append(entry.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
  }

  std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonLines>(node_); }

 private:
  std::string node_;
};

}  // namespace corvane::cli
