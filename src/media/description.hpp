// Between a stream as we carry it and the SDP that tells other people's gear about it.
#pragma once

#include <string>

#include "media/stream.hpp"
#include "wire/sdp.hpp"

namespace corvane::media {

/// Red's section comes first. `clock` is what the plant follows now.
wire::Sdp describe(std::string name, const Stream& stream, const wire::SdpPtpClock& clock);

/// The foreign stream that `sdp` tells of, still without an id. To route it, put it in routing::Edit::foreign.
/// Of two paths the first is red, unless they are named the other way. A lone path is listened for on both networks.
Stream foreign_stream(const wire::Sdp& sdp);

}  // namespace corvane::media
