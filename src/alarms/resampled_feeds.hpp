// What the devices that take in feeds from other clocks say of them, and what that means for the routes.
#pragma once

#include "alarms/findings.hpp"

namespace corvane::alarms {

/// Null unless the stream carries a feed, and its sender is heard.
const media::FeedStatus* status_of_feed(const show::Show& show, const Hearsay& hearsay, StreamId stream);

/// A route is no safer than the feed of its stream. Call it after the breaks have been marked.
void mark_feeds(const show::Show& show, const Hearsay& hearsay, std::span<Trace> traces);

void find_resampled_feed_trouble(const Scene& scene, std::vector<Alarm>& alarms);

}  // namespace corvane::alarms
