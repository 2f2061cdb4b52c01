#include "media/patcher.hpp"

#include <algorithm>

namespace corvane::media {
namespace {

/// Beyond the latency, for the length of a picture. No older stamp can still be played.
constexpr Duration kLongestFrame = 100ms;

/// A place is taken up again only if it will still be kept when the stream has had this long to arrive.
constexpr Duration kLongestJoin = 50ms;

/// A patch begins after the packets that have come and found no route. One from further ahead than this has a sender on
/// another time, which must not put off the whole patch, and leave its outputs with no route to report their silence.
constexpr Duration kFurthestPassedPacket = 50ms;

std::span<Playout> parts_of(PatchedRoute& route) { return std::span(route.parts).first(route.parts_used); }

/// The first stamp at which a route can begin or end, once `packet` has been played.
SampleTime stamp_after(const Subscription& subscription, PacketNumber packet) {
  if (packet < 0) return {};
  const Cadence& cadence = subscription.packetiser.cadence();
  return cadence.is_video() ? cadence.stamp(packet) + 1 : cadence.stamp(packet + 1);
}

}  // namespace

SampleTime PatchHeader::agree(SampleTime earliest, SampleTime last) {
  for (const Subscription* subscription : changed) {
    if (subscription->lanes)
      earliest = std::max(earliest, stamp_after(*subscription, subscription->lanes->reach.get()));
  }
  if (!is_awaited || wanted < earliest) earliest = earliest + samples_in(lead);
  return propose(std::max(wanted >= earliest ? wanted : whole_millisecond(earliest), last));
}

SampleTime PatchHeader::propose(SampleTime own) {
  SampleTime agreed = kNoStamp;
  return stamp.replace(agreed, own) ? own : agreed;
}

SampleTime end_of(const Tail& tail) {
  const SampleTime stamp = tail.ended ? tail.ended->stamp.get() : SampleTime{};
  return stamp == kNoStamp ? kNoStamp : stamp + tail.offset;
}

SampleTime first_stamp(const PlannedPart& part, SampleTime patched, std::int64_t offset) {
  for (const Tail& tail : part.tails) patched = std::max(patched, end_of(tail) - offset);
  return patched;
}

void Patcher::grow(std::vector<Output>& longer) {
  for (std::size_t each = 0; each < outputs_.size(); ++each)
    longer[each] = {std::max(longer[each].silent_from, outputs_[each].silent_from), outputs_[each].place};
  outputs_.swap(longer);
}

void Patcher::begin(PatchHeader& patch) {
  held_until_.reset();
  begun_ = patch.serial;
  from_ = clock_.is_set() ? patch.agree(earliest_stamp(patch), from_) : patch.propose(from_);
  for (Subscription* subscription : patch.changed) {
    subscription->patched_from = subscription->packetiser.cadence().first_heard(from_);
    subscription->merged.groups().end_at(*subscription->patched_from);
    if (patch.latency) subscription->merged.set_latency(*patch.latency, from_);
  }
}

SampleTime Patcher::earliest_stamp(const PatchHeader& patch) const {
  const SampleTime now = sample_at(clock_.now());
  SampleTime earliest;
  std::optional<SampleTime> first_open;
  for (Subscription* subscription : patch.changed) {
    MergedStream& stream = subscription->merged;
    if (patch.latency && !stream.playouts().empty()) {
      const SampleTime oldest = sample_at(clock_.now() - stream.latency() - kLongestFrame);
      first_open = std::max({first_open.value_or(oldest), oldest, stream.first_open()});
    }
    earliest = std::max(earliest, stamp_after(*subscription, stream.newest()));
    const SampleTime passed = stamp_after(*subscription, subscription->newest.value_or(-1));
    if (passed < now + samples_in(kFurthestPassedPacket)) earliest = std::max(earliest, passed);
  }
  // The stamp of a change of latency may be past, so long as nothing from it on has been played or reported.
  if (patch.latency) return std::max(earliest, std::min(first_open.value_or(now), now));
  // So may any other, if its packets are still waiting to be read.
  const SampleTime heard = sample_at(clock_.heard_until());
  return std::max(earliest, (patch.wanted > heard ? heard : now) + 1);
}

void Patcher::remove(PatchedRoute& route) {
  const ShowTime now = clock_.heard_until();
  for (Playout& playout : parts_of(route)) {
    // A route that still waits for its stream is owed until the patch, and its first packets may be on their way.
    if (clock_.is_set() && !playout.begun() && playout.earliest() < from_) {
      playout.begin(playout.earliest());
      playout.settle(std::min(now - kSettleAfter, time_of(from_)));
      playout.notice_gaps(std::min(now, time_of(from_)));  // no sweep has, since it had not begun
    }
    if (!playout.begun()) {
      let_go(playout, false);
      continue;
    }
    stop(playout, from_);
    if (stopped_.empty()) first_stop_ = time_of(from_);
    stopped_.push_back(playout);
    left_to_try_ += left_to_try_ > 0;
  }
  publish_stage(route);
}

void Patcher::stop(Playout& playout, SampleTime from) {
  const Route& route = playout.route();
  const Alignment& alignment = playout.whole().stream.alignment();
  const SampleTime silent = playout.stop(from);
  for (Output& output : std::span(outputs_).subspan(route.output, route.channels)) {
    // The route before it may sound for longer, and after a shutdown so may its other source.
    output.silent_from = std::max(output.silent_from, silent);
    if (playout.is_empty()) continue;
    output.place.reset();
    if (alignment.is_astray()) output.place.emplace(route.stream, alignment);
  }
}

/// A late output sounds on after its route has gone. If the stream is back by then, its right place would be a jump.
const Alignment* Patcher::place_just_left(const Route& route, SampleTime first_fire) const {
  for (const auto& [silent_from, place] : outputs().subspan(route.output, route.channels)) {
    if (!place || place->first != route.stream) continue;
    const bool has_paused = first_fire >= silent_from + samples_in(kRestartPause);
    if (!has_paused && place->second.is_sounding(clock_.now() + kLongestJoin)) return &place->second;
  }
  return nullptr;
}

// Under a shorter delay, the first samples would land on the old route's last. Each output skips only its own.
void Patcher::add(PatchedRoute& route, const Subscription& subscription, bool is_prepared) {
  const std::span own = outputs().subspan(route.route.output, route.route.channels);
  const std::int64_t fire_offset = route.parts.front().fire_offset();
  const Alignment* kept = place_just_left(route.route, from_ + fire_offset);
  const auto free_from = [&](const Output& output) { return std::max(from_, output.silent_from - fire_offset); };
  const auto is_in_use = [&](const Output& output) { return output.silent_from > from_; };
  for (auto first = own.begin(), end = first; first != own.end(); first = end) {
    SampleTime from = free_from(*first);
    if (route.planned.empty()) {
      end = std::find_if(first, own.end(), [&](const Output& each) { return free_from(each) != from; });
    } else {
      const PlannedPart& planned = route.planned[route.parts_used];
      end = first + planned.route.channels;
      from = std::max(free_from(*std::ranges::max_element(first, end, {}, &Output::silent_from)),
                      first_stamp(planned, from_, fire_offset));
    }
    Playout& playout = route.parts[route.parts_used++];
    ++route.parts_playing;
    playout.assign(first - own.begin(), end - first, from);
    route.stream.add(playout, from_, kept);
    if (held_until_) playout.hold_until(*held_until_);
    if (held_until_ || !clock_.is_set()) continue;
    if (is_prepared) playout.hold_until(from_);
    // Where it takes over from another route, any wait for its stream is heard as a gap.
    if (!subscription.newest && std::none_of(first, end, is_in_use)) continue;
    playout.begin(from_);
    // A change of latency may reach back, and the old route's notices have lapsed.
    playout.notice_gaps(clock_.heard_until());
  }
}

void Patcher::end(PatchHeader& patch) {
  for (Subscription* subscription : patch.changed) subscription->patched_from.reset();
  ended_ = begun_;
  patch.is_made.store(true, std::memory_order_release);
}

void Patcher::begin_regardless(PatchedRoute& route) const {
  for (Playout& playout : parts_of(route)) {
    if (playout.begun()) continue;
    // It may have waited since long before this patch, and that silence is already due to be reported.
    playout.begin(playout.earliest());
    playout.settle(clock_.heard_until() - kSettleAfter);
    playout.notice_gaps(clock_.heard_until());
  }
}

void Patcher::cut_off(MergedStream& stream) {
  for (Playout& playout : stream.playouts()) {
    if (!playout.begun()) continue;
    if (playout.stopped()) stopped_.erase(stopped_.iterator_to(playout));
    // What is still on its way has not been lost.
    if (!playout.stopped()) stop(playout, std::min(sample_at(clock_.now()), playout.first_awaited(clock_.now())));
    playout.try_to_retire(ShowTime::never());
  }
  stream.playouts().clear();
  left_to_try_ = 0;
}

ShowTime Patcher::retire(ShowTime safe_from_muting) {
  const ShowTime now = clock_.now();
  if (now < first_stop_) return first_stop_;
  if (left_to_try_ == 0) {
    left_to_try_ = stopped_.size();
    next_round_ = ShowTime::never();
  }
  for (std::size_t tried = 0; tried < kStepsInATurn && left_to_try_ > 0; ++tried, --left_to_try_) {
    Playout& playout = stopped_.front();
    stopped_.pop_front();
    const ShowTime again = playout.try_to_retire(clock_.heard_until());
    next_round_ = std::min(next_round_, again);
    if (again != ShowTime::never()) {
      stopped_.push_back(playout);
      continue;
    }
    let_go(playout, time_of(playout.silent_from()) > safe_from_muting);
    publish_stage(playout.whole());
  }
  return left_to_try_ > 0 ? now : next_round_;
}

void Patcher::let_go(Playout& playout, bool is_sounding) {
  PatchedRoute& route = playout.whole();
  route.stream.remove(playout);
  --route.parts_playing;
  route.parts_sounding += is_sounding;
  if (is_sounding) sounding_out_.push_back(playout);
}

void Patcher::forget(Playout& playout) {
  sounding_out_.erase(sounding_out_.iterator_to(playout));
  --playout.whole().parts_sounding;
  publish_stage(playout.whole());
}

/// Control may free the route from here on.
void Patcher::publish_stage(PatchedRoute& route) {
  if (route.parts_playing > 0) return;
  using Stage = PatchedRoute::Stage;
  route.stage.store(route.parts_sounding > 0 ? Stage::sounding_out : Stage::ended, std::memory_order_release);
  stage_changes_.store(stage_changes_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
}

}  // namespace corvane::media
