// Two boxes that claim one place: a copy with the same name and key, and a replaced box that comes back.
#include <gmock/gmock.h>

#include <list>

#include "alarms/findings.hpp"
#include "fabric/host_stack.hpp"
#include "plant/rehearsal.hpp"
#include "show/addresses.hpp"
#include "show/boxes.hpp"
#include "show/document.hpp"
#include "show/identity.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr auto kHall = R"(
  switch = [{ name = "core" }, { name = "stage", uplink = "core" }]
  grandmaster = [{ name = "gm", switch = "core" }]
  controller = [{ name = "controller", switch = "core" }]
  device = [{ name = "desk", kind = "console", switch = "stage", voter = false },
            { name = "amp-{1..2}", kind = "amplifier", switch = ["core", "stage"], outputs = 2 },
            { name = "bench", kind = "console", switch = "core", voter = false }]
  stream = [{ name = "mix", from = "desk" }]
  route = [{ stream = "mix", to = "amp-*" }])";

/// Calls `each_turn` before each of a node's turns.
class Attended final : public platform::Node {
 public:
  Attended(std::unique_ptr<platform::Node> node, std::function<void()> each_turn)
      : node_(std::move(node)), each_turn_(std::move(each_turn)) {}

  void on_frame(PortId port, Bytes frame, LocalTime at) override { node_->on_frame(port, frame, at); }
  void on_departure(PortId port, platform::StampTag tag, LocalTime at) override { node_->on_departure(port, tag, at); }
  void on_carrier(PortId port, bool up) override { node_->on_carrier(port, up); }
  LocalTime run() override {
    each_turn_();
    return node_->run();
  }

 private:
  std::unique_ptr<platform::Node> node_;
  std::function<void()> each_turn_;
};

/// A network with cards of its own, as real interfaces have.
class Machine final : public platform::Network {
 public:
  Machine(platform::Network& network, std::uint64_t number) : network_(network), number_(number) {}

  wire::Ipv4 address(Leg leg) const override { return network_.address(leg); }
  void send(Leg leg, const wire::Datagram& it, platform::StampTag tag) override { network_.send(leg, it, tag); }
  void join(Leg leg, wire::Endpoint group, wire::Ipv4 source) override { network_.join(leg, group, source); }
  void leave(Leg leg, wire::Endpoint group, wire::Ipv4 source) override { network_.leave(leg, group, source); }
  void listen(std::uint16_t udp_port) override { network_.listen(udp_port); }
  PerLeg<std::uint64_t> cards() const override { return {2 * number_ + 1, 2 * number_ + 2}; }

 private:
  platform::Network& network_;
  std::uint64_t number_;
};

/// The box on the cables of "bench" has another name. The checker knows nothing of that, so the records are read here.
class TwoBoxes : public testing::Test {
 protected:
  void rehearse(const std::string& name_on_the_bench, bool has_file, const std::string& events) {
    show::Show hall = load_show(kHall);
    hall.any_address = true;
    show::assign_identities(hall);
    worlds::RunOptions options;
    options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& real, platform::Ports& ports,
                           control::ControllerApi** desk) -> std::unique_ptr<platform::Node> {
      if (const std::string& place = show.nodes[node].name;
          !desk_returns_as.empty() && (place == "desk" || place == "bench")) {
        const std::string name = place == "desk" && desk_lives++ > 0 ? desk_returns_as : place;
        const bool is_spare = place == "bench" && bench_lives++ > 0;
        control::KeyStore& keys = place == "desk" ? desk_keys : bench_keys;
        keys.replace(control::Keyring::none().for_box(name));
        const platform::Platform platform{real.clock, real.converters, real.reporter, real.disk, keys, real.entropy};
        auto stack = std::make_unique<nodes::HostStack>(
            PerLeg<wire::Ipv4>{show::address_of(node, Leg::red), show::address_of(node, Leg::blue)}, platform, ports);
        stack->attach(assembly::assemble_host({name, show::Role::device, nullptr}, platform,
                                              machines.emplace_back(*stack, is_spare ? 100 : node),
                                              assembly::Guests::none, desk));
        return stack;
      }
      if (show.nodes[node].name == "bench") {
        bench_keys.replace(control::Keyring::none().for_box(name_on_the_bench));
        const platform::Platform platform{real.clock, real.converters, real.reporter,
                                          real.disk,  bench_keys,      real.entropy};
        const assembly::Boot boot{name_on_the_bench, show::Role::device, has_file ? &show : nullptr};
        return worlds::boot_node(show, node, boot, platform, ports, desk);
      }
      auto built = worlds::assemble_node(show, node, real, ports, desk);
      if (show.nodes[node].role != show::Role::controller) return built;
      return std::make_unique<Attended>(std::move(built), [this, &show, &its = **desk] { attend(show, its); });
    };
    run.emplace(hall, "duration = '16s'\nevent = [" + events + "]", options);
  }

  void attend(const show::Show& show, control::ControllerApi& desk) {
    strangers.clear();
    for (const control::Stranger& each : desk.strangers()) strangers.push_back(each.name);
    if (strangers == std::vector<std::string>{"spare"} && desk.show_time() > show.start + 6s) {
      desk.submit({"replace", "", control::ApplyShow{to_document(with_spare(show, "desk", "spare").value())}});
    }
    if (!renamed.empty() && desk.show_time() > show.start + 3s) {
      show::Show file = load_show(renamed);
      file.any_address = true;
      desk.submit({"rename", "", control::ApplyShow{to_document(file)}});
      renamed.clear();
    }
    std::vector<alarms::Alarm> found;
    find_control_trouble(show, {.troubles = desk.troubles()}, found);
    for (const alarms::Alarm& each : found) alarms.insert(each.title);
  }

  /// How many packets the node's converters took between those times.
  std::int64_t sent_by(const char* node, Duration from, Duration until = 1h) const {
    std::int64_t packets = 0;
    for (const auto& each : run->facts<evidence::Captured>(node)) {
      const auto at = [&](Duration span) { return (run->show().start + span).ns / 1'000'000; };
      packets += std::max<std::int64_t>(
          0, std::min<std::int64_t>(each.first + each.packets, at(until)) - std::max(each.first, at(from)));
    }
    return packets;
  }

  std::string renamed;  ///< a show to apply at 3 s
  control::KeyStore bench_keys;
  std::string desk_returns_as;
  int desk_lives = 0;
  int bench_lives = 0;  ///< with `desk_returns_as`, the later ones are on another machine
  control::KeyStore desk_keys;
  std::list<Machine> machines;
  std::vector<std::string> strangers;
  std::set<std::string> alarms;
  std::optional<Rehearsal> run;
};

