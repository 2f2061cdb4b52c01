// Show control: takes OSC over UDP from named senders, and tells them the active scene and the verdict.
#pragma once

#include <memory>

#include "api/service.hpp"

namespace corvane::api::osc {

class Gateway {
 public:
  /// `at` is ADDRESS:PORT. `senders` is NAME=ADDRESS or NAME=ADDRESS:PORT for each, with commas between.
  static Result<> check(std::string_view at, std::string_view senders);

  /// Before `service` starts. Its server is stopped when the gateway goes.
  static Result<std::unique_ptr<Gateway>> open(Service& service, std::string_view at, std::string_view senders);

  virtual ~Gateway() = default;
};

}  // namespace corvane::api::osc
