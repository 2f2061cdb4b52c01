// Turns "adopt this box" and "this spare takes that place" into an apply of the running show with one edit.
#pragma once

#include <variant>

#include "control/controller_api.hpp"
#include "show/boxes.hpp"

namespace corvane::api {

struct Replacement {
  std::string box;
  std::string node;
};

struct BoxRequest {
  control::Request request;  ///< but for its action
  std::variant<show::Adoption, Replacement> edit;
  std::vector<std::string> switched_off{};
};

/// On the controller's thread. Only a box that can be heard is taken, so a mistyped name cannot silence a good one.
control::Reply submit(control::ControllerApi& desk, BoxRequest asked);

}  // namespace corvane::api
