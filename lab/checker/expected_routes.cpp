#include "checker/expected_routes.hpp"

#include <algorithm>

#include "checker/absences.hpp"
#include "checker/limits.hpp"
#include "checker/passage.hpp"
#include "checker/places.hpp"
#include "checker/running_versions.hpp"
#include "checker/turns.hpp"

namespace corvane::checker {
namespace {

using control::Outcome;
using evidence::Deed;

AllowedRoutes union_of(const ExpectedRoutes::Stages& stages, TrueTime from, TrueTime until) {
  auto stage = std::prev(stages.upper_bound(from));
  AllowedRoutes all = stage->second;
  while (++stage != stages.end() && stage->first <= until) all += stage->second;
  return all;
}

Spans catching_up(const std::vector<TrueTime>& losses, const Spans& apart) {
  Spans times;
  for (const TrueTime at : losses) times += between(at, first_clear(apart, at, kCatchingUp));
  return times;
}

void append(ExpectedRoutes::Stages& stages, TrueTime from, const AllowedRoutes& routes) {
  if (stages.empty() || stages.rbegin()->second != routes) stages.emplace(from, routes);
}

}  // namespace

ExpectedRoutes::ExpectedRoutes(CheckContext& context, NodeId receiver)
    : context_(context),
      receiver_(receiver),
      out_of_touch_(checker::out_of_touch(context, receiver)),
      unconfirmable_(out_of_touch_ + without_a_version_for(context, receiver)) {
  for (const Span life : context.history.node(receiver).lives)
    context.joins_of_all[receiver].push_back({first_joins(life, start_of(life) + kLockLimit)});
  list_requests();
  list_losses();
}

// Without a controller it joins its streams only when it has show time, and has waited for one in vain.
Span ExpectedRoutes::first_joins(Span life, TrueTime has_time) const {
  const TrueTime met = first_clear(unconfirmable_, start_of(life), 1ns);
  return between(start_of(life), std::min(met, has_time) + kTableWait);
}

bool ExpectedRoutes::put_off_joins() {
  const std::vector<Span>& lives = context_.history.node(receiver_).lives;
  bool changed = false;
  for (std::size_t life = 0; life < lives.size() && !context_.without_time[receiver_].empty(); ++life) {
    const Spans waited = context_.without_time[receiver_] & lives[life];
    if (waited.empty()) continue;
    Span& asked = context_.joins_of_all[receiver_][life].asked;
    const Span later = first_joins(lives[life], end_of(hull(waited)));
    if (later.upper() <= asked.upper()) continue;
    asked = later;
    changed = true;
  }
  return changed;
}

void ExpectedRoutes::list_requests() {
  std::set<evidence::NameKey> involved;  // the scenes that it has ever been in, and the requests that it has had
  if (const auto kept = context_.kept_tables.find(receiver_); kept != context_.kept_tables.end()) {
    for (const auto& [scene, feeds] : kept->second.scenes) involved.insert(scene);
  }
  for (const Request& request : context_.requests.all()) {
    const evidence::Requested& head = request.head;
    if (request.is_apply()) {
      if (request.version != 0)
        steps_.push_back({&request, request.accepted, surely_applied(context_, request, receiver_)});
      continue;
    }
    const bool is_named = names_receiver(context_, request, receiver_);
    if (!is_named && !involved.contains(head.scene)) continue;
    involved.insert(head.request);
    if (is_named && head.deed != Deed::patch) involved.insert(head.scene);
    if (!may_take_effect(request, receiver_) || was_done_before(context_, receiver_, request)) continue;

    Step& step = steps_.emplace_back(Step{&request, request.accepted});
    const Outcome outcome = request.outcome_at(receiver_);
    const bool took_effect = outcome == Outcome::acknowledged || outcome == Outcome::unprotected;
    // Show time may jump past a change's time. The judge of `ack` then holds the switch to its receiver's show time.
    step.came_early = head.ahead && took_effect && request.closed < request.accepted + *head.ahead - kCueDoubt;
    if (head.ahead && !step.came_early) step.may = earliest_turn(context_, receiver_, request);
    // A request leaves out a device that the show no longer has, which plays on until it is told so.
    const bool left_out = !request.settled.contains(receiver_) &&
                          intersects(context_.history.node(receiver_).not_in_show,
                                     between(request.accepted, std::max(request.closed, request.accepted + 1ns)));
    if (took_effect && !left_out) step.must = std::max(request.closed, step.may) + 1ms;
  }
}

void ExpectedRoutes::list_losses() {
  const NodeHistory& history = context_.history.node(receiver_);
  std::vector<TrueTime> losses = history.lost_disks;
  const auto kept = context_.kept_tables.find(receiver_);
  if (kept != context_.kept_tables.end() && kept->second.from_store && !history.lives.empty())
    losses.push_back(start_of(history.lives.front()));
  // A box that comes to a place from other cables has no table of it, and may lose the one that it is given.
  for (const Stay& stay : context_.stays) {
    if (stay.place != receiver_ && stay.cables != receiver_) continue;
    for (const Span moving : stay.may - stay.must) losses.push_back(start_of(moving));
    if (stay.place != receiver_) continue;
    std::ranges::copy_if(context_.history.node(stay.cables).lost_disks, std::back_inserter(losses),
                         [&](TrueTime at) { return contains(stay.may, at.ns); });
  }
  // A controller gives no table to a device that its show does not have.
  Spans apart = unconfirmable_ + history.not_in_show;
  behind_ = catching_up(losses, apart);
  for (const Span span : behind_) context_.joins_of_all[receiver_].push_back({span});

  // The place's table is with whichever box is there.
  for (const Stay& stay : context_.stays) {
    if (stay.place != receiver_) continue;
    const Spans away = checker::out_of_touch(context_, stay.cables) + without_a_version_for(context_, stay.cables);
    apart = apart - stay.must + (away & stay.must);
  }
  const std::vector<TrueTime> of_store = store_losses(context_);
  store_behind_ = catching_up(of_store, apart);
  const Spans no_copy = catching_up(losses, apart) & store_behind_;
  losses.insert(losses.end(), of_store.begin(), of_store.end());
  std::ranges::copy_if(losses, std::back_inserter(double_losses_),
                       [&](TrueTime at) { return contains(no_copy, at.ns); });
  context_.double_losses[receiver_] = double_losses_;
}

void ExpectedRoutes::allow(std::vector<Allowance> allowances) {
  std::erase_if(allowances, [](const Allowance& it) { return is_empty(it.time); });
  std::ranges::sort(allowances, {}, [](const Allowance& it) { return it.time.lower(); });
  std::set<TrueTime> turns{TrueTime{-kForever}};
  for (const Allowance& each : allowances) turns.insert({start_of(each.time), end_of(each.time)});
  for (const auto& [version, times] : context_.running[receiver_]) {
    for (const Span span : times) turns.insert({start_of(span), end_of(span)});
  }
  for (const auto& [from, version] : context_.lineage.latest()) turns.insert(from);
  turns.erase(turns.lower_bound(TrueTime::never()), turns.end());

  const AllowedRoutes nothing{.silent = {}};
  std::vector<const Allowance*> open;
  AllowedRoutes asked = nothing;
  auto next = allowances.begin();
  for (const TrueTime turn : turns) {
    if (std::erase_if(open, [&](const Allowance* it) { return end_of(it->time) <= turn; }) > 0) {
      asked = nothing;
      for (const Allowance* each : open) asked += each->routes;
    }
    for (; next != allowances.end() && start_of(next->time) <= turn; ++next) asked += open.emplace_back(&*next)->routes;
    append(asked_, turn, open.empty() ? AllowedRoutes{} : asked);
    const TrueTime at = std::max(turn, TrueTime{});
    append(stages_, turn, fitted(asked_.rbegin()->second, between(at, at + 1ns)));
  }
}

/// Each of `routes`, under each version of the show that the box may be running within `time`.
AllowedRoutes ExpectedRoutes::fitted(const AllowedRoutes& routes, Span time) const {
  if (context_.versions.empty()) return routes;
  const TrueTime at = end_of(time) - 1ns;
  const auto fit = [&](const Feed& feed, const ShowVersion& version) {
    return context_.versions.fit(feed, version, other_place_of(context_, version, receiver_, at).value_or(receiver_));
  };
  const std::vector<const ShowVersion*> versions = versions_during(context_, receiver_, time);
  const ShowVersion& latest = context_.versions.at(context_.lineage.show_of(context_.lineage.latest_at(at)));
  AllowedRoutes result{.silent = routes.silent};
  for (const Feed& feed : routes.feeds) {
    std::int64_t end = feed.first;
    for (const ShowVersion* version : versions) {
      const Feed part = fit(feed, *version);
      if (part.first < part.end) result.feeds.insert(part);
      end = std::max(end, part.end);
    }
    result.silent += Span{std::min(end, fit(feed, latest).end), feed.end};
  }
  return result;
}

AllowedRoutes ExpectedRoutes::during(TrueTime from, TrueTime until) const { return union_of(stages_, from, until); }

AllowedRoutes ExpectedRoutes::stale_at(TrueTime at) const {
  const Span so_far = between({}, at + 1ns);
  AllowedRoutes had = union_of(asked_, {}, at);
  for (auto each = stale_.begin(); each != stale_.upper_bound(at + kCueDoubt); ++each) had += each->second;
  AllowedRoutes all = fitted(had, so_far);
  all += context_.versions.at(evidence::kFirstShow).patch_of(receiver_);
  // A device that has saved its settings and no table plays the routes of that version's file.
  for (const ShowVersion* version : versions_during(context_, receiver_, so_far)) {
    all += version->patch_of(receiver_);
    if (const std::optional<NodeId> place = other_place_of(context_, *version, receiver_, at))
      all += version->patch_of(*place);
  }
  for (const auto& [when, boot] : context_.versions.boots_of(receiver_)) {
    if (when <= at && boot.kind != evidence::BootKind::spare) all += context_.versions.at(boot.key).patch_of(receiver_);
  }
  return all;
}

}  // namespace corvane::checker
