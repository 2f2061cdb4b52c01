#include "nodes/observation_log.hpp"

#include <algorithm>
#include <utility>

namespace corvane::nodes {
namespace {

using control::Observation;
using State = Observation::State;

constexpr std::size_t kMostEnded = 1024;
constexpr std::size_t kUsualOpen = 128;
/// So that a bulletin stays within one datagram.
constexpr std::size_t kToldAtOnce = 14;
constexpr std::size_t kMostSaved = 256;

/// Two pieces that are this near are one run. Their times have been through a clock that slews.
constexpr Duration kContiguous = 100us;
/// A run that goes on has another piece within this.
constexpr Duration kBetweenPieces = 250ms;
/// By then a node has noted whatever happened.
constexpr Duration kNoticeTime = 250ms;

/// A node that ends observations faster than this for long merges them over longer pauses, which bounds the log.
constexpr Duration kCostOfEnding = 2s;
constexpr Duration kCredit = 100 * kCostOfEnding;
constexpr Duration kLongPause = 30s;

/// A controller that is running has taken an observation by then.
constexpr Duration kSaveAfter = 800ms;

}  // namespace

ObservationLog::ObservationLog(std::uint64_t life, LocalTime start) : life_(life), aged_at_(start), ended_(kMostEnded) {
  open_.reserve(kUsualOpen);
  collected_.reserve(kMostEnded + kUsualOpen);
}

void ObservationLog::run(LocalTime now, const std::optional<Timeline>& show_time) {
  constexpr int kWidestRate = 5000;
  const Duration elapsed = now - std::exchange(aged_at_, now);
  const auto before = std::exchange(show_time_, show_time ? std::optional(show_time->show_time(now)) : std::nullopt);
  const bool is_steady = before && show_time_ && abs(*show_time_ - *before - elapsed) < elapsed / kWidestRate;
  age_ += is_steady ? *show_time_ - *before : elapsed;

  const Duration pause = busy_until_ > age_ + kCredit ? kLongPause : kPause;
  for (auto each = open_.begin(); each != open_.end();) {
    Entry& entry = each->second;
    if (entry.recurs && age_ - entry.noted > pause) {
      end(entry);
      each = open_.erase(each);
      continue;
    }
    if (entry.recurs && entry.what.state == State::ongoing && age_ - entry.noted > kBetweenPieces) {
      entry.what.state = State::paused;
      touch(entry);
    }
    ++each;
  }
  if (taken_ != revision_) return;
  all_taken_at_ = age_;
  // While a gap goes on, the node must learn if no controller listens any more.
  const auto goes_on = [](const auto& each) {
    return each.second.what.is_gap() && each.second.what.state == State::ongoing;
  };
  const auto gap = std::ranges::find_if(open_, goes_on);
  if (gap != open_.end() && age_ - gap->second.changed > kPause) touch(gap->second);
}

ObservationLog::Entry ObservationLog::begin(Observation what, Duration from, Duration length) {
  what.number = ++numbers_;
  what.from = from;
  what.length = length;
  Entry entry{what};
  touch(entry);
  return entry;
}

void ObservationLog::touch(Entry& entry) {
  if (entry.revision <= taken_) entry.changed = age_;
  entry.revision = ++revision_;
}

void ObservationLog::end(Entry entry) {
  if (entry.what.former_life == 0) entry.what.state = State::ended;
  touch(entry);
  if (ended_.full()) {
    dropped_revision_ = ended_.front().revision;
    if (ended_.front().what.former_life == 0) dropped_until_ = std::max(dropped_until_, ended_.front().what.until());
  }
  ended_.push_back(entry);
  busy_until_ = std::clamp(busy_until_ + kCostOfEnding, age_, age_ + 2 * kCredit);
}

void ObservationLog::note(const Observation& what, const Occurrence& occurrence, LocalTime now) {
  const Duration from = age_at(occurrence.from);
  const Duration until = std::max(from, age_at(occurrence.until));
  auto [place, is_new] = open_.try_emplace({what.kind, what.subject, what.stream ? what.stream->ssrc : 0});
  Entry& entry = place->second;
  Observation& known = entry.what;
  const bool goes_on = !is_new && from <= known.until() + kContiguous;
  const bool is_one_long_run = known.repeats == 0 && known.length >= kLongRun;
  // A card's outage is told late, and a sender tells a skip that spans what it has told piece by piece.
  const bool is_earlier = !is_new && until < known.from;
  if (!is_new && (is_earlier || (is_one_long_run && !goes_on))) {
    end(entry);
    is_new = true;
  }
  if (is_new) {
    entry = begin(what, from, until - from);
    known.state = State::paused;
    entry.recurs = true;
    entry.run_from = from;
  } else {
    if (!goes_on) {
      entry.until_before_run = known.until();
      entry.run_from = from;
      known.between += from - known.until();
      ++known.repeats;
    }
    // A receiver that has stalled, or has muted a delayed output, tells the middle of its outage last.
    if (what.stream && goes_on && from >= known.from && until <= entry.run_from + kContiguous) {
      known.between -= std::min(known.between, until - from);
      entry.until_before_run = std::max(entry.until_before_run, until);
    }
    if (known.between < kContiguous && known.repeats > 0 && what.stream) {
      known.repeats = 0;
      known.between = {};
      entry.run_from = known.from;
    }
    known.length = std::max(known.length, until - known.from);
    known.mask = what.stream ? what.mask : known.mask | what.mask;
  }
  known.between += occurrence.between;
  known.repeats += occurrence.repeats;
  if (occurrence.repeats > 0) entry.until_before_run = entry.run_from = known.until();
  entry.noted = age_at(now);
  const bool is_long = known.until() - entry.run_from >= kLongRun;
  if (is_long && known.repeats > 0) split_off_run(entry);
  // A run that goes on costs no more messages until it stops.
  const State state =
      is_long && entry.noted - known.until() < what.lag + kBetweenPieces ? State::ongoing : State::paused;
  if (std::exchange(known.state, state) != state || state == State::paused) touch(entry);
}

void ObservationLog::split_off_run(Entry& entry) {
  Entry earlier = entry;
  earlier.what.length = entry.until_before_run - entry.what.from;
  earlier.what.between -= entry.run_from - entry.until_before_run;
  --earlier.what.repeats;
  end(earlier);
  entry.what.number = ++numbers_;
  entry.what.length = entry.what.until() - entry.run_from;
  entry.what.from = entry.run_from;
  entry.what.between = {};
  entry.what.repeats = 0;
}

void ObservationLog::mark(Observation what, LocalTime from, Duration length) { end(begin(what, age_at(from), length)); }

void ObservationLog::set(Kind kind, std::uint32_t subject, std::uint64_t mask, LocalTime at, Uid asker) {
  const Key key{kind, subject, asker};
  Duration from = age_at(at);
  if (const auto known = open_.find(key); known != open_.end()) {
    Observation& what = known->second.what;
    if (what.mask == mask) return;
    from = std::max(from, what.from);
    what.length = from - what.from;
    end(known->second);
    open_.erase(known);
  }
  if (mask != 0)
    open_[key] =
        begin({.kind = kind, .subject = subject, .mask = mask, .asker = asker, .state = State::ongoing}, from, {});
}

void ObservationLog::collect_after(std::uint64_t revision) {
  collected_.clear();
  if (revision >= revision_) return;
  for (auto each = ended_.rbegin(); each != ended_.rend() && each->revision > revision; ++each)
    collected_.push_back(&*each);
  for (const auto& [key, entry] : open_) {
    if (entry.revision > revision) collected_.push_back(&entry);
  }
  std::ranges::sort(collected_, {}, &Entry::revision);
}

void ObservationLog::describe(control::Observations& message, LocalTime now) {
  collect_after(taken_);
  has_backlog_ = collected_.size() > kToldAtOnce;
  message.age = std::max(age_at(now), 1ns);
  message.after = taken_;
  message.up_to = has_backlog_ ? collected_[kToldAtOnce - 1]->revision : revision_;
  message.told_from = taken_ < dropped_revision_ ? dropped_until_ : 0ns;
  message.told_until = age_ - kNoticeTime;
  message.changed.clear();
  message.changed.reserve(kToldAtOnce);
  for (const Entry* entry : collected_) {
    if (message.changed.size() < kToldAtOnce) {
      message.changed.push_back(entry->what);
    } else if (entry->what.former_life == 0) {
      // One that is told late may be of any earlier time, as after a stall.
      message.told_until = std::min({message.told_until, entry->changed - kNoticeTime, entry->what.until()});
    }
  }
}

bool ObservationLog::note_taken(std::uint64_t revision) {
  // This controller lacks what another had, so each of those is untold from its beginning.
  if (revision < taken_) {
    for (auto& [key, entry] : open_) entry.changed = entry.revision > revision ? entry.what.from : entry.changed;
    for (Entry& entry : ended_) entry.changed = entry.revision > revision ? entry.what.from : entry.changed;
  }
  const bool has_moved = std::exchange(taken_, std::min(revision, revision_)) < taken_;
  return has_moved && has_backlog_;
}

std::optional<control::SavedObservations> ObservationLog::take_save(LocalTime now) {
  if (saved_revision_ != 0 && taken_ >= saved_revision_ && age_ - all_taken_at_ < kSaveAfter) {
    saved_revision_ = 0;
    return control::SavedObservations{};
  }
  const Duration untaken_for = age_ - all_taken_at_;
  if (untaken_for < kSaveAfter || age_ < next_save_) return std::nullopt;
  // How long a fault went on is news too.
  const auto is_fault = [](const auto& each) {
    return each.second.recurs || each.second.what.kind == Kind::no_carrier;
  };
  if (saved_revision_ == revision_ && std::ranges::none_of(open_, is_fault)) return std::nullopt;
  // A night without a controller must not wear the disk out.
  next_save_ = age_ + std::max<Duration>(kSaveAfter, untaken_for / 20);
  saved_revision_ = revision_;

  // The last controller may have died before it saved what it had taken, so that is here too.
  collect_after(0);
  std::size_t room = kMostSaved - std::min(kMostSaved, open_.size());
  Duration told_from = dropped_until_;
  control::SavedObservations saved;
  const auto start = show_time_ ? std::optional(*show_time_ - age_) : std::nullopt;
  const auto add = [&](Observation what) {
    if (what.former_life == 0) what.former_start = start;
    if (what.former_life == 0) what.former_life = life_;
    saved.all.push_back(what);
  };
  for (auto each = collected_.rbegin(); each != collected_.rend(); ++each) {
    const Observation& what = (*each)->what;
    const bool is_open = what.former_life == 0 && what.state != State::ended;
    if (is_open || room > 0) {
      add(what);
      room -= is_open ? 0 : 1;
    } else if (what.former_life == 0) {
      told_from = std::max(told_from, what.until());
    } else {
      std::erase_if(saved.all, [&](const Observation& it) {
        return it.kind == Kind::former_life && it.former_life == what.former_life;
      });
    }
  }
  std::ranges::reverse(saved.all);
  add({.kind = Kind::former_life, .from = told_from, .length = age_at(now) - kNoticeTime - told_from});
  return saved;
}

void ObservationLog::restore(const control::SavedObservations& saved) {
  for (const Observation& what : saved.all) end({what});
  if (!saved.all.empty()) saved_revision_ = revision_;
}

}  // namespace corvane::nodes
