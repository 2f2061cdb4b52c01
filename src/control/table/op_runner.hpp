// Runs the leader's operations on a device's table, each when its turn has come, and fires the table's cues.
#pragma once

#include <optional>

#include "control/table/table_player.hpp"
#include "control/table/table_wait.hpp"

namespace corvane::control {

/// `sample` is the present one. It is empty while the device has no show time.
class OpRunner {
 public:
  OpRunner(const TableParts& parts, TablePlayer& player, TableWait& wait);

  /// Takes from the inbox all that may run now. Returns when the next may.
  LocalTime run(LocalTime now, std::optional<media::SampleTime> sample);
  /// With `now`, a scene's save may wait for its proof.
  void fire_cues_until(media::SampleTime sample, std::optional<LocalTime> now = {});
  /// Returns whether that is news.
  bool note_time(bool is_provisional) { return std::exchange(is_time_provisional_, is_provisional) != is_provisional; }

 private:
  LocalTime ready_at(const proto::Op& op, LocalTime now, std::optional<media::SampleTime> sample) const;
  void take(proto::Op op, LocalTime now, std::optional<media::SampleTime> sample);
  void note_taken(const proto::Op& op, const OutputsGivenWay& gave_way, LocalTime accepted, LocalTime now);

  Table& table_;
  const Attachment& attachment_;
  OpInbox& inbox_;
  TableChanges& changes_;
  const StartUp& start_up_;
  const Switcher& switcher_;
  OutputDriver& driver_;
  ReceiptProver& prover_;
  const HealthReporter& health_;
  TablePlayer& player_;
  TableWait& wait_;
  bool is_time_provisional_ = false;
};

}  // namespace corvane::control
