// Finds the gaps that may have been going on when their receiver was last heard, so that the log can say so.
#pragma once

#include <map>

#include "alarms/survey.hpp"

namespace corvane::alarms {

/// A receiver tells an outage piece by piece, and a power cut takes the last pieces with it.
class UnfinishedGaps {
 public:
  using Found = std::vector<control::DeviceIncident>;  ///< the last piece that is known of each

  /// A receiver that has powered up again can no longer tell how its gaps ended.
  Found hear(const control::DeviceIncident& news, Duration now);

  /// Nor can one that is no longer heard.
  Found observe(const Survey& survey, std::size_t nodes, Duration now);

 private:
  struct Piece {
    control::Incident incident;
    Duration heard{};
  };

  struct Receiver {
    std::map<media::OutputId, Piece> pieces;
    Duration last_heard{};  ///< a piece
  };

  void give_up(NodeId node, Found& found);

  std::map<NodeId, Receiver> receivers_;
  Duration observed_{};
  bool was_held_up_ = false;  ///< before the last survey
};

}  // namespace corvane::alarms
