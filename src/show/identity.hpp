// Gives shows, nodes and streams their lasting identity: uids, multicast groups and clock identities.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "show/show.hpp"
#include "timing/status.hpp"

namespace corvane::show {

/// Zero means none, and the greatest number means every node.
inline constexpr Uid kLeastUid = 1;
inline constexpr Uid kGreatestUid = 0xffff'fffe;

/// The uid that a name gives. `scope` is the show's uid, or zero for the show's own name.
Uid uid_from(std::string_view name, Uid scope);

/// Gives a uid to the show and to each node and stream that has none, and groups to each stream that has none.
/// They follow from `was`, or else from the name, so two files agree on them whatever their order. Only when one is
/// taken does another follow instead. Then it salts the SSRCs, and describes each route's stream afresh.
void assign_identities(Show& show);

/// An id is a birth and a uid. A TOML integer has room for 31 bits of the birth.
inline constexpr std::uint32_t kGreatestBirth = 0x7fff'ffff;

/// The birth that a version of the show gives to the things that it adds. Never zero, which is that of a thing from
/// stored format 3, and of everything in a show that has no controller.
constexpr std::uint32_t birth_from(std::uint64_t digest) {
  return static_cast<std::uint32_t>(1 + digest % kGreatestBirth);
}

/// Gives a birth to each stream and device of a file that has no `id`. It follows from all that the file says of
/// streams and routes, so two files that may mean other sounds by a name share no SSRC.
void assign_first_births(Show& show);

/// Whether the stream has the groups that its uid gives when none is taken.
bool has_natural_group(const Stream& stream);

/// The BMCA breaks a tie between neighbours by identity. A switch's is the lower, so it serves a host and not the
/// reverse.
constexpr timing::ClockIdentity identity_of(const Node& node) {
  const std::uint64_t rank = node.role == Role::network_switch ? 1 : node.is_grandmaster() ? 2 : 3;
  return 0x02'00'00'ff'fe'00'00'00 | rank << 48 | std::uint64_t{node.uid >> 24} << 40 | (node.uid & 0xff'ffff);
}

constexpr bool is_grandmaster_identity(timing::ClockIdentity clock) { return (clock >> 48 & 0xff) == 2; }

/// True if identity_of() could have given it to a grandmaster or a device, of any show.
constexpr bool is_host_identity(timing::ClockIdentity clock) {
  return (clock & 0xff'fe'00'ff'ff'00'00'00) == 0x02'02'00'ff'fe'00'00'00;
}

/// Zero if the node may have any.
wire::Ipv4 address_in(const Show& show, NodeId node, Leg leg);

std::optional<NodeId> node_with_clock(const Show& show, timing::ClockIdentity clock);

}  // namespace corvane::show
