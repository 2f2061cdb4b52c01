#include "control/leader/receiver_list.hpp"

#include <algorithm>

#include "control/table/step.hpp"

namespace corvane::control {
namespace {

/// Zero where the show has no device.
std::vector<Uid> uids_by_position(const Plant& plant) {
  std::vector<Uid> uids;
  for (const Plant::Device& device : plant.devices) {
    // One that only another side of a fork had has no position.
    if (device.removed && device.node == 0) continue;
    uids.resize(std::max<std::size_t>(uids.size(), device.node + 1));
    uids[device.node] = device.uid;
  }
  return uids;
}

}  // namespace

void pack_receivers(proto::Op& op, std::vector<Uid> receivers, const Plant& plant) {
  set_receivers(op, std::move(receivers));
  const auto& sorted = op.list().receivers();
  if (sorted.size() <= kMostUnpackedReceivers) return;
  proto::ReceiverList packed;
  packed.add_runs(0);
  for (const Uid uid : uids_by_position(plant)) {
    const bool is_in_a_listed_run = packed.runs_size() % 2 == 0;
    if (std::binary_search(sorted.begin(), sorted.end(), uid) != is_in_a_listed_run) packed.add_runs(0);
    ++*packed.mutable_runs()->rbegin();
  }
  // The same list must give the same row once the show has grown.
  if (packed.runs_size() % 2 == 1) packed.mutable_runs()->RemoveLast();
  if (!unpack_receivers(op.receivers(), packed, plant).empty()) *op.mutable_list() = std::move(packed);
}

std::vector<Uid> unpack_receivers(std::uint64_t id, const proto::ReceiverList& list, const Plant& plant) {
  if (list.runs().empty()) return {list.receivers().begin(), list.receivers().end()};
  const std::vector<Uid> uids = uids_by_position(plant);
  std::span<const Uid> rest = uids;
  std::vector<Uid> receivers;
  for (bool is_listed = false; const std::uint32_t run : list.runs()) {
    if (run > rest.size()) return {};
    if (std::exchange(is_listed, !is_listed)) receivers.insert(receivers.end(), rest.begin(), rest.begin() + run);
    rest = rest.subspan(run);
  }
  proto::Op plain;
  set_receivers(plain, std::move(receivers));
  if (plain.receivers() != id) return {};
  return {plain.list().receivers().begin(), plain.list().receivers().end()};
}

}  // namespace corvane::control
