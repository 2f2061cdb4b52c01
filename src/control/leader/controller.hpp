// The controller's end of the route protocol. It leads while it has the store, and is a standby otherwise.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "control/controller_api.hpp"
#include "control/leader/backoff.hpp"
#include "control/leader/challenges.hpp"
#include "control/leader/leaderless_mutes.hpp"
#include "control/leader/mute_bypass.hpp"
#include "control/leader/rivals.hpp"
#include "control/leader/status_cache.hpp"
#include "control/leader/trouble_log.hpp"
#include "control/show/compiled_show.hpp"
#include "control/show/key_server.hpp"

namespace corvane::control {

class Term;

struct ControllerSettings {
  Uid uid = 0;
  CompiledShow show;  ///< from its file. It counts only until the store has one
  ShowCompiler compiler;
  bool sends_beacons = false;         ///< because addresses are not fixed
  bool has_foreign_switches = false;  ///< which have no keys
  bool is_first = true;               ///< of its file's controllers. No other leads unasked from a store of its own
  std::vector<std::string> machine_switches{};
};

/// A turn is any number of on_*() and ControllerApi calls, then run().
class Controller final : public ControllerApi {
 public:
  /// The desk is called between turns, so it asks `now` for the time.
  Controller(ControllerSettings settings, std::uint64_t entropy, Outlet& outlet, std::function<LocalTime()> now);
  ~Controller() override;

  /// False if it is not from the show's nodes.
  bool on_datagram(Leg leg, Bytes datagram, LocalTime arrived, wire::Ipv4 source = {});

  /// Whether the last datagram was shown to be no recording, so that its source is where its sender is now.
  bool has_proved_source() const { return has_proved_source_; }

  /// This controller's own, which its beacons state.
  void set_addresses(PerLeg<wire::Ipv4> addresses) { addresses_ = addresses; }
  void set_build(std::string_view name) { greeting_.build = name; }

  /// A SAP packet, from anyone. False if it is refused.
  bool on_announcement(const wire::Datagram& datagram) { return directory_.hear(datagram, now_()); }

  /// `cluster` tells the servers that keep a shared store from any others. It is zero for a store of its own.
  void on_opened(const Contents& contents, std::uint64_t cluster = 0);
  void on_followed(const Contents& contents);
  void on_committed();
  void on_failed(std::string why);
  void on_fenced();

  LocalTime run();

  const wire::Marks& marks() const { return show_.marks; }

  /// It has the store, but cannot use it, or has missed two reports from every device on both networks.
  bool is_deaf() const { return term_ ? now_() - heard_ > 2s : has_store_ && !rivals_; }

  Reply submit(const Request& request) override;
  bool lead() override;
  std::size_t mute_without_leader(const Request& request, std::optional<ShowVersion> up_to = {}) override;
  void run_long_work_with(LongWorkRunner runner) override { bypass_.set_runner(std::move(runner)); }
  std::size_t mute_ahead(const Request& request, std::optional<ShowVersion> up_to = {}) override {
    return bypass_.send(request, up_to);
  }
  std::optional<Reply> reply(std::string_view id) const override;
  bool has_stored(std::string_view id) const override;
  Ticket ticket() const override;
  std::shared_ptr<const StoredShow> show() const override { return stored_; }
  Result<std::vector<Loss>> losses(const ApplyShow& apply) const override;
  bool may_have_old_show() const override;
  Backing show_backing() const override;
  std::vector<std::string> unheard_keepers() const override;
  std::vector<Progress> pending_removals() const override;
  std::vector<Stranger> strangers() const override;
  std::vector<Fork> forks() const override;
  std::vector<Trouble> troubles() const override;
  std::vector<ListedDevice> devices() const override;
  SceneSnapshot scene_snapshot() const override;
  std::vector<ArmedChange> armed() const override;
  Discoveries discoveries() const override { return directory_.list(now_()); }
  std::vector<LogEntry> log(std::uint64_t after, std::size_t most) const override;
  std::vector<Notice> notices(std::optional<NodeId> only) const override;
  std::vector<Notice> colleagues() const override { return placed(staff_board_.list(std::nullopt, now_())); }
  void glance(NodeId device) override;
  bool order(NodeId node, Order order) override;
  void keep_memo(const std::string& name, std::optional<std::string> text) override;
  bool has_saved_memo(const std::string& name) const override;
  std::map<std::string, std::string> memos() const override;
  Leadership leadership() const override;
  KeyProgress keys() const override;
  bool is_on_trunks() const override { return key_server_.has_machine_switches(); }
  std::optional<ShowTime> show_time() const override;
  std::optional<media::FilePlace> file_place(media::SampleTime command) const override;
  void subscribe(std::function<void(const Event&)> listener) override;

 private:
  void run_long_work(const std::function<void()>& work) const;
  template <class Work>
  auto as_long_work(const Work& work) const;
  Result<> begin_term();
  LocalTime take_turn();
  void remember(proto::StoreRecord::Lead lead);
  bool hear(Leg leg, ControlTransport::Signer signer, proto::ShowReport&& report, LocalTime arrived);
  void hear(Uid controller, const Beacon& beacon);
  void note_node(LocalTime arrived);
  void hear(Leg leg, Uid node, StatusReport&& bulletin, LocalTime arrived);
  void answer(const Order& challenge);
  void note_second_sender(Uid node, const Status& status, LocalTime arrived);
  void note_drop(const ControlTransport::Delivery& delivery, LocalTime now);
  Uid node_of(Uid sender) const;
  void follow_term();
  void index_show();
  const Member* member_at(NodeId node) const;
  std::vector<Notice> placed(std::vector<Notice> notices) const;
  bool leaves_nodes_to_namesake() const;
  LocalTime greet();

  Uid uid_;
  CompiledShow show_;
  ShowCompiler compiler_;
  StoredShow file_;
  std::string file_name_;  ///< of the show
  std::shared_ptr<const StoredShow> stored_;
  std::map<Uid, NodeId> nodes_;  ///< that are not removed
  std::map<Holder, Uid> boxes_;  ///< the node that each box of the show fills
  Random random_;
  Outlet& outlet_;
  std::function<LocalTime()> now_;
  ControlTransport transport_;
  KeyServer key_server_;
  StatusCache noticeboard_;
  SapDirectory directory_;
  TroubleLog troubles_;
  std::map<Uid, LocalTime> second_sender_since_;  ///< by receiver

  bool sends_beacons_;
  std::optional<LocalTime> namesake_heard_;     ///< another machine that runs as this controller, and may lead
  LocalTime first_heard_ = LocalTime::never();  ///< any member of the show, whether or not this controller led
  bool has_foreign_switches_;
  bool is_first_;
  PerLeg<wire::Ipv4> addresses_;
  std::vector<Uid> colleagues_;
  StatusCache staff_board_;
  StatusReport greeting_;
  LocalTime greet_at_;
  Challenges challenges_;
  LeaderlessMutes leaderless_mutes_{show_.plant, key_server_, greeting_.life};
  mutable MuteBypass bypass_{key_server_};
  bool has_proved_source_ = false;
  ReadingLag lag_;

  std::unique_ptr<Term> term_;
  std::string trouble_;           ///< why the store does not open
  std::optional<Rivals> rivals_;  ///< while it has a store that it can use
  Contents store_;                ///< for the next term, if this one has to stand by
  proto::StoreRecord record_;
  bool has_unsaved_record_ = false;
  bool has_store_ = false;
  LocalTime heard_;
  Leadership announced_;
  std::vector<Event> events_;
  std::vector<std::function<void(const Event&)>> listeners_;
};

}  // namespace corvane::control
