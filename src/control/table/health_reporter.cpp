#include "control/table/health_reporter.hpp"

#include <algorithm>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr char kGapsKey[] = "gaps";
/// A gap that no controller has taken in this time is saved, so that a power cut does not take it out of the show's
/// log.
constexpr Duration kSaveGapsAfter = 250ms;
/// The first pieces of an outage are saved sooner: as soon as a controller's answer is this overdue.
constexpr Duration kAnswerTime = 20ms;
/// While no controller takes them, each further piece is saved at once. That would wear a disk out if a sender were off
/// all night, so there are only so many such saves, and then one a second.
constexpr int kMostQuickSaves = 1000;
constexpr Duration kQuickSaveCosts = 1s;
/// An outage has a piece every 10 ms, so after this long with none it has ended. Its last pieces then wait no longer.
constexpr Duration kOutageEnded = 15ms;
/// Steady loss is many short outages, which must not each cost a status and a save.
constexpr Duration kBetweenFlushes = 1s;
/// Since a controller last said that there was one. The storm itself may make the controller slow.
constexpr Duration kStormLasts = 2s;
constexpr Duration kHealthInterval = 1s;
/// While it is unconfirmed, or has incidents that no controller has taken.
constexpr Duration kReminderInterval = 200ms;
/// A status lists every route, so each that tells of a switch is paid for with this much time for each. Then neither
/// end's work grows with the routes, however many edits come. A few may go on credit.
constexpr Duration kRouteCosts = 50us;
constexpr Duration kCredit = 200ms;

/// A very large plant's leader asks for gaps even more seldom than in a storm, and that goes for all reminders.
Duration reminder_interval(Duration gap_interval) { return std::max(kReminderInterval, gap_interval); }

}  // namespace

HealthReporter::HealthReporter(Uid node, std::size_t outputs, double phase, ControlTransport& transport,
                               const Switcher& switcher)
    : incidents(outputs), node_(node), phase_(phase), transport_(transport), switcher_(switcher) {}

void HealthReporter::refresh(LocalTime now) { changed_ |= now - last_report_ >= kReminderInterval / 2; }

void HealthReporter::note_switch(LocalTime now) {
  if (tell_switch_at_ != LocalTime::never()) return;
  tell_switch_at_ = status().is_large() ? std::max(now, switches_paid_at_ - kCredit) : now;
  switches_paid_at_ = std::max(switches_paid_at_, now) + kRouteCosts * std::ssize(status().playing);
}

void HealthReporter::hear(Uid controller, const Poll& poll) {
  Asker& asker = askers_[controller];
  // The same poll again means that the answer was lost.
  is_challenged_ |= std::exchange(asker.challenge, poll.challenge) != poll.challenge;
  asker.awaits_answer = is_asked_ = true;
  is_crowded_ = poll.is_crowded;
  last_asker_ = controller;
  if (poll.device != status().device) return;
  const std::uint64_t revision = incidents.gaps_revision();
  incidents.taken(poll.incidents_taken);
  if (incidents.gaps_revision() != revision) {
    incidents.is_in_storm = poll.gap_interval >= kStormInterval;
    incidents.is_being_taken = true;
    storm_ends_ = last_status_ + kStormLasts;
    are_gaps_taken_ |= incidents.has_only_new_gaps();
  }
  gap_interval_ = poll.gap_interval;
  changed_ |= std::exchange(status().catch_up, poll.catch_up) != poll.catch_up;
}

/// An outage's first piece is told at once, and the later ones ever more seldom.
LocalTime HealthReporter::note_gaps(LocalTime now) {
  gaps_revision_ = incidents.gaps_revision();
  // The pieces that came during a slow round trip are no sign that the controller is away.
  if (!incidents.has_gaps() || are_gaps_taken_) {
    flush_at_ = tell_gaps_at_ = show_gaps_at_ = LocalTime::never();
    save_gaps_at_ = disk_has_gaps_ ? now : LocalTime::never();
  }
  if (are_gaps_taken_) quick_saves_from_ = now + kSaveGapsAfter;
  if (incidents.has_gaps()) {
    if (!last_gap_ || now - *last_gap_ > kHealthInterval) gaps_since_ = now;
    last_gap_ = now;
  }
  if (incidents.has_gaps() && incidents.is_in_storm) {
    save_gaps_at_ = std::min(save_gaps_at_, now + kSaveGapsAfter);
  } else if (incidents.has_gaps()) {
    flush_at_ = std::max(now + kOutageEnded, flush_after_.value_or(now));
    tell_gaps_at_ = std::min(tell_gaps_at_, now + (now - gaps_since_));
    if (gap_interval_ > 0ns && !status().is_large()) show_gaps_at_ = last_status_ + gap_interval_;
    save_gaps_at_ = std::min(save_gaps_at_, now + std::min(now - gaps_since_ + kAnswerTime, kSaveGapsAfter));
    if (disk_has_gaps_ && now >= quick_saves_from_ && save_gaps_at_ > now &&
        quick_saves_paid_at_ < now + kMostQuickSaves * kQuickSaveCosts) {
      quick_saves_paid_at_ = std::max(quick_saves_paid_at_, now) + kQuickSaveCosts;
      save_gaps_at_ = now;
    }
  }
  return std::min(
      {tell_gaps_at_, show_gaps_at_, save_gaps_at_, flush_at_, last_report_ + reminder_interval(gap_interval_)});
}

