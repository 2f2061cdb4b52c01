#include "nodes/link_store.hpp"

#include <algorithm>
#include <cstdlib>
#include <iterator>

#include "control/stored.hpp"

namespace corvane::nodes {
namespace {

constexpr auto kKey = "round-trips";
constexpr auto kOrdersKey = "orders";
constexpr std::size_t kMostOrders = 64;

/// The show goes on without a disk that takes longer than this to open. What it holds still counts when it comes.
constexpr Duration kPatience = 500ms;

constexpr Duration kLookInterval = 100ms;
constexpr Duration kAfterFailure = 5s;

/// A shortest round trip creeps down as it is averaged. So little is not worth a write.
constexpr std::int64_t kNegligibleNs = 25;

bool is_saved(const timing::RememberedLink& saved, const timing::RememberedLink& present) {
  return saved.port == present.port && saved.neighbour == present.neighbour && saved.conviction == present.conviction &&
         saved.round_trip.acceptances == present.round_trip.acceptances &&
         std::abs(std::int64_t{saved.round_trip.shortest_ns} - present.round_trip.shortest_ns) <= kNegligibleNs;
}

Blob stored_orders(const std::vector<std::uint64_t>& ids) {
  Blob bytes(ids.size() * sizeof(std::uint64_t));
  for (std::size_t each = 0; each < ids.size(); ++each) store_be(&bytes[each * sizeof(std::uint64_t)], ids[each]);
  return control::wrap_stored(bytes);
}

std::vector<std::uint64_t> orders_in(Bytes stored) {
  std::vector<std::uint64_t> ids;
  const Bytes bytes = control::unwrap_stored(stored).value_or(Bytes{});
  for (std::size_t end = sizeof(std::uint64_t); end <= bytes.size(); end += sizeof(std::uint64_t))
    ids.push_back(load_be<std::uint64_t>(&bytes[end - sizeof(std::uint64_t)]));
  return ids;
}

}  // namespace

LinkStore::LinkStore(platform::Disk* disk, LocalTime boot)
    : disk_(disk),
      state_(disk ? State::opening : State::idle),
      boot_(boot),
      patient_until_(boot + kPatience),
      due_(disk ? boot : LocalTime::never()) {}

bool LinkStore::note_order(std::uint64_t id, LocalTime now) {
  if (std::ranges::count(orders_, id) > 0) return false;
  while (orders_.size() >= kMostOrders) orders_.erase(orders_.begin());
  orders_.push_back(id);
  has_unsaved_orders_ = true;
  if (disk_) due_ = now;
  return true;
}

LocalTime LinkStore::serve(timing::PtpClock& clock, LocalTime now) {
  due_ = now + kLookInterval;
  while (const auto event = disk_->poll(now)) take(*event, clock, now);
  if (is_opening(now)) {
    due_ = now;
    return is_late(now) ? now + kLookInterval : LocalTime::never();
  }
  if (state_ != State::idle || due_ > now + kLookInterval) return LocalTime::never();

  clock.list_round_trips(present_);
  const bool moved = saved_.venue != present_.venue && !present_.links.empty();
  const bool seated = saved_.completed_replacement != present_.completed_replacement ||
                      saved_.declaration != present_.declaration || saved_.declared_on != present_.declared_on ||
                      saved_.seats != present_.seats || saved_.is_list_confirmed != present_.is_list_confirmed ||
                      saved_.voter_list != present_.voter_list;
  Transaction changes;
  if (moved || seated || !std::ranges::equal(saved_.links, present_.links, is_saved))
    changes[kKey] = control::to_stored(saved_ = present_);
  if (std::exchange(has_unsaved_orders_, false)) changes[kOrdersKey] = stored_orders(orders_);
  if (changes.empty()) return LocalTime::never();
  state_ = State::writing;
  disk_->commit(std::move(changes), now);
  return LocalTime::never();
}

void LinkStore::take(const platform::DiskEvent& event, timing::PtpClock& clock, LocalTime now) {
  if (const auto* opened = std::get_if<platform::DiskOpened>(&event)) {
    const auto stored = opened->contents.find(kKey);
    if (stored != opened->contents.end())
      saved_ = control::from_stored<timing::LinkMemory>(stored->second).value_or(saved_);
    clock.recall_round_trips(saved_);
    if (const auto orders = opened->contents.find(kOrdersKey); orders != opened->contents.end())
      std::ranges::copy(orders_in(orders->second), std::inserter(orders_, orders_.begin()));
  } else if (!std::holds_alternative<platform::DiskCommitted>(event)) {
    saved_.links.clear();
    saved_.completed_replacement = 0;
    saved_.declaration = 0;
    saved_.seats.clear();
    has_unsaved_orders_ = !orders_.empty();
    patient_until_ = now;
    due_ = now + kAfterFailure;
    if (state_ == State::opening) return;
  }
  state_ = State::idle;
}

}  // namespace corvane::nodes
