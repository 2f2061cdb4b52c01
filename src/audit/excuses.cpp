#include "audit/excuses.hpp"

#include <boost/icl/interval_map.hpp>

#include "audit/limits.hpp"
#include "audit/outages.hpp"
#include "evidence/doubt.hpp"

namespace corvane::audit {
namespace {

/// Nanoseconds by packet. What overlaps adds up.
using Delays = boost::icl::interval_map<std::int64_t, std::int64_t, boost::icl::partial_absorber, std::less,
                                        boost::icl::inplace_plus, boost::icl::inter_section, Span>;

void forget_in(auto& logs, TrueTime limit) {
  for (auto entry = logs.begin(); entry != logs.end();) {
    auto& log = entry->second;
    while (!log.empty() && log.front().first < limit) log.pop_front();
    entry = log.empty() ? logs.erase(entry) : std::next(entry);
  }
}

}  // namespace

Spans Delivery::stamped_in(const Spans& times, Duration in_flight) const {
  const auto first_from = [&](TrueTime at) { return cadence.first_from(media::sample_at(clock(at))); };
  return mapped(times & time, [&](Span span) {
    return Span{first_from(start_of(span) - in_flight), first_from(end_of(span))} & packets;
  });
}

void Excuses::hear(const Testimony& testimony) {
  if (const auto* harmed = testimony.as<evidence::Harmed>(); harmed && harmed->harm != evidence::Harm::overflowed) {
    harmed_[{testimony.node, harmed->port, harmed->stream}].emplace_back(testimony.at, *harmed);
  } else if (const auto* captured = testimony.as<evidence::Captured>()) {
    captured_[captured->stream].emplace_back(testimony.at, *captured);
  }
}

void Excuses::forget_before(TrueTime limit) {
  forget_in(harmed_, limit);
  forget_in(captured_, limit);
}

void Excuses::forget_paths_to(NodeId receiver) {
  std::erase_if(paths_, [&](const auto& entry) { return entry.first.second == receiver; });
}

Spans Excuses::excused(const Delivery& delivery) {
  if (media::is_foreign(delivery.stream)) return Spans(delivery.packets);
  const Paths& paths = paths_of(delivery);
  const Duration in_flight = media::time_of({delivery.cadence.playout_offset(hearing_.show.latency) + 1}) - ShowTime{};
  PerLeg<Spans> taken;
  for (const Leg leg : kLegs) {
    taken[leg] = delivery.stamped_in(paths.legs[leg].outages, in_flight) + harmed_on(paths.legs[leg], delivery);
  }
  const NodeId sender = hearing_.show.streams[delivery.stream].sender;
  const Spans unsendable = delivery.stamped_in(hearing_.without_time[sender]) - captured(delivery.stream);
  const Spans muted = delivery.stamped_in(hearing_.may_mute[delivery.receiver], in_flight);
  return (taken.red & taken.blue) + delivery.stamped_in(paths.end_outages, in_flight) + unsendable + muted;
}

Spans Excuses::captured(StreamId stream) const {
  Spans packets;
  if (const auto log = captured_.find(stream); log != captured_.end()) {
    for (const auto& [at, run] : log->second) packets += Span{run.first, run.first + run.packets};
  }
  return packets;
}

const Excuses::Paths& Excuses::paths_of(const Delivery& delivery) {
  const auto [entry, fresh] = paths_.try_emplace({delivery.stream, delivery.receiver});
  Paths& paths = entry->second;
  if (!fresh) return paths;
  const NodeId sender = hearing_.show.streams[delivery.stream].sender;
  const wire::Traffic traffic = delivery.cadence.is_video() ? wire::Traffic::video : wire::Traffic::audio;
  std::vector<Join> joins = hearing_.joins_of_all[delivery.receiver];
  if (hearing_.joins.contains(entry->first))
    std::ranges::copy(hearing_.joins.at(entry->first), std::back_inserter(joins));
  for (const Leg leg : kLegs) {
    paths.legs[leg].hops = show::path_between(hearing_.show, sender, delivery.receiver, leg);
    paths.legs[leg].outages = outages_of(hearing_, paths.legs[leg].hops, traffic, joins);
  }
  paths.end_outages = outages_of(hearing_, sender) + outages_of(hearing_, delivery.receiver);
  if (hearing_.not_in_show.contains(delivery.stream)) paths.end_outages += hearing_.not_in_show.at(delivery.stream);
  return paths;
}

Spans Excuses::harmed_on(const Path& path, const Delivery& delivery) const {
  const ShowTime near = delivery.clock(start_of(delivery.time));
  Spans taken;
  Delays delays;
  for (const show::Hop& hop : path.hops) {
    const show::LinkEnd& from = hearing_.show.links[hop.link].from(hop.direction);
    const auto log = harmed_.find({from.node, from.port, delivery.stream});
    if (log == harmed_.end()) continue;
    for (const auto& [at, harmed] : log->second) {
      const auto first = delivery.cadence.packet_at({harmed.rtp_timestamp, harmed.position}, near);
      if (!first) continue;
      const Span packets = Span{*first, *first + harmed.packets} & delivery.packets;
      if (harmed.harm == evidence::Harm::delayed) {
        delays += std::pair(packets, std::int64_t{harmed.delay.count()});
      } else {
        taken += packets;
      }
    }
  }
  for (const auto& [packets, delay] : delays) {
    if (Duration{delay} > evidence::kPromisedSkew) taken += packets;
  }
  return taken;
}

}  // namespace corvane::audit
