// How many frames one switch sends each second on one core: checksums, lookup, queues and cables, but no sockets.
#include <fmt/core.h>

#include <chrono>

#include "physics/chassis.hpp"
#include "platform/absent_disk.hpp"
#include "show/addresses.hpp"
#include "show/load.hpp"
#include "show/tree.hpp"
#include "wire/frame.hpp"
#include "wire/igmp.hpp"
#include "worlds/assemble.hpp"

namespace corvane {
namespace {

constexpr PortId kPorts = 48;
constexpr StreamId kStreams = 420;
constexpr int kMilliseconds = 3'000;

constexpr const char* kShow = R"(
name = "One switch"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [{ name = "desk-{1..47}", kind = "console", switch = "core", link = { rate = "10G" } }]
)";

class Bench final : physics::Surroundings, evidence::Sink {
 public:
  /// Each stream has from 1 to 2 × `fan_out` - 1 listeners, and from 1 to 8 channels.
  Bench(const show::Show& show, const physics::Sources& sources, std::uint64_t fan_out, Random random)
      : chassis_(show, sources, {.node = *show::find_node(show, "core-red")}, *this, *this, pool_) {
    chassis_.seat(
        worlds::assemble_node(show, *show::find_node(show, "core-red"), chassis_.platform(), chassis_.ports()));
    for (PortId port = 0; port < kPorts; ++port) chassis_.obey(physics::SetCarrier{port, true}, now_);
    for (StreamId stream = 0; stream < kStreams; ++stream) {
      add_stream(stream, 1 + random.below(2 * fan_out - 1), random);
    }
  }

  /// Each frame is copied in, as from a socket.
  double frames_each_second() {
    turn();
    const auto began = std::chrono::steady_clock::now();
    for (int millisecond = 0; millisecond < kMilliseconds; ++millisecond) {
      for (const auto& [port, frame] : packets_) chassis_.receive(port, pool_.copy(frame), now_);
      turn();
    }
    const Duration took = std::chrono::steady_clock::now() - began;
    CORVANE_ASSERT(sent_ == wanted_ * kMilliseconds);
    return static_cast<double>(sent_) / seconds(took);
  }

 private:
  void add_stream(StreamId stream, std::uint64_t listeners, Random& random) {
    const auto sender = static_cast<PortId>(1 + stream % (kPorts - 1));
    const media::Flow flow = show::flow_of(stream, sender, Leg::red);
    const std::vector<std::uint8_t> payload(12 + 144 * (1 + random.below(8)), 0x5a);
    wire::FrameBuffer buffer;
    const Bytes frame = wire::build_udp_frame(buffer, {{flow.source, 5004}, flow.group, 34, payload});
    packets_.emplace_back(sender, std::vector(frame.begin(), frame.end()));

    for (std::uint64_t n = 0, first = random.below(kPorts); n < listeners; ++n, ++wanted_) {
      wire::ReportBuilder report;
      report.add({flow.group.address, flow.source}, wire::ReportBuilder::Says::joined);
      const Bytes join = wire::build_igmp_frame(buffer, flow.source, wire::kAllIgmpRouters, report.finish(0));
      chassis_.receive(static_cast<PortId>(1 + (first + n) % (kPorts - 1)), pool_.copy(join), now_);
    }
  }

  void turn() {
    now_ += 1ms;
    chassis_.turn(now_, now_ + 1ms);
  }

  platform::Disk& disk() override {
    static platform::AbsentDisk none;
    return none;
  }
  void carry(PortId, physics::Departure&& departure) override { sent_ += departure.frame.is_media() ? 1 : 0; }
  TrueTime fresh_time(TrueTime turn_began) override { return turn_began; }
  void tap(PortId, TrueTime, Bytes) override {}
  void write(const evidence::Record&) override {}

  TrueTime now_;
  std::uint64_t wanted_ = 0;
  std::uint64_t sent_ = 0;
  std::vector<std::pair<PortId, std::vector<std::uint8_t>>> packets_;
  physics::FramePool pool_{4'096};
  physics::Chassis chassis_;
};

}  // namespace
}  // namespace corvane

int main() {
  using namespace corvane;
  const show::Show show = show::parse_show(kShow).value();
  const physics::Sources sources = physics::Sources::load(show).value();
  const Random random(std::chrono::system_clock::now().time_since_epoch().count());
  for (const std::uint64_t fan_out : {1, 4, 16}) {
    const double rate = Bench(show, sources, fan_out, random).frames_each_second();
    fmt::print("mean fan-out {:2}: {:5.1f} M frames/s\n", fan_out, rate / 1e6);
  }
}
