// What one box tells all the others, on the beacons' group, with no controller.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "control/keyring.hpp"
#include "control/show/show.pb.h"
#include "platform/network.hpp"
#include "wire/datagram.hpp"

namespace corvane::nodes {

using Notice = std::array<std::uint64_t, 4>;

/// The last number of any notice but one of the latency. No latency is so long, so every build passes over a kind that
/// it does not know.
enum NoticeKind : std::uint64_t {
  kHoldsFailover = (std::uint64_t{1} << 62) + 1,  ///< see nodes/failover_store.hpp for these three
  kDoubtsFailover,
  kSendsBackup,
  kRunsVersion,  ///< see nodes/missed_latency.hpp for these two
  kRanVersion,
  kAsksKeepers,  ///< see nodes/latest_state_check.hpp
};

/// One box speaks for all that would say the same, because each waits for a time of its own.
constexpr Duration notice_delay(Uid node) { return 10ms + node % 100'000 * 1us; }

/// For sending from the address `source`. It has a tag for each generation of keys.
Blob seal_notice(const Notice& numbers, Uid show, wire::Ipv4 source, const control::Keyring& ring);

void send_notice(const Notice& notice, Uid show, const control::Keyring& ring, platform::Network& network,
                 PerLeg<bool> legs = {true, true});
void send_notice(const control::proto::LongNotice& notice, Uid show, const control::Keyring& ring,
                 platform::Network& network);

/// Of either length, and by its form alone.
bool is_notice(Bytes payload);

/// True for a page of a keeper's record that cannot name `device`. It checks no tag and decodes nothing: as a big plant
/// starts, each device gets thousands of pages a second, and is on one in 25.
bool is_page_without(Bytes payload, Uid device);

/// Empty unless the notice is of this show, under one of these keys, and from the address that sent it first.
std::optional<Notice> open_notice(const wire::Datagram& datagram, Uid show, const control::Keyring& ring);
std::optional<control::proto::LongNotice> open_long_notice(const wire::Datagram& datagram, Uid show,
                                                           const control::Keyring& ring);

}  // namespace corvane::nodes
