#include "checker/voter_seats.hpp"

#include <algorithm>
#include <utility>

#include "checker/places.hpp"
#include "checker/running_versions.hpp"

namespace corvane::checker {
namespace {

/// A request for a seat, and then the new holder, must each be known for a lease.
constexpr Duration kSeating = 4s;

/// True if both cables are whole and lead to boundary clocks on its side, which shows that no other box is there.
bool has_cables_of_its_place(const CheckContext& context, NodeId node, const Parts& parts, TrueTime now) {
  return std::ranges::all_of(context.show.nodes[node].ports, [&](LinkId link) {
    const NodeId above = context.show.links[link].upper.node;
    const auto troubles = [&](const LinkEpisode& it) { return it.troubles_timing() && contains(it.span, now.ns); };
    return !context.show.nodes[above].forwards_ptp() && parts[above] == parts[node] &&
           std::ranges::none_of(context.history.link(link), troubles);
  });
}

bool has_been_told_of_its_seat(const CheckContext& context, NodeId node, TrueTime now) {
  return std::ranges::any_of(context.requests.applies(), [&](const Request* apply) {
    return context.versions.at(apply->head.scene).added_voters.contains(node) &&
           surely_applied(context, *apply, node) <= now;
  });
}

/// When the box may have only a file whose voters are not the show's. It has no vote in the show's elections then.
Spans with_other_voters(const CheckContext& context, NodeId node) {
  if (!context.uninformed.contains(node)) return {};
  Spans lives;
  for (const Span life : context.history.node(node).lives) {
    if (context.versions.boot_at(node, start_of(life)).kind == evidence::BootKind::other_voters) lives += life;
  }
  return lives & context.uninformed.at(node);
}

}  // namespace

VoterSeats::VoterSeats(const CheckContext& context) : context_(context) {
  for (NodeId node = 0; node < context.node_count(); ++node) {
    TrueTime added_at = TrueTime::never();
    for (const Request* apply : context.requests.applies()) {
      if (context.versions.at(apply->head.scene).added_voters.contains(node))
        added_at = std::min(added_at, apply->accepted);
    }
    if (context.versions.at(evidence::kFirstShow).added_voters.contains(node)) {
      seats_.push_back({.node = node, .is_of_the_first_list = false});
    } else if (added_at != TrueTime::never()) {
      seats_.push_back(
          {.node = node, .is_of_the_first_list = false, .added_at = added_at, .is_admitted = false, .is_held = false});
    } else if (context.show.nodes[node].votes()) {
      seats_.push_back({.node = node});
    }
  }
  for (Seat& seat : seats_) seat.with_other_voters = with_other_voters(context, seat.node);
}

std::vector<NodeId> VoterSeats::voters() const {
  std::vector<NodeId> voters;
  for (const Seat& seat : seats_) voters.push_back(seat.node);
  return voters;
}

void VoterSeats::update(const Reach& reach, const std::vector<bool>& declared, TrueTime now) {
  now_ = now;
  next_change_ = TrueTime::never();
  const auto review_at = [&](TrueTime at) { next_change_ = at > now ? std::min(next_change_, at) : next_change_; };
  for (const Request* apply : context_.requests.applies()) review_at(apply->accepted);
  for (Seat& seat : seats_) {
    follow_box(seat, now);
    for (const Span span : seat.with_other_voters) review_at(end_of(span));
  }
  for (Seat& seat : seats_) {
    if (seat.is_held) continue;
    for (const Request* apply : context_.requests.applies()) review_at(surely_applied(context_, *apply, seat.node));
    const bool can = can_take(seat, reach, !declared.empty() && declared[seat.node], now);
    seat.can_take_since = can ? std::optional(seat.can_take_since.value_or(now)) : std::nullopt;
    if (!can) continue;
    review_at(*seat.can_take_since + kSeating);
    if (now >= *seat.can_take_since + kSeating) seat.is_held = seat.is_admitted = true;
  }
}

void VoterSeats::follow_box(Seat& seat, TrueTime now) const {
  evidence::NameKey spare = 0;
  for (const auto& [at, boot] : context_.versions.boots_of(seat.node)) {
    if (at <= now && boot.kind == evidence::BootKind::spare) spare = boot.key;
  }
  for (const Request* apply : context_.requests.applies()) {
    const ShowVersion& version = context_.versions.at(apply->head.scene);
    if (apply->accepted > now || !version.nodes.contains(seat.node)) continue;
    const evidence::NameKey box = version.nodes.at(seat.node).name;
    const auto& first = context_.versions.at(evidence::kFirstShow).nodes;
    const bool names_a_spare =
        box != version.node_names.at(seat.node) && first.contains(seat.node) && box != first.at(seat.node).name;
    seat.is_replaced = (names_a_spare && spare == 0) || other_place_of(context_, version, seat.node, now);
  }
  if (std::exchange(seat.box, spare) == spare && !seat.is_replaced) return;
  seat.is_held = false;
  seat.can_take_since.reset();
}

bool VoterSeats::can_take(const Seat& seat, const Reach& reach, bool is_declared, TrueTime now) const {
  if (seat.is_replaced || now < seat.added_at || !reach.is_awake(seat.node)) return false;
  const Parts& parts = reach.sound();
  const auto is_here = [&](NodeId node) { return reach.is_awake(node) && parts[node] == parts[seat.node]; };
  bool has_a_grandmaster = false;
  bool has_every_grandmaster = true;
  for (NodeId node = 0; node < parts.size(); ++node) {
    if (!context_.is_grandmaster(node)) continue;
    has_a_grandmaster |= is_here(node);
    // One that waits for a seat itself may be doubled, and so speaks for nobody.
    const auto own = std::ranges::find(seats_, node, &Seat::node);
    has_every_grandmaster &= is_here(node) && (own == seats_.end() || own->is_held || !own->is_admitted);
  }
  const auto holders = std::ranges::count_if(seats_, [&](const Seat& it) { return it.is_held && is_here(it.node); });
  const auto seats = std::ranges::count(seats_, true, &Seat::is_admitted);
  if (!has_a_grandmaster) return false;
  if (!seat.is_admitted) return 2 * holders > seats && has_been_told_of_its_seat(context_, seat.node, now);
  return is_declared || has_every_grandmaster || 2 * holders >= seats ||
         has_cables_of_its_place(context_, seat.node, parts, now);
}

const VoterSeats::Seat& VoterSeats::seat_of(NodeId voter) const {
  return *std::ranges::lower_bound(seats_, voter, {}, &Seat::node);
}

bool VoterSeats::casts_a_vote(NodeId voter) const {
  const Seat& seat = seat_of(voter);
  if (contains(seat.with_other_voters, now_.ns)) return false;
  return seat.is_held || (seat.is_admitted && seat.can_take_since);
}

bool VoterSeats::may_have_a_seat(NodeId voter) const { return now_ >= seat_of(voter).added_at; }

bool VoterSeats::surely_has_a_seat(NodeId voter) const { return seat_of(voter).is_admitted; }

}  // namespace corvane::checker
