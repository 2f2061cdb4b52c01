// The leader's side of the show: it founds or fetches the running version, commits the next, and hands each out.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/leader/trouble_log.hpp"
#include "control/show/applies.hpp"
#include "control/show/duplicates.hpp"
#include "control/show/latest_states.hpp"

namespace corvane::control {

/// One for each life of a leader. Only run() changes anything at a box that has its place.
class ShowLeader {
 public:
  static constexpr char kRegisterKey[] = "show";  ///< a proto::RegisterRecord

  using Host = ShowHost;

  struct Context {
    CompiledShow& show;  ///< the controller's, which the ShowLeader keeps at the running version
    const ShowCompiler& compiler;
    const StoredShow& file;  ///< the uid and the document of the controller's own
    Uid own_uid = 0;
    bool has_foreign_switches = false;
    ControlTransport& transport;
    KeyServer& key_server;
    Outlet& outlet;
    TroubleLog& troubles;
  };

  /// The show that the store holds, or else the file's. It is an error if that is another show than `file_name`.
  /// Make it `Context::show` before constructing a ShowLeader.
  static Result<CompiledShow> open(const Contents& store, const ShowCompiler& compiler, const StoredShow& file,
                                   const std::string& file_name);

  /// It does not call `host` yet.
  ShowLeader(const Context& context, Host& host, const Contents& store, std::uint64_t entropy, LocalTime now);
  ShowLeader(const ShowLeader&) = delete;
  ShowLeader& operator=(const ShowLeader&) = delete;
  ~ShowLeader() { context_.key_server.stop_serving(); }

  /// False for a second box of the same name, whose address must not be taken for the first's.
  bool hear(Leg leg, ControlTransport::Signer signer, proto::ShowReport&& report, std::uint64_t digest, LocalTime now);
  void hear(Uid node, Leg leg, const StatusReport& report, LocalTime now) { switches_.hear(node, leg, report, now); }
  void note_table(Uid device) { latest_.note_table(device); }
  void set_lag(Duration lag) { distributor_.set_lag(lag_ = lag); }
  LocalTime run(LocalTime now);
  /// In place of run(). It keeps the views up to date, and changes nothing.
  LocalTime stand_by(LocalTime now);

  bool has_unsaved() const { return !register_.is_saved(); }
  void begin_save(Transaction& transaction);
  void end_save(LocalTime now);

  // ---- The running version

  /// Of the file until is_founded(). It is another pointer whenever the version changes.
  const std::shared_ptr<const StoredShow>& stored() const { return stored_; }
  ShowId id() const { return stored_->id(); }

  /// Until then the file is listed unconfirmed, requests are queued, and no receiver is attached.
  bool is_changing_version() const { return register_.is_changing_version(); }
  /// To its keepers, or then to a box that is in reach.
  bool is_sending_version(LocalTime now) const { return is_changing_version() || !distributor_.waits_for(now).empty(); }
  /// Whether no box has yet been told the sample that the running version names.
  bool is_timing_version() const { return timer_.is_timing(id()); }
  bool is_founded() const { return register_.is_founded(); }
  /// Whether neither the store nor any box that has been heard has a show, other than the one that the file founds.
  bool is_first_night() const { return others_.all().empty() && (!is_founded() || id() == first_); }

  enum class Relation : std::uint8_t { same, behind, ahead, fork };
  /// Of the version that a node runs. One that has only a file is behind.
  Relation relation(const ShowId& theirs) const;

  /// Why a new request is `unavailable`. Empty if it is not.
  std::string why_no_requests(LocalTime now) const { return applies_.why_behind(now); }

  /// Whether most keepers vouch that no later version exists. Only then may a request be refused on the show's word.
  bool is_attached() const { return applies_.is_attached(); }
  /// Whether this leader has read the outcomes that the keepers hold, or the crew has said that those are off.
  bool has_read_keepers() const { return has_read_keepers_; }
  /// Whether any leader of this store has.
  bool has_met_keepers() const { return register_.record().was_committed(); }
  /// Whether the last commit was without most keepers, on the crew's word that they are off.
  bool are_keepers_off() const { return are_keepers_off_; }
  std::uint64_t promise() const { return register_.record().promise(); }
  /// Whether another leader keeps outbidding this one, as it does if the two share neither a store nor a network.
  bool has_unheard_rival(LocalTime now) const;

  /// False while a pending apply that the store lacks may have given the names of this sender's streams to others.
  bool vouches_for_names(Uid sender, LocalTime now) const;

  /// Whether a box that is running may yet show that the version is an old one.
  bool may_be_old(LocalTime now) const;
  ControllerApi::Backing backing(LocalTime now) const;
  /// What the crew must do about the show before requests can end. Empty if there is nothing.
  std::string advice(LocalTime now) const;
  std::vector<Fork> forks(LocalTime now) const;
  /// Those that end at once with their cause. The others go to the TroubleLog.
  std::vector<Trouble> troubles(LocalTime now) const;

  const BoxDirectory& boxes() const { return boxes_; }

  // ---- Requests

  Applies& applies() {
    is_stirred_ = true;
    return applies_;
  }
  const Applies& applies() const { return applies_; }

 private:
  KeeperView view_of(const proto::Keeper& keeper) const;
  void note_troubles(const Box& box, LocalTime now);
  void survey(LocalTime now);
  void pace_rounds(LocalTime now);
  void review(LocalTime now);
  void find_a_show(LocalTime now);
  void found();
  bool is_only_in_store(const proto::RegisterValue& other) const;
  /// While the keepers are away, they may be committing another leader's versions.
  bool is_vouched_for() const { return was_vouched_for_ && is_attached(); }
  bool is_untried() const;
  std::optional<Register::Fetch> unread_value(LocalTime now) const;
  void drop_ended_applies(proto::RegisterValue theirs);
  bool must_listen_first(LocalTime now) const;
  bool needs_consent(const proto::ShowVersion& version, LocalTime now) const;
  void weigh(LocalTime now);
  void maintain(LocalTime now);
  proto::ShowVersion own_version(Bytes document);
  LocalTime time_version(LocalTime now);
  void postpone(media::SampleTime to);
  void start_from(proto::RegisterValue value, bool is_from_nodes);
  void follow(CompiledShow next, bool is_from_nodes);
  void follow_postponement();
  void note_running_version();
  void index();
  void serve_keys();

  Context context_;
  Host& host_;
  LocalTime now_;   ///< of the last turn
  Duration lag_{};  ///< see ReadingLag
  Random random_;
  BoxDirectory boxes_;
  Register register_;
  Distributor distributor_;
  SwitchServer switches_;
  OtherVersions others_;
  VersionTimer timer_;
  Applies applies_;
  DuplicateDetector duplicates_;  ///< by the name on the box
  DuplicateDetector duplicates_by_node_;
  LatestStates latest_;

  std::shared_ptr<const StoredShow> stored_;
  ShowId first_;  ///< the version that the file would found
  ShowId saving_;
  ShowId saved_;  ///< nothing of a version reaches a node before the store has it
  ShowId published_;
  std::set<std::uint64_t> read_values_;  ///< see unread_value()
  bool was_vouched_for_ = false;         ///< it has been attached since it last took a version from the nodes
  bool has_read_keepers_ = false;
  bool are_keepers_off_ = false;
  bool has_closed_an_apply_ = false;
  bool is_stirred_ = true;
  LocalTime review_at_;
  std::uint64_t sent_revision_ = 0;
  std::uint64_t paced_promise_ = 0;
  int rounds_in_a_row_ = 0;
  LocalTime round_began_;
};

}  // namespace corvane::control
