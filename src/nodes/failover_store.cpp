#include "nodes/failover_store.hpp"

#include <algorithm>
#include <utility>

#include "control/stored.hpp"
#include "control/table/backup_edit.hpp"

namespace corvane::nodes {
namespace {

/// The show goes on without a disk that takes longer than this to open. What it holds still counts when it comes.
constexpr Duration kPatience = 500ms;
constexpr Duration kSaveRetry = 500ms;

}  // namespace

FailoverStore::FailoverStore(platform::Disk& disk, LocalTime boot) : disk_(disk), waits_until_(boot + kPatience) {}

void FailoverStore::set_routes(std::vector<media::Route> routes) {
  routes_ = std::move(routes);
  has_news_ = true;
}

void FailoverStore::note_failovers(std::span<const media::Route> routes) {
  for (const media::Route& route : routes) {
    if (on_backup_.insert(control::failover_key(route)).second)
      unsaved_[control::failover_key(route)] = control::wrap_stored({});
  }
}

LocalTime FailoverStore::run(LocalTime now) {
  while (const auto event = disk_.poll(now)) take(*event, now);
  if (waits_until_ && now >= *waits_until_) {
    waits_until_.reset();
    has_news_ |= std::ranges::any_of(routes_, [](const media::Route& it) { return it.backup.has_value(); });
  }
  if (state_ != State::idle || unsaved_.empty()) return waits_until_.value_or(LocalTime::never());
  if (now < save_after_) return save_after_;
  state_ = State::writing;
  saving_ = std::exchange(unsaved_, {});
  disk_.commit(saving_, now);
  return disk_.next_poll(now);
}

void FailoverStore::take(const platform::DiskEvent& event, LocalTime now) {
  if (waits_until_) waits_until_ = now;
  if (const auto* opened = std::get_if<platform::DiskOpened>(&event)) {
    for (const auto& record : opened->contents) {
      const std::string& key = record.first;
      if (std::ranges::any_of(routes_,
                              [&](const media::Route& it) { return it.backup && control::failover_key(it) == key; })) {
        has_news_ |= on_backup_.insert(key).second;
      } else if (key.starts_with(control::kFailoverPrefix)) {
        unsaved_[key] = std::nullopt;
      }
    }
  } else if (!std::holds_alternative<platform::DiskCommitted>(event)) {
    if (state_ == State::opening) return;
    unsaved_.merge(saving_);
    save_after_ = now + kSaveRetry;
  }
  state_ = State::idle;
}

std::optional<std::vector<media::Route>> FailoverStore::take_routes() {
  if (!std::exchange(has_news_, false)) return std::nullopt;
  std::vector<media::Route> routes;
  for (media::Route route : routes_) {
    if (route.backup && waits_until_) continue;
    if (route.backup) route.backup->is_selected = on_backup_.contains(control::failover_key(route));
    routes.push_back(route);
  }
  return routes;
}

}  // namespace corvane::nodes
