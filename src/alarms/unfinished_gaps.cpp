#include "alarms/unfinished_gaps.hpp"

#include "alarms/monitor.hpp"

namespace corvane::alarms {
namespace {

/// While an outage lasts, each status has more of it. One that has none, this long after the last piece, shows its end.
constexpr Duration kBetweenPieces = 400ms;
/// A status has room for the pieces of only some outputs, so each output's may be this far apart.
constexpr Duration kBetweenOutputsPieces = 2s;
/// By then the controller has passed on the pieces that the last status showed as open.
constexpr Duration kLastPiecesCome = 700ms;
constexpr Duration kLongestDelay = 300ms;

}  // namespace

UnfinishedGaps::Found UnfinishedGaps::hear(const control::DeviceIncident& news, Duration now) {
  Found found;
  if (const auto* gap = std::get_if<media::Gap>(&news.incident.what)) {
    Receiver& receiver = receivers_[news.node];
    receiver.last_heard = now;
    receiver.pieces.insert_or_assign(gap->output, Piece{news.incident, now});
  } else if (std::holds_alternative<control::PoweredUp>(news.incident.what)) {
    give_up(news.node, found);
  }
  return found;
}

UnfinishedGaps::Found UnfinishedGaps::observe(const Survey& survey, std::size_t nodes, Duration now) {
  Found found;
  // A controller that has been held up may have the last reports in its queue, or have lost them there.
  const bool was_held_up = now - std::exchange(observed_, now) > survey_interval(nodes) + kLongestDelay;
  const bool is_first_since = !std::exchange(was_held_up_, was_held_up) && was_held_up;
  if (receivers_.empty() || is_first_since || survey.may_have_missed_reports()) return found;
  const Hearsay hearsay(survey, nodes);
  for (const control::ListedDevice& device : survey.devices) {
    const auto receiver = receivers_.find(device.node);
    if (receiver == receivers_.end()) continue;
    if (now - device.health_age > receiver->second.last_heard + kBetweenPieces) {
      receivers_.erase(receiver);
    } else if (device.health_age > kLastPiecesCome && hearsay.is_quiet(device.node)) {
      give_up(device.node, found);
    }
  }
  return found;
}

void UnfinishedGaps::give_up(NodeId node, Found& found) {
  const auto receiver = receivers_.extract(node);
  if (!receiver) return;
  for (const auto& [output, piece] : receiver.mapped().pieces) {
    if (receiver.mapped().last_heard - piece.heard < kBetweenOutputsPieces) found.push_back({node, piece.incident});
  }
}

}  // namespace corvane::alarms
