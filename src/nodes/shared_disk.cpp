#include "nodes/shared_disk.hpp"

#include <algorithm>
#include <utility>

namespace corvane::nodes {
namespace {

/// A wait is counted in looks at the disk, so that a node which was itself stalled does not blame that.
constexpr Duration kBetweenLooks = 1s;
constexpr int kLeastPatience = 5;
constexpr char kNoAnswer[] = "its disk has stopped answering";

}  // namespace

void SharedDisk::Part::mount(std::string prefix) {
  prefix_ = std::move(prefix);
  events_.clear();
  if (whole_.committer_ == this) whole_.committer_ = nullptr;
  waiting_.reset();
  if (whole_.contents_) return tell_opened();
  if (whole_.failure_to_open_) events_.emplace_back(*whole_.failure_to_open_);
}

void SharedDisk::Part::tell_opened() {
  platform::DiskOpened opened;
  for (const auto& [key, value] : *whole_.contents_) {
    if (key.starts_with(*prefix_)) {
      opened.contents[key.substr(prefix_->size())] = value;
    } else if (others_ && key.starts_with(others_->first)) {
      opened.contents[others_->second + key.substr(others_->first.size())] = value;
    }
  }
  events_.emplace_back(std::move(opened));
}

void SharedDisk::Part::commit(Transaction transaction, LocalTime now) {
  waiting_.emplace();
  for (auto& [key, value] : transaction) (*waiting_)[*prefix_ + key] = std::move(value);
  whole_.commit_next(now);
}

std::optional<platform::DiskEvent> SharedDisk::Part::poll(LocalTime /*now*/) {
  if (events_.empty()) return std::nullopt;
  platform::DiskEvent event = std::move(events_.front());
  events_.pop_front();
  return event;
}

void SharedDisk::commit_next(LocalTime now) {
  for (Part* part : {&routes, &settings, &latest_states, &feeds}) {
    if (busy_ || !part->waiting_) continue;
    busy_ = true;
    committer_ = part;
    looks_ = 0;
    look_at_ = now + kBetweenLooks;
    committing_ = *part->waiting_;
    disk_.commit(*std::exchange(part->waiting_, std::nullopt), now);
  }
}

/// Damage is reported until the next power-up, and a failure until the next success.
void SharedDisk::note_trouble(const platform::DiskEvent& event) {
  const auto* failed = std::get_if<platform::DiskFailed>(&event);
  if (const auto* opened = std::get_if<platform::DiskOpened>(&event)) damage_ = opened->damage;
  trouble_ = failed && !failed->is_absent ? failed->why : damage_;
}

void SharedDisk::poll(LocalTime now) {
  while (std::optional<platform::DiskEvent> event = disk_.poll(now)) {
    note_trouble(*event);
    if (std::exchange(busy_, false)) {
      last_looks_ = looks_;
      if (std::holds_alternative<platform::DiskCommitted>(*event)) corvane::apply(committing_, *contents_);
      committing_.clear();
      if (committer_) committer_->events_.push_back(std::move(*event));
      commit_next(now);
      continue;
    }
    if (auto* opened = std::get_if<platform::DiskOpened>(&*event)) contents_ = std::move(opened->contents);
    if (const auto* failed = std::get_if<platform::DiskFailed>(&*event)) failure_to_open_ = *failed;
    for (Part* part : {&routes, &settings, &latest_states, &feeds}) {
      if (part->prefix_) part->mount(*part->prefix_);
    }
  }
  if (busy_ && now >= look_at_) look(now);
}

/// A write that hangs fails, and so do those that wait behind it. It may yet take effect, but before any later one.
/// A disk that is only slow gets twice as long as it last took.
void SharedDisk::look(LocalTime now) {
  look_at_ = now + kBetweenLooks;
  if (++looks_ < std::max(kLeastPatience, 2 * (last_looks_ + 1))) return;
  const platform::DiskEvent failure = platform::DiskFailed{kNoAnswer};
  note_trouble(failure);
  if (committer_) std::exchange(committer_, nullptr)->events_.push_back(failure);
  for (Part* part : {&routes, &settings, &latest_states, &feeds}) {
    if (std::exchange(part->waiting_, std::nullopt)) part->events_.push_back(failure);
  }
}

LocalTime SharedDisk::next_poll(LocalTime now) const {
  return std::min(disk_.next_poll(now), busy_ ? look_at_ : LocalTime::never());
}

}  // namespace corvane::nodes
