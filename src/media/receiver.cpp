#include "media/receiver.hpp"

#include <algorithm>
#include <set>

#include "media/source_pair.hpp"

namespace corvane::media {
namespace {

/// Ample for one step of a patch, with its share of the turns and of the packets that come meanwhile.
constexpr Duration kTimeForAStep = 2us;

/// A player on another thread does not wake control when a route retires.
constexpr Duration kRetirementPoll = 10ms;

template <class Routes>
auto find_route(Routes& routes, const Route& wanted) {
  const auto [first, end] = routes.equal_range(wanted.output);
  const auto found = std::find_if(first, end, [&](const auto& each) {
    const PatchedRoute& source = *each.second.route;
    return (source.pair != nullptr ? source.pair->known : source.route) == wanted;
  });
  return found == end ? routes.end() : found;
}

}  // namespace

Receiver::Receiver(Duration latency, ReceiverActions& actions, PlayerActions& player_actions, Threads threads)
    : actions_(actions),
      player_actions_(player_actions),
      threads_(threads),
      latency_(latency),
      tracker_(latency),
      player_(latency, player_actions) {}

void Receiver::publish() {
  if (!player_.steps_.publish()) return;
  threads_ == Threads::one ? player_.steps_.run() : actions_.wake_player();
}

void Receiver::set_clock(const Timeline& count, LocalTime now, Duration renumbering, const ClockQuality& quality) {
  mapping_.count = count;
  mapping_.quality = quality;
  mapping_.renumbering.set(renumbering, latency_, now);
  mapping_.renumbering.note_whether_time_is_known(quality.is_known, now);
  mapping_.renumbering.note_time_name(quality.time_name);
  player_.mapping_.publish(mapping_);
  if (standby_ != nullptr) standby_->publish(mapping_);
  if (threads_ == Threads::one) player_.move_to(now);
  now_ = count.show_time(now);
  if (std::exchange(renumbering_, renumbering) != renumbering || *now_ >= latency_due_) follow_latency(*now_);
  publish_hold();
}

void Receiver::expect_patch(std::optional<SampleTime> from) {
  next_patch_ = from ? time_of(*from) : ShowTime::never();
  publish_hold();
}

void Receiver::publish_hold() {
  if (threads_ == Threads::one || !now_) return;
  const ShowTime next = std::min(next_patch_, next_latency_from_);
  // No stall that the latency covers begins sooner.
  const bool is_near = next < *now_ + latency_ + 1s;
  player_.hold_.set(is_near ? mapping_.count.local_time(next) - ChangeHold::kAhead : LocalTime::never(), latency_,
                    next == next_latency_from_ ? next_latency_ : latency_);
}

ShowTime Receiver::run() {
  hear_senders();
  collect_routes();
  player_.steps_.collect();
  const bool polls = threads_ == Threads::two && retiring_ > 0 && now_;
  return std::min(latency_due_, polls ? std::max(*now_, time_of(patch_stamp())) + kRetirementPoll : ShowTime::never());
}

void Receiver::prepare(std::span<const Route> routes) {
  for (auto& [id, joined] : joined_) joined.is_prepared = false;
  for (const Route& route : routes) {
    subscribe(route.stream).is_prepared = true;
    if (route.backup) subscribe(route.backup->stream).is_prepared = true;
  }
  leave_unused();
}

SampleTime Receiver::patch(std::span<const Route> routes, SampleTime from) {
  if (now_) follow_latency(std::max(*now_, time_of(from)));
  withholds_ = lacks_table_;
  std::vector<Route> played(routes.begin(), routes.end());
  for (Route& route : played) {
    if (would_fail_again(route)) route.backup->is_selected = true;
  }
  last_patch_ = compile(played, from, false);
  // A route whose revert is not played reports a failover.
  for (std::size_t each = 0; each < routes.size(); ++each) {
    if (played[each].is_on_backup() == routes[each].is_on_backup()) continue;
    const auto found = find_route(routes_, played[each]);
    if (found != routes_.end()) found->second.route->pair->known = routes[each];
    has_failovers_ = true;
  }
  collect_routes();
  return patch_stamp();
}

/// A route that is reverted to a source that lacks one of its inputs would be silent there until it had failed over.
bool Receiver::would_fail_again(const Route& route) const {
  if (!route.backup || route.is_on_backup()) return false;
  const auto first = routes_.lower_bound(static_cast<OutputId>(std::max(route.output - kMaxChannels, 0)));
  return std::any_of(first, routes_.upper_bound(route.output + route.channels - 1), [&](const auto& each) {
    const SourcePair* pair = each.second.route->pair;
    return pair != nullptr && pair->would_fail_again(route);
  });
}

bool Receiver::unselected_lacks_input(const Route& route) const {
  const auto found = route.backup ? find_route(routes_, route) : routes_.end();
  return found != routes_.end() && found->second.route->pair->unselected_lacks_input();
}

/// A change of latency replaces every route. It neither joins nor leaves a stream, and frees nothing.
std::shared_ptr<const PatchHeader> Receiver::compile(std::span<const Route> routes, SampleTime from,
                                                     bool changes_latency) {
  const auto header = std::make_shared<PatchHeader>();
  std::multimap<OutputId, Patched> removed = std::exchange(routes_, {});
  std::vector<Patched*> added;
  std::size_t outputs = 0;
  for (const Route& route : routes) {
    if (find_route(routes_, route) != routes_.end()) continue;
    outputs = std::max<std::size_t>(outputs, route.output + route.channels);
    if (changes_latency || find_route(removed, route) == removed.end()) {
      make_route(route, header, added);
      continue;
    }
    routes_.insert(removed.extract(find_route(removed, route)));
    if (route.backup) routes_.insert(removed.extract(find_route(removed, route)));
  }
  choose_grouped(added);
  if (outputs > outputs_) make_room_for(outputs);
  publish_index();

  header->serial = last_change_ ? last_change_->serial + 1 : 1;
  header->wanted = from;
  header->is_awaited = threads_ == Threads::two && now_ && *now_ < time_of(from) + latency_ &&
                       time_of(from) >= std::min(next_patch_, next_latency_from_);
  const std::size_t changes = removed.size() + added.size();
  if (threads_ == Threads::two && changes > kStepsInATurn) header->lead = kTimeForAStep * static_cast<int>(changes);
  std::set<const Joined*> changed;
  for (const auto& [output, patched] : removed) changed.insert(patched.joined);
  for (const Patched* patched : added) changed.insert(patched->joined);
  for (const auto& [id, joined] : joined_) {
    if (changes_latency || changed.contains(&joined)) header->changed.push_back(joined.subscription.get());
  }
  if (changes_latency) header->latency = latency_;

  post_patch(header, std::move(removed), added);
  return last_change_ = header;
}

void Receiver::make_route(const Route& route, const std::shared_ptr<PatchHeader>& header,
                          std::vector<Patched*>& added) {
  const auto merged = [&](const Stream& stream) -> MergedStream& { return subscribe(stream).subscription->merged; };
  const auto add = [&](const std::shared_ptr<PatchedRoute>& made) {
    Joined& joined = subscribe(made->route.stream);
    ++joined.routes;
    if (withholds_) made->in_table_from.set(kNoStamp);
    added.push_back(&routes_.emplace(route.output, Patched{{made, header, nullptr}, &joined})->second);
  };
  if (!route.backup) return add(std::make_shared<PatchedRoute>(route, latency_, merged(route.stream), player_actions_));
  MergedStream& first = merged(route.stream);
  const auto pair = std::make_shared<SourcePair>(route, latency_, first, merged(route.backup->stream), player_actions_,
                                                 has_failovers_);
  add({pair, &pair->first});
  add({pair, &pair->backup});
}

void Receiver::post_patch(const std::shared_ptr<PatchHeader>& header, std::multimap<OutputId, Patched> removed,
                          std::span<Patched* const> added) {
  StepQueue& steps = player_.steps_;
  Patcher& patcher = player_.patcher_;
  steps.add([this, header, is_shared = standby_ != nullptr] {
    if (is_shared) player_.fence_.posted.raise_to(header->serial);  // in case control has yet to
    player_.patcher_.begin(*header);
  });
  retiring_ += removed.size();
  for (auto& each : removed) {
    // Two sources go in one step, so that no packet of one can begin the other after that has gone.
    if (PatchedRoute* route = each.second.route.get(); route->pair == nullptr || route == &route->pair->first) {
      steps.add([&patcher, route, pair = route->pair] {
        patcher.remove(*route);
        if (pair != nullptr) patcher.remove(pair->backup);
      });
    }
    each.second.removed = header;
    if (standby_ != nullptr) note_tail(each.second);
    removed_.push_back(std::move(each.second));
  }
  // Only now, since a waiting route may still begin under the old latency as it is removed.
  if (header->latency) {
    steps.add([this, latency = latency_, by_sender = tracker_.is_overruled()] {
      player_.latency_ = latency;
      player_actions_.latency_changed(latency, player_.patcher_.stamp(), by_sender);
    });
  }
  for (Patched* each : added) {
    if (standby_ != nullptr) share_with_standby(*each);
    steps.add([&patcher, route = each->route.get(), subscription = each->joined->subscription.get(),
               is_prepared = each->joined->is_prepared] { patcher.add(*route, *subscription, is_prepared); });
  }
  for (const auto& [output, kept] : routes_) {
    if (withholds_ || kept.route->in_table_from.get() != kNoStamp) continue;
    steps.add([&patcher, &route = *kept.route] {
      route.set_in_table_from(std::min(route.in_table_from.get(), patcher.stamp()));
    });
  }
  regroup(header);
  steps.add([&patcher, header] { patcher.end(*header); });
  if (standby_ == nullptr) return publish();
  recent_patches_.push_back(header);
  publish_plan();
  publish();
  player_.fence_.posted.raise_to(header->serial);
}

void Receiver::make_room_for(std::size_t outputs, std::span<const SampleTime> silent_from) {
  outputs_ = std::max(outputs_, outputs);
  if (standby_ != nullptr) tails_.resize(outputs_);
  std::vector<Patcher::Output> longer(outputs_);
  for (std::size_t each = 0; each < silent_from.size(); ++each) longer[each].silent_from = silent_from[each];
  player_.steps_.add([this, longer = std::move(longer)]() mutable { player_.patcher_.grow(longer); });
}

void Receiver::collect_routes() {
  if (removed_.empty()) return;
  const std::uint64_t changes = player_.patcher_.stage_changes();
  if (std::exchange(stage_changes_, changes) == changes) return;
  for (Patched& patched : removed_) {
    const PatchedRoute::Stage stage = patched.route->stage.load(std::memory_order_acquire);
    if (stage == PatchedRoute::Stage::ended) patched.route.reset();
    if (stage == PatchedRoute::Stage::playing || patched.joined == nullptr) continue;
    --std::exchange(patched.joined, nullptr)->routes;
    --retiring_;
  }
  std::erase_if(removed_, [](const Patched& patched) { return !patched.route; });
  leave_unused();
  publish_plan();
}

void Receiver::set_lacks_table(bool lacks) {
  lacks_table_ = lacks;
  if (!lacks || std::exchange(withholds_, true)) return;
  // As a step, so that it follows any that has yet to end an earlier silence.
  for (const auto& [output, patched] : routes_)
    player_.steps_.add([&route = *patched.route] { route.set_in_table_from(kNoStamp); });
  publish();
}

SampleTime Receiver::patch_stamp() const {
  return last_patch_ ? last_patch_->chosen().value_or(last_patch_->wanted) : SampleTime{};
}

bool Receiver::patched() const {
  const std::optional<SampleTime> stamp = last_change_ ? last_change_->chosen() : SampleTime{};
  return retiring_ == 0 && stamp && now_.value_or(ShowTime{}) >= time_of(*stamp);
}

void Receiver::begin_regardless(const Route& route) {
  const auto found = find_route(routes_, route);
  if (found == routes_.end()) return;
  player_.steps_.add([this, patched = found->second.route.get()] { player_.patcher_.begin_regardless(*patched); });
  publish();
}

std::vector<Route> Receiver::take_failovers() {
  std::vector<Route> routes;
  if (!has_failovers_.exchange(false, std::memory_order_acquire)) return routes;
  const auto take = [&](const Patched& patched) {
    SourcePair* pair = patched.route->pair;
    if (pair != nullptr && pair->is_on_backup() && !std::exchange(pair->known.backup->is_selected, true))
      routes.push_back(pair->known);
  };
  std::ranges::for_each(removed_, take);
  for (const auto& [output, patched] : routes_) take(patched);
  return routes;
}

void Receiver::leave_all() {
  threads_ = Threads::one;
  player_.steps_.run();
  for (auto& [id, joined] : joined_) {
    player_.patcher_.cut_off(joined.subscription->merged);
    joined.routes = 0;
    joined.is_prepared = false;
  }
  player_.patcher_.sounding_out().clear();
  routes_.clear();
  removed_.clear();
  retiring_ = 0;
  leave_unused();
}

std::vector<SampleTime> Receiver::silent_from() const {
  std::vector<SampleTime> times;
  for (const Patcher::Output& output : player_.patcher_.outputs()) times.push_back(output.silent_from);
  return times;
}

void Receiver::inherit(std::span<const SampleTime> silent_from) {
  make_room_for(silent_from.size(), silent_from);
  for (std::size_t each = 0; each < std::min(silent_from.size(), tails_.size()); ++each)
    tails_[each].push_back({nullptr, silent_from[each].n});
  publish();
}

// An output's old route and its new one may both have played, and then the new one is shown.
void Receiver::take_readings(std::vector<Reading>& readings, bool with_pictures) {
  std::map<OutputId, Reading> latest;
  const auto take = [&](const Patched& patched) {
    if (auto reading = patched.route->meter.take(with_pictures))
      latest[patched.route->route.output] = std::move(*reading);
  };
  std::ranges::for_each(removed_, take);
  // A backup is measured whenever it comes first, but is heard only where the selected source is not.
  for (const bool is_selected : {false, true}) {
    for (const auto& [output, patched] : routes_) {
      const SourcePair* pair = patched.route->pair;
      if ((pair == nullptr || pair->is_selected(*patched.route)) == is_selected) take(patched);
    }
  }
  readings.clear();
  for (auto& [output, reading] : latest) readings.push_back(std::move(reading));
}

}  // namespace corvane::media
