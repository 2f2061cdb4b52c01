// A keep or a reset gives up shows, which its client exports first. The request waits while that export is out of date.
#pragma once

#include <optional>
#include <string>

#include "control/controller_api.hpp"

namespace corvane::api {

/// The reply's `code` in the API.
inline constexpr char kSidesChangedCode[] = "sides-changed";
inline constexpr char kSidesHaveChanged[] =
    "the show or its routes have changed since they were exported; send it again";

/// Of the leader's show, its routes and its forks.
std::string digest_of_sides(control::ControllerApi& desk);

struct ShowRequest {
  control::Request request;
  std::optional<std::string> if_sides;  ///< it is `unavailable` unless this is the digest_of_sides()
};

/// On the controller's thread, so that no other change can come between.
control::Reply submit(control::ControllerApi& desk, const ShowRequest& asked);

}  // namespace corvane::api
