// Decides when a change is in force, and gives its receipt a result: the one place that says "acknowledged".
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/table/output_driver.hpp"
#include "control/table/switcher.hpp"

namespace corvane::control {

/// A change is in force once the outputs have switched, and its streams have come on both legs after that. A removal, a
/// setting or a withdrawal has no stream to show that a leg is alive, so a later report must have reached the leader on
/// both.
class ReceiptProver {
 public:
  /// The sequence numbers of the receiver's reports.
  struct Reports {
    std::uint64_t sent = 0;
    std::uint64_t heard_on_both = 0;
  };

  ReceiptProver(const Switcher& switcher, const OutputDriver& driver) : switcher_(switcher), driver_(driver) {}

  /// Call it whenever the table, the switcher or `reports` has news, after the switcher has followed the table.
  void run(Table& table, Reports reports, LocalTime now, media::SampleTime sample);

  /// Whether some proof waits for a report to be heard on both networks.
  bool wants_report() const { return wanted_report_ > 0; }
  std::uint64_t wanted_report() const { return wanted_report_; }

  /// When the latest change of those outputs that still lacks its proof was made.
  std::optional<LocalTime> last_unproved(const Table& table, const std::vector<bool>& outputs, LocalTime now) const;

  /// The table has been replaced.
  void reset() { waits_.clear(); }

 private:
  struct Wait {
    std::uint64_t revision = 0;  ///< of the switcher's first table that had the change
    LocalTime made;
    bool is_armed = false;
    std::uint64_t rank = 0;  ///< of its fired cue, which rises as earlier edits go beneath
    Serial serial = 0;       ///< of the switch that made it
    media::SampleTime from{};
    std::optional<LocalTime> proof_from{};  ///< once that switch has taken hold
    std::uint64_t report = 0;               ///< the first after that
  };

  bool has_switched(const proto::Receipt& receipt, Wait& wait, Reports reports, media::SampleTime sample) const;
  bool is_proved(const Table& table, const Outputs& outputs, const Wait& wait, Reports reports,
                 proto::Receipt& receipt);

  const Switcher& switcher_;
  const OutputDriver& driver_;
  std::map<RequestKey, Wait> waits_;
  std::uint64_t wanted_report_ = 0;
};

}  // namespace corvane::control
