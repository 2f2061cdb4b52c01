// Controllers and agents in a small world of their own, with no media and no clocks to lock: only what can go wrong.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/leader/controller.hpp"
#include "control/show/show_client.hpp"
#include "control/table/route_client.hpp"

namespace corvane::control::test {

/// Devices "rack-0" and up, with 8 outputs each unless told, and a sender of "mix-0" to "mix-7", of 2 channels and
/// 10 Mb/s each. All hang from one switch on each network. Every rack starts with mix-0 on its first two outputs.
Plant small_plant(std::size_t racks, std::uint16_t outputs = 8);

constexpr Uid uid_of(NodeId node) { return 1000 + node; }

/// The keys of a show, one generation for each secret.
Keyring show_keys(std::initializer_list<std::string_view> secrets = {"secret"});

/// What outlives the power.
struct Storage {
  Contents contents;
  std::vector<Contents> past;  ///< every state that it has had, also in histories that it has abandoned
  bool full = false;
  bool keeps_past = true;
  Duration slowness{};  ///< added to each commit that begins
};

class Model {
 public:
  /// Its nodes are the plant's devices and then the controllers, which share one store. All have power. The
  /// last three devices are the keepers.
  explicit Model(Plant plant, std::size_t controllers = 1, std::uint64_t seed = 1, bool has_two_stores = false);

  /// In place of the made-up show: one controller with a real compiler, and the first settings of each box.
  struct RealShow {
    ControllerSettings controller;
    std::vector<NodeSettings> boxes{};
    bool boxes_have_files = true;
  };
  explicit Model(RealShow real);
  ~Model();

  void run_for(Duration span);
  ShowTime show_time() const { return kStart + elapsed_ + refounded_by; }
  media::SampleTime stamp() const { return media::sample_at(show_time()); }

  struct Node;
  Node& node(NodeId id) { return *nodes_[id]; }
  Node& controller(std::size_t which = 0) { return *nodes_[plant_.devices.size() + which]; }
  Storage& store() { return store_; }
  Plant& plant() { return plant_; }
  /// What the nodes are given at their next power-up.
  RealShow& real() { return real_.value(); }

  /// A file to apply, or to start a controller with.
  Blob edited_file(const std::function<void(Plant&)>& edit);
  Blob file{1};  ///< that the controllers start with

  /// The last reply that any controller has announced.
  const Reply& outcome_of(const std::string& id) const { return replies_.at(id); }

  struct Datagram {
    Leg leg;
    NodeId from;
    NodeId to;
    Blob bytes;
  };
  void inject(const Datagram& datagram) { in_flight_.emplace(elapsed_, datagram); }

  Duration refounded_by{};  ///< no node is told when it changes
  std::set<StreamId> silent_streams;
  bool learns_addresses = false;                     ///< what a controller is told as it powers up
  std::map<Uid, wire::Ipv4> addresses;               ///< that a controller has learnt
  std::optional<RequestLog::Capacity> log_capacity;  ///< likewise
  double loss = 0;
  double duplication = 0;
  Duration jitter{};
  std::vector<Datagram> wiretap;
  std::function<void(const Event&)> on_event;
  std::function<bool(const Datagram&)> is_lost;
  std::function<void()> on_tick;
  std::function<void(NodeId)> on_synced;

 private:
  static constexpr ShowTime kStart{1'800'000'000'000'000'000};

  void carry(Datagram datagram);

  Plant plant_;
  std::optional<RealShow> real_;
  std::vector<Plant> edited_;
  Random random_;
  Duration elapsed_{};
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<Uid> controllers_;
  std::multimap<Duration, Datagram> in_flight_;
  std::map<std::string, Reply> replies_;

  Storage store_;
  Storage second_store_;
  const Node* holder_ = nullptr;
  Duration lease_ends_{};
};

/// A device has an agent while it has power, and a controller a desk.
struct Model::Node final : private Outlet, private Playout {
  Node(Model& model, NodeId id, Storage* shared);

  void power_on();
  void power_off();
  bool has_power() const { return agent || desk; }
  void reboot() { power_off(), power_on(); }

  /// What truly plays at this moment.
  const Feeds& playing();

  void receive(const Datagram& datagram);
  void take_turn();
  LocalTime now() const { return LocalTime{} + (model_.elapsed_ - powered_at_); }

  NodeId id;
  Storage own_disk;
  Storage& disk;
  PerLeg<bool> cut;
  bool frozen = false;
  bool engine_waits = false;  ///< before an expected patch, as a lane does
  Duration engine_rests = 1ms;
  int alarms = 0;                            ///< the turns that the agent has asked for
  std::optional<Duration> provisional_lead;  ///< by which its time is ahead, while that is provisional
  KeyStore key_store;
  std::size_t rejected = 0;
  media::SampleTime last_switch;
  std::map<media::OutputId, OutputSettings> settings;
  std::map<media::OutputId, media::Tone> tones;
  bool has_played = false;  ///< in this life, if only silence
  std::optional<ShowClient> box;
  std::optional<RouteClient> agent;
  std::optional<Controller> desk;

 private:
  /// The settings share the device's disk, and each of their commits takes one turn.
  struct BoxOutlet final : Outlet {
    explicit BoxOutlet(Node& its_node) : node(its_node) {}
    void send(Leg leg, Uid to, Bytes datagram) override { node.send(leg, to, datagram); }
    void commit(Transaction transaction) override { writing = std::move(transaction); }
    KeyStore& keys() override { return node.key_store; }

    Node& node;
    std::optional<Transaction> writing;
  };

  bool is_addressed_by(Uid to) const;
  RouteClientSettings route_settings() const;
  void start_agent();
  void serve_box();
  template <class End>
  void serve_disk(End& end);
  void finish_write();

  void send(Leg leg, Uid to, Bytes datagram) override;
  void commit(Transaction transaction) override;
  KeyStore& keys() override { return key_store; }
  wire::Ipv4 address_of(Uid node, Leg) const override { return model_.addresses[node]; }
  void prepare(std::span<const media::Route> routes) override;
  media::SampleTime patch(std::span<const media::Route> routes, media::SampleTime from) override;
  void expect_patch(std::optional<media::SampleTime> from) override { expected_ = engine_waits ? from : std::nullopt; }
  LocalTime heard_until() const override;
  Duration news_interval() const override { return engine_rests; }
  void begin_regardless(const media::Route&) override {}
  void set_output(media::OutputId output, const OutputSettings& its, bool) override { settings[output] = its; }
  void set_tone(media::OutputId output, const media::Tone& tone) override { tones[output] = tone; }
  bool patched() const override;
  std::optional<LocalTime> last_arrival(const media::Stream& stream, Leg leg) const override;
  std::optional<LocalTime> last_refusal(const media::Stream&) const override { return std::nullopt; }

  Model& model_;
  BoxOutlet box_outlet_{*this};
  Uid agent_uid_ = 0;  ///< a node that is added again has another
  Duration powered_at_{};
  Duration lead_{};
  LocalTime alarm_;
  std::vector<std::pair<Datagram, LocalTime>> inbox_;
  bool opened_ = false;
  std::optional<Transaction> writing_;
  Duration disk_due_{};
  Feeds playing_;
  std::deque<std::pair<media::SampleTime, Feeds>> patches_;
  PerLeg<std::optional<LocalTime>> arrived_;
  std::optional<media::SampleTime> expected_;
};

}  // namespace corvane::control::test
