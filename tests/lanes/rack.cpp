#include "lanes/rack.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/random.hpp"
#include "evidence/forms.hpp"
#include "lanes/fake_threads.hpp"
#include "native/media_lane.hpp"
#include "nodes/wide_desk.hpp"
#include "ports/jack.hpp"
#include "show/load.hpp"
#include "wire/frame.hpp"
#include "worlds/scratch.hpp"

namespace corvane::lanes {
namespace {

using enum Night::Change;
using media::samples_in;
using media::SampleTime;

constexpr TrueTime kStart{nodes::kNoon.ns};
constexpr SampleTime kFirstSample = media::sample_at(ShowTime{kStart.ns});
constexpr Duration kTick = 250us;

/// As control::Switcher has it.
constexpr Duration kCueAhead = 60ms;

enum Source : std::uint8_t { kDesk, kBackup, kBox, kOtherBox, kSources };
constexpr std::array<const char*, kSources> kNames{"desk", "backup", "box", "other box"};

media::Stream stream_of(StreamId id) {
  media::Stream stream = nodes::eight_channels(id);
  stream.format = media::AudioFormat{8, static_cast<std::uint16_t>(id == kDesk ? 12 : 48)};
  return stream;
}

struct TrueCrystal final : native::Crystal {
  LocalTime read(TrueTime at) const override { return {at.ns}; }
  TrueTime when(LocalTime reading) const override { return {reading.ns}; }
};

class Rack final : nodes::QuietPlatform, media::ReceiverActions {
 public:
  explicit Rack(const Night& night) : night_(night) {
    for (const Leg leg : kLegs) {
      ports::JackOptions options{.address = wire::Ipv4::of(10, 1, 0, 7)};
      if (night.has_small_rings) options.blocks = 128;
      jacks_[leg] = ports::Jack::open(jack_of(leg), options).value();
    }
    network_ = native::NodeNetwork::open({{jack_of(Leg::red), jack_of(Leg::blue)}, {}}).value();
    const native::MediaLane::Parts parts{show_, numbers_, nullptr, *network_, files_, nullptr, crystal_, false};
    for (std::size_t lane = 0; lane < night.lanes; ++lane)
      lanes_.push_back(std::make_unique<native::MediaLane>(parts, native::ThreadRecords(1 + lane, log_, nullptr)));
    for (const Leg leg : kLegs) {
      links_[leg] = jacks_[leg]->accept().value();
      network_->leg(leg).check_link(nodes::kNoon, false);
    }
    if (night.lanes == 2) {
      lanes_[0]->set_standby(*lanes_[1]);
      lanes_[1]->start(engine_.add_standby(*this));
    }
    engine_.set_mutes_when_unlocked(night.mutes_when_unlocked);
    receiver().prepare(std::vector<media::Route>{{stream_of(kOtherBox)}});
    receiver().patch(routes_);
    lanes_[0]->start(engine_);
  }

  Outcome run() {
    Random random(night_.seed);
    const auto stall_of = [&](int thread) {
      const TrueTime from = kStart + night_.stall_at;
      const int readings = thread != Night::kControl && random.chance(0.5) ? static_cast<int>(random.below(12)) : 0;
      return (night_.stalled & thread) != 0 ? FakeThreads::Stall{from, from + night_.stall, readings}
                                            : FakeThreads::Stall{};
    };
    threads_.add([this] { run_switches(); }, {});
    for (std::size_t lane = 0; lane < lanes_.size(); ++lane)
      threads_.add([this, lane] { lanes_[lane]->serve(); }, stall_of(1 << lane));
    FakeThreads::Stall of_control = stall_of(Night::kControl);
    if (of_control.until != TrueTime::never()) of_control.until += 3ms;  // the lanes have the higher priority
    threads_.add([this] { run_control(); }, of_control);
    threads_.run_until(kStart + night_.length + media::kGapNotice);
    for (std::size_t output = 0; output < Outcome::kOutputs; ++output) describe(output);
    for (const auto& [route, stats] : stats_) {
      for (const Leg leg : kLegs) outcome_.blamed[leg] += stats.legs[leg].lost + stats.legs[leg].late;
    }
    return outcome_;
  }

 private:
  struct Sound {
    StreamId source = kSources;
    std::int64_t offset = 0;  ///< from its stamp until it fires
    bool operator==(const Sound&) const = default;
  };

  std::string jack_of(Leg leg) const { return folder_.path() / fmt::format("amp.{}", name(leg)); }
  media::Receiver& receiver() { return engine_.receiver(); }
  Duration elapsed() const { return threads_.now() - kStart; }

