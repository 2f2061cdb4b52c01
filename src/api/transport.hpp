// Playback of the show's WAV files, and takes. Each change is an apply of the running show with that one edit.
#pragma once

#include "api/request_body.hpp"
#include "control/controller_api.hpp"

namespace corvane::api {

class Service;

struct TransportRequest {
  enum class Verb : std::uint8_t { play, stop, seek, loop, start_take, stop_take };

  control::Request request;  ///< but for its action
  Verb verb{};
  std::optional<Duration> position;
  std::string take;  ///< its name
};

TransportRequest read_transport(const Call& call, std::string_view body);

/// On the controller's thread.
control::Reply submit(control::ControllerApi& desk, TransportRequest asked);

void serve_transport(Service& service);

}  // namespace corvane::api
