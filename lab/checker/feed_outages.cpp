#include "checker/feed_outages.hpp"

#include "checker/absences.hpp"
#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "evidence/doubt.hpp"
#include "physics/feed_tones.hpp"
#include "show/addresses.hpp"

namespace corvane::checker {
namespace {

/// Nothing records which of a guest's packets a fault takes.
Spans harmed_on(const CheckContext& context, const std::vector<show::Hop>& path, const std::vector<Join>& joins) {
  Spans times = union_of(outages_of(context, path, wire::Traffic::audio, joins));
  for (const show::Hop& hop : path) {
    for (const LinkEpisode& episode : context.history.link(hop.link)) {
      if (!episode.touches(hop.direction, wire::Traffic::audio)) continue;
      const Duration delay = evidence::longest_delay(episode.fault.impairment);
      if (episode.loss() > 0 || delay > evidence::kPromisedSkew) times += prolonged(episode.bites(), delay + kCrossing);
    }
  }
  return times;
}

}  // namespace

bool has_unseen_feed(const CheckContext& context, StreamId stream) {
  if (media::is_foreign(stream) || !context.show.streams[stream].feed) return false;
  return context.report.manifest.world != "sim" || !physics::socket_of_feed(context.show, context.show.streams[stream]);
}

Spans feed_outages(const CheckContext& context, StreamId stream, NodeId cables) {
  if (has_unseen_feed(context, stream)) return {};
  const show::Stream& own = context.show.streams[stream];
  const NodeId socket = *physics::socket_of_feed(context.show, own);
  const media::FeedSource source = own.feed->source();
  const Spans not_sent = times_not_sent(context, stream, cables) + context.history.node(cables).not_in_show;
  std::vector<Join> joins;
  for (const Span span : not_sent) joins.push_back({span});
  Spans on_all(between(TrueTime{}, TrueTime::never()));
  for (const Leg leg : kLegs) {
    const media::Flow& flow = source.stream.flows[leg];
    if (flow.exists() && (!source.is_unicast(leg) || flow.group.address == show::address_of(cables, leg)))
      on_all &= harmed_on(context, show::path_between(context.show, socket, cables, leg), joins);
  }
  return prolonged(on_all + not_sent, kFeedTiming);
}

}  // namespace corvane::checker
