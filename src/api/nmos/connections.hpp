// IS-05's /staged and /active. An activation is a request like any other, and /active is read from the routes.
#pragma once

#include "api/nmos/catalogue.hpp"
#include "api/nmos/diary.hpp"

namespace corvane::api::nmos {

struct Answer {
  int status = 200;
  Json body;             ///< the staged parameters, or the words of an error
  control::Reply reply;  ///< has an id if a request was made
};

class Connections {
 public:
  using Done = std::function<void(const Answer&)>;

  Connections(Service& service, Catalogue& catalogue);

  /// Reads the routes and the time afresh.
  void refresh(std::function<void()> then);

  /// After a new show, whose devices may be others.
  void forget_devices() { devices_.clear(); }

  const control::Leadership& leadership() const { return leadership_; }
  const std::vector<control::ListedDevice>& devices() const { return devices_; }

  Json staged(const Terminal& terminal) const;
  Json active(const Terminal& terminal) const;

  /// False for a receiver that this leader has not heard, if it has edits pending or the store is old.
  bool knows_active(const Terminal& terminal) const;

  /// Why its last scheduled activation did not take effect, or null.
  Json failure(const Terminal& terminal) const;
  std::vector<alarms::FailedActivation> recent_failures() const;
  /// Whether it has lately taken over from another store, or dropped the schedule of an old one.
  bool has_just_lost_plans() const;

  /// Just after refresh(). Relative times count from that, so those of one bulk request fall on one sample.
  void patch(const Terminal& terminal, const Json& body, const std::string& who, const Done& done);

 private:
  struct Activation : Diary::Entry {
    const Terminal* terminal = nullptr;
    bool scheduled = false;
    bool inherited = false;      ///< it was found in the store
    bool handed_over = false;    ///< from then on it cannot be withdrawn
    bool was_overtaken = false;  ///< as it was handed over
    bool names_stream = false;   ///< and does not only switch on what was staged
    std::optional<control::Edit> edit;
    std::optional<media::Route> cuts;  ///< the route that it found on its output, at its full width
    std::vector<std::string>
        earlier;           ///< the requests of activations that are due no later, and so are no later patches
    control::Feeds parts;  ///< the further routes whose removal it has armed
    Done done;
  };
  using Ticket = std::shared_ptr<Activation>;

  /// What the controller's thread is told of an activation.
  struct Submission {
    control::Request request;
    control::ReceiverOutputs outputs;
    ShowTime at;
    ShowTime found_at;
    bool scheduled = false;
    bool inherited = false;
    bool overtaken = false;
    std::vector<std::string> earlier;
    control::Feeds parts;
  };

  struct State : Notes {
    Ticket under_way{};
    bool is_inherited = false;  ///< the notes were found in the store, and no client has added to them
  };

  static constexpr char kNoTime[] = "no device has told the controller the show time yet; try again";
  static constexpr char kRemoved[] = "it has been removed from the show";

  const control::ListedDevice* device(NodeId node) const;
  const media::Route* route_feeding(const Terminal& terminal) const;
  const media::Route* route_of(const Terminal& terminal) const;
  int channels_patched(NodeId node, media::OutputId output) const;
  std::optional<media::Route> whole_route_feeding(const Terminal& terminal) const;
  control::Feeds feeds_at_its_time(const Activation& activation) const;
  control::Feeds parts_at_its_time(const Activation& activation) const;
  bool has_patched(const Terminal& terminal, const control::ListedDevice& receiver, media::OutputId output) const;
  control::Feeds left_over(const Activation& activation, const control::Edit& edit) const;
  std::optional<media::Route> route_before(const Terminal& terminal) const;
  std::vector<control::ListedRoute> parts_before(const Terminal& terminal) const;
  const media::Route* active_route(const Terminal& terminal) const;
  Json connected(const Terminal& terminal) const;
  static control::Patch with_removals(control::Patch patch, const control::Feeds& feeds);
  control::Patch patch_of(const Terminal& terminal, const control::Edit& edit) const;
  std::uint16_t uncut_channels(NodeId node, const media::Route& route) const;
  std::uint16_t channels_again(const Activation& activation, const media::Route& route) const;
  std::optional<control::Edit> edit_of(const Activation& activation) const;
  bool is_listed(const Terminal& terminal) const;
  bool knows_table(const Activation& activation) const;
  Json outputs_of(const Activation& activation) const;
  bool is_overtaken(const Activation& activation) const;
  bool awaits_a_neighbour(const Activation& activation) const;
  bool has_reached_receiver(const Activation& activation, const control::Reply& reply) const;
  bool lacks_only_its_sender(const Activation& activation) const;
  bool is_unproved(const Activation& activation, const control::Reply& reply) const;
  bool is_applied(const Activation& activation) const;
  Duration until(ShowTime time) const;
  Duration until_hand_over(const Activation& activation) const;

  void ask_controller();
  void take(std::vector<control::ListedDevice> devices);
  void follow_route(const Terminal& receiver);
  void announce(const Terminal& terminal, bool activated);
  void inherit(const Diary::Contents& stored);
  void keep_notes(const std::string& terminal, const Diary::Then& then = {});
  bool is_under_way(const Ticket& ticket);
  void drop_inherited_but(const Diary::Contents& kept);
  void cancel(const Terminal& terminal, const Done& done);
  void begin(const Ticket& ticket);
  bool abandon_if_void(const Ticket& ticket);
  void wait_for_time(const Ticket& ticket);
  void hand_over_due(NodeId node);
  void hand_over(const std::vector<Ticket>& due);
  void prepare(const Ticket& ticket, std::vector<Ticket>& tickets, std::vector<Submission>& submissions);
  static control::Reply submit(control::ControllerApi& desk, Submission it,
                               std::optional<std::vector<control::LogEntry>>& log);
  void note_tag(const Activation& activation);
  void note_disabled(const Activation& activation);
  void note_cut(NodeId node, media::OutputId output, std::uint16_t channels);
  void name_sender(const Terminal& terminal, Json& parameters) const;
  void keep_crews_patches();
  void count_salvos();
  void follow(const Ticket& ticket, const control::Reply& reply, Duration deadline);
  void ask_again(const Ticket& ticket, const control::Reply& reply, Duration deadline, Duration pause);
  void await_table(const Ticket& ticket, const control::Reply& reply, Duration deadline);
  void note_active(const Ticket& ticket);
  void conclude(const Ticket& ticket, const control::Reply& reply);
  void let_go(const Ticket& ticket);
  void abandon(const Ticket& ticket, const Answer& answer);

  Service& service_;
  Catalogue& catalogue_;
  Diary diary_{service_};
  std::uint64_t diary_epoch_ = 0;    ///< of the spell of leadership in which it was last read
  bool has_new_leadership_ = false;  ///< since the store was read. A store that proves old says so in that way
  bool has_stood_by_ = false;        ///< for a leader on another store, and not led since
  std::optional<Duration> lost_plans_;
  control::Leadership leadership_;
  std::optional<ShowTime> time_;
  Duration refreshed_{};
  std::vector<control::ListedDevice> devices_;
  std::vector<std::function<void()>> waiting_;
  std::map<std::string, State> notes_;
  std::map<ShowTime, int> salvos_;  ///< how many activations are under way for each time
};

}  // namespace corvane::api::nmos
