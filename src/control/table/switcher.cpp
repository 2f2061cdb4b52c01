#include "control/table/switcher.hpp"

#include <algorithm>

#include "control/table/step.hpp"

namespace corvane::control {
namespace {

constexpr Duration kSlowPoll = 50ms;

/// A patch cannot be taken back, so a cue's is made only this far ahead: enough to outlast a stall of the host.
constexpr Duration kCueAhead = 60ms;
/// A cue for the earliest safe sample cannot be withdrawn, and comes when the whole plant is at its busiest.
constexpr Duration kSceneAhead = 100ms;
/// So near its time, a cue no longer waits for the patch before it to take hold.
constexpr Duration kCueLatest = 10ms;

/// How long a switch waits for a new stream's second leg, and for its first. Then it goes ahead on the other outputs.
constexpr Duration kSecondLegWait = 10ms;
constexpr Duration kFirstLegWait = 100ms;

constexpr Duration kLately = 150ms;

/// How long after its last packet a stream still counts as arriving. Slow pictures may come in one burst each.
Duration lately(const media::Stream& stream) {
  const auto* video = std::get_if<media::VideoFormat>(&stream.format);
  return video ? std::max<Duration>(kLately, Duration{1500ms} * video->rate_denominator / video->rate_numerator)
               : kLately;
}

bool either_source(const media::Route& route, const auto& test) {
  return test(route.stream) || (route.backup && test(route.backup->stream));
}

}  // namespace

void Switcher::follow(const Table& table) {
  table_ = &table;
  ++revision_;
  tails_.note_table(table);
  joining_since_.reset();
  const std::vector<Armed> before = std::exchange(armed_, {});
  for (const proto::Cue* cue : table.cues()) {
    const media::SampleTime at{cue->at()};
    if (cue->fired() > 0) continue;
    const auto earlier = std::ranges::find(before, at, &Armed::at);
    armed_.push_back({at, cue->scheduled() ? kCueAhead : kSceneAhead,
                      earlier == before.end() ? LocalTime::never() : earlier->joined});
  }
}

void Switcher::renumber(std::int64_t samples) {
  if (last_.from == media::SampleTime{}) return;
  last_.from = last_.from + samples;
  if (samples < 0) last_.cues_until = last_.cues_until + samples;
}

void Switcher::catch_up(LocalTime now, const Timeline& clock) {
  if (last_.serial == 0) return;
  for (const Armed& cue : armed_) {
    const LocalTime due = clock.local_time(media::time_of(cue.at));
    if (cue.at <= last_.cues_until || due > now || due <= playout_.heard_until()) continue;
    join(cue.at, now);
    patch(cue.at, now);
  }
}

LocalTime Switcher::run(LocalTime now, const std::optional<Timeline>& clock) {
  if (!table_) return LocalTime::never();
  tails_.note_latency(playout_.latency(), now);
  if (!clock) {
    if (would_begin_on_an_old_route(now)) return next_look(now);
    // Patched now, it plays from the first moment of show time. Only a table with cues must know the time first.
    if ((table_is_new() && armed_.empty()) || has_awaited_stream_come(now)) patch({}, now);
    return awaited_.empty() ? LocalTime::never() : next_look(now);
  }
  if (held_.serial != last_.serial && playout_.patched()) take_hold(now);
  LocalTime next = advance(now, *clock);
  const auto cue = std::ranges::upper_bound(armed_, std::max(last_.cues_until, media::sample_at(clock->show_time(now))),
                                            {}, &Armed::at);
  playout_.expect_patch(cue != armed_.end() ? std::optional(cue->at) : std::nullopt);
  if (held_.serial != last_.serial)
    next = std::min(next, next_look(std::max(clock->local_time(media::time_of(last_.from)) - 1ms, now)));
  return std::min(next, prove(now));
}

/// Before its first show time, a rack amid a swap only joins the streams. Its wait for the new one begins with the
/// time.
bool Switcher::would_begin_on_an_old_route(LocalTime now) {
  if (last_.serial != 0 || !armed_.empty() || !table_->has_rows(Table::Kind::kOutgoing)) return false;
  join({}, now);
  joining_since_ = now;
  for (auto& [key, joined] : joined_) joined.at = now;
  return std::ranges::any_of(joined_,
                             [&](const auto& it) { return it.second.replaces && !has_come(it.second.stream, now); });
}

LocalTime Switcher::advance(LocalTime now, const Timeline& clock) {
  const bool taking_hold = held_.serial != last_.serial;
  const ShowTime time = clock.show_time(now);
  const media::SampleTime earliest = std::max(whole_millisecond_after(time), last_.cues_until);
  const auto cue = std::ranges::upper_bound(armed_, last_.cues_until, {}, &Armed::at);
  const Duration to_cue = cue != armed_.end() ? media::time_of(cue->at) - time : Duration::max();
  const Duration to_patch = cue != armed_.end() ? to_cue - cue->ahead : Duration::max();

  if (to_cue > 0ns && to_patch <= 0ns) {
    join(cue->at, now);
    // A table switches with a cue that is near, unless that would make its wait longer than any other's.
    if (table_is_new() && !taking_hold && to_cue > kCueLatest && now + to_cue - changed_at_ > kFirstLegWait) {
      patch(earliest, now);
      return next_look(now);
    }
    const bool ready = !taking_hold && new_streams_arrive(now);
    // A cue that came too late for its streams to be joined switches late, rather than with a gap.
    const bool has_joined = now - cue->joined >= kCueLatest;
    if (!ready && (to_cue > kCueLatest || !has_joined))
      return std::min(next_look(now), now + std::max<Duration>(to_cue - kCueLatest, 1ms));
    patch(cue->at, now);
    return cue + 1 == armed_.end() && awaited_.empty() ? LocalTime::never() : next_look(now);
  }
  if (table_is_new() || to_cue <= 0ns || has_awaited_stream_come(now)) {
    join(earliest, now);
    // The table may have changed under a cue that has been patched, as by a failover that the cue is to revert.
    const Duration to_patched = media::time_of(last_.cues_until) - time;
    const bool amends_cue = to_patched > 0ns && to_patched <= kCueLatest &&
                            std::ranges::binary_search(armed_, last_.cues_until, {}, &Armed::at);
    if ((!taking_hold || amends_cue) && new_streams_arrive(now) && !awaits_next_packet(now)) patch(earliest, now);
    return next_look(now);
  }
  if (!awaited_.empty()) return now + std::clamp<Duration>(to_patch, 1ms, kSecondLegWait);
  return cue != armed_.end() ? now + std::clamp<Duration>(to_patch, 1ms, 1s) : LocalTime::never();
}

/// Joins the streams that are to play from `at` on, unless it has already.
void Switcher::join(media::SampleTime at, LocalTime now) {
  const std::ptrdiff_t cues = std::ranges::upper_bound(armed_, at, {}, &Armed::at) - armed_.begin();
  if (std::exchange(joined_cues_, cues) == cues && joining_since_) return;
  if (!joining_since_) {
    if (table_is_new()) changed_at_ = now;
    joining_since_ = now;
    one_leg_since_.reset();
  }
  for (Armed& cue : armed_) cue.joined = std::min(cue.joined, now);
  const Forecast then = forecast(*table_, at);
  std::vector<media::Route> routes = table_->routes(then.outputs);
  // Each new table must not begin the wait for a stream again, or a run of edits would put off every switch.
  const std::map<StreamKey, Joined> before = std::exchange(joined_, {});
  const auto await = [&](const media::Stream& stream) -> Joined& {
    const auto earlier = before.find(stream_key(stream));
    const Joined first{stream, earlier == before.end() ? now : earlier->second.at};
    return joined_.try_emplace(stream_key(stream), first).first->second;
  };
  for (const media::Route& route : routes) {
    await(route.selected()).replaces |=
        std::ranges::any_of(std::span(then.outgoing).subspan(route.output, route.channels), &OutputState::stream);
    // A route that is playing may need its new backup from the very first sample.
    if (route.backup && watched_.contains(stream_key(route.selected())) && legs_arriving(route.selected(), now) == 0)
      await(route.unselected());
  }
  // A table that has waited long does not wait for the cue.
  if (cues > 0 && table_is_new()) std::ranges::copy(table_->routes(table_->outputs()), std::back_inserter(routes));
  // A rack that is starting does not play its outgoing routes yet, and will if their replacements do not come.
  if (last_.serial == 0) std::ranges::copy(table_->routes(then.outgoing), std::back_inserter(routes));
  prepare(std::move(routes));
}

/// Joins the streams of `routes`, of what is deferred, and of every cue to come.
void Switcher::prepare(std::vector<media::Route> routes) {
  std::map<StreamKey, media::Stream> streams;
  if (!table_is_new()) streams = awaited_;
  for (const proto::Cue* cue : table_->cues()) {
    if (cue->fired() > 0 || cue->at() <= last_.cues_until.n) continue;
    for (const proto::Edit& edit : cue->edits()) {
      for (const StreamKey key : {edit.route().stream(), edit.route().backup()}) {
        if (const Source* source = table_->source(key)) streams.try_emplace(key, source->stream);
      }
    }
  }
  for (const auto& [key, stream] : streams) routes.push_back({stream});
  playout_.prepare(routes);
}

bool Switcher::new_streams_arrive(LocalTime now) {
  int fewest_legs = 2;
  for (const auto& [key, joined] : joined_) {
    const auto watched = watched_.find(key);
    const bool is_playing = watched != watched_.end() && watched->second.stream == joined.stream;
    const int legs = legs_arriving(joined.stream, now);
    if ((awaited_.contains(key) ? legs == 0 : is_playing) || now - joined.at >= kFirstLegWait) continue;
    fewest_legs = std::min(fewest_legs, legs);
  }
  if (fewest_legs == 1 && !one_leg_since_) one_leg_since_ = now;
  return fewest_legs == 2 || (one_leg_since_ && now - *one_leg_since_ >= kSecondLegWait) ||
         now - *joining_since_ >= kFirstLegWait;
}

/// A stream that was arriving a moment ago is about to show whether its sender is still there.
bool Switcher::awaits_next_packet(LocalTime now) const {
  return now - *joining_since_ < kFirstLegWait && std::ranges::any_of(joined_, [&](const auto& each) {
           const Joined& joined = each.second;
           return joined.replaces && !has_come(joined.stream, now) && legs_arriving(joined.stream, now) > 0;
         });
}

void Switcher::patch(media::SampleTime from, LocalTime now) {
  Forecast then = forecast(*table_, from);
  last_ = {last_.serial + 1, revision_, from, from, std::vector<bool>(then.outputs.size()), table_->show().number()};
  awaited_.clear();
  takeovers_.clear();
  std::vector<media::Route> routes = table_->routes(then.outputs);
  for (const media::Route& route : routes) {
    const auto old = std::span(then.outgoing).subspan(route.output, route.channels);
    if (std::ranges::none_of(old, &OutputState::stream)) continue;
    if (either_source(route, [&](const media::Stream& it) { return has_come(it, now); })) {
      takeovers_.push_back(feed_of(route).outputs);
      std::ranges::fill(old, OutputState{});
      continue;
    }
    std::ranges::copy(old, then.outputs.begin() + route.output);
    std::fill_n(last_.deferred.begin() + route.output, route.channels, true);
    awaited_[stream_key(route.stream)] = route.stream;
    if (route.backup) awaited_[stream_key(route.backup->stream)] = route.backup->stream;
  }
  patched_ = table_->routes(then.outputs);
  outgoing_ = std::move(then.outgoing);
  // A rack that is starting has joined its outgoing routes too, so their silence is a gap from this patch on.
  if (last_.serial == 1 && !awaited_.empty()) std::ranges::copy(patched_, std::back_inserter(routes));

  // A route whose stream has stopped begins with its next packet, rather than with a gap, if it is not prepared.
  std::erase_if(routes, [&](const media::Route& it) {
    return !either_source(it, [&](const media::Stream& source) { return legs_arriving(source, now) > 0; }) &&
           (playout_.last_arrival(it.stream, Leg::red) || playout_.last_arrival(it.stream, Leg::blue));
  });
  prepare(std::move(routes));
  last_.from = playout_.patch(patched_, from);
  if (from == media::SampleTime{}) tails_ = {};  // nothing has sounded before show time
  tails_.note_failovers(table_->outputs());
  tails_.note_patch(patched_);
  prepare({});
  // The crew expects sound from a scene's very sample, so silence from then on is a gap.
  for (const media::Route& route : patched_) {
    const auto first = then.cued.begin() + route.output;
    if (std::count(first, first + route.channels, true) > 0) playout_.begin_regardless(route);
  }
  joining_since_.reset();
  joined_.clear();
  news_ = true;
}

void Switcher::take_hold(LocalTime now) {
  last_.from = playout_.patch_stamp().value_or(last_.from);
  const std::map<StreamKey, Watched> before = std::exchange(watched_, {});
  const auto watch = [&](const media::Stream& stream) {
    const auto old = before.find(stream_key(stream));
    const bool is_same = old != before.end() && old->second.stream == stream;
    watched_.try_emplace(stream_key(stream), is_same ? old->second : Watched{stream, DualLegProof(stream)});
  };
  for (const media::Route& route : patched_) {
    watch(route.stream);
    if (route.backup) watch(route.backup->stream);
  }
  has_left_ |= std::ranges::any_of(before, [&](const auto& it) { return !watched_.contains(it.first); });
  changed_ |= playing_ != patched_ || last_.show != show_switch_.version;
  if (last_.show != show_switch_.version) show_switch_ = {last_.show, last_.serial, last_.from};
  playing_ = patched_;
  held_ = last_;
  tails_.note_hold(now);
  proof_from_ = now + 1ms;
  news_ = true;
}

LocalTime Switcher::prove(LocalTime now) {
  const auto raise = [this](std::optional<LocalTime>& proof, Serial& serial, std::optional<LocalTime> seen) {
    if (proof >= proof_from_ || seen <= proof) return;
    proof = seen;
    news_ = true;
    if (proof >= proof_from_)
      changed_ |= std::exchange(serial, held_.serial) < std::max<Serial>(show_switch_.serial, 1);
  };
  LocalTime next = LocalTime::never();
  std::optional<bool> is_awaited;
  for (auto& [key, each] : watched_) {
    if (each.proof.on_both >= proof_from_) continue;
    const PerLeg<std::optional<LocalTime>> last{playout_.last_arrival(each.stream, Leg::red),
                                                playout_.last_arrival(each.stream, Leg::blue)};
    raise(each.proof.on_one, each.proved_on_one, std::max(last.red, last.blue));
    const PerLeg<std::optional<LocalTime>> since{playout_.steady_since(each.stream, Leg::red),
                                                 playout_.steady_since(each.stream, Leg::blue)};
    raise(each.proof.on_both, each.proved_on_both,
          each.legs.see(last, playout_.has_same_last_packet(each.stream), since));
    if (each.proof.on_both >= proof_from_) continue;
    const int legs = legs_arriving(each.stream, now);
    changed_ |= std::exchange(each.legs_arriving, legs) > legs;
    const bool hopeful = now - proof_from_ < kLately || legs == 2;
    const bool is_first = each.proved_on_both < std::max<Serial>(show_switch_.serial, 1);
    if (!is_awaited) is_awaited = has_unproved_change(*table_);
    next = std::min(next, hopeful && (is_first || *is_awaited) ? next_look(now) : now + kSlowPoll);
  }
  return next;
}

Switcher::Proof Switcher::proof_of(StreamKey stream) const {
  const auto found = watched_.find(stream);
  return found == watched_.end() ? Proof{} : found->second.proof;
}

/// After a stall, later packets may be waiting unread.
bool Switcher::is_recent(const media::Stream& stream, std::optional<LocalTime> arrival, LocalTime now) const {
  return arrival && std::clamp(playout_.heard_until(), now - playout_.latency(), now) - *arrival <= lately(stream);
}

bool Switcher::arriving(const media::Stream& stream, Leg leg, LocalTime now) const {
  return is_recent(stream, playout_.last_arrival(stream, leg), now);
}

int Switcher::legs_arriving(const media::Stream& stream, LocalTime now) const {
  return arriving(stream, Leg::red, now) + arriving(stream, Leg::blue, now);
}

/// Its sender may have died just before the change, so only a later packet counts.
bool Switcher::has_come(const media::Stream& stream, LocalTime now) const {
  const auto last = std::max(playout_.last_arrival(stream, Leg::red), playout_.last_arrival(stream, Leg::blue));
  return last >= changed_at_ && is_recent(stream, last, now);
}

bool Switcher::has_awaited_stream_come(LocalTime now) const {
  return std::ranges::any_of(awaited_, [&](const auto& awaited) { return has_come(awaited.second, now); });
}

void Switcher::describe(std::vector<Playing>& playing, LocalTime now) const {
  playing.clear();
  for (const media::Route& route : playing_) {
    const Watched& watched = watched_.at(stream_key(route.selected()));
    const std::optional<LocalTime> refused = playout_.last_refusal(route.selected());
    playing.push_back({feed_of(route),
                       {arriving(route.selected(), Leg::red, now), arriving(route.selected(), Leg::blue, now)},
                       watched.proved_on_both,
                       watched.proved_on_one,
                       refused && now - *refused <= lately(route.selected())});
    for (const Leg leg : kLegs)
      playing.back().unselected_arriving[leg] = route.backup && arriving(route.unselected(), leg, now);
    playing.back().unselected_lacks_input = playout_.unselected_lacks_input(route);
  }
}

}  // namespace corvane::control
