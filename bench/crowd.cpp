// Plays the control plane of every box of a show to one real controller, so that one host can load it with ten sites.
//
//   crowd SHOW KEY_FILE JACKS SECONDS [SILENT_FROM]      and then: corvane controller --red JACKS/red --blue JACKS/blue
//   ...
//
// The boxes start blank. They are the product's own clients, with no media and no PTP: every stream arrives, and all
// have show time once a grandmaster has its settings. It prints how far they are each second.
// From the second SILENT_FROM on, every route has nothing but gaps.
#include <fmt/core.h>

#include <random>
#include <thread>
#include <unordered_map>

#include "control/show/show_client.hpp"
#include "control/table/route_client.hpp"
#include "native/host_clock.hpp"
#include "os/key_file.hpp"
#include "ports/jack.hpp"
#include "show/load.hpp"
#include "wire/frame.hpp"

namespace corvane::control {
namespace {

constexpr Duration kSyncTakes = 10ms;
constexpr Duration kTimeToLock = 1s;

wire::Ipv4 address_of(std::size_t number, Leg leg) {
  return {wire::Ipv4::of(198, leg == Leg::red ? 18 : 19, 0, 1).bits + static_cast<std::uint32_t>(number)};
}

/// What all the boxes share. The controller has number 0.
struct Hall {
  void send(std::size_t from, Leg leg, Bytes payload) {
    wire::FrameBuffer buffer;
    const wire::Datagram datagram{{address_of(from, leg), kUdpPort}, {address_of(0, leg), kUdpPort}, 0, payload};
    links[leg]->out().control.write(native::machine_now(), wire::build_udp_frame(buffer, datagram));
    ++sent;
  }
  std::optional<Timeline> clock() const {
    return now < time_from ? std::nullopt : std::optional(Timeline{now, ShowTime{now.ns} + calendar_ahead});
  }

  PerLeg<std::shared_ptr<ports::MemoryLink>> links;
  LocalTime now;
  LocalTime time_from = LocalTime::never();
  Duration calendar_ahead =
      std::chrono::system_clock::now().time_since_epoch() + 37s - Duration{native::machine_now().ns};
  LocalTime silent_from = LocalTime::never();
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
};

/// One client's way to the hall, and its disk.
struct Desk final : Outlet {
  Desk(Hall& its_hall, std::size_t its_number, KeyStore& its_keys)
      : hall(its_hall), number(its_number), key_store(its_keys) {}
  void send(Leg leg, Uid /*to*/, Bytes datagram) override { hall.send(number, leg, datagram); }
  void commit(Transaction /*transaction*/) override { synced_at = hall.now + kSyncTakes; }
  KeyStore& keys() override { return key_store; }
  bool take_sync() { return hall.now >= synced_at && std::exchange(synced_at, LocalTime::never()) <= hall.now; }

  Hall& hall;
  std::size_t number;
  KeyStore& key_store;
  LocalTime synced_at = LocalTime::never();
};

class CrowdBox final : private Playout {
 public:
  CrowdBox(Hall& hall, std::size_t number, const show::Node& node, const Keyring& keys, std::uint64_t entropy)
      : hall_(hall),
        random_(entropy),
        keys_(keys.for_box(node.name)),
        settings_desk_(hall, number, keys_),
        routes_desk_(hall, number, keys_),
        is_grandmaster_(node.role == show::Role::grandmaster),
        box_({node.name, is_grandmaster_}, entropy, settings_desk_) {
    box_.on_opened({});
  }

  void hear(Leg leg, Bytes datagram) {
    const Uid to = ControlTransport::recipient_of(datagram);
    if (to == box_.address()) return void(box_.on_datagram(leg, datagram));
    if (const auto beacon = to == ControlTransport::kEveryone ? box_.open_beacon(datagram) : std::nullopt) {
      controller_ = beacon->first;
      box_.set_controllers({controller_});
      if (std::exchange(controllers_life_, beacon->second.life) != controllers_life_) box_.prompt(hall_.now);
    } else if (routes_) {
      routes_->on_datagram(leg, datagram);
      if (const std::optional<Order> order = routes_->take_order()) answer(*order);
    } else if (const auto message = reports_ ? reports_->receive(datagram).message : std::nullopt) {
      if (const auto* order = std::get_if<Order>(&*message)) answer(*order);
    }
  }

