// The settings of a node and of a link, which may stand in [defaults] as well as in their own blocks.
#pragma once

#include "show/file/table.hpp"
#include "show/show.hpp"

namespace corvane::show::file {

inline constexpr std::int64_t kMostOutputs = 1024;

/// A host's. It is left as it is without that key.
void read_address(Table& table, std::string_view key, wire::Ipv4& address);

/// Those that suit `node.role`.
void read_node_keys(Table& table, Node& node);

/// Those that suit every role.
void read_oscillator_keys(Table& table, Oscillator& oscillator);

void read_link_keys(Table& table, Link& link);

/// An output's delay: `delay_samples`, or `delay` as a time.
void read_delay_keys(Table& table, std::int32_t& samples);

}  // namespace corvane::show::file
