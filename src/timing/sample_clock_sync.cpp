#include "timing/sample_clock_sync.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

/// A course is issued again when it is this old, or when the sample clock is about to be this far from it.
constexpr Duration kReissue = kInterval * 3 / 4;
constexpr Duration kDeviation = 1us;

/// More than the paths can disagree on when one course was issued.
constexpr Duration kSameIssue = 20us;

/// Late stamps make a sound link look inaccurate for a pulse or two. A node that then chased its own noise would leave
/// its neighbours at full speed, and later draw some of them after it.
constexpr Duration kBriefDoubt = 5s;

/// Further than a sample clock slews.
constexpr Duration kOtherTime = 505us;

/// For proposals to cross the plant.
constexpr Duration kAgreeing = kInterval * 3 / 4;

std::uint8_t grade_of(Duration error) {
  return static_cast<std::uint8_t>(std::ceil(std::log2(std::max(nanoseconds(error) / kAccurateNs, 1.0)) / 2));
}

/// A flap elsewhere can leave a sound link with no exchange for seconds. Its model is good for that long.
bool is_measured(const Neighbour& neighbour, LocalTime now) {
  return !neighbour.is_stock() && neighbour.speaks(now) && neighbour.link().last_exchange();
}

/// What the link to `neighbour` may add to a time that crosses it.
double link_error(const Neighbour& neighbour, LocalTime now) {
  return is_measured(neighbour, now) ? neighbour.link().likeliest(now).error : kUnknownNs;
}

/// The neighbour's course in terms of our oscillator, if the links that it has crossed are accurate enough.
std::optional<Course> translated(const Neighbour& from, Course course, LocalTime now) {
  const double added = link_error(from, now);
  course.error += static_cast<float>(added);
  // Where a course ends, the nodes on either side go their own ways. So it does not end at a sound link.
  const double most = added <= kAdoptedNs / 2 ? 2 * kAccurateNs : kAccurateNs;
  const auto reading = static_cast<double>(course.time.reading.ns);
  if (course.error > most || reading < kEarliestNs || reading > kLatestNs) return std::nullopt;
  course.time = from.link().translate(course.time, from.link().likeliest(now).fit);
  return course;
}

bool has_accurate_link(const Port& port, LocalTime now) {
  return std::ranges::any_of(port.neighbours(),
                             [&](const auto& each) { return link_error(*each, now) <= kAccurateNs; });
}

void tell(std::span<Port> ports, const Course& course, LocalTime now) {
  for (Port& port : ports) {
    if (port.is_answered(now) || has_accurate_link(port, now)) port.tell(course, now);
  }
}

}  // namespace

void SampleClockSync::hear(const Neighbour& from, const Course& theirs, LocalTime now) {
  const std::optional<Course> course = translated(from, theirs, now);
  if (!course || !is_fresh(*course, now)) return;
  const ClockIdentity neighbour = from.identity().clock;
  const bool is_needed = course->rank.grade > 0 || course->rank.clock != neighbour;
  if (is_needed) needed_at_ = now;
  heard_ = true;
  if (course->rank.slews) slew_ = course;
  if (course_ && !is_fresh(*course_, now)) course_.reset();
  if (course->rank.clock == settings_.identity) return;
  if (!good_ && course->rank.grade != kNoTime && displaces_ours(*course, neighbour)) return hold(*course, neighbour);
  challenged_ |=
      is_own() && course->rank.grade > 0 && course->rank > course_->rank && course->time.anchor > course_->time.anchor;
}

bool SampleClockSync::displaces_ours(const Course& course, ClockIdentity told_by) const {
  if (!course_) return true;
  if (course.rank.clock == course_->rank.clock) return course.serial > course_->serial;
  if (course.rank < course_->rank)
    return !worsened_at_ || course.time.anchor > *worsened_at_ || course.rank < best_given_up_;
  // The neighbour has left the course that it brought, and will pass on no more of it.
  return told_by == told_by_ && course.time.anchor > course_->time.anchor - kInterval;
}

void SampleClockSync::hold(const Course& course, ClockIdentity told_by) {
  if (course_ && course.rank > course_->rank) {
    const bool have_lapsed = !worsened_at_ || course.time.anchor - *worsened_at_ > 2 * kLeaderTimeout;
    best_given_up_ = have_lapsed ? course_->rank : std::min(best_given_up_, course_->rank);
    worsened_at_ = std::max(course.time.anchor, course_->time.anchor + kSameIssue);
  }
  course_ = course;
  told_by_ = told_by;
  unsent_ = true;
}

