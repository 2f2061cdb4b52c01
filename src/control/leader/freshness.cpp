#include "control/leader/freshness.hpp"

#include <fmt/ranges.h>

#include <algorithm>

namespace corvane::control {

bool Freshness::has_just_opened(LocalTime now) const {
  constexpr Duration kTimeToBeHeard = 1200ms;
  return now - opened_ < kTimeToBeHeard;
}

// ---- Receivers that have not been heard

void Freshness::unsettle_all() {
  unsettled_.clear();
  for (const auto& [uid, mirror] : mirrors_) unsettled_.push_back(&mirror);
}

const std::vector<const Mirror*>& Freshness::unsettled() const {
  std::erase_if(unsettled_, [](const Mirror* it) {
    return it->device().outputs == 0 || (it->has_been_live() && !it->is_in_doubt());
  });
  return unsettled_;
}

const Mirror* Freshness::unheard() const {
  for (const Mirror* mirror : unsettled()) {
    if (!mirror->has_been_live()) return mirror;
  }
  return nullptr;
}

std::vector<const Mirror*> Freshness::those_that_may_have_more() const {
  std::vector<const Mirror*> found;
  if (is_cut_off_) {
    for (const auto& [uid, mirror] : mirrors_) found.push_back(&mirror);
  } else {
    found = unsettled();
  }
  std::erase_if(found, [this](const Mirror* it) { return !may_have_more(*it); });
  return found;
}

// ---- Other leaders

void Freshness::note_cut_off(bool may_have_rival, bool is_cut_off, LocalTime now) {
  may_have_rival_ = may_have_rival;
  std::erase_if(beyond_a_split_, [this](Uid uid) {
    return !mirrors_.at(uid).may_have_changed_leader() || mirrors_.at(uid).device().removed;
  });
  is_cut_off_ = is_cut_off || !beyond_a_split_.empty();
  if (is_cut_off) doubt_the_silent(now);
}

void Freshness::note_lost_rival(LocalTime now) {
  const std::vector<Uid> silent = doubt_the_silent(now);
  beyond_a_split_.insert(silent.begin(), silent.end());
}

std::vector<Uid> Freshness::doubt_the_silent(LocalTime now) {
  constexpr Duration kBetweenReviews = 100ms;
  constexpr Duration kSoonestTakeover = 1700ms;
  std::vector<Uid> silent;
  if (now < contact_review_at_) return silent;
  contact_review_at_ = now + kBetweenReviews;
  for (auto& [uid, mirror] : mirrors_) {
    if (mirror.link().heard_since(contact_review_at_ - kSoonestTakeover)) continue;
    mirror.note_lost_contact();
    has_lost_contact_ |= mirror.may_have_changed_leader();
    silent.push_back(uid);
  }
  return silent;
}

bool Freshness::may_be_with_a_rival(const Mirror& mirror, LocalTime now) const {
  return !mirror.device().removed &&
         ((has_rival_ && mirror.link().reachable(now) && mirror.link().status()->disk_trouble.empty()) ||
          (is_cut_off_ && mirror.may_have_changed_leader()));
}

// ---- The store

bool Freshness::is_store_untested(LocalTime now) const {
  const auto has_shown = [](const auto& each) { return each.second.has_been_live(); };
  return has_just_opened(now) && !knows_store_is_old_ && std::ranges::none_of(mirrors_, has_shown);
}

std::size_t Freshness::count_fork(Uid receiver) {
  forked_.insert(receiver);
  return forked_.size();
}

/// The doubt is saved, since the next leader will find a store that agrees with every device that it can hear.
bool Freshness::note_old_store() {
  if (std::exchange(knows_store_is_old_, true) && !has_lost_contact_) return false;
  has_lost_contact_ = false;
  lost_.merge(found_blank_);
  for (auto& [uid, mirror] : mirrors_) {
    mirror.note_other_leader();
    mirror.note_old_store();
  }
  unsettle_all();
  return true;
}

void Freshness::note_first_report(const Mirror& mirror, const proto::TableReport& report, bool was_in_doubt) {
  if (mirror.device().outputs > 0 && !mirror.table().has_rows(Table::Kind::kShow))
    (was_in_doubt ? lost_ : found_blank_).insert(mirror.device().name);
  if (report.set_aside().empty()) return;
  fork_ = fmt::format(
      "the store and the disk of {} had different histories. The copy with {} lost, and is set aside on that disk: "
      "check its patch",
      mirror.device().name, report.set_aside());
}

std::string Freshness::trouble() const {
  constexpr std::ptrdiff_t kMostNamed = 8;
  if (lost_.empty()) return fork_;
  const auto end = std::next(lost_.begin(), std::min(kMostNamed, std::ssize(lost_)));
  return fmt::format(
      "the store has gone back, and no table was found for {}{}: any routes, mutes and gains that were set there are "
      "lost. Check the patch, or restore a backup{}{}",
      fmt::join(lost_.begin(), end, ", "), end == lost_.end() ? "" : " and others", fork_.empty() ? "" : ". Also, ",
      fork_);
}

}  // namespace corvane::control
