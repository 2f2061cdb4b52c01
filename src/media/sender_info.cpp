#include "media/sender_info.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "media/sample_time.hpp"

namespace corvane::media {
namespace {

/// The sender has only its file. The bytes are unused, and are as many as release 0.1.0 sends and expects.
constexpr wire::RtpElement kHasOnlyAFile{.id = 4, .size = 16};
/// In bits: 52 of the version, 42 of its first millisecond, and 17 each of the latency's samples from and before then.
constexpr wire::RtpElement kLatency{.id = 5, .size = 16};
constexpr wire::RtpElement kAdrift{.id = 7, .size = 1};

/// wire::kCompact goes on with these flags.
constexpr std::size_t kCompactFlags = 6;
constexpr std::uint8_t kIsAdrift = 8;
constexpr int kTimeNameShift = 4;  // the flags' other bits, which are all that kAdrift holds

/// A pair of contributing sources that begins so ends with the number of a group of 16 channels, in 2 bits, and a bit
/// for each of them that is missing. An extension would silence PipeWire on the channels that work.
constexpr std::uint64_t kMissingChannels = 0x6d69'7373'6564'0000;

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

/// What follows the fixed header.
struct Additions {
  std::array<std::uint32_t, 4 * kMostPacketTags + 2> sources{};
  std::uint8_t source_count = 0;
  wire::RtpElements elements;

