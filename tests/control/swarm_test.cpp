// Both ends of the protocol under random edits and every fault at once, judged by what the racks truly play.
// Each addition has a delay of its own, so an output's delay tells which request put it there.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/seeds.hpp"
#include "control/model.hpp"
#include "control/stored.hpp"

namespace corvane::control::test {
namespace {

constexpr NodeId kRacks = 2;
constexpr media::OutputId kOutputs = 3;
constexpr int kSilence = -1;

Table table_in(const Contents& contents, const std::string& prefix) {
  Table table;
  EXPECT_TRUE(table.load(contents, prefix).value());
  return table;
}

int value_on(const Feeds& feeds, media::OutputId output) {
  for (const Feed& feed : feeds) {
    if (feed.outputs.overlaps({output, 1})) return feed.delay_samples;
  }
  return kSilence;
}

bool plays_confirmed(Model::Node& node) {
  node.playing();
  return node.has_played && node.agent->table_status()->confirmed;
}

class Swarm {
 public:
  explicit Swarm(std::uint64_t seed)
      : random_(seed), controllers_(1 + random_.below(2)), model_(small_plant(kRacks), controllers_, seed) {
    model_.on_event = [this](const Event& event) {
      const auto* reply = std::get_if<Reply>(&event);
      if (reply) hear(*reply);
    };
    model_.on_tick = [this] { watch(); };
    model_.on_synced = [this](NodeId node) { note_sync(node); };
    calm_ = random_.uniform(0.02, 0.3);
  }

  void draw_tiny_logs() {
    model_.log_capacity = {2 + random_.below(7), 2 + random_.below(7), 2 + random_.below(7)};
    for (std::size_t i = 0; i < controllers_; ++i) model_.controller(i).reboot();
  }

  /// The first thing that went wrong, or nothing.
  std::string run() {
    for (int step = 0; step < 600 && complaint_.empty(); ++step) {
      if (random_.chance(calm_)) inflict();
      if (random_.chance(0.25)) mend();
      if (random_.chance(0.25)) ask();
      if (random_.chance(0.1) && calls_.size() > 1) send(recent_call());
      replay();
      model_.run_for(1ms * random_.below(30));
    }
    converge();
    return complaint_;
  }

  std::size_t acknowledged() const { return std::ranges::count(calls_, true, &Call::acknowledged); }

 private:
  struct Call {
    Request request;
    int first_sent = 0;  ///< these count all sendings
    int last_sent = 0;   ///< before it was acknowledged: after that a retry must do nothing
    int last_retried = 0;
    bool acknowledged = false;
    bool superseded = false;  ///< by the word of the present store
    std::set<NodeId> played_on_both, on_disk, in_store, lost;

    const std::vector<Edit>& edits() const { return std::get<Patch>(request.action).edits; }
  };

  static NodeId rack_of(const Edit& edit) { return static_cast<NodeId>(edit.receiver.back() - '0'); }
  static int value_of(const Edit& edit) { return edit.delay_samples.value_or(kSilence); }
  Table disk_of(NodeId rack) { return table_in(model_.node(rack).disk.contents, RouteClient::kTablePrefix); }
  Table store_of(NodeId rack) {
    return table_in(model_.store().contents, fmt::format("receiver/{:08x}/table/", uid_of(rack)));
  }
  Call& recent_call() {
    return calls_[calls_.size() - 1 - random_.below(std::min<std::size_t>(calls_.size() - 1, 30))];
  }
  void complain(const std::string& what) {
    if (complaint_.empty())
      complaint_ = fmt::format("at {} ms: {}", model_.show_time().ns / 1'000'000 % 1'000'000, what);
  }

  // ---- The crew

  void ask() {
    const int number = static_cast<int>(calls_.size());
    Patch patch{.together = random_.chance(0.1)};
    const NodeId first = random_.below(kRacks);
    for (NodeId rack = first; rack < (random_.chance(0.3) ? kRacks : first + 1); ++rack) {
      Edit edit{
          Verb::remove, fmt::format("rack-{}", rack), static_cast<media::OutputId>(random_.below(kOutputs)), {}, 0, 1};
      if (random_.chance(0.8))
        edit = {Verb::add, edit.receiver, edit.output, fmt::format("mix-{}", number % 8), 0, 1, number};
      patch.edits.push_back(edit);
    }
    send(calls_.emplace_back(Call{{std::to_string(number), "crew", patch}, sendings_ + 1}));
  }

  void send(Call& call) {
    Model::Node& controller = model_.controller(random_.below(controllers_));
    if (!controller.desk || controller.frozen) return;
    call.last_retried = ++sendings_;
    if (!call.acknowledged) call.last_sent = sendings_;
    hear(controller.desk->submit(call.request));
  }

