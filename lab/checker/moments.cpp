#include "checker/moments.hpp"

#include <algorithm>

#include "checker/limits.hpp"
#include "evidence/clock_number.hpp"

namespace corvane::checker {
namespace {

TrueTime thaw_after(const Spans& frozen, TrueTime at) {
  const auto freeze = frozen.lower_bound({at.ns, at.ns + 1});
  return freeze == frozen.end() ? TrueTime::never() : end_of(*freeze);
}

/// A clock that is this far from its later course is slewing. Heat and noise come to much less.
constexpr Duration kPlainSlew = 100ns;

constexpr Duration kLongestRemainder = 1250ms;

/// Where a clock would have been at `at`, had it already been on the course that it keeps `after` that.
std::optional<Duration> course_of(const SampleTrack& clock, TrueTime at, Duration after) {
  const auto soon = clock.show_offset_at(at + after);
  const auto later = clock.show_offset_at(at + 2 * after);
  return soon && later ? std::optional(2 * *soon - *later) : std::nullopt;
}

/// The course that it keeps 250 ms later, or 125 ms later if it does not live long enough to show that.
std::optional<Duration> next_course_of(const SampleTrack& clock, TrueTime at) {
  const auto course = course_of(clock, at, 250ms);
  return course ? course : course_of(clock, at, 125ms);
}

/// True if `clock` is slewing towards `offset` at full speed, which no oscillator does by itself.
bool slews_towards(const SampleTrack& clock, TrueTime at, Duration offset) {
  constexpr Duration kStep = 2ms;
  const auto now = clock.show_offset_at(at);
  const auto next = clock.show_offset_at(at + kStep);
  return now && next && seconds(abs(offset - *now) - abs(offset - *next)) >= 0.9 * kSlewRate * seconds(kStep);
}

}  // namespace

bool Moment::leads(NodeId node) const {
  return claims[node].speaks && claims[node].has_time && claims[node].grandmaster == evidence::clock_number(node);
}

TrueTime Moment::settled_at(NodeId node) const { return std::max(calm_since, slewed_by[node]) + kSettling; }

Moments::Moments(CheckContext& context)
    : context_(context),
      reach_(context.show, context.history, has_coarse_stamps(context.report.manifest)),
      declarations_(context),
      claims_(context.node_count()),
      slewed_by_(context.node_count()) {
  for (NodeId node = 0; node < context.node_count(); ++node) {
    next_thaw_.push_back(thaw_after(context.history.node(node).frozen, {}));
    for (const Span lost : context.history.node(node).unwitnessed) evidence_ends_.insert(start_of(lost));
  }
}

void Moments::hear(const ReportedStatus& testimony) {
  const auto say = [&](std::optional<timing::ClockStatus> status) {
    sayings_.push_back({testimony.at, testimony.node, status});
    sorted_ = false;
  };
  if (testimony.at >= next_thaw_[testimony.node]) {
    next_thaw_[testimony.node] = thaw_after(context_.history.node(testimony.node).frozen, testimony.at);
    say(std::nullopt);
  }
  if (testimony.as<evidence::Renumbered>()) say(std::nullopt);
  if (testimony.as<evidence::Boot>()) say(timing::ClockStatus{});
  if (const auto* status = testimony.as<timing::ClockStatus>()) say(*status);
}

std::optional<Moment> Moments::next(TrueTime limit) {
  if (now_ >= limit) return std::nullopt;
  if (!std::exchange(sorted_, true)) std::ranges::stable_sort(sayings_, {}, &Saying::at);

  const bool reach_changed = reach_.next_change() <= now_;
  if (reach_changed) change_reach();
  if (now_ >= review_at_) {
    review_at_ = TrueTime::never();
    allow_for_slewing(true);
  }
  if (now_ >= narrow_at_) narrow_slewing();
  if (reach_changed || declarations_.next_change() <= now_) declarations_.update(reach_, now_);
  TrueTime until = std::min({limit, narrow_at_, reach_.next_change(), declarations_.next_change()});
  if (const auto lost = evidence_ends_.upper_bound(now_); lost != evidence_ends_.end()) until = std::min(until, *lost);
  for (; !sayings_.empty() && sayings_.front().at < until; sayings_.pop_front()) {
    const Saying& saying = sayings_.front();
    // An apply that adds a grandmaster again gives it a new identity, which it names when it follows no port.
    if (const auto& status = saying.status; status && context_.is_grandmaster(saying.node) && !status->source &&
                                            status->steps_removed == 0 && status->grandmaster != 0 &&
                                            status->grandmaster - evidence::clock_number(0) >= claims_.size())
      unforeseen_.emplace(status->grandmaster, saying.node);
    const Claim claim = claim_after(saying);
    if (saying.at > now_ && claim != claims_[saying.node]) {
      until = saying.at;
      break;
    }
    note_claim(saying, claim);
    compare_bound(saying);
  }
  return Moment{
      std::exchange(now_, until), until, reach_, declarations_, claims_, reach_changed, calm_since_, slewed_by_};
}

void Moments::note_claim(const Saying& saying, const Claim& claim) {
  const Claim before = std::exchange(claims_[saying.node], claim);
  // A provisional time that was confirmed just after a repair may be the one that the older clocks must slew to.
  if (before.provisional && !claim.provisional) review_at_ = std::min(review_at_, saying.at + 100ms);

  if (!context_.is_device(saying.node) || (before.has_time && !before.provisional) || !claim.has_time) return;
  time_needed_until_ = saying.at;
  const SampleTrack& clock = context_.sample_clocks[saying.node];
  const auto life = context_.history.node(saying.node).life_at(saying.at);
  if (const auto offset = life ? clock.count.offset_near(saying.at, *life) : std::nullopt)
    device_times_.push_back(*offset + clock.renumbering_at(saying.at));
}

/// A time is founded only for a device that has none. One that no device began on, at a leader that no device has
/// needed since it was powered up, has been forced on a plant that had its own.
bool Moments::is_forced(NodeId leader, Duration served) const {
  const NodeHistory& history = context_.history.node(leader);
  const Duration drift = kTwoTimes + from_seconds(kMostDrift * seconds(now_ - TrueTime{}));
  return context_.show.timing.election == timing::ElectionKind::show &&
         time_needed_until_ < start_of(history.lives[*history.life_at(now_)]) &&
         std::ranges::none_of(device_times_, [&](Duration time) { return abs(time - served) <= drift; });
}

void Moments::change_reach() {
  for (NodeId node = 0; node < claims_.size(); ++node) {
    const bool needs_time = !claims_[node].has_time || claims_[node].provisional;
    if (context_.is_device(node) && reach_.has_power(node) && needs_time) time_needed_until_ = now_;
  }
  reach_.advance();
  if (reach_.was_faulted()) calm_since_ = now_;
  for (NodeId node = 0; node < claims_.size(); ++node) {
    if (!reach_.has_power(node)) claims_[node] = {};
    if (!reach_.is_awake(node)) claims_[node].speaks = false;
  }
  if (reach_.was_ordered()) review_at_ = now_ + 500ms;
  allow_for_slewing(false);
  context_.meetings.note(now_, reach_.sound());
}

// Until it is known whose time a part will take, the error is the widest between any two of its clocks.
void Moments::allow_for_slewing(bool afresh) {
  std::vector<std::optional<std::pair<Duration, Duration>>> extremes(claims_.size());
  for (NodeId node = 0; node < claims_.size(); ++node) {
    const auto life = context_.history.node(node).life_at(now_);
    const auto offset = claims_[node].has_time && !claims_[node].provisional
                            ? context_.clocks[node].offset_near(now_, *life)
                            : std::nullopt;
    if (!offset) continue;
    auto& part = extremes[reach_.possible()[node]];
    part =
        part ? std::pair(std::min(part->first, *offset), std::max(part->second, *offset)) : std::pair(*offset, *offset);
  }
  for (NodeId node = 0; node < claims_.size(); ++node) {
    const auto& part = extremes[reach_.possible()[node]];
    if (afresh) slewed_by_[node] = std::min(slewed_by_[node], now_);
    if (!part || part->second - part->first <= (afresh ? kMostMisalignment : kMostSpread)) continue;
    const double slewing = std::min(seconds(part->second - part->first) / kSlewRate, seconds(24h * 365));
    slewed_by_[node] = now_ + from_seconds(slewing);
    narrow_at_ = now_ + kMeeting + kRealigning;
  }
}

// By now the part has taken its leader's time, and each clock needs only to slew its own distance from that.
void Moments::narrow_slewing() {
  narrow_at_ = TrueTime::never();
  std::vector<std::pair<NodeId, Duration>> leaders;
  for (NodeId node = 0; node < claims_.size(); ++node) {
    if (!claims_[node].speaks || !claims_[node].has_time) continue;
    const auto served = context_.sample_clocks[node].show_offset_at(now_);
    if (served && claims_[node].grandmaster == evidence::clock_number(node)) leaders.emplace_back(node, *served);
  }
  for (NodeId node = 0; node < claims_.size(); ++node) {
    const auto own = context_.clocks[node].offset_at(now_);
    std::optional<Duration> distance;
    for (const auto& [leader, served] : leaders) {
      if (reach_.possible()[leader] != reach_.possible()[node]) continue;
      const bool is_owed = !context_.is_device(node) || !is_forced(leader, served);
      distance = std::max(distance.value_or(0ns), is_owed ? abs(own.value_or(served) - served) : 0ns);
    }
    if (!distance || slewed_by_[node] <= now_) continue;
    const double slewing = std::min(seconds(*distance) / kSlewRate, seconds(slewed_by_[node] - now_));
    slewed_by_[node] = now_ + from_seconds(slewing);
  }
}

Claim Moments::claim_after(const Saying& saying) const {
  if (!reach_.has_power(saying.node)) return {};
  Claim claim = claims_[saying.node];
  claim.speaks = reach_.is_awake(saying.node);
  claim.renumbering = context_.sample_clocks[saying.node].renumbering_at(saying.at);
  if (saying.status) {
    claim.state = saying.status->state;
    claim.has_time =
        saying.status->reason != timing::Reason::no_show_time || claim.state != timing::LockState::unlocked;
    claim.provisional = saying.status->reason == timing::Reason::provisional_time;
    const auto known = unforeseen_.find(saying.status->grandmaster);
    claim.grandmaster = known == unforeseen_.end() ? saying.status->grandmaster : evidence::clock_number(known->second);
  }
  return claim;
}

// Show time is the sample clock of the grandmaster that a device names, for as long as that one leads. A new leader's
// may still be slewing onto the time that it serves, and then show time is the course that it arrives on.
void Moments::compare_bound(const Saying& saying) {
  if (!saying.status || saying.status->state == timing::LockState::unlocked || !context_.is_device(saying.node)) return;
  if (has_free_running_switches(context_.report.manifest)) return;
  const timing::ClockIdentity leader = saying.status->grandmaster - evidence::clock_number(0);
  if (leader >= claims_.size() || claims_[leader].grandmaster != saying.status->grandmaster) return;
  const auto own = context_.clocks[saying.node].offset_at(saying.at);
  const auto leaders = context_.sample_clocks[leader].show_offset_at(saying.at);
  if (!own || !leaders) return;
  Duration error = abs(*own - *leaders);
  const Duration course = next_course_of(context_.sample_clocks[leader], saying.at).value_or(*leaders);
  if (abs(course - *leaders) > kPlainSlew) error = std::min(error, abs(*own - course));
  // A clock that has only just been set is there before the sample clock, which never steps.
  const Duration clock = context_.clocks[leader].offset_at(saying.at).value_or(*leaders);
  const bool slewing = slews_towards(context_.sample_clocks[leader], saying.at, *own);
  if (abs(clock - *leaders) <= (slewing ? from_seconds(kSlewRate * seconds(kLongestRemainder)) : kMostMisalignment))
    error = std::min(error, abs(*own - clock));
  // After a renumbering, or a provisional time, its sample clock slews for up to a second.
  if (slewing ||
      intersects(context_.sample_clocks[leader].renumbered(), between(saying.at - kLongestRemainder, saying.at))) {
    const auto arrived = course_of(context_.sample_clocks[leader], saying.at, kLongestRemainder);
    if (slewing && !arrived && error > saying.status->bound) return;  // it died before showing what time it served
    error = std::min(error, abs(*own - arrived.value_or(*leaders)));
  }
  ++context_.report.clocks.bounds_claimed;
  context_.report.clocks.bounds_exceeded += error > saying.status->bound;
}

}  // namespace corvane::checker
