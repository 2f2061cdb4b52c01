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

/// A box needs several of these to get show time, so a failover ends before either end of it has sounded.
constexpr Duration kNoticeInterval = 40ms;
/// For the notice of a rack that holds the failover.
constexpr Duration kWaitForHolder = 3 * kNoticeInterval;

}  // namespace

FailoverStore::FailoverStore(platform::Disk& disk, LocalTime boot, std::uint64_t entropy)
    : disk_(disk), random_(entropy), waits_until_(boot + kPatience) {}

void FailoverStore::set_routes(std::vector<media::Route> routes, std::span<const media::Stream> sent) {
  routes_ = std::move(routes);
  for (const media::Stream& stream : sent) sent_.try_emplace(stream.uid);
  has_news_ = true;
}

void FailoverStore::note_failovers(std::span<const media::Route> routes) {
  for (const media::Route& route : routes) {
    Failover& failover = failovers_[{route.backup->stream.uid, route.stream.uid}];
    if (failover.keys.insert(control::failover_key(route)).second) save(failover);
  }
}

void FailoverStore::save(const Failover& failover) {
  std::array<std::uint8_t, sizeof failover.night> night{};
  store_be(night.data(), failover.night);
  for (const std::string& key : failover.keys) unsaved_[key] = control::wrap_stored(night);
}

void FailoverStore::hear(const Notice& notice, LocalTime now) {
  const auto [backup, first, night, kind] = notice;
  if (kind == kHoldsFailover || kind == kDoubtsFailover) answer(backup, now);
  for (auto& [sources, failover] : failovers_) {
    if (kind == kSendsBackup && sources.first == backup) hear_sender(failover, night, now);
    if (sources != Sources{backup, first}) continue;
    failover.is_in_doubt &= kind != kHoldsFailover;
    // One rack speaks for all that would say the same.
    if (kind == (failover.is_in_doubt ? kDoubtsFailover : kHoldsFailover))
      failover.next_notice = now + from_seconds(seconds(kNoticeInterval) * (1 + random_.uniform() / 4));
  }
}

void FailoverStore::answer(std::uint64_t stream, LocalTime now) {
  const auto sent = sent_.find(stream);
  if (sent == sent_.end() || sent->second.answered > now - kNoticeInterval / 2) return;
  if (std::exchange(sent->second.answered, now) < now - kLongestRestart) sent->second.night = random_.next() | 1;
  notices_.push_back({stream, 0, sent->second.night, kSendsBackup});
}

void FailoverStore::hear_sender(Failover& failover, std::uint64_t night, LocalTime now) {
  if (failover.is_in_doubt && failover.night != 0 && failover.night != night) {
    failover.ends = std::min(failover.ends, now + kWaitForHolder);
    return;
  }
  failover.is_in_doubt = false;
  if (std::exchange(failover.night, night) != night) save(failover);
}

LocalTime FailoverStore::run(LocalTime now) {
  while (const auto event = disk_.poll(now)) take(*event, now);
  if (waits_until_ && now >= *waits_until_) {
    waits_until_.reset();
    has_news_ |= std::ranges::any_of(routes_, [](const media::Route& it) { return it.backup.has_value(); });
  }
  const LocalTime due = run_failovers(now);
  return std::min(due, run_disk(now));
}

LocalTime FailoverStore::run_failovers(LocalTime now) {
  std::erase_if(failovers_, [&](const auto& it) {
    if (!it.second.is_in_doubt || now < it.second.ends) return false;
    for (const std::string& key : it.second.keys) unsaved_[key] = std::nullopt;
    return has_news_ = true;
  });
  for (const auto& [sources, failover] : failovers_) {
    if (now >= failover.next_notice)
      notices_.push_back({sources.first, sources.second, 0, failover.is_in_doubt ? kDoubtsFailover : kHoldsFailover});
  }
  // A device may send its own backup, and its answer is then added as this goes.
  for (std::size_t each = 0; each < notices_.size();) hear(Notice(notices_[each++]), now);
  LocalTime due = LocalTime::never();
  for (const auto& [sources, failover] : failovers_)
    due = std::min({due, failover.next_notice, failover.is_in_doubt ? failover.ends : due});
  return due;
}

LocalTime FailoverStore::run_disk(LocalTime now) {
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
      const auto route = std::ranges::find_if(
          routes_, [&](const media::Route& it) { return it.backup && control::failover_key(it) == key; });
      if (route != routes_.end()) {
        const Bytes night = control::unwrap_stored(record.second).value_or(Bytes{});
        const Failover saved{
            {}, night.size() == sizeof(std::uint64_t) ? load_be<std::uint64_t>(night.data()) : 0, true};
        const Sources sources{route->backup->stream.uid, route->stream.uid};
        has_news_ |= failovers_.try_emplace(sources, saved).first->second.keys.insert(key).second;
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
    const auto has_it = [&](const auto& it) { return it.second.keys.contains(control::failover_key(route)); };
    if (route.backup) route.backup->is_selected = std::ranges::any_of(failovers_, has_it);
    routes.push_back(route);
  }
  return routes;
}

}  // namespace corvane::nodes