  bool is_lost(Leg leg, StreamId source, media::PacketNumber packet, Duration stamp) const {
    if (Random(night_.seed).fork(packet * kSources + source).fork(port_of(leg)).chance(night_.loss)) return true;
    if (source != kDesk || stamp < night_.change_at) return false;
    const Duration since = stamp - night_.change_at;
    return night_.change == desk_dies || (night_.change == desk_drops_out_briefly && since < 15ms) ||
           (night_.change == desk_drops_out && since < 70ms) ||
           (night_.change == red_loses_the_desk && leg == Leg::red);
  }

  void send(Leg leg, StreamId source, Duration at) {
    const media::Stream stream = stream_of(source);
    const media::Cadence cadence(stream.format);
    const ShowTime sent = ShowTime{kStart.ns} + at - (leg == Leg::blue ? 4 * kTick : kTick);
    const media::PacketNumber packet = cadence.first_heard(media::sample_at(sent)) - 1;
    if (cadence.send_time(packet) != sent) return;
    if (is_lost(leg, source, packet, media::time_of(cadence.stamp(packet)) - ShowTime{kStart.ns})) return;
    std::array<std::uint8_t, wire::kMaxDatagramPayload> payload{};
    const Bytes bytes = media::Packetiser(stream).begin(packet, payload).packet;
    wire::FrameBuffer buffer;
    const wire::Datagram datagram{{stream.flows[leg].source, 5004}, stream.flows[leg].group, 0, bytes};
    links_[leg]->out().media.write(kStart + at, wire::build_udp_frame(buffer, datagram));
  }

  void run_switches() {
    for (const Leg leg : kLegs) {
      for (StreamId source = 0; source < kSources; ++source) send(leg, source, switched_until_);
      links_[leg]->media_bell().ring();
      if (links_[leg]->peers_alarm() < threads_.now()) links_[leg]->alarm_bell().ring();
    }
    threads_.sleep_until(kStart + (switched_until_ += kTick));
  }

  void change_routes() {
    if (night_.change == cue_of_another_source || night_.change == edit) routes_[1].stream = stream_of(kOtherBox);
    if (night_.change == cue_of_a_shorter_delay || night_.change == edit) routes_[2].delay_samples = 100;
    if (night_.change == cue_of_a_longer_delay) routes_[2].delay_samples = 1000;
    if (night_.change != cue_that_joins_two_routes) return;
    routes_.pop_back();
    routes_.back().channels = 2;
    routes_.back().delay_samples = 0;
  }

  void make_change() {
    const SampleTime at = kFirstSample + samples_in(night_.change_at);
    if (night_.change == shorter_latency || night_.change == longer_latency) {
      const Duration next = night_.latency + (night_.change == longer_latency ? 50ms : -10ms);
      return receiver().set_latency(next, {2, media::time_of(at), night_.latency}, 2);
    }
    if (night_.change == none || night_.change > edit || has_changed_) return;
    if (night_.change != edit) receiver().expect_patch(at);
    if (elapsed() < night_.change_at - (night_.change == edit ? 2ms : kCueAhead)) return;
    has_changed_ = true;
    change_routes();
    receiver().patch(routes_, at);
    receiver().expect_patch({});
  }

  void run_control() {
    const LocalTime now = crystal_.read(threads_.now());
    receiver().set_clock({}, now, {}, {.unlocked_from = now + 440ms});
    make_change();
    receiver().run();
    outcome_.is_on_backup |= !receiver().take_failovers().empty();
    for (const Leg leg : kLegs) network_->leg(leg).end_turn(now);
    threads_.sleep_until(threads_.now() + 1ms);
  }

  void write(const media::Block& block) {
    const std::size_t frames = block.content.size() / (8 * media::kSampleBytes);
    for (std::size_t channel = 0; channel < block.route.channels; ++channel) {
      std::vector<Sound>& fired = fired_[block.route.output + channel];
      const auto first = static_cast<std::size_t>(block.fire - kFirstSample);
      fired.resize(std::max(fired.size(), first + frames));
      for (Sound& sound : std::span(fired).subspan(first, frames)) {
        if (block.precedence != media::Precedence::fallback || sound == Sound{})
          sound = {block.route.stream.id, block.fire - block.stamp};
      }
    }
  }

  bool takes_groups() const override { return true; }

