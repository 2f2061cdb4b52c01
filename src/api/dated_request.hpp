// A request that knows how long ago the crew gave it, so that a delayed mute, unmute or tone keeps its place.
#pragma once

#include <chrono>

#include "api/router.hpp"
#include "control/controller_api.hpp"

namespace corvane::api {

class DatedRequest {
 public:
  /// In a rehearsal that `is_in_lockstep`, clients count by another clock than the plant. It throws BadRequest.
  DatedRequest(const Call& call, control::Request request, bool is_in_lockstep);

  const control::Request& request() const { return request_; }

  /// It lay unread for so long that it may have been obeyed elsewhere and undone since. Only a leader may act on it.
  bool is_stale() const { return is_stale_; }

  /// With the age that it has at this moment.
  control::Request as_of_now() const;
  control::Reply submit_to(control::ControllerApi& desk) const;

 private:
  control::Request request_;
  std::chrono::steady_clock::time_point given_;
  bool is_stale_;
  bool is_in_lockstep_;
};

}  // namespace corvane::api
