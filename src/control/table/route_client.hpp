// The device's end of the route protocol. It is the only writer of its table: it runs the leader's operations, fires
// its cues, saves the table, and plays it.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/table/attachment.hpp"
#include "control/table/edit_window.hpp"
#include "control/table/health_reporter.hpp"
#include "control/table/receipt_prover.hpp"
#include "control/table/table_wait.hpp"

namespace corvane::control {

struct RouteClientSettings {
  Uid node = 0;
  std::vector<Uid> controllers;
  std::uint16_t outputs = 0;
  std::vector<FileRoute> file_routes;  ///< their silence is reported while the table is blank
  ShowId show{};
  ShowVersion saved_show = 0;
};

/// A turn is any number of on_*() calls, then run(). A run() with nothing due is cheap.
class RouteClient {
 public:
  /// With show time but no word from a controller for this long, it plays what its disk holds.
  static constexpr Duration kPatience = 1s;
  /// Of the table's keys on the disk.
  static constexpr char kTablePrefix[] = "t/";

  /// For the evidence.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void table_changed(const TableChange& change) = 0;
    virtual void stream_named(const Source& source) = 0;
  };

  RouteClient(const RouteClientSettings& settings, std::uint64_t entropy, Outlet& outlet, Playout& playout,
              Observer* observer = nullptr);

  /// Its uid and its show are the same as before.
  void reconfigure(const RouteClientSettings& settings);

  /// False if it is not from the show's controllers.
  bool on_datagram(Leg leg, Bytes datagram);

  void on_opened(const Contents& contents);
  void on_committed();
  void on_failed(std::string why);
  void on_fenced() { on_failed("another node has its disk"); }

  LocalTime run(LocalTime now, const std::optional<Timeline>& clock);

  /// The media engine has selected the backups of these routes. The table keeps that until the crew reverts them.
  void note_failovers(const std::vector<media::Route>& routes);

  /// See OutputDriver.
  OutputDriver::Ceilings hand_over(LocalTime now) const { return driver_.hand_over(switcher_.tails(), now); }
  void inherit(const OutputDriver::Ceilings& ceilings) { driver_.inherit(ceilings); }

  const Table& table() const { return table_; }
  bool has_read_disk() const { return disk_ != Disk::opening; }
  /// By a leader, since power-up.
  bool is_confirmed() const { return is_table_confirmed_; }
  /// While a keeper knows of something later than the device has, its routes are silent.
  void set_outdated(bool is_outdated) {
    if (std::exchange(is_outdated_, is_outdated) != is_outdated) must_follow_ = stirred_ = true;
  }

  /// An edit has just been taken, and its acknowledgement waits for news of the streams.
  bool is_proving(LocalTime now) const { return window_.is_open(now) && !table_.open_receipts().empty(); }

  /// Show time has jumped by this much, as when two times meet.
  void renumber(Duration by);

  /// Whether a controller has asked for the meters since the last call.
  bool take_glance() { return std::exchange(glanced_, false); }
  std::optional<Order> take_order() { return std::exchange(order_, std::nullopt); }

  /// What the routes in force leave to this device's senders. Zero until a controller has told it.
  media::CatchUpLimits catch_up() const { return health_.status().catch_up; }

  /// What its next report will say.
  Status& status() { return health_.status(); }

  IncidentLog& logbook() { return health_.incidents; }
  /// The logbook has news that should not wait for the next regular status.
  void hurry() {
    health_.hurry();
    stirred_ = true;
  }

  /// Empty while it plays nothing, because it waits for its disk or for a controller.
  const std::optional<TableStatus>& table_status() const { return table_status_; }

  /// From the contents of a whole disk, on which a client's keys have that prefix. Empty if it is blank.
  static std::optional<Table> stored_table(const Contents& disk, const std::string& prefix);

 private:
  enum class Disk : std::uint8_t { opening, broken, open };

  void hear(Uid controller, const proto::Invite& invite);
  void hear(Uid controller, const proto::Grant& grant);
  void hear(proto::Ops&& ops);
  void note_new_table(TableCause cause);
  void note_change(TableChange change = {TableCause::other});
  void note_step_of_edit(TableChange change, LocalTime now);
  void tell(TableChange change) const;
  void name_streams(const Table& table) const;
  bool has_settings_of(const proto::ShowPart& show) const;
  LocalTime run_ops(LocalTime now, std::optional<media::SampleTime> sample);
  LocalTime ready_at(const proto::Op& op, LocalTime now, std::optional<media::SampleTime> sample) const;
  void take(proto::Op op, LocalTime now, std::optional<media::SampleTime> sample);
  void fire_cues_until(media::SampleTime sample);
  void tell_folded(const std::vector<RequestKey>& cues) const;
  LocalTime follow_table(LocalTime now, std::optional<media::SampleTime> sample);
  LocalTime drive_outputs(LocalTime now);
  void note_switches(LocalTime now, std::optional<media::SampleTime> sample);
  void update_confirmed();
  LocalTime save(LocalTime now);
  void mark_unsaved(std::uint64_t id, bool unsaved);
  LocalTime report(LocalTime now);

  Random random_;
  Outlet& outlet_;
  Playout& playout_;
  Observer* observer_;
  ControlTransport transport_;
  Table table_;
  Attachment attachment_;
  Switcher switcher_;
  TableWait wait_;
  OutputDriver driver_;
  ReceiptProver prover_;
  HealthReporter health_;
  EditWindow window_;
  bool glanced_ = false;
  std::optional<Order> order_;

  /// What the leader has said in this session.
  struct Inbox {
    Life leader = 0;
    std::optional<std::uint64_t> sequence{};
    std::deque<proto::Op> ops{};
    bool has_more = false;  ///< see proto::Ops
    std::map<RequestKey, LocalTime> tones_heard{};
    std::uint64_t released = 0;
    std::uint64_t heard_on_both = 0;
    bool is_new = false;  ///< an Ops has come in this turn
  };
  Inbox inbox_;
  LocalTime held_told_at_;

  Table file_table_;
  bool has_outputs_ = false;
  bool is_outdated_ = false;
  bool was_blank_ = false;
  bool lacks_table_ = false;  ///< so the routes that the switcher follows are silent
  bool must_follow_ = true;   ///< the switcher has yet to be told of a change
  bool must_prove_ = false;
  bool must_name_ = true;  ///< the observer has yet to be told of the table's streams
  bool is_table_confirmed_ = false;
  std::optional<TableStatus> table_status_;
  /// It has played unconfirmed, and this is the switcher's first revision that was not.
  std::optional<std::uint64_t> stale_until_;
  std::optional<LocalTime> patience_ends_;
  LocalTime backlog_wait_ends_ = LocalTime::never();

  Disk disk_ = Disk::opening;
  bool is_saving_ = false;
  bool save_failed_ = false;
  std::optional<LocalTime> save_after_;
  std::map<std::uint64_t, bool> unsaved_receipts_;  ///< by id, and whether the commit that is under way has it

  bool stirred_ = true;
  bool had_time_ = false;
  LocalTime next_run_;
};

}  // namespace corvane::control
