// The SDP of one of the show's streams, as the controller gives it out.
#pragma once

#include <string>

#include "control/controller_api.hpp"
#include "show/show.hpp"

namespace corvane::api {

class Service;

/// For versions, which only have to grow, across restarts too, and are needed before there is any show time.
inline Duration calendar_tai() { return std::chrono::system_clock::now().time_since_epoch() + 37s; }

/// On the server's thread. It names the grandmaster that the stream's sender last said that it follows. Its version
/// rises whenever it differs from the last that was given out (RFC 8866, 5.2).
std::string sdp_of(Service& service, const std::vector<control::ListedDevice>& devices, StreamId stream);

}  // namespace corvane::api
