// What PTP's management messages carry: the data sets (IEEE 1588-2008 15.5), and ST 2059-2's synchronization metadata.
#pragma once

#include "wire/ptp.hpp"

namespace corvane::wire::ptp {

enum class ManagementId : std::uint16_t {
  null_management = 0,
  default_data_set = 0x2000,
  current_data_set,
  parent_data_set,
  time_properties_data_set,
  port_data_set,
};

enum class ManagementError : std::uint16_t { not_setable = 5, not_supported = 6 };

/// What a GET, a SET or a COMMAND is about. Empty for any other message, and unless its first TLV is a management TLV.
std::optional<ManagementId> requested_id(const Message& message);

struct DefaultDataSet {
  bool slave_only = false;
  std::uint16_t ports = 0;
  Dataset own;
  std::uint8_t domain = 0;
};

struct CurrentDataSet {
  std::uint16_t steps_removed = 0;
  Duration offset_from_master{};
  Duration mean_path_delay{};
};

struct ParentDataSet {
  PortIdentity parent;
  Dataset grandmaster;
};

enum class PortStateCode : std::uint8_t { disabled = 3, pre_master = 5, master = 6, passive = 7, slave = 9 };

struct PortDataSet {
  PortIdentity identity;
  PortStateCode state = PortStateCode::disabled;
  std::int8_t log_announce_interval = 0;
  std::int8_t log_sync_interval = 0;  ///< and between Delay_Reqs
};

// Each appends one TLV to a management message.
void write_management(ByteWriter& out, const DefaultDataSet& set);
void write_management(ByteWriter& out, const CurrentDataSet& set);
void write_management(ByteWriter& out, const ParentDataSet& set);
void write_management(ByteWriter& out, const TimeProperties& set);
void write_management(ByteWriter& out, const PortDataSet& set);
void write_null_management(ByteWriter& out);
void write_management_error(ByteWriter& out, ManagementId id, ManagementError error);

/// How a grandmaster stands to its own reference.
enum class LockingStatus : std::uint8_t { free_run = 1, warm_locking = 3, locked = 4 };

/// ST 2059-2 5.13. The fields that it leaves out are sent as zero: no jump and no daily jam is scheduled.
struct SmpteMetadata {
  std::uint32_t frame_rate_numerator = 0;
  std::uint32_t frame_rate_denominator = 0;
  LockingStatus locking = LockingStatus::free_run;
  std::int32_t local_offset_s = 0;  ///< local time less PTP time

  bool operator==(const SmpteMetadata&) const = default;
};

void write_management(ByteWriter& out, const SmpteMetadata& metadata);
bool is_smpte_metadata(const Message& message);

}  // namespace corvane::wire::ptp
