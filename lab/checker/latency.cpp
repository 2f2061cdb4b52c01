#include "checker/latency.hpp"

#include <algorithm>
#include <set>

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/passage.hpp"
#include "checker/places.hpp"
#include "checker/running_versions.hpp"
#include "checker/words.hpp"
#include "media/cadence.hpp"

namespace corvane::checker {
namespace {

/// A device switches on the next whole millisecond after the newest packet that it has, of any stream.
constexpr Duration kSwitching = 5ms;

/// A device whose clock is on another time waits this long at most for a change's sample.
constexpr Duration kLongestWait = 6s;

bool differ(Duration one, Duration other) { return media::samples_in(one) != media::samples_in(other); }

/// A latency belongs to a place in the show, and the box on `cables` may fill another's.
NodeId place_under(const CheckContext& context, evidence::NameKey show, NodeId cables, TrueTime at) {
  return other_place_of(context, context.versions.at(show), cables, at).value_or(cables);
}

Duration latency_under(const CheckContext& context, evidence::NameKey show, std::optional<NodeId> cables, TrueTime at) {
  return context.versions.latency_of(show, cables ? std::optional(place_under(context, show, *cables, at)) : cables);
}

bool has_own_latency(const CheckContext& context, evidence::NameKey show, NodeId cables, TrueTime at) {
  return context.versions.at(show).own_latencies.contains(place_under(context, show, cables, at));
}

std::set<Duration> latencies_during(const CheckContext& context, NodeId node, Span span,
                                    std::optional<NodeId> receiver) {
  std::set<Duration> latencies;
  for (const auto& [version, times] : context.running.at(node)) {
    if (intersects(times, span)) latencies.insert(latency_under(context, version, receiver, end_of(span)));
  }
  return latencies;
}

/// Whether devices are on different times, or have lately been.
bool has_two_times(const CheckContext& context, TrueTime at) {
  std::optional<Duration> first;
  for (NodeId node = 0; node < context.node_count(); ++node) {
    const SampleTrack& clock = context.sample_clocks[node];
    if (!context.is_device(node)) continue;
    if (intersects(clock.renumbered(), between(at - kLongestWait, at + 1s))) return true;
    const std::optional<Duration> offset = clock.show_offset_at(at);
    if (!first) first = offset;
    if (offset && abs(*offset - *first) > kTwoTimes) return true;
  }
  return false;
}

/// When no controller could give the box a version of the show.
Spans untold(const CheckContext& context, NodeId node) {
  return out_of_touch(context, node) + without_a_version_for(context, node);
}

/// Whether the version that the box runs gives it no latency of its own, and the crew went on without it to a later
/// one.
bool may_have_missed_its_own(const CheckContext& context, NodeId node, TrueTime at) {
  const auto names_it = [&](const Request* apply) { return apply->accepted <= at && apply->says_is_off(node); };
  if (!context.versions.ever_has_own_latency(node) || std::ranges::none_of(context.requests.applies(), names_it))
    return false;
  const auto next = context.runs.at(node).upper_bound(at - kSwitching);
  return next != context.runs.at(node).begin() && !has_own_latency(context, std::prev(next)->second.show, node, at) &&
         intersects(untold(context, node), between(at - kCatchingUp, at));
}

}  // namespace

void LatencyJudge::hear(const ReportedStatus& testimony) {
  const auto* change = testimony.as<evidence::LatencyChanged>();
  if (!change) return;
  const auto is_it = [&](Duration latency) { return !differ(latency, change->latency); };
  if (std::ranges::any_of(context_.versions.latencies(), is_it)) {
    claims_[{testimony.node, testimony.life}] = change->latency;
    return;
  }
  context_.report[Promise::play].add({testimony.at, context_.name(testimony.node), "took a latency that no show has"});
}

Duration LatencyJudge::claimed_by(const ReportedStatus& testimony) const {
  const auto claim = claims_.find({testimony.node, testimony.life});
  return claim == claims_.end() ? context_.show.latency : claim->second;
}

void LatencyJudge::hear(const ReportedStatus& testimony, StreamId stream, Span stamps, Duration latency) {
  if (context_.versions.latencies().size() > 1)
    runs_.push_back({testimony.node, testimony.life, testimony.at, stream, stamps, latency});
}

void LatencyJudge::hear(const ReportedStatus& testimony, const evidence::Played& played, Duration latency) {
  if (context_.versions.latencies().size() == 1) return;
  hear(testimony, played.stream, {played.stamp.n, played.stamp.n + played.samples}, latency);
  if (may_have_own_latency(testimony.node, testimony.at)) return;

  const bool is_foreign = media::is_foreign(played.stream);
  const std::int64_t packet = media::Cadence(context_.format_of(played.stream)).stamp(1).n;
  const std::int64_t first = played.stamp.n - played.displacement.packets * packet;
  const Span captured{first, first + played.samples};
  std::optional<std::size_t> life;
  if (!is_foreign)
    life = context_.history.node(context_.sender_at(played.stream, testimony.at)).life_at(testimony.at - played.ready);
  std::map<std::int64_t, Sounded>& by_latency = sounded_[{played.stream, life}];
  Sounded& own = by_latency[media::samples_in(latency)];
  own.all += captured;
  if (!played.unlocked) own.unmarked += captured;
  for (const auto& [samples, other] : by_latency) {
    if (&other == &own) continue;
    const Spans fresh = (other.all & captured) - echo_;
    echo_ += fresh;
    context_.report.clocks.echo += media::time_of({static_cast<std::int64_t>(count(fresh))}) - ShowTime{};
    if (played.unlocked || !intersects(other.unmarked, captured)) continue;
    if (is_foreign) {
      const auto apart = static_cast<std::int64_t>(count(other.unmarked & captured));
      excuse(context_.report, "foreign-latency", media::time_of({apart}) - ShowTime{});
      continue;
    }
    context_.report[Promise::align].add(
        {testimony.at, context_.name(testimony.node),
         fmt::format("played {} at another latency than another output, and neither was marked",
                     context_.show.name_of(played.stream))});
  }
}

void LatencyJudge::judge(TrueTime until) {
  const auto later = std::stable_partition(runs_.begin(), runs_.end(), [&](const Run& it) { return it.at <= until; });
  std::for_each(runs_.begin(), later, [this](const Run& run) { judge(run); });
  runs_.erase(runs_.begin(), later);
}

void LatencyJudge::judge(const Run& run) {
  const SampleTrack& clock = context_.sample_clocks[run.receiver];
  const std::optional<Duration> offset = clock.count.offset_near(run.at, run.life);
  if (!offset) return;
  for (const std::int64_t count : {run.stamps.lower(), run.stamps.upper() - 1}) {
    const TrueTime at = std::min(TrueTime{(media::time_of({count}) - *offset).ns}, run.at);
    const media::SampleTime stamp{count + media::samples_in(clock.renumbering_at(at))};
    std::optional<Known> known = known_to(run.receiver, at, stamp, run.receiver);
    // A device that the controller could not tell must learn it from the first packets of a sender that was told.
    const bool had_time =
        count - run.stamps.lower() > media::samples_in(context_.versions.longest_latency_of(run.receiver) + kSwitching);
    if (!known && had_time && !media::is_foreign(run.stream) && !may_have_own_latency(run.receiver, at)) {
      known = known_to(context_.sender_at(run.stream, at), at, stamp, std::nullopt);
      if (known && known->is_about_to_change) continue;
    }
    if (!known) excuse(context_.report, "unknown-latency");
    if (!known || !wrong_[run.receiver](differ(known->latency, run.latency))) continue;
    context_.report[Promise::play].add(
        {at, context_.name(run.receiver),
         fmt::format("played {} at a latency of {}, when the show's was {}", context_.show.name_of(run.stream),
                     in_words(run.latency), in_words(known->latency))});
  }
}

bool LatencyJudge::may_have_own_latency(NodeId node, TrueTime at) const {
  if (!context_.versions.ever_has_own_latency(node)) return false;
  const Span lately = between(at - kLongestWait, at + kSwitching);
  if (context_.versions.empty() || intersects(context_.uninformed.at(node), lately)) return true;
  return std::ranges::any_of(context_.running.at(node), [&](const auto& it) {
    return intersects(it.second, lately) && has_own_latency(context_, it.first, node, at);
  });
}

/// What `node` has been told of the latency of `receiver`, or without one of the show's. Nothing, where faults leave
/// that open.
std::optional<LatencyJudge::Known> LatencyJudge::known_to(NodeId node, TrueTime at, media::SampleTime stamp,
                                                          std::optional<NodeId> receiver) const {
  if (context_.versions.empty()) return Known{context_.versions.latency_of(evidence::kFirstShow, receiver)};
  const Span span = between(at - kSwitching, at + kSwitching);
  if (intersects(context_.uninformed.at(node), span)) return std::nullopt;
  const bool is_recent =
      latencies_during(context_, node, between(at - kLongestWait, end_of(span)), receiver).size() > 1;
  if (is_recent && has_two_times(context_, at)) return std::nullopt;
  std::set<Duration> latencies = latencies_during(context_, node, span, receiver);
  // A device that was not told of its own latency follows its senders to the show's.
  if (receiver && may_have_missed_its_own(context_, node, at))
    latencies.merge(latencies_during(context_, node, span, std::nullopt));
  const std::vector<const Request*>& applies = context_.requests.applies();
  const auto led = [&](const Request* it) { return context_.lineage.find(it->version)->led; };
  const auto last = std::find_if(applies.rbegin(), applies.rend(), [&](const Request* it) {
    const auto was_given_the_sample = [&](const Request* earlier) {
      return earlier->version == it->version && earlier->accepted < it->accepted && earlier->is_acknowledged() &&
             earlier->reply.stamp;
    };
    if (led(it) > at) return false;
    if (!it->is_retry()) return true;
    return it->accepted <= led(it) && (it->reply.stamp || std::ranges::none_of(applies, was_given_the_sample));
  });
  if (latencies.size() == 1) {
    // A controller that has lost every copy of the show changes from its own file's latency, which may be any.
    const auto is_before = [&](TrueTime loss) { return loss < at; };
    const bool waits = std::any_of(last, applies.rend(), [&](const Request* it) {
      return at < led(it) + kCatchingUp && it->reply.stamp > stamp.n;
    });
    if (waits && std::ranges::any_of(store_losses(context_), is_before)) return std::nullopt;
    return Known{*latencies.begin()};
  }
  if (latencies.size() != 2) return std::nullopt;
  if (last == applies.rend() || !(*last)->is_acknowledged() || !(*last)->reply.stamp) return std::nullopt;
  const Request& apply = **last;
  const Duration after = latency_under(context_, apply.head.scene, receiver, at);
  const Span telling = between(apply.accepted - kCatchingUp, led(&apply) + kCatchingUp);
  // A version whose commit was held up comes after its own sample.
  if (led(&apply) > apply.accepted + kShortestNotice) return std::nullopt;
  // The controller may have chosen the sample by another time.
  for (TrueTime then = start_of(telling); then < apply.accepted; then += kCatchingUp / 10) {
    if (has_two_times(context_, then)) return std::nullopt;
  }
  if (intersects(untold(context_, node), telling) || latencies.erase(after) == 0) return std::nullopt;
  if (latencies_during(context_, node, between(start_of(telling), apply.accepted), receiver) != latencies)
    return std::nullopt;
  return stamp.n >= *apply.reply.stamp ? Known{after} : Known{*latencies.begin(), true};
}

}  // namespace corvane::checker
