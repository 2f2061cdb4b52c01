#include "media/sender_info.hpp"

#include "media/sample_time.hpp"

namespace corvane::media {
namespace {

constexpr wire::RtpElement kName{.id = 3, .size = 5};
constexpr wire::RtpElement kSiblings{.id = 4, .size = 16};
/// In bits: 52 of the version, 42 of its first millisecond, and 17 each of the latency's samples from and before then.
constexpr wire::RtpElement kLatency{.id = 5, .size = 16};

constexpr std::int64_t kLastMillisecond = 24h * 365 * 97 / 1ms;

constexpr std::uint64_t low_bits(std::uint64_t value, int bits) { return value & ((std::uint64_t{1} << bits) - 1); }

/// Nothing for a number of samples that no show can have.
std::optional<Duration> latency_of(std::uint64_t samples) {
  const Duration latency = time_of({static_cast<std::int64_t>(samples)}) - ShowTime{};
  return latency >= 1ms && latency <= kLongestLatency ? std::optional(latency) : std::nullopt;
}

/// A sequence offset counts samples up to a second, and milliseconds beyond that.
constexpr std::int64_t kSamplesInAMillisecond = samples_in(1ms);

constexpr std::int64_t samples_meant_by(std::int64_t offset) {
  return offset <= kSampleRate ? offset : kSampleRate + (offset - kSampleRate) * kSamplesInAMillisecond;
}

}  // namespace

std::uint16_t sequence_offset_for(Duration latency) {
  const std::int64_t samples = samples_in(latency);
  const std::int64_t offset = std::min(samples, kSampleRate + (samples - kSampleRate) / kSamplesInAMillisecond);
  return samples_meant_by(offset) == samples ? static_cast<std::uint16_t>(offset) : 0;
}

SenderInfo sender_info(std::uint16_t sequence_offset, const Naming& naming, const LatencyClaim& claim,
                       bool has_controller, bool is_full) {
  SenderInfo info{sequence_offset};
  if (naming.is_renamed()) {
    const MutableBytes bytes = info.elements.add(kName);
    store_be(bytes.data(), naming.name);
    bytes[4] = naming.reused;
  }
  if (naming.is_from_file()) {
    if (!has_controller && !naming.is_renamed()) return info;
    if (is_full) return {0, info.elements};
    const MutableBytes bytes = info.elements.add(kSiblings);
    store_be(bytes.data(), naming.siblings->high);
    store_be(&bytes[8], naming.siblings->low);
  } else if (claim.version > LatencyClaim::kNeverChanged ||
             samples_in(claim.latency) != samples_meant_by(sequence_offset)) {
    if (is_full) return {0, info.elements};
    const MutableBytes bytes = info.elements.add(kLatency);
    const auto from = static_cast<std::uint64_t>((claim.from - ShowTime{}) / 1ms);
    const auto samples = [](Duration latency) { return low_bits(static_cast<std::uint64_t>(samples_in(latency)), 17); };
    store_be(bytes.data(), claim.version << 12 | low_bits(from >> 30, 12));
    store_be(&bytes[8], from << 34 | samples(claim.latency) << 17 | samples(claim.before.value_or(0ns)));
  }
  return info;
}

std::optional<std::uint32_t> source_tag_in(Bytes packet, Leg leg) {
  if (packet.size() < wire::kRtpHeaderSize + SourceTags::kBytes || (packet[0] & 0x0f) != 2) return std::nullopt;
  return load_be<std::uint32_t>(&packet[wire::kRtpHeaderSize + (leg == Leg::red ? 0 : 4)]);
}

Naming naming_in(Bytes extension, Uid stream, bool has_controller) {
  Naming naming{stream, stream};
  if (const Bytes bytes = wire::find_element(extension, kName); !bytes.empty()) {
    naming.name = load_be<Uid>(bytes.data());
    naming.reused = (bytes[4] & 1) != 0;
  }
  if (const Bytes bytes = wire::find_element(extension, kSiblings); !bytes.empty()) {
    naming.siblings = {.low = load_be<std::uint64_t>(&bytes[8]), .high = load_be<std::uint64_t>(bytes.data())};
  } else if (!has_controller) {
    naming.siblings.emplace();
  }
  return naming;
}

std::optional<LatencyClaim> latency_in(Bytes extension, std::uint16_t sequence_offset, bool has_controller) {
  if (const Bytes bytes = wire::find_element(extension, kLatency); !bytes.empty()) {
    const auto high = load_be<std::uint64_t>(bytes.data());
    const auto low = load_be<std::uint64_t>(&bytes[8]);
    const auto from = static_cast<std::int64_t>(low_bits(high, 12) << 30 | low >> 34);
    const std::optional<Duration> latency = latency_of(low_bits(low >> 17, 17));
    if (!latency) return std::nullopt;
    return LatencyClaim{*latency, high >> 12, ShowTime{} + std::min(from, kLastMillisecond) * 1ms,
                        latency_of(low_bits(low, 17))};
  }
  const std::optional<Duration> latency = latency_of(static_cast<std::uint64_t>(samples_meant_by(sequence_offset)));
  if (!latency) return std::nullopt;
  const bool is_from_file = !has_controller || !wire::find_element(extension, kSiblings).empty();
  return LatencyClaim{*latency, is_from_file ? LatencyClaim::kFromFile : LatencyClaim::kNeverChanged};
}

}  // namespace corvane::media
