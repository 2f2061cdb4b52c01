#include "checker/excuses.hpp"

#include <boost/icl/interval_map.hpp>

#include "checker/absences.hpp"
#include "checker/feed_outages.hpp"
#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/passage.hpp"
#include "checker/reused_names.hpp"
#include "evidence/doubt.hpp"

namespace corvane::checker {
namespace {

/// Nanoseconds by packet. What overlaps adds up.
using Delays = boost::icl::interval_map<std::int64_t, std::int64_t, boost::icl::partial_absorber, std::less,
                                        boost::icl::inplace_plus, boost::icl::inter_section, Span>;

/// How often two sample clocks are compared.
constexpr Duration kLook = 20ms;

/// Also just before a life's first reading, and just after its last.
std::optional<Duration> show_offset_near(const CheckContext& context, NodeId node, TrueTime at) {
  const SampleTrack& clock = context.sample_clocks[node];
  const std::optional<std::size_t> life = context.history.node(node).life_at(at);
  const std::optional<Duration> offset = life ? clock.count.offset_near(at, *life) : std::nullopt;
  return offset ? std::optional(*offset + clock.renumbering_at(at)) : std::nullopt;
}

bool is_shifted(const CheckContext& context, const Delivery& delivery) {
  return context.right_shift(delivery.stream, delivery.receiver, start_of(delivery.time)) != 0ns ||
         context.right_shift(delivery.stream, delivery.receiver, end_of(delivery.time)) != 0ns;
}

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

void Excuses::hear(const ReportedStatus& testimony) {
  if (const auto* harmed = testimony.as<evidence::Harmed>(); harmed && harmed->harm != evidence::Harm::overflowed) {
    harmed_[{testimony.node, harmed->port, harmed->stream}].emplace_back(testimony.at, *harmed);
  } else if (const auto* captured = testimony.as<evidence::Captured>();
             captured && !media::is_foreign(captured->stream)) {
    captured_[captured->stream].emplace_back(testimony.at, *captured);
  }
}

void Excuses::hear_routes(const ReportedStatus& testimony) {
  if (const auto* started = testimony.as<evidence::RouteStarted>()) {
    if (context_.report.manifest.world == "native") playing_[{testimony.node, started->output}] = started->stream;
  } else if (const auto* stopped = testimony.as<evidence::RouteStopped>()) {
    if (const auto was = playing_.extract({testimony.node, stopped->output}))
      leaves_[was.mapped()].emplace_back(testimony.at, testimony.node);
  }
}

/// After a leave, a bridge asks twice who else wants the stream, and then drops it. A fault may have stopped the
/// receiver's answers.
Spans Excuses::pruned(const Path& path, const Delivery& delivery) const {
  constexpr Duration kLastQuery = 1s;
  Spans times;
  const auto leaves = leaves_.find(delivery.stream);
  if (leaves == leaves_.end()) return times;
  const wire::Traffic traffic = delivery.cadence.is_video() ? wire::Traffic::video : wire::Traffic::audio;
  for (const auto& [at, leaver] : leaves->second) {
    if (leaver != delivery.receiver)
      times += union_of(outages_of(context_, path.hops, traffic, {{between(at, at + kLastQuery)}}));
  }
  return times;
}

void Excuses::forget_before(TrueTime limit) {
  forget_in(harmed_, limit);
  forget_in(captured_, limit);
}

void Excuses::forget_paths_to(NodeId receiver) {
  std::erase_if(paths_, [&](const auto& entry) { return std::get<1>(entry.first) == receiver; });
}

Spans Excuses::excused(const Delivery& delivery) {
  if (media::is_foreign(delivery.stream)) return Spans(delivery.packets);
  // A packet is owed if any box that has been in its sender's place owes it.
  const NodeId place = context_.show.streams[delivery.stream].sender;
  Spans packets = union_of(grounds(delivery, place));
  for (const Stay& stay : context_.stays) {
    if (stay.place == place) packets &= union_of(grounds(delivery, stay.cables));
  }
  return packets;
}

void Excuses::count_excused(const Delivery& delivery, Spans gaps) {
  if (gaps.empty()) return;
  if (media::is_foreign(delivery.stream)) return excuse(context_.report, "foreign-stream", gaps);
  const NodeId sender = context_.sender_at(delivery.stream, start_of(delivery.time) + 1s);
  for (const auto& [exemption, packets] : grounds(delivery, sender)) {
    excuse(context_.report, exemption, gaps & packets);
    gaps -= packets;
  }
  excuse(context_.report, "two-times", gaps);
}

Grounds Excuses::taken_from(const Path& path, const Delivery& delivery, Duration crossing) const {
  Grounds taken;
  for (const auto& [exemption, times] : path.outages) {
    if (intersects(times, delivery.time)) taken[exemption] = delivery.stamped_in(times, crossing);
  }
  taken["fault"] += harmed_on(path, delivery) + delivery.stamped_in(path.blocked);
  if (!leaves_.empty()) taken["bridge-pruning"] = delivery.stamped_in(pruned(path, delivery));
  return taken;
}

Grounds Excuses::grounds(const Delivery& delivery, NodeId sender) {
  const Paths& paths = paths_of(delivery, sender);
  const Duration in_flight =
      media::time_of({delivery.cadence.playout_offset(context_.versions.longest_latency_of(delivery.receiver)) + 1}) -
      ShowTime{};
  // On the wall clock a stalled process may hold a packet for the whole latency, and a picture is sent over a frame.
  const bool is_prompt = context_.report.manifest.world == "sim" && !delivery.cadence.is_video();
  const Duration crossing =
      is_prompt ? std::min(in_flight, media::time_of(delivery.cadence.stamp(1)) - ShowTime{} + kCrossing) : in_flight;
  Grounds all;
  const Grounds blue = taken_from(paths.legs.blue, delivery, crossing);
  for (const auto& [on_red, from_red] : taken_from(paths.legs.red, delivery, crossing)) {
    for (const auto& [on_blue, from_blue] : blue) all[std::max(on_red, on_blue)] += from_red & from_blue;
  }
  for (const auto& [exemption, times] : paths.end_outages) {
    if (intersects(times, delivery.time)) all[exemption] += delivery.stamped_in(times, in_flight);
  }
  all["no-show-time"] = delivery.stamped_in(context_.without_time[sender]) - captured(delivery);
  if (context_.show.streams[delivery.stream].feed)
    all["lost-feed"] += delivery.stamped_in(prolonged(context_.without_time[sender], kFeedTiming));
  if (has_unseen_feed(context_, delivery.stream)) all["lost-feed"] += Spans(delivery.packets) - captured(delivery);
  all["muted-while-unlocked"] = delivery.stamped_in(context_.may_mute[delivery.receiver], in_flight);
  if (!delivery.cadence.is_video() || !is_shifted(context_, delivery)) return all;
  // The frames of a camera with another renumbering fall between the receiver's, and each counts as the next.
  const std::int64_t frame = delivery.cadence.packets_per_frame();
  const Spans widened = mapped(union_of(all), [&](Span span) {
    return Span{span.lower() - frame, span.upper() + frame};
  });
  all["renumbered-camera"] = widened & delivery.packets;
  return all;
}

Spans Excuses::between_two_times(const Delivery& delivery) const {
  if (media::is_foreign(delivery.stream)) return {};
  const NodeId sender = context_.sender_at(delivery.stream, start_of(delivery.time) + 1s);
  const SampleTrack& from = context_.sample_clocks[sender];
  const SampleTrack& to = context_.sample_clocks[delivery.receiver];
  const Span time = between(start_of(delivery.time) - kRealigning, end_of(delivery.time));
  Spans apart = (from.renumbered() & time) + (to.renumbered() & time);
  Spans agreed;
  for (TrueTime at = start_of(time); at < end_of(time); at += kLook) {
    const auto sent = show_offset_near(context_, sender, at);
    const auto received = show_offset_near(context_, delivery.receiver, at);
    if (sent && received && abs(*sent - *received) > kTwoTimes) apart += between(at - kLook, at + kLook);
  }
  // A sender that has just begun on another time may have counted packets that fell due before it had any.
  if (!apart.empty()) apart += context_.without_time[sender] & time;
  apart = prolonged(apart, kRealigning);
  for (const Span span : apart) {
    for (TrueTime at = start_of(span); at < end_of(span); at += kLook) {
      if (context_.meetings.agreed(sender, delivery.receiver, at)) agreed += between(at, at + kLook);
    }
  }
  const Duration in_flight =
      media::time_of({delivery.cadence.playout_offset(context_.versions.longest_latency_of(delivery.receiver))}) -
      ShowTime{};
  return delivery.stamped_in(apart - agreed, in_flight);
}

Spans Excuses::owed_by(StreamId other, const Delivery& delivery) {
  if (media::is_foreign(other)) return {};
  const media::Cadence cadence(context_.format_of(other));
  const auto overlapping = [](Span packets, const media::Cadence& from, const media::Cadence& to) {
    return Span{to.first_heard(from.stamp(packets.lower())), to.first_from(from.stamp(packets.upper()))};
  };
  const Delivery others{delivery.receiver, other,
                        cadence,           overlapping(delivery.packets, delivery.cadence, cadence),
                        delivery.time,     delivery.clock};
  return Spans(delivery.packets) - mapped(excused(others) + between_two_times(others),
                                          [&](Span span) { return overlapping(span, cadence, delivery.cadence); });
}

bool Excuses::only_renumbering_near(const Delivery& delivery, TrueTime at) {
  const NodeId sender = context_.sender_at(delivery.stream, at);
  const Span lately = between(at - kMeeting, at + kLongestPause);
  if (!intersects(context_.sample_clocks[sender].renumbered(), lately) &&
      !intersects(context_.sample_clocks[delivery.receiver].renumbered(), lately)) {
    return false;
  }
  const Paths& paths = paths_of(delivery, sender);
  return std::ranges::any_of(kLegs, [&](Leg leg) {
    const auto harms = [&](const show::Hop& hop) {
      const show::LinkEnd& from = context_.show.links[hop.link].from(hop.direction);
      return harmed_.contains({from.node, from.port, delivery.stream});
    };
    return !intersects(union_of(paths.legs[leg].outages), lately) && std::ranges::none_of(paths.legs[leg].hops, harms);
  });
}

Spans Excuses::captured(const Delivery& delivery) const {
  Spans packets;
  const auto log = captured_.find(delivery.stream);
  if (log == captured_.end()) return packets;
  // The receiver's next life has another count.
  const NodeHistory& receiver = context_.history.node(delivery.receiver);
  const std::optional<std::size_t> judged = receiver.life_at(start_of(delivery.time) + 1s);
  const TrueTime last = judged ? end_of(receiver.lives[*judged]) - 1ns : TrueTime::never();
  const SampleTrack& count = context_.sample_clocks[delivery.receiver];
  for (const auto& [at, run] : log->second) {
    const NodeId cables = context_.sender_at(delivery.stream, at - 1ns);
    const NodeHistory& sender = context_.history.node(cables);
    // Another life of the sender may count the same packets, by another time.
    const std::optional<std::size_t> life = sender.life_at(at - 1ns);
    const Spans alive(life ? sender.lives[*life] & delivery.time : delivery.time);
    // A run goes on through a renumbering of either end, and each part of it is placed by the counts of its own time.
    for (const Span part : alive - count.renumbered() - context_.sample_clocks[cables].renumbered()) {
      const TrueTime then = end_of(part) - 1ns;
      const Duration shift =
          context_.renumbering_of(delivery.stream, cables, then) - count.renumbering_at(std::min(then, last));
      const std::int64_t first = run.first + delivery.cadence.packets_in(shift);
      packets += delivery.stamped_in(Spans(part), 1ns) & Span{first, first + run.packets};
    }
  }
  return packets;
}

const Excuses::Paths& Excuses::paths_of(const Delivery& delivery, NodeId sender) {
  const auto [entry, fresh] = paths_.try_emplace({delivery.stream, delivery.receiver, sender});
  Paths& paths = entry->second;
  if (!fresh) return paths;
  const wire::Traffic traffic = delivery.cadence.is_video() ? wire::Traffic::video : wire::Traffic::audio;
  std::vector<Join> joins = context_.joins_of_all[delivery.receiver];
  const auto own = context_.joins.find({context_.versions.original_of(delivery.stream), delivery.receiver});
  if (own != context_.joins.end()) std::ranges::copy(own->second, std::back_inserter(joins));
  for (const Leg leg : kLegs) {
    paths.legs[leg].hops = show::path_between(context_.show, sender, delivery.receiver, leg);
    paths.legs[leg].outages = outages_of(context_, paths.legs[leg].hops, traffic, joins);
    // The kernel's bridge may stop sending a stream into a silent cut, and then nothing records what the cut takes.
    if (context_.report.manifest.world == "native")
      paths.legs[leg].blocked = blocked(context_, paths.legs[leg].hops, traffic);
  }
  paths.end_outages = grounds_of(context_, delivery.receiver);
  // Packets are tagged under the show's keys.
  for (const NodeId end : {sender, delivery.receiver})
    paths.end_outages["lost-keys"] += context_.history.node(end).without_keys;
  paths.end_outages["not-in-show"] +=
      context_.history.node(sender).not_in_show + times_not_sent(context_, delivery.stream, sender);
  paths.end_outages["other-stream-id"] = with_other_ids(context_, delivery.stream, sender, delivery.receiver);
  if (context_.show.streams[delivery.stream].feed)
    paths.end_outages["lost-feed"] = feed_outages(context_, delivery.stream, sender);
  return paths;
}

/// A timestamp is show time. Where an end is renumbered within the delivery, it may be under the old stamps or the new.
Spans Excuses::packets_named(const evidence::Harmed& harmed, const Delivery& delivery) const {
  const media::Cadence& cadence = delivery.cadence;
  const SampleTrack& sender = context_.sample_clocks[context_.sender_at(delivery.stream, start_of(delivery.time) + 1s)];
  Spans packets;
  for (const TrueTime at : {start_of(delivery.time), start_of(delivery.time) + 1500ms, end_of(delivery.time)}) {
    const Duration shift = context_.right_shift(delivery.stream, delivery.receiver, at);
    const media::Place place{harmed.rtp_timestamp, harmed.position};
    const ShowTime near = delivery.clock(start_of(delivery.time)) - shift;
    if (const auto sent = cadence.packet_at(place, near, sender.renumbering_at(at))) {
      const media::PacketNumber first = *sent + cadence.packets_in(shift);
      packets += Span{first, first + harmed.packets} & delivery.packets;
    }
    if (sender.renumbered().empty() && context_.sample_clocks[delivery.receiver].renumbered().empty()) break;
  }
  return packets;
}

Spans Excuses::harmed_on(const Path& path, const Delivery& delivery) const {
  Spans taken;
  Delays delays;
  for (const show::Hop& hop : path.hops) {
    const show::LinkEnd& from = context_.show.links[hop.link].from(hop.direction);
    const auto log = harmed_.find({from.node, from.port, delivery.stream});
    if (log == harmed_.end()) continue;
    for (const auto& [at, harmed] : log->second) {
      for (const Span packets : packets_named(harmed, delivery)) {
        if (harmed.harm == evidence::Harm::delayed) {
          delays += std::pair(packets, std::int64_t{harmed.delay.count()});
        } else {
          taken += packets;
        }
      }
    }
  }
  for (const auto& [packets, delay] : delays) {
    if (Duration{delay} > evidence::kPromisedSkew) taken += packets;
  }
  return taken;
}

}  // namespace corvane::checker
