#include "fabric/flow_watch.hpp"

#include <algorithm>
#include <utility>

#include "wire/ptp.hpp"
#include "wire/sap.hpp"

namespace corvane::fabric {
namespace {

using control::Observation;

/// Longer than the pause between two pictures, and than a join takes.
constexpr Duration kSilence = 120ms;

/// A packet that is overtaken by no more than this is still played.
constexpr Duration kOvertaking = 2ms;

/// A picture's first packet may take this long to come, however quick the join.
constexpr Duration kSlowJoin = 45ms;

constexpr std::size_t kUsualBlocks = 128;

bool carries_media(wire::Ipv4 group) {
  return group != wire::ptp::kGroup && group != wire::kSapGroup.address && group != wire::kGlobalSapGroup.address;
}

}  // namespace

void Flow::close_hole() {
  if (std::exchange(missing_, 0) == 0) return;
  lost_from_ = std::min(lost_from_, hole_from_);
  lost_until_ = hole_until_;
}

void Flow::hear_out_of_turn(std::uint8_t first_byte, std::uint16_t sequence, LocalTime arrived) {
  constexpr int kRtpVersion = 2;
  if (first_byte >> 6 != kRtpVersion) return;
  if (arrived - hole_until_ > kOvertaking) close_hole();
  const auto ahead = static_cast<std::int16_t>(sequence - next_);
  const bool begins_again = !has_come_ || is_silent_ || arrived - last_ > kSilence;
  if (ahead < 0 && !begins_again) {
    const bool fills_hole = static_cast<std::int16_t>(sequence - hole_first_) >= 0;
    if (missing_ > 0 && fills_hole) --missing_;
    return;
  }
  if (is_silent_) resumed_ = arrived;
  if (!is_silent_ && (has_come_ || arrived - last_ > kSlowJoin)) {
    if (missing_ == 0) {
      hole_first_ = next_;
      hole_from_ = last_;
    }
    missing_ += begins_again ? INT16_MAX : ahead;
    hole_until_ = arrived;
  }
  has_come_ = true;
  next_ = sequence + 1;
  last_ = arrived;
}

FlowWatch::FlowWatch(nodes::ObservationLog& log, const std::vector<Uid>& neighbours)
    : log_(log), neighbours_(neighbours) {
  blocks_.reserve(kUsualBlocks);
}

void FlowWatch::look(wire::Ipv4 group, std::optional<PortId> only_trunk, Flow& flow, LocalTime now) {
  if (!carries_media(group)) return;
  const auto subject = static_cast<std::uint32_t>(group.bits / Observation::kMaskBits);
  const std::uint64_t bit = std::uint64_t{1} << group.bits % Observation::kMaskBits;
  if (now - flow.hole_until_ > kOvertaking) flow.close_hole();
  if (const LocalTime from = std::exchange(flow.lost_from_, LocalTime::never()); from != LocalTime::never()) {
    // Whether that was one hole or many is not known, and a long one would be taken for a silence that goes on.
    log_.note({Observation::Kind::lossy, subject, bit}, {from, flow.lost_until_, {}, 1}, now);
  }
  const Uid asker = only_trunk && *only_trunk < neighbours_.size() ? neighbours_[*only_trunk] : 0;
  const Uid former = std::exchange(flow.asker_, asker);
  for (const Uid each : {former, asker}) {
    if (former == asker || !flow.is_silent_) break;
    LocalTime& changed = blocks_[{subject, each}].changed;
    changed = std::min(changed, flow.asked_);
  }
  Block& block = blocks_[{subject, asker}];
  const bool is_silent = now - flow.last_ > kSilence;
  if (std::exchange(flow.is_silent_, is_silent) != is_silent) {
    const LocalTime resumed = std::exchange(flow.resumed_, LocalTime::never());
    block.changed = std::min(block.changed, is_silent ? std::max(flow.last_, former == asker ? flow.last_ : flow.asked_)
                                                      : std::min(resumed, flow.last_));
  }
  (is_silent ? block.silent : block.flowing) |= bit;
}

void FlowWatch::finish(LocalTime now) {
  for (auto each = blocks_.begin(); each != blocks_.end();) {
    const Block block = std::exchange(each->second, {});
    // One group may be wanted from two sources, of which only one sends.
    log_.set(Observation::Kind::silent, each->first.first, block.silent & ~block.flowing, std::min(block.changed, now),
             each->first.second);
    each = block.silent != 0 || block.flowing != 0 ? each + 1 : blocks_.erase(each);
  }
}

}  // namespace corvane::fabric