  LocalTime run() {
    if (settings_desk_.take_sync()) box_.on_committed();
    if (box_.take_news() && box_.settings()) follow(*box_.settings());
    LocalTime due = box_.run(hall_.now);
    if (routes_) {
      if (routes_desk_.take_sync()) routes_->on_committed();
      routes_->incident_log().note_clock(clock_status());
      if (hall_.now >= hall_.silent_from) due = std::min(due, note_gaps());
      due = std::min(due, routes_->run(hall_.now, hall_.clock()));
    }
    if (hall_.now >= report_at_) report();
    return std::min({due, report_at_, settings_desk_.synced_at, routes_desk_.synced_at});
  }

  bool has_settings() const { return box_.settings().has_value(); }
  bool is_confirmed() const { return routes_ ? routes_->is_confirmed() : has_settings(); }

 private:
  void follow(const NodeSettings& it) {
    if (!reports_) {
      reports_.emplace(it.uid, routes_desk_, it.show.uid);
      report_ = {.life = random_.next() | 1, .ports = {2, {.carrier = true, .answered = true}}, .echo = 0};
      report_.keys = {1, 1, 1};
      report_at_ = hall_.now + from_seconds(0.4 + random_.uniform() * seconds(kStatusReportInterval));
    }
    if (is_grandmaster_) return void(hall_.time_from = std::min(hall_.time_from, hall_.now + kTimeToLock));
    const RouteClientSettings settings{
        it.uid, {controller_}, it.outputs, it.file_routes, it.show, box_.is_saved() ? it.show.version : 0, it.name};
    if (routes_) return routes_->reconfigure(settings);
    routes_.emplace(settings, random_.next(), routes_desk_, static_cast<Playout&>(*this)).on_opened({});
    for (const Leg leg : kLegs) routes_->incident_log().note_carrier(leg, true);
  }

  timing::ClockStatus clock_status() const {
    if (!hall_.clock()) return {};
    return {.reason = timing::Reason::bound_too_wide, .bound = 1ms, .grandmaster = 1, .source = 0};
  }

  /// Returns when it next has some.
  LocalTime note_gaps() {
    constexpr std::uint32_t kPackets = 50;
    if (hall_.now < gaps_at_) return gaps_at_;
    for (const media::RouteStats& route : routes_->status().health.routes)
      routes_->incident_log().note_gap(
          {.output = route.output, .stream = route.stream, .first = missed_, .packets = kPackets});
    missed_ += kPackets;
    return gaps_at_ = hall_.now + kPackets * 1ms;
  }

  void answer(const Order& challenge) {
    if (std::exchange(report_.echo, challenge.id) != challenge.id) report_at_ = hall_.now;
  }

  void report() {
    ++report_.sequence;
    report_.clock = clock_status();
    reports_->send(controller_, report_);
    report_at_ = hall_.now + kStatusReportInterval;
  }