  bool play(const media::Block& block) override {
    threads_.spend(2us);
    const bool is_in_time = threads_.now().ns < block.fire_time().ns;
    if (block.group != nullptr && !is_in_time) return false;
    const auto write_one = [this](const media::Block& own) { write(own); };
    if (is_in_time) block.group != nullptr ? block.group->for_each_block(block, write_one) : write(block);
    outcome_.is_marked |= block.unlocked;
    using enum media::Claims::Fate;
    return (block.claims == nullptr || block.claims->claim(block.packet, is_in_time ? played : missed)) && is_in_time;
  }

  SampleTime set_muted(bool muted, SampleTime from) override {
    if (muted) muted_.push_back({from, media::kNoStamp});
    if (!muted && !muted_.empty()) muted_.back().until = from;
    return from;
  }

  void gap(const media::Stream& stream, const media::Gap& gap) override {
    const media::Cadence cadence(stream.format);
    const auto last = cadence.first_from(kFirstSample + samples_in(night_.length - night_.latency - 100ms));
    const std::int64_t samples = cadence.stamp(std::min(gap.first + gap.packets, last)) - cadence.stamp(gap.first);
    const char* cause = evidence::words(gap.cause).at(static_cast<std::size_t>(gap.cause));
    if (samples > 0) outcome_.gap_samples[fmt::format("{} {}", gap.output, cause)] += samples;
  }

  void route_stats(const media::Stream& /*stream*/, const media::RouteStats& stats) override {
    stats_[{stats.output, stats.stream}] = stats;
  }

  void describe(std::size_t output) {
    std::vector<Sound>& fired = fired_[output];
    fired.resize(samples_in(night_.length));
    Sound last;
    for (std::int64_t n = 0; n < std::ssize(fired); ++n) {
      const auto covers = [&](media::SampleSpan it) {
        return it.from <= kFirstSample + n && kFirstSample + n < it.until;
      };
      const Sound sound = std::ranges::any_of(muted_, covers) ? Sound{} : fired[n];
      if (sound == Sound{} && !outcome_.heard[output].empty()) outcome_.silent[output] += Duration{1s} / 48'000;
      if (std::exchange(last, sound) == sound) continue;
      outcome_.heard[output].push_back(
          fmt::format("{}+{:g}ms from {:g}ms", sound == Sound{} ? "silence" : kNames.at(sound.source),
                      static_cast<double>(sound.offset) / 48, static_cast<double>(n) / 48));
    }
  }

  void send(Leg /*leg*/, const wire::Datagram& /*datagram*/) override {}
  void join(const media::Stream& stream) override {
    for (const Leg leg : kLegs) network_->join(leg, stream.flows[leg].group, stream.flows[leg].source);
  }
  void leave(const media::Stream& stream) override {
    for (const Leg leg : kLegs) network_->leave(leg, stream.flows[leg].group, stream.flows[leg].source);
  }
  void wake_player() override {
    if (!lanes_.empty()) lanes_[0]->wake();
  }

  const Night night_;
  const show::Show show_ = show::parse_show(fmt::format(R"(name = "Rack"
    latency = "{}ms"
    switch = [{{ name = "core" }}]
    grandmaster = [{{ name = "gm", switch = "core" }}]
    device = [{{ name = "amp", kind = "amplifier", switch = "core" }}])",
                                                        night_.latency / 1ms))
                               .value();
  const evidence::StreamNumbers numbers_{show_};
  evidence::Scratch folder_;
  native::InputFiles files_{show_, folder_.path(), {}, ""};
  native::NodeLog log_{show_, 0, 3, {}};
  FakeThreads threads_{kStart};
  TrueCrystal crystal_;
  PerLeg<std::unique_ptr<ports::Jack>> jacks_;
  PerLeg<std::shared_ptr<ports::MemoryLink>> links_;
  Duration switched_until_{};
  std::unique_ptr<native::NodeNetwork> network_;
  std::vector<std::unique_ptr<native::MediaLane>> lanes_;
  nodes::MediaEngine engine_{night_.latency, *this, *this, media::Threads::two};
  std::vector<media::Route> routes_{{.stream = stream_of(kDesk), .channels = 2, .backup = {{stream_of(kBackup)}}},
                                    {stream_of(kBox), 0, 1, 2, 240},
                                    {stream_of(kBox), 1, 1, 3, 480}};
  bool has_changed_ = false;

  std::array<std::vector<Sound>, Outcome::kOutputs> fired_;
  std::vector<media::SampleSpan> muted_;
  std::map<std::pair<media::OutputId, StreamId>, media::RouteStats> stats_;
  Outcome outcome_;
};

}  // namespace

Outcome play(const Night& night) {
  spdlog::set_level(spdlog::level::err);
  return std::make_unique<Rack>(night)->run();
}

}  // namespace corvane::lanes