LocalTime HealthReporter::run(LocalTime now, const std::optional<Timeline>& clock) {
  if (!next_health_) next_health_ = now + from_seconds(phase_ * seconds(kHealthInterval));
  if (now >= storm_ends_) incidents.is_in_storm = incidents.is_being_taken = false;
  LocalTime flush_due = flush_at_;
  if (now >= flush_at_) {
    flush_at_ = LocalTime::never();
    flush_after_ = now + kBetweenFlushes;
    tell_gaps_at_ = now;
    flush_due = now + kAnswerTime;
    if (save_gaps_at_ != LocalTime::never()) save_gaps_at_ = std::min(save_gaps_at_, flush_due);
  }
  const auto next_report = [&] {
    const bool reminds = !status().confirmed || incidents.has_incidents();
    return reminds
               ? std::min({*next_health_, last_report_ + reminder_interval(gap_interval_), tell_gaps_at_, flush_due})
               : *next_health_;
  };
  changed_ |= now >= std::min(tell_gaps_at_, tell_switch_at_);
  const bool is_asked = std::exchange(is_asked_, false);
  // To tell the next pieces in that answer would bring another Poll, and so on as fast as the controller can go.
  const bool only_answers = std::exchange(are_gaps_taken_, false);
  const bool is_report = (is_asked && !only_answers) || changed_ || now >= next_report();
  if (!is_report && !is_asked && now < show_gaps_at_) return std::min({next_report(), show_gaps_at_, tell_switch_at_});

  const bool is_regular = now >= *next_health_;
  changed_ |= std::exchange(is_challenged_, false);
  if (std::exchange(changed_, false) || is_regular || !status().is_large()) {
    status().time = clock ? std::optional(clock->show_time(now)) : std::nullopt;
    ++status().sequence;
    tell_switch_at_ = LocalTime::never();
    switcher_.describe(status().playing, now);
    status().show_switch = switcher_.show_switch();
    incidents.describe(status(), is_report);
    if (is_report) tell_gaps_at_ = LocalTime::never();
  }
  if (is_regular) next_health_ = now + kHealthInterval;
  if (is_report) last_report_ = now;
  last_status_ = now;
  show_gaps_at_ = LocalTime::never();
  // A short one lapses unless a controller is taking the gaps.
  if (is_regular && gap_interval_ <= kStormInterval) gap_interval_ = {};
  for (const Uid controller : controllers) {
    Asker& asker = askers_[controller];
    const bool may_lead = controller == leader || controller == last_asker_ || !status().confirmed;
    if (!std::exchange(asker.awaits_answer, false) && !may_lead) continue;
    status().echo = asker.challenge;
    // What many devices send at one instant waits behind audio. Their regular reports do not, so a flood hides none.
    transport_.send(controller, message_, is_regular ? ControlTransport::Place::ahead : place());
  }
  return std::min(next_report(), tell_switch_at_);
}

bool HealthReporter::was_regular(LocalTime now) const { return next_health_ == now + kHealthInterval; }

void HealthReporter::load(const Contents& disk) {
  const auto saved = disk.find(kGapsKey);
  const std::optional<SavedGaps> gaps = saved == disk.end() ? std::nullopt : from_stored<SavedGaps>(saved->second);
  disk_has_gaps_ = gaps && gaps->receiver == node_;
  if (disk_has_gaps_) incidents.restore(gaps->gaps);
}

void HealthReporter::begin_save(Transaction& transaction, LocalTime now) {
  if (now < save_gaps_at_) return;
  const SavedGaps saved{node_, incidents.gaps()};
  transaction[kGapsKey] = saved.gaps.empty() ? std::nullopt : std::optional(to_stored(saved));
  disk_has_gaps_ = !saved.gaps.empty();
  saving_gaps_ = true;
  save_gaps_at_ = LocalTime::never();
}

void HealthReporter::end_save(bool succeeded) {
  if (!std::exchange(saving_gaps_, false) || succeeded) return;
  disk_has_gaps_ = true;
  save_gaps_at_ = {};
}

}  // namespace corvane::control
