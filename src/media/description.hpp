// Between a stream as we carry it and the SDP that tells other people's gear about it.
#pragma once

#include <string>

#include "media/stream.hpp"
#include "wire/sdp.hpp"

namespace corvane::media {

/// Red's section comes first. `clock` is what the plant follows now.
wire::Sdp describe(std::string name, const Stream& stream, const wire::SdpPtpClock& clock);

/// For an i= line, in the form that AES67 gear writes: "2 channels: Kick, Snare". It has as many whole labels as fit in
/// `longest` bytes, and a channel with none has its number. Empty if there are no labels.
std::string describe_channels(const Stream& stream, const std::vector<std::string>& labels, std::size_t longest);

/// Which of a sender's addresses its SDP and SAP give as their origin.
inline wire::Ipv4 origin_among(const PerLeg<wire::Ipv4>& addresses) {
  return addresses.red == wire::Ipv4{} ? addresses.blue : addresses.red;
}

/// The foreign stream that `sdp` tells of, still without an id. To route it, put it in control::Edit::foreign.
/// Its `uid` is the SDP's session, which for one of the show's own streams is that stream's uid. Its `sender` is the
/// SDP's plant.
/// Of two paths the first is red, unless they are named the other way. A lone path is listened for on both networks,
/// unless describe_foreign() has named it for one.
Stream foreign_stream(const wire::Sdp& sdp);

/// The reverse of that.
wire::Sdp describe_foreign(std::string name, const Stream& stream);

/// The clock offset that a SAP packet gives `stream`, if that is a foreign one on show time. This allocates only if the
/// packet is compressed, or names a group of the stream.
std::optional<std::uint32_t> announced_offset(const Stream& stream, Bytes packet);

/// Whether it has a leg, and no group or port that is kept for something else.
Result<> check_foreign(const Stream& stream);

/// Whether a device's media lanes would be given its packets. What has been stored must open without this.
Result<> check_ports(const Stream& stream);

bool shares_a_group(const Stream& foreign, const Stream& own);

/// Whether each of `flows` would receive a leg of `own`.
bool would_receive(const PerLeg<Flow>& flows, const Stream& own);

/// Whether `foreign` was made from the SDP of `own`, or of one of its legs. A group alone does not show that: it must
/// have its session too, or else its source and its format. Plants that began from one file share their sessions, so
/// a session counts only with the number of this `plant`, and nothing counts with another's.
bool tells_of(const Stream& foreign, const Stream& own, std::uint32_t plant);

/// For a `plant` whose time is its own: it fails if `foreign` is stamped by the clock of another plant.
Result<> check_same_plant(const Stream& foreign, std::uint32_t plant);

/// For people: what to do with a stream that follows another clock.
std::string advice_on_other_clock(const Format& format);

/// For people: why `foreign`, which has a group of the stream `own` of that `name`, cannot be routed.
std::string describe_clash(const Stream& foreign, const Stream& own, std::string_view name, std::uint32_t plant);

}  // namespace corvane::media
