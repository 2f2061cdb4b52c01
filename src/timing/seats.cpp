#include "timing/seats.hpp"

#include <algorithm>
#include <utility>

namespace corvane::timing {
namespace {

/// A box whose request was refused by a running holder asks again after this long.
constexpr Duration kAskAgain = 2s;

/// News is repeated for this long, and then for as long as a master's table shows that it has not arrived.
constexpr Duration kRepeatNews = 2 * kInterval;

constexpr std::uint32_t bit_of(std::uint16_t place) { return place < kMostHeldSeats ? 1u << place : 0; }

/// The result is the same in whichever order tables meet, and however old one of them is.
Seat merged(Seat one, const Seat& other) {
  const auto tenure = [](const Seat& seat) { return std::pair(seat.generation, seat.holder); };
  if (tenure(one) != tenure(other)) return tenure(one) > tenure(other) ? one : other;
  one.settled |= other.settled;
  one.away |= other.away;
  if (other.request > one.request) {
    one.request = other.request;
    one.defended = false;
    one.known_to = 0;
  }
  if (other.request == one.request) {
    one.defended |= other.defended;
    one.known_to |= other.known_to;
  }
  if (!one.is_open()) one.known_to = 0;
  return one;
}

void merge(SeatTable& into, const SeatTable& other) {
  into.confirmed |= other.confirmed;
  std::ranges::transform(into.seats, other.seats, into.seats.begin(), merged);
}

}  // namespace

Seats::Seats(const Settings& settings) : settings_(settings), table_{settings.voter_list} {}

void Seats::use_list(std::uint32_t voter_list) {
  if (voter_list == table_.voter_list) return;
  if (voter_list != other_.voter_list) other_ = {voter_list};
  std::swap(table_, other_);
}

void Seats::take(const SeatTable& other) {
  if (other.voter_list == table_.voter_list) return merge(table_, other);
  if (other.voter_list != other_.voter_list) other_ = {other.voter_list};
  merge(other_, other);
}

void Seats::hear(const std::optional<SeatTable>& heard, bool from_master, LocalTime now) {
  if (!heard || heard == table_) return;
  const SeatTable before = table_;
  take(*heard);
  note_changes(before, now);
  if (from_master && heard->voter_list == table_.voter_list && heard != table_) news_until_ = now + kRepeatNews;
}

/// A seat's first holder is no news to hurry with, as a whole plant takes its seats at once.
void Seats::note_changes(const SeatTable& before, LocalTime now) {
  for (std::size_t each = 0; each < kMostHeldSeats; ++each) {
    const Seat& seat = table_.seats[each];
    if (seat == before.seats[each] || (seat.generation <= 1 && !seat.is_open())) continue;
    ++revision_;
    news_until_ = now + kRepeatNews;
  }
}

bool Seats::may_vote() const {
  const bool is_first_box = settings_.replacement == 0 || !awaits_replacement();
  if (!has_held_seat()) return is_first_box && !may_be_a_copy_;
  const Seat& own = table_.seats[*settings_.voter];
  if (own.generation == 0) return is_first_box && !awaits_controller();
  return own.holder == serial_ && own.settled;
}

void Seats::update(const Evidence& evidence, LocalTime now) {
  if (settings_.role != ClockRole::boundary && !settings_.is_from_file) confirm_list();
  const SeatTable before = table_;
  if (has_held_seat()) {
    review_own_seat(evidence, now);
  } else if (evidence.in_place || evidence.declared_off) {
    complete_replacement();
  }
  may_be_a_copy_ = evidence.elsewhere && settings_.replacement == 0;
  for (Seat& seat : table_.seats) seat.known_to |= seat.is_open() ? own_bits() : 0;
  note_changes(before, now);
}

/// A box that has no seat yet speaks for nobody, as another may be running in its place.
std::uint32_t Seats::own_bits() const {
  if (settings_.voter && !may_vote()) return 0;
  const bool is_grandmaster = settings_.grandmaster && !settings_.is_from_file;
  return (settings_.voter ? bit_of(*settings_.voter) : 0) |
         (is_grandmaster ? bit_of(*settings_.grandmaster) << kMostHeldSeats : 0);
}

void Seats::review_own_seat(const Evidence& evidence, LocalTime now) {
  Seat& own = table_.seats[*settings_.voter];
  if (own.generation > 0 && own.holder == serial_) {
    keep(own, evidence, now);
  } else if (own.generation == 0 && (settings_.replacement == 0 || !awaits_replacement())) {
    if (evidence.has_time && !awaits_controller()) own = {1, serial_, true, evidence.away};
  } else if (!evidence.replaced) {
    request(own, evidence, now);
  }
  if (may_vote()) complete_replacement();
}

void Seats::keep(Seat& own, const Evidence& evidence, LocalTime now) {
  own.away |= evidence.away;
  own.defended |= own.request > 0 && !evidence.replaced;
  if (own.settled || !(has_been_widely_known(own, now) || evidence.declared_off)) return;
  own.settled = true;
  if (!own.is_open()) own.known_to = 0;
}

/// A request unseats nobody. So a box that could not complete the change, or a copy of a running one, costs no vote.
void Seats::request(Seat& own, const Evidence& evidence, LocalTime now) {
  const bool has_stopped = (evidence.in_place && !own.away) || evidence.declared_off;
  const bool is_standing = requested_.request > 0 && requested_.generation == own.generation &&
                           requested_.holder == own.holder && !(own.defended && now - requested_at_ >= kAskAgain);
  if (!evidence.has_time && !evidence.declared_off) return;
  if (has_stopped || (is_standing && !own.defended && has_been_widely_known(own, now))) {
    // A first holder that no clock here has heard of has generation 1.
    own = {std::max(own.generation, 1u) + 1, serial_, has_stopped, evidence.away};
    widely_known_since_.reset();
  } else if (!is_standing) {
    requested_ = own = {own.generation, own.holder, own.settled, own.away, own.request + 1};
    requested_at_ = now;
    widely_known_since_.reset();
  }
}

/// True if every grandmaster knows what `own` says, or every sure quorum has a voter that does.
bool Seats::is_widely_known(const Seat& own) const {
  const bool can_tell =
      settings_.grandmasters > 0 && settings_.grandmasters <= kMostHeldSeats && !settings_.is_from_file;
  if (can_tell && own.known_to >> kMostHeldSeats == (1u << settings_.grandmasters) - 1) return true;
  const std::uint16_t seats = deciding_seats(settings_);
  int knowing = 0;
  for (std::uint16_t each = 0; each < seats; ++each)
    knowing += each != *settings_.voter && (own.known_to & bit_of(each)) != 0;
  return 2 * knowing >= seats;
}

/// For a lease, so that the last vote of another holder has run out, and a running holder has had time to object.
bool Seats::has_been_widely_known(const Seat& own, LocalTime now) {
  widely_known_since_ = is_widely_known(own) ? std::optional(widely_known_since_.value_or(now)) : std::nullopt;
  return widely_known_since_ && now - *widely_known_since_ > kLease + settings_.profile.grace;
}

bool Seats::is_quorum(const VoterSet& votes) const { return 2 * votes.size_below(count()) > count(); }

bool Seats::is_sure_quorum(const VoterSet& votes) const {
  const std::uint16_t seats = deciding_seats(settings_);
  return is_quorum(votes) && 2 * votes.size_below(seats) > seats;
}

void Seats::list(LinkMemory& into) const {
  into.completed_replacement = completed_replacement_;
  into.voter_list = table_.voter_list;
  into.is_list_confirmed = table_.confirmed;
  into.seats.assign(table_.seats.begin(), table_.seats.end());
}

void Seats::recall(const LinkMemory& stored) {
  if (completed_replacement_ == 0) completed_replacement_ = stored.completed_replacement;
  SeatTable table{stored.voter_list, stored.is_list_confirmed};
  std::copy_n(stored.seats.begin(), std::min(stored.seats.size(), table.seats.size()), table.seats.begin());
  take(table);
}

}  // namespace corvane::timing
