#include "control/table/switcher.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

constexpr Duration kPoll = 1ms;
constexpr Duration kSlowPoll = 50ms;
constexpr std::size_t kSwitchesKept = 8;
constexpr std::ptrdiff_t kMostFiredTold = 16;

/// A patch cannot be taken back, so a cue's is made only this far ahead: enough to outlast a stall of the host.
constexpr Duration kCueAhead = 60ms;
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

/// An old route, with its stream as `table` has it since an apply, and with the channels that are left.
std::optional<media::Route> refitted(media::Route route, const Table& table) {
  const auto is_its = [&](const Source& it) {
    return it.stream.id == route.stream.id && it.stream.uid == route.stream.uid;
  };
  const auto source = std::ranges::find_if(table.sources, is_its);
  if (source == table.sources.end() || media::is_foreign(route.stream.id)) return route;
  const auto* audio = std::get_if<media::AudioFormat>(&source->stream.format);
  const int room = (audio ? audio->channels : 1) - route.first_channel;
  if (room <= 0 || source->stream.format.index() != route.stream.format.index()) return std::nullopt;
  route.stream = source->stream;
  route.channels = static_cast<std::uint16_t>(std::min<int>(route.channels, room));
  return route;
}

bool replaces_any(const Feed& feed, const std::vector<media::Route>& routes) {
  return std::ranges::any_of(routes, [&](const media::Route& route) {
    return route.stream.id != feed.stream && feed_of(route).outputs.overlaps(feed.outputs);
  });
}

}  // namespace

void Switcher::follow(const Table& table, bool stale) {
  keeps_old_ = !stale;
  new_cues_.clear();
  for (const Cue& cue : table.cues) {
    if (!table_ || !table_->cue(cue.request)) new_cues_.push_back(cue.request);
  }
  table_ = table;
  unfolded_.clear();
  table_is_new_ = true;
  joining_since_.reset();
  fold_applied_cues();
}

bool Switcher::has_reached(Version version) const {
  if (held_.empty()) return false;
  const Switch& made = held_.back().made;
  // Every show file has its own version zero.
  return made.version > 0 ? made.version >= version : version == 0 && !table_is_new_ && made.serial == last_.serial;
}

void Switcher::renumber(std::int64_t samples) {
  if (!table_ || last_.from == media::SampleTime{}) return;
  last_.from = last_.from + samples;
  if (samples > 0) return;
  for (const Cue& cue : table_->cues) {
    if (cue.at <= last_.cues_until) applied_.push_back(cue.request);
  }
  fold_applied_cues();
  last_.cues_until = last_.cues_until + samples;
  reached_ = reached_ + samples;
}

bool Switcher::has_switched(const Cue& cue) const {
  return cue.at <= std::min(reached_, last_.cues_until) || std::ranges::count(applied_, cue.request) > 0;
}

void Switcher::fold_applied_cues() {
  const auto is_applied = [this](const Cue& cue) { return std::ranges::count(applied_, cue.request) > 0; };
  for (const Cue& cue : table_->cues) {
    if (!is_applied(cue)) continue;
    apply(cue.change, table_->feeds);
    unfolded_.push_back(cue.request);
  }
  std::erase_if(table_->cues, is_applied);
}

LocalTime Switcher::run(LocalTime now, const std::optional<Timeline>& clock) {
  if (!table_) return LocalTime::never();
  if (!clock) {
    // Patched now, it plays from the first moment of show time. Only a table with cues must know the time first.
    keeps_old_ = false;  // nothing new has sounded, so there is nothing more to keep
    if (table_is_new_ && table_->cues.empty()) patch({}, now);
    return LocalTime::never();
  }
  const auto taking_hold = [this] { return last_.serial != (held_.empty() ? 0 : held_.back().made.serial); };
  if (taking_hold() && playout_.patched()) take_hold(now);
  LocalTime next = advance(now, *clock, taking_hold());
  if (taking_hold()) next = std::min(next, std::max(clock->local_time(media::time_of(last_.from)), now + kPoll));
  reached_ = std::max(reached_, std::min(last_.cues_until, media::sample_at(clock->show_time(now))));
  const auto cue = std::ranges::upper_bound(table_->cues, reached_, {}, &Cue::at);
  if (cue != table_->cues.end() && cue->at <= last_.cues_until)
    next = std::min(next, std::max(clock->local_time(media::time_of(cue->at)), now + kPoll));
  return std::min(next, prove(now));
}

