// A clock's management messages (IEEE 1588 clause 15): anyone may read its data sets, and nobody may change them.
// Under ST 2059-2 a grandmaster also sends the synchronization metadata, which a switch passes down.
#pragma once

#include <vector>

#include "timing/election.hpp"
#include "wire/ptp_management.hpp"

namespace corvane::timing {

/// Its messages are never signed, since linuxptp ignores one with a second TLV. None has any effect on our clocks.
class Management {
 public:
  Management(const Settings& settings, const Election& election, const std::vector<Port>& ports,
             const std::optional<Timeline>& clock, Transmitter& transmitter)
      : settings_(settings), election_(election), ports_(ports), clock_(clock), transmitter_(transmitter) {}

  void on_message(PortId port, const wire::ptp::Message& message, wire::Ipv4 from, LocalTime arrived);

  /// With each pulse. Sends the metadata once a second, and when it changes.
  void send_metadata(ReferenceState reference, LocalTime now);

 private:
  void answer(PortId port, const wire::ptp::Message& request, wire::ptp::ManagementId id, wire::Ipv4 from,
              LocalTime now);
  void write_data_set(ByteWriter& out, wire::ptp::ManagementId id, PortId about, LocalTime now) const;
  wire::ptp::CurrentDataSet current_data_set(LocalTime now) const;
  wire::ptp::ParentDataSet parent_data_set() const;
  wire::ptp::PortStateCode state_of(PortId port) const;
  void pass_down(PortId from, wire::ptp::Message message);
  bool may_answer(LocalTime now);
  void send(PortId port, wire::ptp::Message message, wire::Ipv4 to, auto write_tlv);

  const Settings& settings_;
  const Election& election_;
  const std::vector<Port>& ports_;
  const std::optional<Timeline>& clock_;
  Transmitter& transmitter_;

  std::optional<LocalTime> answers_paid_until_;
  std::optional<wire::ptp::SmpteMetadata> metadata_;  ///< as last sent
  LocalTime metadata_due_;
  std::uint16_t metadata_sequence_ = 0;
};

}  // namespace corvane::timing
