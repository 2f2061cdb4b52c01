#include "nodes/latency_notice.hpp"

namespace corvane::nodes {

Notice latency_notice(const media::LatencyClaim& claim) {
  const auto number = [](Duration duration) { return static_cast<std::uint64_t>(duration.count()); };
  return {claim.version, number(claim.from - ShowTime{}), number(claim.latency), number(claim.before.value_or(0ns))};
}

std::optional<media::LatencyClaim> latency_in(const Notice& notice) {
  constexpr ShowTime kLastStamp = ShowTime{} + 24h * 365 * 97;
  const auto duration = [&](std::size_t at) { return Duration{static_cast<std::int64_t>(notice[at])}; };
  media::LatencyClaim claim{duration(2), notice[0], ShowTime{} + duration(1)};
  if (duration(3) != 0ns) claim.before = duration(3);
  const auto is_possible = [](Duration latency) { return latency > 0ns && latency <= media::kLongestLatency; };
  if (claim.from < ShowTime{} || claim.from > kLastStamp || !is_possible(claim.latency) ||
      !is_possible(claim.before.value_or(claim.latency)))
    return std::nullopt;
  return claim;
}

}  // namespace corvane::nodes