constexpr char kBenchComesLate[] = R"({ at = "0s", for = "5s", do = "power-off", node = "bench" },)";

TEST_F(TwoBoxes, ACopyRaisesAnAlarmAndIsSilencedAndTheOneInServiceLosesNoSample) {
  rehearse("desk", true,
           std::string(kBenchComesLate) + R"({ at = "9s", for = "1s", do = "power-off", node = "controller" })");
  EXPECT_THAT(alarms, ElementsAre("A second box claims to be desk"));
  EXPECT_EQ(sent_by("bench", 6500ms), 0);
  EXPECT_EQ(sent_by("desk", 4s, 15s), 11'000);
  for (const char* amp : {"amp-1", "amp-2"}) EXPECT_THAT(run->gaps_after_first_route(amp), IsEmpty());
}

TEST_F(TwoBoxes, TheCopyTakesThePlaceOnlyOnceTheOneInServiceIsGone) {
  rehearse("desk", false, std::string(kBenchComesLate) + R"({ at = "8s", do = "power-off", node = "desk" })");
  EXPECT_EQ(sent_by("bench", 0s, 10s), 0);
  EXPECT_EQ(sent_by("bench", 14s, 15s), 1000);
}

TEST_F(TwoBoxes, ABoxWithTheNewNameOfARenamedNodeIsASecondBox) {
  renamed = kHall;
  renamed.replace(renamed.find(R"(name = "desk")"), 13, R"(name = "foh", was = "desk")");
  renamed.replace(renamed.find(R"(from = "desk")"), 13, R"(from = "foh")");
  rehearse("foh", false, kBenchComesLate);
  EXPECT_THAT(alarms, ElementsAre("A second box claims to be desk"));
  EXPECT_EQ(sent_by("desk", 5s, 15s), 10000);
  EXPECT_EQ(sent_by("bench", 8s), 0);
}

TEST_F(TwoBoxes, ABoxWhoseNameHasGoneToItsNeighbourKeepsItsPlaceWhenItLosesItsDisk) {
  renamed = kHall;
  renamed.replace(renamed.find(R"(name = "desk")"), 13, R"(name = "bench", was = "desk")");
  renamed.replace(renamed.rfind(R"(name = "bench")"), 14, R"(name = "shelf", was = "bench")");
  renamed.replace(renamed.find(R"(from = "desk")"), 13, R"(from = "bench")");
  rehearse("bench", false, R"({ at = "6s", for = "1s", do = "power-off", node = "bench", disk = "empty" },
                              { at = "9s", do = "power-off", node = "desk" })");
  EXPECT_THAT(alarms, IsEmpty());
  EXPECT_EQ(sent_by("bench", 0s), 0);
}

TEST_F(TwoBoxes, NorDoesItTakeThatPlaceFromALeaderThatHasHeardNeither) {
  renamed = kHall;
  renamed.replace(renamed.find(R"(name = "desk")"), 13, R"(name = "bench", was = "desk")");
  renamed.replace(renamed.rfind(R"(name = "bench")"), 14, R"(name = "shelf", was = "bench")");
  renamed.replace(renamed.find(R"(from = "desk")"), 13, R"(from = "bench")");
  rehearse("bench", false, R"({ at = "6s", for = "2s", do = "power-off", node = "bench", disk = "empty" },
                              { at = "6s", for = "1s", do = "power-off", node = "controller" },
                              { at = "6s", do = "power-off", node = "desk" })");
  EXPECT_EQ(sent_by("bench", 0s), 0);
}

TEST_F(TwoBoxes, ABoxThatIsGivenItsNodesNewNameKeepsItsPlaceIfNoOtherBoxHadThatName) {
  renamed = kHall;
  renamed.replace(renamed.find(R"(name = "desk")"), 13, R"(name = "bench", was = "desk")");
  renamed.replace(renamed.rfind(R"(name = "bench")"), 14, R"(name = "shelf", was = "bench")");
  renamed.replace(renamed.find(R"(from = "desk")"), 13, R"(from = "bench")");
  desk_returns_as = "bench";
  rehearse("bench", false, R"({ at = "6s", for = "1s", do = "power-off", node = "desk" },
                              { at = "6s", do = "power-off", node = "bench" })");
  EXPECT_EQ(sent_by("desk", 12s, 15s), 0) << "that name means the box of the shelf";

  renamed = kHall;
  renamed.replace(renamed.find(R"(name = "desk")"), 13, R"(name = "foh", was = "desk")");
  renamed.replace(renamed.find(R"(from = "desk")"), 13, R"(from = "foh")");
  desk_returns_as = "foh";
  desk_lives = bench_lives = 0;
  rehearse("bench", false, R"({ at = "6s", for = "1s", do = "power-off", node = "desk" },
                              { at = "6s", do = "power-off", node = "bench" })");
  EXPECT_EQ(sent_by("desk", 12s, 15s), 3000);
}

TEST_F(TwoBoxes, ASpareUnderAnOldNameDoesNotTakeThatPlaceWhileItsBoxIsOff) {
  renamed = kHall;
  renamed.replace(renamed.find(R"(name = "desk")"), 13, R"(name = "bench", was = "desk")");
  renamed.replace(renamed.rfind(R"(name = "bench")"), 14, R"(name = "shelf", was = "bench")");
  renamed.replace(renamed.find(R"(from = "desk")"), 13, R"(from = "bench")");
  desk_returns_as = "desk";
  rehearse("bench", false, R"({ at = "5s", do = "power-off", node = "desk" },
                              { at = "5s", for = "6s", do = "power-off", node = "bench", disk = "empty" })");
  EXPECT_EQ(sent_by("bench", 0s), 0);
}

TEST_F(TwoBoxes, ARemovedBoxDoesNotTakeTheNodeThatIsRenamedToItsName) {
  renamed = kHall;
  renamed.replace(renamed.find(R"(name = "bench")"), 14, R"(name = "shelf")");
  renamed.replace(renamed.find(R"(name = "desk")"), 13, R"(name = "bench", was = "desk")");
  renamed.replace(renamed.find(R"(from = "desk")"), 13, R"(from = "bench")");
  rehearse("bench", false, R"({ at = "1s", for = "500ms", do = "power-off", node = "desk" },
                              { at = "9s", do = "power-off", node = "desk" })");
  EXPECT_EQ(sent_by("desk", 4s, 8s), 4000);
  EXPECT_EQ(sent_by("bench", 0s), 0);
}

TEST_F(TwoBoxes, ARestartOrARecordingOfAnEarlierLifeIsNoSecondBox) {
  rehearse("bench", true,
           R"({ at = "1s", for = "14s", do = "replay", node = "desk", traffic = "control", after = "3s" },
                             { at = "5s", for = "100ms", do = "power-off", node = "desk" })");
  EXPECT_EQ(sent_by("desk", 7s, 15s), 8000);
  EXPECT_THAT(alarms, IsEmpty());
}

TEST_F(TwoBoxes, AReplacedBoxThatComesBackGivesWayAndBecomesASpare) {
  rehearse("spare", false, R"({ at = "4s", for = "7s", do = "power-off", node = "desk" })");
  EXPECT_THAT(alarms, ElementsAre("A second box claims to be desk"));
  EXPECT_THAT(strangers, ElementsAre("desk"));
  EXPECT_EQ(sent_by("bench", 8s, 15s), 7000);
  EXPECT_EQ(sent_by("desk", 12s), 0);
  for (const auto& gap : run->facts<media::Gap>("amp-1")) {
    EXPECT_LT(gap.first + gap.packets, (run->show().start + 8s).ns / 1'000'000);
  }
}

}  // namespace
}  // namespace corvane::test
