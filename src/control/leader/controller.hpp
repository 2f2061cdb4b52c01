// The controller's end of the route protocol. It leads while it has the store, and is a standby otherwise.
// This class joins the parts, and answers the API from them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "control/controller_api.hpp"
#include "control/leader/datagram_router.hpp"
#include "control/leader/mute_bypass.hpp"

namespace corvane::control {

/// A turn is any number of on_*() and ControllerApi calls, then run().
class Controller final : public ControllerApi {
 public:
  /// The API is called between turns, so it asks `now` for the time.
  Controller(ControllerSettings settings, std::uint64_t entropy, Outlet& outlet, std::function<LocalTime()> now);

  /// False if it is not from the show's nodes.
  bool on_datagram(Leg leg, Bytes datagram, LocalTime arrived, wire::Ipv4 source = {}) {
    return router_.hear(leg, datagram, arrived, source);
  }

  /// Whether the last datagram was shown to be no recording, so that its source is where its sender is now.
  bool has_proved_source() const { return router_.has_proved_source(); }

  /// This controller's own, which its beacons state.
  void set_addresses(PerLeg<wire::Ipv4> addresses) { beacons_.set_addresses(addresses); }
  void set_build(std::string_view name) { beacons_.set_build(name); }

  /// A SAP packet, from anyone. False if it is refused.
  bool on_announcement(const wire::Datagram& datagram) { return directory_.hear(datagram, now_()); }

  /// `cluster` tells the servers that keep a shared store from any others. It is zero for a store of its own.
  void on_opened(const Contents& contents, std::uint64_t cluster = 0);
  void on_followed(const Contents& contents);
  void on_committed() { role_.on_committed(); }
  void on_failed(std::string why) { role_.on_failed(std::move(why)); }
  void on_fenced() { role_.on_fenced(); }

  LocalTime run();

  const wire::Marks& marks() const { return show_.compiled().marks; }

  /// It has the store, but cannot use it, or has missed two reports from every device on both networks.
  bool is_deaf() const { return role_.is_deaf(); }

  Reply submit(const Request& request) override;
  bool lead() override { return role_.lead(); }
  std::size_t mute_ahead(const Request& request, std::optional<ShowVersion> up_to = {}) override;
  bool has_muted_ahead(const Request& request) const override;
  std::optional<Request> take_held_mutes() override;
  void run_long_work_with(LongWorkRunner runner) override { bypass_.set_runner(std::move(runner)); }
  void run_long_work(const std::function<void()>& work) const override;
  bool has_deadline() const override;
  bool is_behind() const override { return router_.lag() >= ReadingLag::kLong; }
  Duration since_swamped() const override { return router_.reading().since_swamped(now_()); }
  Duration lead_of_version(Duration least) const override { return show_.plant().lead_of_version(least); }
  std::optional<Reply> reply(std::string_view id) const override;
  bool has_stored(std::string_view id) const override;
  Ticket ticket() const override;
  std::shared_ptr<const StoredShow> show() const override { return show_.stored(); }
  Result<std::vector<Loss>> losses(const ApplyShow& apply) const override;
  bool may_have_old_show() const override;
  Backing show_backing() const override;
  std::vector<std::string> unheard_keepers() const override;
  Result<std::vector<Loss>> check(const ApplyShow& apply) const override;
  std::vector<Progress> pending_removals() const override;
  std::uint64_t last_order() const override;
  std::vector<ReceiverOutputs> mutes_set_after(std::uint64_t after) const override;
  std::vector<Stranger> strangers() const override;
  std::vector<Fork> forks() const override;
  std::vector<Trouble> troubles() const override;
  std::vector<ListedDevice> devices() const override;
  SceneSnapshot scene_snapshot() const override;
  std::vector<ArmedChange> armed() const override;
  Discoveries discoveries() const override { return directory_.list(now_()); }
  std::vector<LogEntry> log(std::uint64_t after, std::size_t most) const override;
  std::vector<Notice> notices(std::optional<NodeId> only) const override;
  std::vector<Notice> colleagues() const override { return statuses_.colleagues(read_until()); }
  void glance(NodeId device) override;
  bool order(NodeId node, Order order) override;
  void keep_memo(const std::string& name, std::optional<std::string> text) override;
  bool has_saved_memo(const std::string& name) const override;
  std::map<std::string, std::string> memos() const override;
  Leadership leadership() const override { return role_.leadership(); }
  KeyProgress keys() const override;
  bool is_on_trunks() const override { return key_server_.has_machine_switches(); }
  std::optional<ShowTime> show_time() const override;
  std::optional<media::FilePlace> file_place(media::SampleTime command) const override;
  void subscribe(std::function<void(const Event&)> listener) override;

 private:
  template <class Work>
  auto as_long_work(const Work& work) const;
  ControllerSettings with_long_compiles(ControllerSettings settings) const;
  /// A node is not silent for the time in which its reports have waited to be read.
  LocalTime read_until() const { return now_() - router_.reading().whole(now_()); }
  Term* term() const { return role_.term(); }
  ControllerParts parts() {
    return {show_, transport_, key_server_, outlet_, troubles_, leaderless_mutes_, statuses_, now_};
  }

  Outlet& outlet_;
  std::function<LocalTime()> now_;
  Life life_;
  bool is_first_;
  bool sends_beacons_;
  std::optional<RequestLog::Capacity> log_capacity_;
  ControlTransport transport_;
  KeyServer key_server_;
  SapDirectory directory_;
  TroubleLog troubles_;
  ControllerShow show_;
  LeaderlessMutes leaderless_mutes_{show_.plant(), key_server_, life_};
  mutable MuteBypass bypass_{key_server_};
  std::vector<Event> events_;
  LeaderRole role_;
  Beacons beacons_{parts(), role_, life_, sends_beacons_};
  NodeStatuses statuses_{show_, outlet_};
  DatagramRouter router_{parts(), role_, beacons_, statuses_, life_};

  Leadership announced_;
  std::vector<std::function<void(const Event&)>> listeners_;
};

}  // namespace corvane::control
