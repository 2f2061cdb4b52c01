// The streams of a show that carry a feed from another clock.
#pragma once

#include <functional>
#include <string>

#include "base/result.hpp"
#include "control/table/feed.hpp"
#include "show/card_inputs.hpp"
#include "show/show.hpp"

namespace corvane::show {

/// Fails if a feed has a group of one of the show's streams, if it could never come to its device, or if that could not
/// tell two unicast feeds apart.
Result<> check_feeds(const Show& show);

/// By node. Zero where one is not known.
using KnownAddresses = std::function<PerLeg<wire::Ipv4>(NodeId)>;

/// Fails if the feed is sent by unicast to an address that is known not to be the `device`'s.
Result<> check_destination(const Show& show, const media::FeedSource& source, NodeId device,
                           const KnownAddresses& known);

/// Names what the stream carries: its card's `inputs`, or its feed. A stream with another text has another sound.
std::string source_text(const Stream& stream, const CardInputs& inputs);

/// For people, on one line.
std::string feed_in_words(const media::ForeignFeed& feed);

/// The feed of `stream`, as it weighs on the links.
control::Source foreign_source_of(const Stream& stream);

/// True if the show elects one of its own grandmasters, and none of them follows an outside reference.
bool has_own_time(const Show& show);

}  // namespace corvane::show
