#include "patch_files/feed_senders.hpp"

#include <algorithm>

namespace corvane::patch_files {
namespace {

/// A report may be older than the show's last change of the feed, and then tells of another.
PerLeg<wire::Ipv4> sender_of(const media::ForeignFeed& feed, PerLeg<wire::Ipv4> bound) {
  const media::Stream source = feed.source().stream;
  for (const Leg leg : kLegs) {
    const media::Flow& flow = source.flows[leg];
    const auto bars_it = [&](wire::Ipv4 only) { return only != wire::Ipv4{} && only != bound[leg]; };
    if (bound[leg] == wire::Ipv4{}) {
      bound[leg] = feed.senders[leg];
    } else if (!flow.exists() || bars_it(flow.source) || bars_it(feed.senders[leg])) {
      return feed.senders;
    }
  }
  return bound;
}

}  // namespace

FeedSenders senders_of(const show::Show& running, const FeedReports& reports) {
  std::map<std::pair<NodeId, Uid>, PerLeg<wire::Ipv4>> bound;
  for (const control::Notice& notice : reports.notices) {
    for (const media::FeedStatus& status : notice.report.feeds) bound[{notice.node, status.stream}] = status.senders;
  }
  FeedSenders senders;
  for (const show::Stream& stream : running.streams) {
    if (!stream.feed || stream.removed) continue;
    PerLeg<wire::Ipv4> heard = bound[{stream.sender, stream.media.uid}];
    const auto learnt = reports.learnt.find(control::feed_key(stream.media));
    if (heard == PerLeg<wire::Ipv4>{} && learnt != reports.learnt.end()) heard = learnt->second;
    const PerLeg<wire::Ipv4> known = sender_of(*stream.feed, heard);
    if (known != PerLeg<wire::Ipv4>{}) senders[stream.name] = known;
  }
  return senders;
}

void name_sender(show::Stream& stream, const FeedSenders& senders) {
  if (stream.feed && !stream.removed && senders.contains(stream.name)) stream.feed->senders = senders.at(stream.name);
}

}  // namespace corvane::patch_files
