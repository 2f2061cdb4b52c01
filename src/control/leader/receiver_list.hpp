// The list of a request's receivers, which each of them keeps. A long one is packed, or its copies would grow as the
// square of the plant.
#pragma once

#include <vector>

#include "control/plant.hpp"
#include "control/table/table.pb.h"

namespace corvane::control {

inline constexpr int kMostUnpackedReceivers = 1000;

/// As set_receivers(), but a longer list becomes runs of positions in the show.
void pack_receivers(proto::Op& op, std::vector<Uid> receivers, const Plant& plant);

/// In ascending order. Positions outlast every apply, but not always the end of a fork: the result is empty if they no
/// longer give the list whose digest is `id`.
std::vector<Uid> unpack_receivers(std::uint64_t id, const proto::ReceiverList& list, const Plant& plant);

}  // namespace corvane::control
