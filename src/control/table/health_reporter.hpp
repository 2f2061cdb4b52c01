// Sends a device's Status to the controllers, and says when the gaps that none has taken should be saved.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/table/incident_log.hpp"
#include "control/table/switcher.hpp"
#include "control/transport.hpp"

namespace corvane::control {

class HealthReporter {
 public:
  /// `phase` is from 0 to 1: a plant powers up all at once, and must not report all at once.
  HealthReporter(Uid node, std::size_t outputs, double phase, ControlTransport& transport, const Switcher& switcher);

  std::vector<Uid> controllers;
  Uid leader = 0;  ///< the controller that the device is attached to
  IncidentLog incidents;

  /// After a change, call hurry().
  Status& status() { return std::get<Status>(message_); }
  const Status& status() const { return std::get<Status>(message_); }
  void hurry() { changed_ = true; }
  /// The same for a switch, but a long run of edits at a receiver of many routes brings only so many.
  void note_switch(LocalTime now);
  /// As hurry(), unless it has reported lately.
  void refresh(LocalTime now);

  void hear(Uid controller, const Poll& poll);
  /// Of what is sent in answer to a controller.
  ControlTransport::Place place() const {
    return is_crowded_ ? ControlTransport::Place::behind : ControlTransport::Place::ahead;
  }

  /// Cheap enough for every turn. Says when run() or a save is due because of new gaps.
  LocalTime watch_gaps(LocalTime now) {
    return gaps_revision_ == incidents.gaps_revision() ? LocalTime::never() : note_gaps(now);
  }
  LocalTime run(LocalTime now, const std::optional<Timeline>& clock);

  /// Whether its regular report went at that time.
  bool was_regular(LocalTime now) const;

  void load(const Contents& disk);
  LocalTime save_due() const { return save_gaps_at_; }
  void begin_save(Transaction& transaction, LocalTime now);
  void end_save(bool succeeded);

 private:
  LocalTime note_gaps(LocalTime now);

  Uid node_;
  double phase_;
  ControlTransport& transport_;
  const Switcher& switcher_;
  Message message_{Status{}};  ///< kept up to date, and reused so that a report allocates nothing

  struct Asker {
    Challenge challenge;
    bool awaits_answer = false;
  };
  std::map<Uid, Asker> askers_;
  Uid last_asker_ = 0;
  bool is_crowded_ = false;
  bool changed_ = true;  ///< since the last status
  LocalTime tell_switch_at_ = LocalTime::never();
  LocalTime switches_paid_at_;
  bool is_asked_ = false;
  bool is_challenged_ = false;   ///< by a Poll that it had not heard before
  bool are_gaps_taken_ = false;  ///< a Poll has just taken all that it had told, and later pieces have come meanwhile
  std::optional<LocalTime> next_health_;
  LocalTime last_report_;

  std::uint64_t gaps_revision_ = 0;  ///< the log's, when it was last looked at
  bool disk_has_gaps_ = false;       ///< or may have
  bool saving_gaps_ = false;
  LocalTime save_gaps_at_ = LocalTime::never();
  LocalTime quick_saves_paid_at_;
  LocalTime quick_saves_from_;  ///< a controller has taken gaps lately
  LocalTime tell_gaps_at_ = LocalTime::never();
  Duration gap_interval_{};  ///< from the last Poll
  LocalTime storm_ends_;
  LocalTime show_gaps_at_ = LocalTime::never();  ///< as open, so that a power cut takes little of them
  LocalTime last_status_;                        ///< a report, or one that only showed open gaps
  LocalTime flush_at_ = LocalTime::never();      ///< when the outage counts as ended, unless it has another piece
  std::optional<LocalTime> flush_after_;
  std::optional<LocalTime> last_gap_;
  LocalTime gaps_since_;  ///< with no long pause between them
};

}  // namespace corvane::control