  // ---- The promises

  void hear(const Reply& reply) {
    Call& call = calls_[std::stoi(reply.id)];
    if (reply.outcome == Outcome::refused) complain("a sound request was refused: " + reply.reason);
    call.superseded |= reply.outcome == Outcome::superseded;
    if (reply.outcome != Outcome::acknowledged || std::exchange(call.acknowledged, true)) return;
    if (call.superseded) complain(reply.id + " was superseded, and then acknowledged");
    for (const Edit& edit : call.edits()) {
      const NodeId rack = rack_of(edit);
      if (!call.played_on_both.contains(rack))
        complain(reply.id + " was acknowledged without playing on both networks");
      if (!call.on_disk.contains(rack) || !call.in_store.contains(rack))
        complain(reply.id + " was acknowledged unsaved");
      // One rack's part may have been saved long before the last rack's, and both its copies lost since.
      if (call.edits().size() > 1 && call.lost.contains(rack)) continue;
      kept_[rack].push_back(key_of(reply.id));
      for (const Progress& part : reply.receivers) {
        if (part.receiver == edit.receiver) kept_version_[rack] = std::max(kept_version_[rack], part.version);
      }
      floor_[rack][edit.output] = std::max(floor_[rack][edit.output], call.first_sent);
    }
  }

  void note_sync(NodeId node) {
    for (NodeId rack = 0; rack < kRacks; ++rack) {
      if (node != rack && node <= kRacks) continue;
      const Table table = node == rack ? disk_of(rack) : store_of(rack);
      for (Call& call : calls_) {
        if (!table.receipt(key_of(call.request.id))) continue;
        (node == rack ? call.on_disk : call.in_store).insert(rack);
        if (node == rack) call.lost.erase(rack);
      }
    }
  }

  bool may_play(NodeId rack, media::OutputId output, int value) const {
    const int floor = floor_[rack][output];
    if (value != kSilence) return calls_[value].last_sent >= floor;
    return floor == 0 || std::ranges::any_of(calls_, [&](const Call& call) {
             return call.last_sent >= floor && std::ranges::any_of(call.edits(), [&](const Edit& edit) {
                      return edit.verb == Verb::remove && rack_of(edit) == rack && edit.output == output;
                    });
           });
  }

  void watch() {
    for (NodeId rack = 0; rack < kRacks; ++rack) {
      Model::Node& node = model_.node(rack);
      for (media::OutputId output = 0; output < kOutputs && plays_confirmed(node); ++output) {
        const int value = value_on(node.playing(), output);
        if (!may_play(rack, output, value))
          complain(fmt::format("rack {} output {} went back to {}", rack, output, value));
      }
      if (!node.agent || node.cut.red || node.cut.blue) continue;
      for (Call& call : calls_) {
        for (const Edit& edit : call.edits()) {
          if (call.acknowledged || rack_of(edit) != rack) continue;
          if (value_on(node.playing(), edit.output) == value_of(edit)) call.played_on_both.insert(rack);
        }
      }
    }
  }

  void converge() {
    model_.loss = 0;
    model_.jitter = {};
    for (NodeId id = 0; id <= kRacks + controllers_; ++id) {
      Model::Node& node = model_.node(id);
      if (!node.has_power()) node.power_on();
      node.frozen = node.disk.full = false;
      node.cut = {};
    }
    for (std::size_t i = 0; i < controllers_; ++i) model_.controller(i).reboot();
    model_.run_for(5s);
    Controller& leader = *model_.controller().desk;
    for (const LogEntry& entry : leader.log(0, 1000)) {
      if (entry.outcome == Outcome::pending) complain(entry.id + " stays pending: " + leader.reply(entry.id)->reason);
    }
    for (NodeId rack = 0; rack < kRacks; ++rack) {
      const ListedDevice listed = leader.devices().at(rack);
      Feeds feeds;
      for (const ListedRoute& each : listed.routes) {
        feeds.push_back(feed_of(each.route));
        if (each.standing != Standing::acknowledged) complain("a route stays unsettled: " + each.reason);
      }
      if (feeds != model_.node(rack).playing() || !plays_confirmed(model_.node(rack))) complain("the two ends differ");
      if (listed.version > 0 && encode(disk_of(rack).whole()) != encode(store_of(rack).whole()))
        complain("the two disks differ");
    }
  }

  // ---- The faults

  Model::Node& any_node() {
    return random_.chance(0.5) ? model_.node(random_.below(kRacks)) : model_.controller(random_.below(controllers_));
  }

