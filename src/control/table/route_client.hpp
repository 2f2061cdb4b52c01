// The device's end of the route protocol, and the only writer of its table. It hears the controllers, and gives a turn
// to the parts that run their operations, play the table and save it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/table/inherited_receipts.hpp"
#include "control/table/op_runner.hpp"
#include "control/table/table_saver.hpp"

namespace corvane::control {

struct RouteClientSettings {
  Uid node = 0;
  std::vector<Uid> controllers;
  std::uint16_t outputs = 0;
  std::vector<FileRoute> file_routes;  ///< their silence is reported while the table is blank
  ShowId show{};
  ShowVersion saved_show = 0;
  std::string name{};
};

/// A turn is any number of on_*() calls, then run(). A run() with nothing due is cheap.
class RouteClient {
 public:
  static constexpr auto& kTablePrefix = TableSaver::kTablePrefix;

  RouteClient(const RouteClientSettings& settings, std::uint64_t entropy, Outlet& outlet, Playout& playout,
              TableObserver* observer = nullptr);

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
  bool has_read_disk() const { return saver_.has_read_disk(); }
  /// By a leader, since power-up.
  bool is_confirmed() const { return start_up_.is_confirmed(); }
  /// While a keeper knows of something later than the device has, its routes are silent.
  void set_outdated(bool is_outdated) { stirred_ |= player_.set_outdated(is_outdated); }

  /// An edit has just been taken, and its acknowledgement waits for news of the streams.
  bool is_proving(LocalTime now) const { return changes_.is_proving(now); }

  /// Show time has jumped by this much, as when two times meet.
  void renumber(Duration by);
  /// Before run(), and after renumber().
  void note_time(bool is_provisional) { stirred_ |= runner_.note_time(is_provisional); }

  /// Whether a controller has asked for the meters since the last call.
  bool take_glance() { return std::exchange(glanced_, false); }
  std::optional<Order> take_order() { return std::exchange(order_, std::nullopt); }

  /// What the routes in force leave to this device's senders. Zero until a controller has told it.
  media::CatchUpLimits catch_up() const { return health_.status().catch_up; }

  /// What its next report will say.
  Status& status() { return health_.status(); }

  IncidentLog& incident_log() { return health_.incidents; }
  /// The incident log has news that should not wait for the next regular status.
  void hurry() {
    health_.hurry();
    stirred_ = true;
  }

  /// Empty while it plays nothing, because it waits for its disk or for a controller.
  const std::optional<TableStatus>& table_status() const { return start_up_.table_status(); }

  /// From the contents of a whole disk, on which a client's keys have that prefix. Empty if it is blank.
  static std::optional<Table> stored_table(const Contents& disk, const std::string& prefix);

 private:
  void hear(Uid controller, const proto::Invite& invite);
  void hear(Uid controller, const proto::Grant& grant);
  void hear(proto::Ops&& ops);
  void note_new_table(TableCause cause);
  LocalTime follow_table(LocalTime now, std::optional<media::SampleTime> sample);
  LocalTime report(LocalTime now);
  TableParts parts() {
    return {table_, attachment_, inbox_, changes_, start_up_, switcher_, driver_, prover_, health_, saver_};
  }

  Random random_;
  ControlTransport transport_;
  std::string name_;
  Table table_;
  InheritedReceipts inherited_;
  Attachment attachment_;
  Switcher switcher_;
  TableWait wait_;
  OutputDriver driver_;
  ReceiptProver prover_;
  HealthReporter health_;
  OpInbox inbox_;
  TableChanges changes_;
  TableSaver saver_;
  StartUp start_up_;
  TablePlayer player_;
  OpRunner runner_;

  bool glanced_ = false;
  std::optional<Order> order_;
  bool stirred_ = true;
  bool had_time_ = false;
  LocalTime next_run_;
};

}  // namespace corvane::control