const Cue* Switcher::next_cue() const {
  const auto cue = std::ranges::upper_bound(table_->cues, last_.cues_until, {}, &Cue::at);
  return cue == table_->cues.end() ? nullptr : &*cue;
}

LocalTime Switcher::advance(LocalTime now, const Timeline& clock, bool taking_hold) {
  const ShowTime time = clock.show_time(now);
  const media::SampleTime earliest = std::max(whole_millisecond_after(time), last_.cues_until);
  const Cue* cue = next_cue();
  const Duration to_cue = cue ? media::time_of(cue->at) - time : Duration::max();

  if (to_cue > 0ns && to_cue <= kCueAhead) {
    if (!joining_since_) join(table_->feeds_at(cue->at), now);
    // A table switches with a cue that is near, unless that would make its wait longer than any other's.
    if (table_is_new_ && !taking_hold && to_cue > kCueLatest && now + to_cue - changed_at_ > kFirstLegWait) {
      new_cues_.clear();  // their streams were joined with the table's
      patch(earliest, now);
      return now + kPoll;
    }
    const bool ready = !taking_hold && new_streams_arrive(table_->feeds_at(cue->at), now);
    // A cue that came too late for its streams to be joined switches late, rather than with a gap.
    const bool has_joined = now - *joining_since_ >= kCueLatest || std::ranges::count(new_cues_, cue->request) == 0;
    if (ready || (to_cue <= kCueLatest && has_joined)) patch(cue->at, now);
    return now + kPoll;
  }
  const auto is_here = [&](const Feed& feed) { return has_come(feed, now); };
  if (table_is_new_ || to_cue <= 0ns || std::ranges::any_of(last_.deferred, is_here)) {
    const Feeds target = table_->feeds_at(earliest);
    if (!joining_since_) join(target, now);
    if (!taking_hold && new_streams_arrive(target, now) && !awaits_next_packet(target, earliest, now))
      patch(earliest, now);
    return now + kPoll;
  }
  if (!last_.deferred.empty()) return now + std::clamp<Duration>(to_cue - kCueAhead, kPoll, kSecondLegWait);
  return cue ? now + std::max(std::min<Duration>(to_cue - kCueAhead, 1s), kPoll) : LocalTime::never();
}

void Switcher::join(const Feeds& target, LocalTime now) {
  prepare(target);
  joining_since_ = now;
  if (table_is_new_) changed_at_ = now;
  one_leg_since_.reset();
  // Each new table must not begin the wait for a stream again, or a run of edits would put off every switch.
  std::vector<Joined> joined;
  for (const Feed& feed : target) {
    const media::Stream& stream = table_->source(feed.stream).stream;
    const auto earlier = std::ranges::find(joined_, stream, &Joined::stream);
    joined.push_back(earlier == joined_.end() ? Joined{stream, now} : *earlier);
  }
  joined_ = std::move(joined);
}

/// Joins the streams of `target`, of what is deferred, and of every cue to come.
void Switcher::prepare(Feeds target) {
  if (!table_is_new_) target.insert(target.end(), last_.deferred.begin(), last_.deferred.end());
  for (const Cue& cue : table_->cues) {
    if (cue.at > last_.cues_until) target.insert(target.end(), cue.change.added.begin(), cue.change.added.end());
  }
  playout_.prepare(routes_of(target));
}

