// A node's end of the show protocol: it gets its settings from the controller, and keeps them on its disk.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/random.hpp"
#include "control/show/version.hpp"
#include "control/telemetry.hpp"
#include "control/transport.hpp"
#include "media/file_place.hpp"

namespace corvane::control {

struct ShowClientSettings {
  std::string box;  ///< the name that the node was started with
  bool is_grandmaster = false;
  std::optional<NodeSettings> from_file;
};

/// The controller's word outranks the disk, and the disk outranks the file, unless it served another show or box.
/// A turn is any number of on_*() calls, then run(). A run() with nothing due is cheap.
class ShowClient {
 public:
  static constexpr char kSettingsKey[] = "settings";  ///< a SettingsRecord
  static constexpr char kCopyKey[] = "show";          ///< a proto::Copy of a committed version
  static constexpr char kKeeperKey[] = "keeper";      ///< a proto::KeeperState
  static constexpr char kAcceptedKey[] = "accepted";  ///< the proto::Copy that the KeeperState names

  ShowClient(ShowClientSettings settings, std::uint64_t entropy, Outlet& outlet);

  /// The settings on a disk whose keys have that prefix, if they outrank those that the node was `given`.
  static std::optional<NodeSettings> stored_settings(const ShowClientSettings& given, const Contents& disk,
                                                     const std::string& prefix = {});

  /// The same, whichever box wrote them.
  static std::optional<SettingsRecord> stored_record(const Contents& disk, const std::string& prefix);

  /// The copy of the show on such a disk, still encrypted. Empty if it keeps none.
  static Blob stored_copy(const Contents& disk, const std::string& prefix);

  const std::string& box() const { return report().box(); }
  /// It is addressed by its box's name, since it may have no uid yet.
  Holder address() const { return holder_of(report().box()); }

  void set_controllers(std::vector<Uid> controllers);
  void set_cards(PerLeg<std::uint64_t> cards) {
    report().set_red_card(cards.red);
    report().set_blue_card(cards.blue);
  }
  /// Has it report soon, for a controller that has just started.
  void prompt(LocalTime now);

  /// False if it is not from a controller.
  bool on_datagram(Leg leg, Bytes datagram);
  /// The controller that sent it, if it is a beacon.
  std::optional<std::pair<Uid, Beacon>> open_beacon(Bytes datagram);

  /// Whether a datagram to everyone is a Release, which is for the device's routes.
  bool is_release(Bytes datagram);

  void on_opened(const Contents& contents);
  void on_committed();

  /// For the controller to raise an alarm.
  /// Others share the disk, and their success does not mend a failure to save the settings.
  void note_disk_trouble(std::string trouble) {
    if (report().disk_works() || !trouble.empty()) report().set_disk_trouble(std::move(trouble));
  }
  void note_input_trouble(std::string_view trouble, bool is_opening = false) {
    report().set_is_opening_inputs(is_opening);
    if (report().input_trouble() != trouble) report().set_input_trouble(std::string(trouble));
  }
  void note_card_trouble(std::string_view trouble) {
    if (report().card_trouble() != trouble) report().set_card_trouble(std::string(trouble));
  }
  void note_recording_trouble(const std::optional<RecorderTrouble>& trouble) {
    report().set_records_takes(trouble.has_value());
    if (!trouble) return;
    report().set_recording_trouble(trouble->failure);
    report().set_take_loss(trouble->loss);
  }
  void note_feed_senders(const FeedSenders& senders);
  void note_files(const std::optional<media::FileReport>& files);
  /// Where the leader has said that the files belong, since the last call.
  std::optional<media::FilePlace> take_file_place() { return std::exchange(file_place_, std::nullopt); }
  /// A directive for a keeper, if one has come since the last call.
  std::optional<proto::ShowDirective> take_latest() { return std::exchange(latest_, std::nullopt); }
  void note_latest(const proto::LatestReceipt& receipt) {
    *report().mutable_latest() = receipt;
    stirred_ = owes_report_ = true;
  }
  void on_failed(const std::string& why);
  void on_fenced() { on_failed({}); }

  LocalTime run(LocalTime now) { return stirred_ || now >= due_ ? attend(now) : due_; }

  /// Empty until it has any.
  const std::optional<NodeSettings>& settings() const { return settings_; }
  bool has_read_disk() const { return disk_ != Disk::opening; }

  /// False once the disk has shown that no controller gave this show other voters than those of settings().
  bool may_have_had_other_voters() const { return !has_read_disk() || had_other_voters_; }
  bool is_answered() const { return report().answered(); }
  bool is_saved() const { return report().saved(); }

  /// Another box of its name has the place, so the node must not run.
  bool stands_by() const { return report().stands_by(); }

  /// Whether settings(), is_saved() or stands_by() has changed since the last call.
  bool take_news() { return std::exchange(news_, false); }

 private:
  enum class Disk : std::uint8_t { opening, broken, open };

  struct Saving {
    ShowId settings;
    proto::CopyId copy;
    proto::KeeperState keeper;
    bool withholds_vote = false;
  };

  bool withholds_vote() const { return settings_ && settings_->timing.withholds_vote; }

  proto::ShowReport& report() { return std::get<proto::ShowReport>(message_); }
  const proto::ShowReport& report() const { return std::get<proto::ShowReport>(message_); }
  bool may_take(const ShowId& offered) const;
  void hold(NodeSettings settings);
  void hear(const proto::ShowDirective& directive);
  void obey(const proto::ShowDirective& directive);
  bool promise(const proto::ShowDirective& directive);
  const proto::Copy* take(const proto::Copy& chunk);
  const proto::Copy* held(const proto::CopyId& id) const;
  ShowId runs() const { return id_of(report().runs()); }
  LocalTime attend(LocalTime now);
  LocalTime save(LocalTime now);

  Random random_;
  Outlet& outlet_;
  ControlTransport transport_;
  std::vector<Uid> controllers_;
  Message message_;  ///< kept up to date, and reused so that a report allocates nothing

  std::optional<NodeSettings> settings_;
  std::optional<NodeSettings> passed_over_;  ///< the disk's, if the box was started with another show's file
  std::optional<media::FilePlace> file_place_;
  std::optional<proto::ShowDirective> latest_;
  proto::Copy copy_;
  proto::KeeperState keeper_;  ///< it is reported only once it is on the disk
  proto::Copy accepted_;
  proto::Copy incoming_;
  std::uint64_t saved_copy_ = 0;  ///< its digest
  bool must_erase_settings_ = false;
  bool disk_withholds_vote_ = false;
  std::optional<LocalTime> in_service_since_;
  std::uint64_t obeys_from_ =
      0;  ///< a directive that answers an earlier report is from before it last stopped or began

  Disk disk_ = Disk::opening;
  std::optional<Saving> saving_;
  bool save_failed_ = false;
  std::optional<LocalTime> save_after_;

  bool news_ = false;
  bool had_other_voters_ = false;
  bool stirred_ = true;
  bool owes_report_ = true;
  LocalTime report_at_ = LocalTime::never();
  int reminders_ = 0;  ///< since a controller last started
  LocalTime reported_at_;
  LocalTime due_;
};

}  // namespace corvane::control