  void prepare(std::span<const media::Route> /*routes*/) override {}
  media::SampleTime patch(std::span<const media::Route> routes, media::SampleTime from) override {
    for (const media::Route& route : routes)
      routes_->incident_log().note_stats({.output = route.output, .stream = route.stream.id, .played = 100'000});
    return patched_from_ = std::max(from, stamp());
  }
  void begin_regardless(const media::Route& /*route*/) override {}
  bool patched() const override { return patched_from_ <= stamp(); }
  std::optional<LocalTime> last_arrival(const media::Stream& /*stream*/, Leg /*leg*/) const override {
    return hall_.now;
  }
  std::optional<LocalTime> last_refusal(const media::Stream& /*stream*/) const override { return std::nullopt; }
  media::SampleTime stamp() const { return media::sample_at(ShowTime{hall_.now.ns} + hall_.calendar_ahead); }

  Hall& hall_;
  Random random_;
  KeyStore keys_;
  Desk settings_desk_;
  Desk routes_desk_;
  bool is_grandmaster_;
  ShowClient box_;
  Uid controller_ = 0;
  std::uint64_t controllers_life_ = 0;
  std::optional<RouteClient> routes_;
  media::SampleTime patched_from_;
  media::PacketNumber missed_ = 0;
  LocalTime gaps_at_;
  std::optional<ControlTransport> reports_;
  StatusReport report_;
  LocalTime report_at_ = LocalTime::never();
};

class Crowd {
 public:
  Crowd(const show::Show& show, const Keyring& keys) {
    Random random(std::random_device{}());
    for (const show::Node& node : show.nodes) {
      if (node.role == show::Role::device || node.role == show::Role::grandmaster)
        boxes_.emplace_back(hall_, boxes_.size() + 1, node, keys, random.next());
    }
    due_.resize(boxes_.size());
  }

  /// A controller that restarts plugs in afresh.
  void plug_in(Leg leg, ports::Jack& jack) {
    if (auto link = jack.accept(); link && *link) hall_.links[leg] = std::move(*link);
  }

  void fall_silent_at(TrueTime time) { hall_.silent_from = {time.ns}; }

  void take_turn() {
    if (!hall_.links.red || !hall_.links.blue) return;
    hall_.now = {native::machine_now().ns};
    for (const Leg leg : kLegs) read(leg);
    for (std::size_t box = 0; box < boxes_.size(); ++box) {
      if (due_[box] > hall_.now) continue;
      hall_.now = {native::machine_now().ns};
      due_[box] = boxes_[box].run();
    }
    for (const Leg leg : kLegs) hall_.links[leg]->control_bell().ring();
  }

  void print(Duration elapsed) {
    fmt::print(
        "{:.0f} s: of {} boxes, {} have settings and {} their tables; {} datagrams to the controller, {} from it\n",
        seconds(elapsed), boxes_.size(), std::ranges::count_if(boxes_, &CrowdBox::has_settings),
        std::ranges::count_if(boxes_, &CrowdBox::is_confirmed), std::exchange(hall_.sent, 0),
        std::exchange(hall_.received, 0));
    std::fflush(stdout);
  }

 private:
  void read(Leg leg) {
    ports::FrameReader& reader = hall_.links[leg]->in().control;
    wire::FrameBuffer buffer;
    while (const auto arrival = reader.take(buffer, TrueTime{hall_.now.ns})) {
      const std::optional<wire::Frame> frame = wire::parse_frame(arrival->bytes);
      if (!frame || frame->datagram.destination.port != kUdpPort) continue;
      ++hall_.received;
      const wire::Ipv4 to = frame->datagram.destination.address;
      const std::size_t first = to.is_multicast() ? 0 : to.bits - address_of(1, leg).bits;
      for (std::size_t box = first; box < std::min(boxes_.size(), to.is_multicast() ? boxes_.size() : first + 1);
           ++box) {
        boxes_[box].hear(leg, frame->datagram.payload);
        due_[box] = {};
      }
    }
    reader.commit();
  }

  Hall hall_;
  std::deque<CrowdBox> boxes_;
  std::vector<LocalTime> due_;
};

Result<> run(char** words) {
  const Result<show::Show> show = show::load_show(words[1], {.any_address = true});
  if (!show) return tl::unexpected(show.error());
  const Result<Keyring> keys = os::read_key_file(words[2]);
  if (!keys) return tl::unexpected(keys.error());
  Crowd crowd(*show, *keys);
  PerLeg<std::unique_ptr<ports::Jack>> jacks;
  for (const Leg leg : kLegs) {
    auto jack = ports::Jack::open(std::filesystem::path(words[3]) / name(leg), {address_of(0, leg)});
    if (!jack) return tl::unexpected(jack.error());
    jacks[leg] = std::move(*jack);
  }
  const TrueTime began = native::machine_now();
  if (words[5] != nullptr) crowd.fall_silent_at(began + 1s * std::stoi(words[5]));
  for (Duration next = 1s; next <= 1s * std::stoi(words[4]); std::this_thread::sleep_for(1ms)) {
    for (const Leg leg : kLegs) crowd.plug_in(leg, *jacks[leg]);
    crowd.take_turn();
    if (native::machine_now() - began >= next) crowd.print(std::exchange(next, next + 1s));
  }
  return {};
}

}  // namespace
}  // namespace corvane::control

int main(int count, char** words) {
  const corvane::Result<> ran = count == 5 || count == 6
                                    ? corvane::control::run(words)
                                    : corvane::fail("usage: crowd SHOW KEY_FILE JACKS SECONDS [SILENT_FROM]");
  if (!ran) fmt::print(stderr, "crowd: {}\n", ran.error().message);
  return ran ? 0 : 2;
}