  void inflict() {
    Model::Node& node = any_node();
    switch (random_.below(8)) {
      case 0:
        return node.power_off();
      case 1:
        node.frozen = true;
        return;
      case 2:
        node.cut[kLegs[random_.below(2)]] = true;
        return;
      case 3:
        node.cut = {true, true};
        return;
      case 4:
        node.disk.full = true;
        return;
      case 5:
        model_.loss = random_.uniform(0, 0.6);
        model_.duplication = random_.uniform(0, 0.3);
        model_.jitter = 1ms * random_.below(80);
        return;
      default:
        return roll_back(node);
    }
  }

  /// The disk comes back empty, or as any copy ever taken of it.
  void roll_back(Model::Node& node) {
    const bool store = node.id > kRacks;
    for (std::size_t i = 0; store && i < controllers_; ++i) model_.controller(i).power_off();
    node.power_off();
    Storage& disk = node.disk;
    disk.past.push_back(disk.contents);
    const std::size_t back =
        random_.below(random_.chance(0.5) ? disk.past.size() : std::min<std::size_t>(4, disk.past.size()));
    const Contents before =
        std::exchange(disk.contents, random_.chance(0.3) ? Contents{} : disk.past[disk.past.size() - 1 - back]);

    // Mostly one current copy is left. If none is, nothing is owed but what is acknowledged from now on.
    const bool ruthless = random_.chance(0.3);
    for (NodeId rack = 0; rack < kRacks; ++rack) {
      if (is_current(disk_of(rack), rack) || is_current(store_of(rack), rack)) continue;
      if (!ruthless) {
        disk.contents = before;
        return;
      }
      kept_[rack].clear();
      kept_version_[rack] = 0;
      floor_[rack] = {};
    }
    for (Call& call : calls_) call.superseded &= !store;
    forgive_retries();
  }

  /// With both copies gone, so is the memory of what a retry repeats.
  void forgive_retries() {
    for (Call& call : calls_) {
      for (const Edit& edit : call.edits()) {
        const RequestKey key = key_of(call.request.id);
        if (disk_of(rack_of(edit)).receipt(key) || store_of(rack_of(edit)).receipt(key)) continue;
        call.lost.insert(rack_of(edit));
        call.acknowledged = false;
        call.last_sent = call.last_retried;
      }
    }
  }

  bool is_current(const Table& table, NodeId rack) const {
    return table.head().version() >= kept_version_[rack] &&
           std::ranges::all_of(kept_[rack], [&](RequestKey key) { return table.receipt(key); });
  }

  void mend() {
    Model::Node& node = any_node();
    if (!node.has_power()) node.power_on();
    if (random_.chance(0.3)) node.frozen = false;
    if (random_.chance(0.5)) node.cut[kLegs[random_.below(2)]] = false;
    if (random_.chance(0.5)) node.disk.full = false;
    if (random_.chance(0.1)) model_.loss = 0, model_.jitter = {};
  }

  void replay() {
    for (int i = 0; i < 3 && !model_.wiretap.empty(); ++i) {
      model_.inject(model_.wiretap[random_.below(model_.wiretap.size())]);
    }
  }

  Random random_;
  std::size_t controllers_;
  Model model_;
  double calm_;
  std::deque<Call> calls_{Call{{"0", {}, Patch{}}}};  ///< the first stands for the show file
  int sendings_ = 0;
  std::array<std::vector<RequestKey>, kRacks> kept_;
  std::array<Version, kRacks> kept_version_{};
  std::array<std::array<int, kOutputs>, kRacks> floor_{};  ///< nothing that was last sent before this may play
  std::string complaint_;
};

TEST(RouteSwarm, NothingIsAcknowledgedFalselyOrUndoneAndEverythingSettles) {
  std::size_t acknowledged = 0;
  for (const std::uint64_t seed : corvane::test::seeds(60)) {
    Swarm swarm(seed);
    EXPECT_EQ(swarm.run(), "") << "seed " << seed;
    acknowledged += swarm.acknowledged();
  }
  EXPECT_GT(acknowledged, 10 * corvane::test::seeds(60).size());
  fmt::print("{} acknowledged\n", acknowledged);
}

TEST(RouteSwarm, TheSameHoldsWithLogsOfRequestsThatAreAlwaysFull) {
  std::size_t acknowledged = 0;
  for (const std::uint64_t seed : corvane::test::seeds(40)) {
    Swarm swarm(seed);
    swarm.draw_tiny_logs();
    EXPECT_EQ(swarm.run(), "") << "seed " << seed;
    acknowledged += swarm.acknowledged();
  }
  EXPECT_GT(acknowledged, 10 * corvane::test::seeds(40).size());
}

}  // namespace
}  // namespace corvane::control::test
