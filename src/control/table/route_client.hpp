// The device's end of the route protocol: it keeps the table on its disk, plays it, and says how it stands.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "control/table/incident_log.hpp"
#include "control/table/switcher.hpp"
#include "control/transport.hpp"

namespace corvane::control {

struct RouteClientSettings {
  Uid node = 0;
  std::vector<Uid> controllers;
  std::uint16_t outputs = 0;
  Table first_table;  ///< the show file's, for a disk that has none
  ShowId show{};
  ShowVersion saved_show = 0;
};

/// A turn is any number of on_*() calls, then run(). A run() with nothing due is cheap.
class RouteClient {
 public:
  /// With show time but no word from a controller for this long, it plays what its disk holds.
  static constexpr Duration kPatience = 1s;

  RouteClient(const RouteClientSettings& settings, std::uint64_t entropy, Outlet& outlet, Playout& playout);

  /// Its uid and its show are the same as before.
  void reconfigure(const RouteClientSettings& settings);

  /// False if it is not from the show's controllers.
  bool on_datagram(Bytes datagram);

  void on_opened(const Contents& contents);
  void on_committed();
  void on_failed(std::string why);
  void on_fenced() { on_failed("another node has its disk"); }

  LocalTime run(LocalTime now, const std::optional<Timeline>& clock);

  /// Show time has jumped by this much, as when two times meet.
  void renumber(Duration by);

  /// Whether a controller has asked for the meters since the last call.
  bool take_glance() { return std::exchange(glanced_, false); }
  std::optional<Order> take_order() { return std::exchange(order_, std::nullopt); }

  IncidentLog& logbook() { return logbook_; }

  /// The table that it holds, if that is new since the last call.
  const Table* take_new_table() { return std::exchange(table_is_new_, false) ? &table_ : nullptr; }

  /// True from when it follows its file's routes until the outputs have a controller's.
  bool plays_its_file() const { return plays_its_file_; }

  /// Empty while it plays nothing, because it waits for its disk or for a controller.
  const std::optional<TableStatus>& table_status() const { return table_status_; }

  /// From the contents of a whole disk, on which an agent's keys have that prefix.
  static std::optional<Table> stored_table(const Contents& disk, const std::string& prefix);
  static std::vector<RequestKey> stored_fired_cues(const Contents& disk, const std::string& prefix);

 private:
  enum class Disk : std::uint8_t { opening, broken, open };

  void obey(Uid controller, Directive&& directive);
  void hold(Table table, std::optional<EditsMade> edits = {});
  void take_if_released();
  LocalTime release(LocalTime now, bool has_time);
  void mark_table();
  void watch_gaps(LocalTime now);
  std::vector<RequestKey> fired_cues() const;
  void note_reach(const Table& next);
  Change reach_of(RequestKey request) const;
  void keep(const Table& outgoing);
  void restore_outgoing(Bytes record);
  void check_outgoing();
  void save_outgoing(Transaction& transaction);
  LocalTime save(LocalTime now);
  LocalTime report(LocalTime now, const std::optional<Timeline>& clock);
  void tell_controllers();
  void send_status(Uid controller, Challenge echo);
  Status& status() { return std::get<Status>(status_); }

  std::vector<Uid> controllers_;
  Random random_;
  Outlet& outlet_;
  ControlTransport transport_;
  Switcher switcher_;
  IncidentLog logbook_;
  bool glanced_ = false;
  std::optional<Order> order_;

  struct HeldAside {
    Table table;
    std::uint64_t batch = 0;
    std::optional<EditsMade> edits;
  };
  std::optional<HeldAside> held_aside_;  ///< from its present leader
  std::uint64_t released_ = 0;           ///< the batch of that leader's last Release

  Table table_;
  std::optional<EditsMade> edits_;  ///< that came with it
  Archive archive_;
  bool has_outputs_ = false;
  bool table_is_new_ = true;
  bool table_followed_ = false;
  bool plays_its_file_ = false;
  std::optional<TableStatus> table_status_;
  std::optional<Version> stale_until_;  ///< it has played unconfirmed, and this is the first version that was not
  std::optional<LocalTime> patience_ends_;

  Disk disk_ = Disk::opening;
  std::optional<Version> saving_;
  Life saving_leader_ = 0;  ///< of Status::confirmed_under
  Life saved_leader_ = 0;
  std::vector<RequestKey> saving_fired_;
  std::vector<RequestKey> saved_fired_;
  std::map<RequestKey, Change> reach_;  ///< clears the outputs that an open request may be about, where that is known
  std::map<RequestKey, Change> restored_for_;  ///< the requests that were open when its outgoing routes were saved
  bool disk_has_outgoing_ = false;             ///< or may have
  bool saving_outgoing_ = false;
  Feeds taken_over_;  ///< the routes from its disk under which no old route played, while they stay in the table
  bool disk_has_edits_ = false;  ///< or may have
  Serial saving_waits_ = 0;      ///< of Switcher::last_change_of_waits()
  Serial saved_waits_ = 0;
  bool save_failed_ = false;
  std::optional<LocalTime> save_after_;
  std::uint64_t gaps_revision_ = 0;  ///< the logbook's, when it was last looked at
  bool disk_has_gaps_ = false;       ///< or may have
  bool saving_gaps_ = false;
  LocalTime save_gaps_at_ = LocalTime::never();
  LocalTime quick_saves_paid_at_;
  LocalTime tell_gaps_at_ = LocalTime::never();
  std::optional<LocalTime> last_gap_;
  LocalTime gaps_since_;  ///< with no long pause between them

  Message status_{Status{}};  ///< kept up to date, and reused so that a report allocates nothing
  Uid leader_node_ = 0;
  std::uint64_t last_count_ = 0;
  std::map<Uid, Challenge> strangers_;  ///< who asked in this turn, without being obeyed
  Challenge last_challenge_;
  bool changed_ = true;  ///< since the last status
  bool owes_status_ = false;
  bool owes_table_ = false;
  bool is_crowded_ = false;
  ControlTransport::Place place_ = ControlTransport::Place::ahead;  ///< of the report that is being sent
  PageNumber owes_pages_ = 0;                                       ///< with it, from this one on
  std::optional<LocalTime> next_health_;
  LocalTime last_report_;

  bool stirred_ = true;
  bool had_time_ = false;
  LocalTime next_run_;
};

}  // namespace corvane::control