bool Switcher::new_streams_arrive(const Feeds& target, LocalTime now) {
  int fewest_legs = 2;
  for (const Feed& feed : target) {
    const media::Stream& stream = table_->source(feed.stream).stream;
    if (std::ranges::count(patched_, stream, &media::Route::stream) > 0 &&
        std::ranges::count(last_.deferred, feed) == 0)
      continue;
    const int legs = arriving(stream, Leg::red, now) + arriving(stream, Leg::blue, now);
    if (legs == 0 && std::ranges::count(last_.deferred, feed.stream, &Feed::stream) > 0) continue;
    const auto joined = std::ranges::find(joined_, stream, &Joined::stream);
    if (joined != joined_.end() && now - joined->at >= kFirstLegWait) continue;
    fewest_legs = std::min(fewest_legs, legs);
  }
  if (fewest_legs == 1 && !one_leg_since_) one_leg_since_ = now;
  return fewest_legs == 2 || (one_leg_since_ && now - *one_leg_since_ >= kSecondLegWait) ||
         now - *joining_since_ >= kFirstLegWait;
}

/// Those that would put silence in place of another stream. A cue is never among them: a scene keeps its sample.
Feeds Switcher::must_wait(const Feeds& target, media::SampleTime from, LocalTime now) const {
  Feeds waiting;
  for (const Feed& feed : target) {
    const auto cued = [&](const Cue& cue) { return cue.at <= from && cue.gives_a_source(feed.outputs); };
    if (!has_come(feed, now) && replaces_any(feed, old_routes()) && std::ranges::none_of(table_->cues, cued))
      waiting.push_back(feed);
  }
  return waiting;
}

/// A stream that was arriving a moment ago is about to show whether its sender is still there.
bool Switcher::awaits_next_packet(const Feeds& target, media::SampleTime from, LocalTime now) const {
  if (now - *joining_since_ >= kFirstLegWait) return false;
  return std::ranges::any_of(must_wait(target, from, now), [&](const Feed& feed) { return arriving(feed, now); });
}

/// The table may no longer describe the streams that are kept, so they are taken from the last patch.
std::vector<media::Route> Switcher::old_routes_under(const Feeds& feeds, const Table& table) const {
  std::vector<media::Route> routes;
  for (const media::Route& old : old_routes()) {
    for (const Feed& feed : feeds) {
      for (const Feed& part : within({feed_of(old)}, feed.outputs)) {
        if (const auto route = refitted(route_of(part, old.stream), table)) routes.push_back(*route);
      }
    }
  }
  return routes;
}

std::vector<media::Route> Switcher::outgoing(const Table& table) const {
  Feeds successors;
  for (const Feed& feed : table.feeds) {
    if (replaces_any(feed, old_routes())) successors.push_back(feed);
  }
  return old_routes_under(successors, table);
}

void Switcher::patch(media::SampleTime from, LocalTime now) {
  Feeds come = table_->feeds_at(from);
  Feeds deferred = must_wait(come, from, now);
  kept_ = old_routes_under(deferred, *table_);
  if (deferred != last_.deferred) waits_changed_ = last_.serial + 1;
  last_ = {last_.serial + 1, table_->version, from, from, std::move(deferred)};
  patched_ = kept_;
  for (const Feed& feed : come) {
    if (std::ranges::count(last_.deferred, feed) == 0)
      patched_.push_back(route_of(feed, table_->source(feed.stream).stream));
  }
  std::ranges::sort(patched_, {}, &media::Route::output);

  // A route whose stream has stopped begins with its next packet, rather than with a gap, if it is not prepared.
  std::erase_if(come, [&](const Feed& feed) {
    const media::Stream& stream = table_->source(feed.stream).stream;
    return !arriving(feed, now) &&
           (playout_.last_arrival(stream, Leg::red) || playout_.last_arrival(stream, Leg::blue));
  });
  table_is_new_ = false;
  prepare(come);
  last_.from = playout_.patch(patched_, from);
  prepare({});
  joining_since_.reset();
  joined_.clear();
  keep_to_cues(from);
}

/// The crew expects sound from a scene's very sample, so silence from then on is a gap.
void Switcher::keep_to_cues(media::SampleTime from) {
  for (const media::Route& route : patched_) {
    const auto cued = [&](const Cue& cue) { return cue.at == from && cue.change.touches(feed_of(route).outputs); };
    if (std::ranges::any_of(table_->cues, cued)) playout_.begin_regardless(route);
  }
}