void SampleClockSync::steer(SampleClock& samples, const std::optional<Timeline>& clock, const SampleClock::Target& own,
                            std::span<Port> ports, LocalTime now) {
  heard_ = false;
  note_estimate(own, now);
  if (course_ && !is_fresh(*course_, now)) course_.reset();
  const Course::Rank rank{grade_of(own.error), false, settings_.identity};
  good_ = rank.grade == 0;
  if (!samples.count() && unheard_.count()) follow_unheard(now);

  const auto is_accurate = [&](const Port& port) { return has_accurate_link(port, now); };
  if (!good_ && std::ranges::any_of(ports, is_accurate)) joined_at_ = now;
  if (!samples.count() && !clock && joined_at_ == now && is_agreeing(rank, own.time, ports, now)) return;
  has_begun_ = true;
  // A neighbour that slews has only just met the others, so this node may have been joined to it for longer.
  if (!samples.count() && slew_ && now - slew_->time.anchor < 2 * kInterval) samples.begin_on(slew_->time);
  if (course_ && !samples.count()) samples.begin_on(unheard_.show_time().value_or(course_->time));

  if (!good_ && course_ && !is_own() && course_->rank < rank) {
    samples.follow_neighbour(course_->time, own, now);
  } else if (!good_ && joined_at_ && now - *joined_at_ < kBriefDoubt) {
    samples.lead_neighbours(own, now);
    issue(rank, *samples.show_time(), now);
  } else {
    samples.follow(clock, own, now);
    // A neighbour that starts during a slew must begin on it, and not on the time that it leads to.
    const bool slews = samples.is_off_course(now);
    if (!good_ || !(slews || (needed_at_ && now - *needed_at_ < kLeaderTimeout))) return course_.reset();
    issue({0, slews, settings_.identity}, *samples.show_time(), now);
  }
  if (std::exchange(unsent_, false)) tell(ports, *course_, now);
}

bool SampleClockSync::must_agree(Duration error, std::span<const Port> ports, LocalTime now) const {
  if (has_begun_ || grade_of(error) == 0 || (begins_at_ && now >= *begins_at_)) return false;
  return std::ranges::any_of(ports, [&](const Port& port) { return has_accurate_link(port, now); });
}

// Neighbours that come by a time in the same pulse would each begin on their own, up to a millisecond apart. So each
// proposes a course unless it has heard one, and all begin a moment later on the best.
bool SampleClockSync::is_agreeing(const Course::Rank& rank, const Timeline& own, std::span<Port> ports, LocalTime now) {
  if (!begins_at_) {
    begins_at_ = now + kAgreeing;
    const Timeline time = with_possible_rate(own, now);
    if (!course_) hold({rank, 0, time.slewed(now, time.rate)}, settings_.identity);
  }
  if (now >= *begins_at_) return false;
  if (std::exchange(unsent_, false) && course_) tell(ports, *course_, now);
  return true;
}

void SampleClockSync::wait(bool asks, std::span<Port> ports, LocalTime now) {
  heard_ = false;
  if (course_ && !is_fresh(*course_, now)) course_.reset();
  follow_unheard(now);
  if (std::exchange(unsent_, false) && course_) return tell(ports, *course_, now);
  if (!asks || course_ || (asked_at_ && now - *asked_at_ < kReissue)) return;
  asked_at_ = now;
  tell(ports, {.rank = {kNoTime, false, settings_.identity}, .time = {.anchor = now}}, now);
}

// When one course gives way to another, the neighbours that are playing slew from the first to the second. A node that
// began on the second at once would echo them. Nobody slews from a mere proposal.
void SampleClockSync::follow_unheard(LocalTime now) {
  if (!course_) {
    unheard_ = {};
    return;
  }
  if (!unheard_.count() && course_->serial == 0) return;
  if (!unheard_.count()) unheard_.begin_on(course_->time);
  unheard_.follow_neighbour(course_->time, {course_->time}, now);
}

void SampleClockSync::note_estimate(const SampleClock::Target& own, LocalTime now) {
  if (own_ && abs(own.time.show_time(now) - own_->time.show_time(now)) >
                  from_nanoseconds(kAccurateNs) + own.error + own.doubt + own_->error + own_->doubt) {
    former_time_ = own_->time;
    moved_at_ = now;
  }
  own_ = own;
}

// A first estimate of a new time is poor. A neighbour that has yet to hear of that time would draw this node back.
bool SampleClockSync::is_of_former_time(const Course& course, LocalTime now) const {
  if (!moved_at_ || now - *moved_at_ > kLeaderTimeout || course.rank.grade == kNoTime) return false;
  if (abs(former_time_.show_time(now) - own_->time.show_time(now)) < 2 * kOtherTime) {
    // A neighbour that has heard of so near a time slews all the way, so only its destination tells.
    const LocalTime at = course.time.slew_ends == LocalTime::never() ? now : std::max(now, course.time.slew_ends);
    const ShowTime destination = course.time.show_time(at);
    const Duration from_own = abs(destination - own_->time.show_time(at));
    return from_own > own_->error && from_own > 4 * abs(destination - former_time_.show_time(at));
  }
  const ShowTime theirs = course.time.show_time(now);
  return abs(theirs - former_time_.show_time(now)) < kOtherTime && abs(theirs - own_->time.show_time(now)) > kOtherTime;
}

bool SampleClockSync::is_fresh(const Course& course, LocalTime now) const {
  if (is_of_former_time(course, now)) return false;
  return abs(now - course.time.anchor) < kLeaderTimeout + settings_.profile.grace;
}

void SampleClockSync::issue(const Course::Rank& rank, const Timeline& samples, LocalTime now) {
  Timeline time = samples.slewed(now, samples.final_rate);
  if (now < samples.slew_ends) time = {now, time.reading, samples.rate, samples.slew_ends, samples.final_rate};
  const auto deviates = [&](LocalTime at) {
    return abs(time.show_time(at) - course_->time.show_time(at)) > kDeviation;
  };
  const bool stands = course_ && course_->rank == rank && now - course_->time.anchor < kReissue && !deviates(now) &&
                      !deviates(now + kInterval);
  if (std::exchange(challenged_, false) || !stands) hold({rank, ++serial_, time}, settings_.identity);
}

}  // namespace corvane::timing
