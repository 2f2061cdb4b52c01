// The SDP of one of the show's streams, as the controller gives it out.
#pragma once

#include <string>

#include "control/controller_api.hpp"
#include "show/show.hpp"

namespace corvane::api {

/// On the controller's thread. It names the grandmaster that the stream's sender last said that it follows.
std::string sdp_of(const show::Show& show, const std::vector<control::ListedDevice>& devices, StreamId stream);

}  // namespace corvane::api
