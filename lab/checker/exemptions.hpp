// The table of everything that the checker excuses. A judge that lets something pass counts it under one of these
// names.
#pragma once

#include <array>
#include <map>
#include <string_view>

#include "checker/report.hpp"

namespace corvane::checker {

/// Time is summed over the outputs or devices concerned.
enum class Unit : std::uint8_t { packets, time, cases };

struct ExemptionRow {
  std::string_view name;
  Promise promise;
  Unit unit;
  std::string_view reason;
};

/// Where several apply to one packet, the first takes the count. limits.hpp has their bounds.
// clang-format off
inline constexpr auto kExemptions = std::to_array<ExemptionRow>({
    {"foreign-stream", Promise::play, Unit::packets, "no witness saw a foreign stream sent"},
    {"fault", Promise::play, Unit::packets, "faults took them from an end, or from both networks"},
    {"not-in-show", Promise::play, Unit::packets, "an end may have run a show without the device or the stream"},
    {"recovery", Promise::play, Unit::packets, "a fault had just ended, or a thawed node had a backlog"},
    {"no-show-time", Promise::play, Unit::packets, "an end was waiting for show time after a power-up"},
    {"relearning", Promise::play, Unit::packets, "a path was learning its streams again after a power-up"},
    {"hindered-join", Promise::play, Unit::packets, "a fault hindered the receiver's joins"},
    {"bridge-pruning", Promise::play, Unit::packets, "a fault hid the receiver from a bridge as another left"},
    {"lost-keys", Promise::play, Unit::packets, "an end had lost the show's keys with its disk"},
    {"other-stream-id", Promise::play, Unit::packets, "the two ends had different ids for the stream"},
    {"lost-feed", Promise::play, Unit::packets, "their sender may have lacked its feed, or was still timing it"},
    {"muted-while-unlocked", Promise::play, Unit::packets, "the receiver was unlocked, and is set to mute then"},
    {"renumbered-camera", Promise::play, Unit::packets, "a renumbered camera's frames may be one out"},
    {"two-times", Promise::play, Unit::packets, "faults had the two ends on different times"},
    {"no-table", Promise::play, Unit::packets, "a starting receiver waited for a controller that was out of reach"},
    {"lost-table", Promise::play, Unit::packets, "a receiver had no table or an outdated one, and no controller in reach"},
    {"misread-file", Promise::play, Unit::packets, "the content was compared with a stream that neither end meant"},
    {"stale-route", Promise::play, Unit::time, "an unconfirmed device played a route of its old or empty disk"},
    {"stale-level", Promise::play, Unit::time, "an unconfirmed device had a level of its old or empty disk"},
    {"another-show", Promise::play, Unit::time, "a box played what another show's controller was asked for"},
    {"early-mute", Promise::play, Unit::time, "an output was muted while that request was pending"},
    {"late-rise", Promise::play, Unit::time, "an output's level rose only once a source that it had lost had played out"},
    {"restore-level", Promise::play, Unit::time, "an output had the quieter level while a restore changed its source"},
    {"displaced-output", Promise::play, Unit::time, "a marked output kept its place as two times met"},
    {"unknown-latency", Promise::play, Unit::cases, "faults left open which latency a receiver had been told"},
    {"unsaved-failover", Promise::play, Unit::cases, "a choice of source was too new to be saved, or its disk was lost"},

    {"last-moments", Promise::gaps, Unit::packets, "the receiver's power or the run ended before a report was due"},
    {"shared-packet", Promise::gaps, Unit::packets, "two routes each reported their part of one packet"},
    {"starting-route", Promise::gaps, Unit::time, "an output had no route yet after a start or a thaw"},
    {"frozen-until-off", Promise::gaps, Unit::time, "the receiver was frozen until it lost power"},

    {"false-declaration", Promise::time, Unit::cases, "an operator had falsely declared voters off"},
    {"false-acceptance", Promise::time, Unit::cases, "an operator had accepted a cable with a delay one way"},

    {"moving-output", Promise::align, Unit::time, "a marked output had 2 s to move after a renumbering"},
    {"coarse-stamps", Promise::align, Unit::time, "software stamps cannot hold outputs to one sample"},
    {"foreign-latency", Promise::align, Unit::time, "a foreign sender tells no output which latency is current"},

    {"half-failing-link", Promise::election, Unit::time, "each burst of a half-failing link is a new fault"},
    {"stock-hand-back", Promise::election, Unit::cases, "a stock election gave the lead back to the best clock"},
    {"ordered-step", Promise::slew, Unit::cases, "an operator had ordered the clock to be set"},
    {"handover", Promise::status, Unit::time, "a handover cost a lock while some device was away"},
    {"unknown-voters", Promise::status, Unit::time, "a part had only files to tell it who votes"},
    {"recent-fault", Promise::rejoin, Unit::cases, "a switch or grandmaster had just met a fault too"},

    {"both-copies-lost", Promise::ack, Unit::cases, "both copies of the table were lost while a request waited"},
    {"added-or-removed-device", Promise::ack, Unit::cases, "an apply does not wait for a device that it adds or removes"},
    {"no-outputs", Promise::ack, Unit::cases, "a recall does not wait for a device that has no outputs"},
    {"unknown-route", Promise::ack, Unit::cases, "an apply cannot wait for a route that the store has lost"},
    {"earlier-try", Promise::ack, Unit::cases, "the receiver took an earlier try, which named fewer outputs"},
    {"late-for-scene", Promise::ack, Unit::cases, "a fault or another time made a receiver late for a scene"},
    {"crowded-switch", Promise::ack, Unit::cases, "a restart, a renumbering or a retry was near a switch, or it was late beside others"},
    {"superseded-after-loss", Promise::ack, Unit::cases, "a retry, a lost copy or a new leader came in between"},
    {"expired-tone", Promise::ack, Unit::cases, "a tone's time may have run out before its receiver had it"},
    {"misfit-edit", Promise::ack, Unit::cases, "an edit may not have fitted the routes that it found"},
    {"failed-over-again", Promise::ack, Unit::cases, "a reverted output failed over again"},
    {"forgotten-outcome", Promise::ack, Unit::cases, "an outcome changed after the store and a receipt were lost"},
    {"unknown-outcome", Promise::ack, Unit::cases, "the store had been lost, and a receiver of the request removed"},

    {"earlier-table", Promise::keep, Unit::cases, "both copies of a table with acknowledged changes were lost"},
});
// clang-format on

/// Names a row of the table. A name that is not there does not compile.
class Exemption {
 public:
  consteval Exemption(const char* name) {  // NOLINT(google-explicit-constructor)
    while (kExemptions.at(index_).name != name) ++index_;
  }

  const ExemptionRow& row() const { return kExemptions[index_]; }
  auto operator<=>(const Exemption&) const = default;

 private:
  std::size_t index_ = 0;
};

/// The times or the packets to which each exemption applies, in the table's order.
using Grounds = std::map<Exemption, Spans>;

Spans union_of(const Grounds& grounds);

/// Each adds to what the exemption has excused, and must be given the unit of its row.
void excuse(Report& report, Exemption exemption, const Spans& packets);
void excuse(Report& report, Exemption exemption, Duration time);
void excuse(Report& report, Exemption exemption);

/// Counts one case if the exemption `applies`, and returns that.
bool excuse_if(Report& report, Exemption exemption, bool applies);

}  // namespace corvane::checker
