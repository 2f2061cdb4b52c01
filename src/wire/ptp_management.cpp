#include "wire/ptp_management.hpp"

#include <algorithm>

namespace corvane::wire::ptp {
namespace {

/// SMPTE's organizationId, and the subtype of the synchronization metadata.
constexpr std::uint64_t kSmpteTag = 0x6897e8'000001;
constexpr std::size_t kTagSize = 6;

constexpr std::uint8_t kTwoStepClock = 1;
constexpr std::uint8_t kSlaveOnlyClock = 2;
constexpr std::uint8_t kAnnounceReceiptTimeout = 3;
constexpr std::uint8_t kEndToEnd = 1;
constexpr std::uint8_t kVersion = 2;

/// In 2⁻¹⁶ ns. One that does not fit is sent as the largest that does (5.3.2).
std::int64_t time_interval(Duration span) {
  constexpr std::int64_t kLargest = (std::int64_t{1} << 47) - 1;
  return std::clamp(span.count(), -kLargest, kLargest) * (1 << 16);
}

void write_dataset(ByteWriter& out, const Dataset& it) {
  out(it.priority1, it.clock_class, it.accuracy, it.variance, it.priority2, it.identity);
}

void write_data(ByteWriter& out, ManagementId id, auto fill) {
  write_tlv(out, TlvType::management, [&] {
    out(id);
    fill();
  });
}

/// The value of a management message's first TLV, if that is of this type and size at least.
std::optional<Bytes> first_value(const Message& message, TlvType type, std::size_t size) {
  Bytes tlvs = message.tlvs;
  const std::optional<Tlv> tlv = message.type == Type::management ? next_tlv(tlvs) : std::nullopt;
  if (!tlv || tlv->type != type || tlv->value.size() < size) return std::nullopt;
  return tlv->value;
}

}  // namespace

std::optional<ManagementId> requested_id(const Message& message) {
  const bool asks = message.action == Action::get || message.action == Action::set || message.action == Action::command;
  const std::optional<Bytes> value = first_value(message, TlvType::management, sizeof(ManagementId));
  if (!asks || !value) return std::nullopt;
  return load_be<ManagementId>(value->data());
}

void write_management(ByteWriter& out, const DefaultDataSet& set) {
  write_data(out, ManagementId::default_data_set, [&] {
    out(static_cast<std::uint8_t>(kTwoStepClock | (set.slave_only ? kSlaveOnlyClock : 0)));
    out.skip(1);
    out(set.ports);
    write_dataset(out, set.own);
    out(set.domain);
  });
}

void write_management(ByteWriter& out, const CurrentDataSet& set) {
  write_data(out, ManagementId::current_data_set, [&] {
    out(set.steps_removed, time_interval(set.offset_from_master), time_interval(set.mean_path_delay));
  });
}

void write_management(ByteWriter& out, const ParentDataSet& set) {
  write_data(out, ManagementId::parent_data_set, [&] {
    out(set.parent.clock, set.parent.number);
    out.skip(2);
    out(std::uint16_t{0xffff}, std::int32_t{0x7fff'ffff});  // the parent's statistics are not computed
    write_dataset(out, set.grandmaster);
  });
}

void write_management(ByteWriter& out, const TimeProperties& set) {
  write_data(out, ManagementId::time_properties_data_set, [&] { out(set.utc_offset, set.flags, set.source); });
}

void write_management(ByteWriter& out, const PortDataSet& set) {
  write_data(out, ManagementId::port_data_set, [&] {
    out(set.identity.clock, set.identity.number, set.state, set.log_sync_interval);
    out.skip(8);  // no peer delay
    out(set.log_announce_interval, kAnnounceReceiptTimeout, set.log_sync_interval, kEndToEnd);
    out.skip(1);
    out(kVersion);
  });
}

void write_null_management(ByteWriter& out) {
  write_data(out, ManagementId::null_management, [] {});
}

void write_management_error(ByteWriter& out, ManagementId id, ManagementError error) {
  write_tlv(out, TlvType::management_error_status, [&] {
    out(error, id);
    out.skip(4);
  });
}

void write_management(ByteWriter& out, const SmpteMetadata& metadata) {
  write_tlv(out, TlvType::organization_extension, [&] {
    out.sized<kTagSize>(kSmpteTag);
    out(metadata.frame_rate_numerator, metadata.frame_rate_denominator, metadata.locking);
    out.skip(1);  // timeAddressFlags
    out(metadata.local_offset_s);
    out.skip(4 + 3 * 6);  // jumpSeconds, and the times of the next jump, the next jam and the previous jam
    out(metadata.local_offset_s);
    out.skip(2);  // daylightSaving and leapSecondJump
  });
}

bool is_smpte_metadata(const Message& message) {
  const std::optional<Bytes> value = first_value(message, TlvType::organization_extension, kTagSize);
  return value && message.action == Action::command && load_be<std::uint64_t, kTagSize>(value->data()) == kSmpteTag;
}

}  // namespace corvane::wire::ptp