void Switcher::take_hold(LocalTime now) {
  last_.from = playout_.patch_stamp().value_or(last_.from);
  std::vector<Watched> watched;
  for (const media::Route& route : patched_) {
    const auto before = std::ranges::find(watched_, route, &Watched::route);
    watched.push_back(before == watched_.end()
                          ? Watched{route, {feed_of(route)}, DualLegProof(route.stream), last_.serial}
                          : *before);
  }
  watched_ = std::move(watched);
  if (held_.size() == kSwitchesKept) held_.erase(held_.begin());
  held_.push_back({last_, now + kPoll});
  news_ = true;
}

LocalTime Switcher::prove(LocalTime now) {
  if (held_.empty()) return LocalTime::never();
  const auto raise = [this](Serial& proved, Serial born, LocalTime arrival) {
    for (const Held& held : held_) {
      if (held.made.serial <= proved || held.made.serial < born || arrival < held.proof_from) continue;
      proved = held.made.serial;
      news_ = true;
    }
  };
  const auto& [latest, since] = held_.back();
  LocalTime next = LocalTime::never();
  for (auto& [route, playing, overlap, born] : watched_) {
    if (playing.proved_on_both == latest.serial) continue;
    const media::Stream& stream = route.stream;
    const PerLeg<std::optional<LocalTime>> last{playout_.last_arrival(stream, Leg::red),
                                                playout_.last_arrival(stream, Leg::blue)};
    if (const auto either = std::max(last.red, last.blue)) raise(playing.proved_on_one, born, *either);
    if (const auto both = overlap.see(last, playout_.has_same_last_packet(stream)))
      raise(playing.proved_on_both, born, *both);
    if (playing.proved_on_both == latest.serial) continue;
    const bool hopeful = now - since < kLately || (arriving(stream, Leg::red, now) && arriving(stream, Leg::blue, now));
    next = std::min(next, now + (hopeful ? kPoll : kSlowPoll));
  }
  return next;
}

bool Switcher::arriving(const media::Stream& stream, Leg leg, LocalTime now) const {
  const auto last = playout_.last_arrival(stream, leg);
  return last && now - *last <= lately(stream);
}

bool Switcher::arriving(const Feed& feed, LocalTime now) const {
  const media::Stream& stream = table_->source(feed.stream).stream;
  return arriving(stream, Leg::red, now) || arriving(stream, Leg::blue, now);
}

/// Its sender may have died just before the change, so only a later packet counts.
bool Switcher::has_come(const Feed& feed, LocalTime now) const {
  const media::Stream& stream = table_->source(feed.stream).stream;
  const auto last = std::max(playout_.last_arrival(stream, Leg::red), playout_.last_arrival(stream, Leg::blue));
  return last >= changed_at_ && now - *last <= lately(stream);
}

std::vector<media::Route> Switcher::routes_of(const Feeds& feeds) const {
  std::vector<media::Route> routes;
  for (const Feed& feed : feeds) routes.push_back(route_of(feed, table_->source(feed.stream).stream));
  return routes;
}

void Switcher::describe(Status& status, LocalTime now) const {
  status.fired.assign(applied_.end() - std::min(std::ssize(applied_), kMostFiredTold), applied_.end());
  // A controller that folded only the later cues would leave the earlier ones to be applied over them.
  for (const RequestKey request : unfolded_) {
    if (std::ranges::count(status.fired, request) == 0) status.fired.push_back(request);
  }
  status.switches.clear();
  for (const Held& held : held_) status.switches.push_back(held.made);
  status.playing.clear();
  for (const Watched& each : watched_) {
    Playing& playing = status.playing.emplace_back(each.playing);
    for (const Leg leg : kLegs) playing.arriving[leg] = arriving(each.route.stream, leg, now);
    const std::optional<LocalTime> refused = playout_.last_refusal(each.route.stream);
    playing.wrong_stream = refused && now - *refused <= lately(each.route.stream);
  }
}

}  // namespace corvane::control