  void add_source(std::uint32_t source) { sources[source_count++] = source; }
  std::size_t bytes() const { return std::size_t{4} * source_count + elements.bytes(); }
};

std::uint8_t part_of_time_name(const SenderInfo& info, const Renumbering& renumbering, std::uint64_t packet) {
  const auto sequence = static_cast<std::uint16_t>(packet + info.sequence_offset);
  return static_cast<std::uint8_t>(renumbering.time_name >> first_told_bit(sequence) << kTimeNameShift);
}

/// How much a packet says.
struct Form {
  std::size_t source_pairs = 0;
  std::size_t packet_tags = 0;
  bool tells_of_missing = false;
  bool is_compact = false;
};

Additions additions(const SenderInfo& info, const Renumbering& renumbering, std::uint64_t packet, Form form) {
  Additions added{.elements = info.elements};
  for (std::size_t each = 0; each < form.source_pairs; ++each) {
    for (const Leg leg : kLegs) added.add_source(info.tags.by_generation[(packet + each) % info.tags.generations][leg]);
  }
  if (form.tells_of_missing) {
    const std::uint64_t group = packet % 4;
    const std::uint64_t pair = kMissingChannels | group << 16 | low_bits(info.missing_channels >> 16 * group, 16);
    for (const int shift : {32, 0}) added.add_source(static_cast<std::uint32_t>(pair >> shift));
  }
  for (std::size_t each = 0; each < 2 * form.packet_tags; ++each) added.add_source(0);
  const auto total = floor<std::chrono::milliseconds>(renumbering.total);
  const bool says_adrift = renumbering.is_adrift && !renumbering.age;  // there may not be room for both
  if (says_adrift && form.is_compact) {
    const MutableBytes bytes = added.elements.add(wire::kCompact);
    store_be<std::int64_t, kCompactFlags>(bytes.data(), total.count());
    bytes[kCompactFlags] = kIsAdrift | part_of_time_name(info, renumbering, packet);
    return added;
  }
  if (renumbering.total != 0ns || renumbering.age) wire::add_renumbering(total, renumbering.age, added.elements);
  if (says_adrift) added.elements.add(kAdrift)[0] = part_of_time_name(info, renumbering, packet);
  return added;
}

/// Gives up what matters least. False if there is nothing left to give up.
bool shorten(Form& form) {
  if (form.source_pairs > 1) {
    form.source_pairs = 1;
  } else if (form.tells_of_missing) {
    form.tells_of_missing = false;
  } else if (form.source_pairs > 0) {
    form.source_pairs = 0;
  } else if (form.packet_tags > 1) {
    --form.packet_tags;
  } else {
    return !std::exchange(form.is_compact, true);
  }
  return true;
}

}  // namespace

MutableBytes write_info(const SenderInfo& info, const Renumbering& renumbering, std::uint64_t packet, std::size_t room,
                        MutableBytes buffer) {
  Form form{info.tags.generations, info.packet_tags, info.missing_channels != 0};
  Additions added = additions(info, renumbering, packet, form);
  while (added.bytes() > room && shorten(form)) added = additions(info, renumbering, packet, form);
  if (added.bytes() > room && renumbering.age) {
    Renumbering ageless = renumbering;
    ageless.age.reset();
    return write_info(info, ageless, packet, room, buffer);
  }
  CORVANE_ASSERT(added.bytes() <= room);
  if (!added.elements.empty()) added.elements.write(buffer);
  std::uint8_t* const at = &buffer[wire::kRtpHeaderSize];
  std::copy_backward(at, at + added.elements.bytes(), at + added.bytes());
  buffer[0] |= added.source_count;
  for (std::size_t each = 0; each < added.source_count; ++each) store_be(at + 4 * each, added.sources[each]);
  return buffer.subspan(wire::kRtpHeaderSize + added.bytes());
}

std::uint16_t sequence_offset_for(Duration latency) {
  const std::int64_t samples = samples_in(latency);
  const std::int64_t offset = std::min(samples, kSampleRate + (samples - kSampleRate) / kSamplesInAMillisecond);
  return samples_meant_by(offset) == samples ? static_cast<std::uint16_t>(offset) : 0;
}

SenderInfo sender_info(std::uint16_t sequence_offset, bool has_only_a_file, const LatencyClaim& claim,
                       bool has_controller, bool is_full) {
  SenderInfo info{.sequence_offset = sequence_offset};
  if (has_only_a_file) {
    if (!has_controller) return info;
    if (is_full) return {};
    std::ranges::fill(info.elements.add(kHasOnlyAFile), 0);
  } else if (claim.version > LatencyClaim::kNeverChanged ||
             samples_in(claim.latency) != samples_meant_by(sequence_offset)) {
    if (is_full) return {};
    const MutableBytes bytes = info.elements.add(kLatency);
    const auto from = static_cast<std::uint64_t>((claim.from - ShowTime{}) / 1ms);
    const auto samples = [](Duration latency) { return low_bits(static_cast<std::uint64_t>(samples_in(latency)), 17); };
    store_be(bytes.data(), claim.version << 12 | low_bits(from >> 30, 12));
    store_be(&bytes[8], from << 34 | samples(claim.latency) << 17 | samples(claim.before.value_or(0ns)));
  }
  return info;
}

std::optional<std::uint32_t> source_tag_in(Bytes packet, Leg leg, std::size_t pair) {
  const std::size_t sources = packet.empty() ? 0 : packet[0] & 0x0f;
  const std::size_t wanted = 2 * pair + (leg == Leg::red ? 0 : 1);
  if (wanted >= sources || packet.size() < wire::kRtpHeaderSize + 4 * sources) return std::nullopt;
  return load_be<std::uint32_t>(&packet[wire::kRtpHeaderSize + 4 * wanted]);
}

std::uint64_t missing_channels_in(Bytes packet, std::uint64_t before) {
  for (std::size_t each = 0; !packet.empty() && each < (packet[0] & 0x0fU) / 2; ++each) {
    const auto pair = load_be<std::uint64_t>(&packet[wire::kRtpHeaderSize + 8 * each]);
    if (pair >> 18 != kMissingChannels >> 18) continue;
    const std::uint64_t shift = 16 * low_bits(pair >> 16, 2);
    return (before & ~(std::uint64_t{0xffff} << shift)) | low_bits(pair, 16) << shift;
  }
  return 0;
}

bool says_adrift(Bytes extension) {
  const Bytes compact = wire::find_element(extension, wire::kCompact);
  return compact.empty() ? !wire::find_element(extension, kAdrift).empty() : (compact[kCompactFlags] & kIsAdrift) != 0;
}

std::uint32_t time_name_in(Bytes extension, std::uint16_t sequence) {
  const Bytes compact = wire::find_element(extension, wire::kCompact);
  const Bytes said = compact.empty() ? wire::find_element(extension, kAdrift) : compact.subspan(kCompactFlags);
  return said.empty() ? 0 : std::uint32_t{said[0]} >> kTimeNameShift << first_told_bit(sequence);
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
  const bool is_from_file = !has_controller || !wire::find_element(extension, kHasOnlyAFile).empty();
  return LatencyClaim{*latency, is_from_file ? LatencyClaim::kFromFile : LatencyClaim::kNeverChanged};
}

}  // namespace corvane::media
