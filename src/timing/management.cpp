#include "timing/management.hpp"

#include <algorithm>
#include <utility>

namespace corvane::timing {
namespace {

namespace ptp = wire::ptp;
using ptp::ManagementId;

// One multicast request reaches every clock of a plant, so each limits its answers: 100 at once, then 20 a second.
constexpr Duration kBetweenAnswers = 50ms;
constexpr Duration kLongestBurst = 100 * kBetweenAnswers;

constexpr Duration kMetadataInterval = 1s;
constexpr std::uint8_t kMetadataHops = 32;

bool is_readable(ManagementId id) { return id >= ManagementId::default_data_set && id <= ManagementId::port_data_set; }

ptp::LockingStatus locking_status(ReferenceState reference) {
  if (reference == ReferenceState::followed) return ptp::LockingStatus::locked;
  return reference == ReferenceState::approaching ? ptp::LockingStatus::warm_locking : ptp::LockingStatus::free_run;
}

}  // namespace

void Management::send(PortId port, ptp::Message message, wire::Ipv4 to, auto write_tlv) {
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
  ByteWriter out(buffer);
  message.type = ptp::Type::management;
  message.domain = settings_.profile.domain;
  ptp::begin(out, message);
  write_tlv(out);
  transmitter_.transmit(port, {{{}, ptp::kGeneralPort}, {to, ptp::kGeneralPort}, 0, ptp::finish(out)}, 0);
}

void Management::on_message(PortId port, const ptp::Message& message, wire::Ipv4 from, LocalTime arrived) {
  if (!ports_[port].has_carrier()) return;
  if (ptp::is_smpte_metadata(message)) return pass_down(port, message);
  const std::optional<ManagementId> id = ptp::requested_id(message);
  if (id && (message.target.clock == ptp::kEveryPort.clock || message.target.clock == settings_.identity))
    answer(port, message, *id, from, arrived);
}

void Management::answer(PortId port, const ptp::Message& request, ManagementId id, wire::Ipv4 from, LocalTime now) {
  const bool reads = request.action == ptp::Action::get && is_readable(id);
  const auto hops = static_cast<std::uint8_t>(std::max(request.starting_boundary_hops - request.boundary_hops, 0));
  ptp::Message response{
      .flags = static_cast<std::uint16_t>(request.flags & ptp::kUnicast),
      .sequence = request.sequence,
      .target = request.source,
      .starting_boundary_hops = hops,
      .boundary_hops = hops,
      .action = request.action == ptp::Action::command ? ptp::Action::acknowledge : ptp::Action::response};

  // Each port that is addressed has an answer about itself. The clock has one, from the port that was asked.
  for (PortId about = 0; about < ports_.size(); ++about) {
    response.source = {settings_.identity, static_cast<std::uint16_t>(about + 1)};
    const bool addressed = request.target.number == ptp::kEveryPort.number || request.target.number == about + 1;
    const bool answers = reads && id == ManagementId::port_data_set ? addressed : about == port;
    if (!answers || !may_answer(now)) continue;
    send(port, response, response.flags != 0 ? from : ptp::kGroup, [&](ByteWriter& out) {
      if (id == ManagementId::null_management) return ptp::write_null_management(out);
      if (reads) return write_data_set(out, id, about, now);
      const bool sets = request.action == ptp::Action::set;
      write_management_error(out, id, sets ? ptp::ManagementError::not_setable : ptp::ManagementError::not_supported);
    });
  }
}

void Management::write_data_set(ByteWriter& out, ManagementId id, PortId about, LocalTime now) const {
  const Profile& profile = settings_.profile;
  const bool slave_only = settings_.role == ClockRole::device && profile.election == ElectionKind::stock;
  Dataset own = election_.own_dataset();
  if (slave_only) own.clock_class = 255;
  switch (id) {
    case ManagementId::default_data_set:
      return write_management(
          out, ptp::DefaultDataSet{slave_only, static_cast<std::uint16_t>(ports_.size()), own, profile.domain});
    case ManagementId::current_data_set:
      return write_management(out, current_data_set(now));
    case ManagementId::parent_data_set:
      return write_management(out, parent_data_set());
    case ManagementId::time_properties_data_set:
      return write_management(out, election_.claim().time);
    default:
      const PortIdentity identity{settings_.identity, static_cast<std::uint16_t>(about + 1)};
      return write_management(out, ptp::PortDataSet{identity, state_of(about), profile.log_announce(), kLogInterval});
  }
}

ptp::CurrentDataSet Management::current_data_set(LocalTime now) const {
  const std::optional<Source>& source = election_.source();
  if (!source) return {};
  return {.steps_removed = election_.claim().steps_removed,
          .offset_from_master = clock_ ? clock_->show_time(now) - source->estimate.timeline.show_time(now) : 0ns,
          .mean_path_delay = from_nanoseconds(source->neighbour->link().shortest_round_trip() / 2)};
}

ptp::ParentDataSet Management::parent_data_set() const {
  if (!election_.source()) return {{settings_.identity, 0}, election_.own_dataset()};
  return {election_.source()->neighbour->identity(), election_.claim().reign.leader};
}

/// A port that measures a spare path is passive, in the standard's terms.
ptp::PortStateCode Management::state_of(PortId port) const {
  using enum ptp::PortStateCode;
  if (ports_[port].state() == PortState::slave)
    return election_.source() && election_.source()->neighbour->port() == port ? slave : passive;
  if (ports_[port].state() == PortState::master) return ports_[port].is_announcing() ? master : passive;
  return ports_[port].has_carrier() ? pre_master : disabled;
}

bool Management::may_answer(LocalTime now) {
  const LocalTime paid_until = std::max(answers_paid_until_.value_or(now), now) + kBetweenAnswers;
  if (paid_until - now > kLongestBurst) return false;
  answers_paid_until_ = paid_until;
  return true;
}

void Management::send_metadata(ReferenceState reference, LocalTime now) {
  const Profile& profile = settings_.profile;
  if (profile.standard != Standard::st2059_2 || settings_.role != ClockRole::candidate) return;
  const ptp::SmpteMetadata metadata{profile.frame_rate_numerator, profile.frame_rate_denominator,
                                    locking_status(reference),
                                    60 * profile.time_zone_minutes - election_.claim().time.utc_offset};
  if (std::exchange(metadata_, metadata) == metadata && now < metadata_due_) return;
  metadata_due_ = now + kMetadataInterval - kInterval / 2;
  ++metadata_sequence_;

  // Under the show's own election, a backup's master port names the leader, whose metadata this is not.
  if (!election_.candidacy() && !(election_.leading() && election_.estimate())) return;
  for (PortId port = 0; port < ports_.size(); ++port) {
    if (!ports_[port].is_announcing()) continue;
    const ptp::Message command{.source = {settings_.identity, static_cast<std::uint16_t>(port + 1)},
                               .sequence = metadata_sequence_,
                               .target = ptp::kEveryPort,
                               .starting_boundary_hops = kMetadataHops,
                               .boundary_hops = kMetadataHops,
                               .action = ptp::Action::command};
    send(port, command, ptp::kGroup, [&](ByteWriter& out) { write_management(out, metadata); });
  }
}

/// Only a switch does so, and only the way that time goes, so the metadata cannot circle or come from a guest below.
void Management::pass_down(PortId from, ptp::Message message) {
  const std::optional<Source>& source = election_.source();
  if (settings_.role != ClockRole::boundary || !source || source->neighbour->port() != from) return;
  if (message.boundary_hops-- == 0) return;
  for (PortId port = 0; port < ports_.size(); ++port) {
    if (port != from && ports_[port].serving())
      send(port, message, ptp::kGroup, [&](ByteWriter& out) { out.append(message.tlvs); });
  }
}

}  // namespace corvane::timing
