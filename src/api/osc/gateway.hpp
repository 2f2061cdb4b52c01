// Show control: takes OSC over UDP from named senders, and tells them the active scene and the verdict.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "api/service.hpp"

namespace corvane::api::osc {

struct Settings {
  std::string at;       ///< ADDRESS:PORT
  std::string senders;  ///< NAME=ADDRESS or NAME=ADDRESS:PORT for each, with commas between
  std::filesystem::path passcode_file;
  bool insecure = false;  ///< no passcode is needed
};

class Gateway {
 public:
  static Result<> check(const Settings& settings);

  /// Before `service` starts. Its server is stopped when the gateway goes.
  static Result<std::unique_ptr<Gateway>> open(Service& service, const Settings& settings);

  virtual ~Gateway() = default;
};

}  // namespace corvane::api::osc
