// What a desk's samples cost between its packets and its sound card, with no kernel and no sound server.
//   card_cost CHANNELS LANES_CORE CARDS_CORE
// A lane and the card's thread take turns on those two cores, in periods of 64. It prints each part's median, as a
// share of a core.
#include <spdlog/spdlog.h>

#include <deque>
#include <numeric>
#include <random>

#include "native/host_clock.hpp"
#include "native/sound_card.hpp"
#include "os/scheduling.hpp"
#include "show/load.hpp"
#include "show/tree.hpp"

namespace corvane::native {
namespace {

constexpr std::size_t kPeriod = 64;
constexpr std::uint16_t kWidth = 64;  ///< of a stream
constexpr std::int64_t kFrames = 6;   ///< in a packet
constexpr int kPeriods = 6000;
constexpr ShowTime kStart{1'800'000'000'000'000'000};

/// JACK's ports lie so many samples apart.
constexpr std::size_t kPortSpacing = 8192 + 352;

struct NoDriver final : CardDriver {
  explicit NoDriver(CardLink& its) : link(its) {}

  std::string name() const override { return "no card"; }
  Result<> open() override {
    link.bridge.change_card(media::kSampleRate, kPeriod);
    return {};
  }
  Result<> make_ports(const WantedPorts& wanted) override {
    while (link.bridge.inputs() < wanted.inputs.size()) link.bridge.add_input();
    while (link.bridge.outputs() < wanted.outputs) link.bridge.add_output();
    return {};
  }
  Result<> start() override { return {}; }
  void connect(const WantedPorts& /*wanted*/) override {}
  Result<> check() override { return {}; }
  void close() override {}

  CardLink& link;
};

class Stopwatch {
 public:
  void time(const auto& work) {
    const TrueTime start = machine_now();
    work();
    times_.push_back(machine_now() - start);
  }
  double percent() {
    std::ranges::sort(times_);
    return seconds(times_[times_.size() / 2]) * media::kSampleRate / kPeriod * 100;
  }

 private:
  std::vector<Duration> times_;
};

/// One for each stream, whose channels are scattered over the outputs.
std::deque<media::RouteGroup> scatter(const show::Show& show) {
  std::vector<int> sources(show.streams.size() * kWidth);
  std::iota(sources.begin(), sources.end(), 0);
  std::ranges::shuffle(sources, std::random_device());
  std::deque<media::RouteGroup> groups(show.streams.size());
  for (std::size_t output = 0; output < sources.size(); ++output) {
    media::RouteGroup& group = groups[sources[output] / kWidth];
    group.first.stream = show.streams[sources[output] / kWidth].media;
    group.members.push_back(
        {static_cast<media::OutputId>(output), 1, static_cast<std::uint16_t>(sources[output] % kWidth)});
  }
  return groups;
}

void run(std::size_t channels, os::Core lanes_core, os::Core cards_core) {
  const show::Show show = show::parse_show(fmt::format(R"(
      switch = [{{ name = "core" }}]
      grandmaster = [{{ name = "gm", switch = "core" }}]
      device = [{{ name = "desk", kind = "console", switch = "core", outputs = {}, link = {{ rate = "25G" }} }}]
      stream = [{{ name = "s-{{1..{}}}", from = "desk", channels = 64 }}])",
                                                       channels, channels / kWidth))
                              .value();
  CardLink* link = nullptr;
  const auto make_driver = [&](CardLink& its) { return std::make_unique<NoDriver>(*(link = &its)); };
  const auto card = SoundCard::open(show, show::find_box(show, "desk").value(), {}, true, make_driver).value();
  Published<SoundCard::Feeds>& feeds = card->add_reader();
  feeds.update();
  link->show_ahead = kStart - ShowTime{};
  const std::deque<media::RouteGroup> groups = scatter(show);

  std::vector<float> ports(2 * channels * kPortSpacing);
  std::ranges::generate(ports, [dice = std::minstd_rand()]() mutable { return static_cast<float>(dice()) / 0x1p32F; });
  std::vector<float*> buffers;
  for (std::size_t at = 0; at < ports.size(); at += kPortSpacing) buffers.push_back(&ports[at]);

  Stopwatch exchange, capture, play;
  std::atomic<int> turn = 0;
  const std::jthread cards_thread([&] {
    os::keep_to(std::vector{cards_core});
    for (int period = 0; period < kPeriods; ++period, ++turn) {
      while (turn != 2 * period) continue;
      const TrueTime now = TrueTime{} + from_seconds(period * 1.00002 * kPeriod / media::kSampleRate);
      exchange.time(
          [&] { link->process(now, kPeriod, std::span(buffers).first(channels), std::span(buffers).last(channels)); });
    }
  });
  os::keep_to(std::vector{lanes_core});
  std::vector<std::array<std::uint8_t, kFrames * kWidth * 3>> packets(16);
  media::PacketNumber next = media::sample_at(kStart).n / kFrames;
  int failures = 0;
  for (int period = 0; period < kPeriods; ++period, ++turn) {
    while (turn != 2 * period + 1) continue;
    const media::PacketNumber first = std::exchange(next, (link->bridge.horizon().n - 64) / kFrames);
    capture.time([&] {
      for (const show::Stream& stream : show.streams) {
        for (media::PacketNumber packet = first; packet < next; ++packet)
          failures += card->is_awaited(feeds.get(), stream.media, packet) ||
                      !card->capture(feeds.get(), stream.media, packet, packets[packet % 16]);
      }
    });
    play.time([&] {
      for (const media::RouteGroup& group : groups) {
        for (media::PacketNumber packet = first; packet < next; ++packet) {
          const media::SampleTime stamp{packet * kFrames};
          media::Block block{group.first, packet, stamp, stamp + 192, packets[packet % 16]};
          block.group = &group;
          failures += !card->play(block);
        }
      }
    });
  }
  fmt::print("% of a core: card {:.1f}, capture {:.1f}, play {:.1f}. {} packets failed\n", exchange.percent(),
             capture.percent(), play.percent(), failures);
}

}  // namespace
}  // namespace corvane::native

int main(int count, char** words) {
  if (count != 4) return std::puts("card_cost CHANNELS LANES_CORE CARDS_CORE");
  spdlog::set_level(spdlog::level::warn);
  corvane::native::run(std::stoul(words[1]), std::stoi(words[2]), std::stoi(words[3]));
}
