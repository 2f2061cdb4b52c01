// What a token that is limited to zones may ask for. Whatever is not allowed here is refused.
#pragma once

#include "api/access.hpp"
#include "control/request.hpp"
#include "show/show.hpp"

namespace corvane::api {

/// Fails unless `request` is an edit that takes effect at once, and only at devices in the caller's zones.
Result<> check_zones(const Caller& caller, const control::Request& request, const show::Show& show);

/// Whether that takes so little that it may be done where mutes are read.
bool is_quick_to_check(const control::Request& request);

}  // namespace corvane::api
