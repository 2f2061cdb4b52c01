// A sender's chassis on the bench, with a test in the place of both its node and the world around it.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "media/packetiser.hpp"
#include "physics/chassis.hpp"
#include "platform/absent_disk.hpp"
#include "scenario/load.hpp"
#include "show/addresses.hpp"
#include "wire/classify.hpp"

namespace corvane::physics {

class OneCable : public testing::Test, private Surroundings, private evidence::Sink {
 protected:
  /// 2 km of fibre.
  static constexpr Duration kPropagation = 9801ns;

  struct Carried {
    fabric::Frame frame;
    TrueTime arrives;
    TrueTime handed_over;
    std::uint32_t tag;

    std::uint16_t sequence() const { return load_be<std::uint16_t>(&frame.bytes()[wire::kUdpFrameOverhead + 2]); }
  };

  struct Heard {
    std::vector<LocalTime> arrivals;
    std::vector<LocalTime> departures;
    std::vector<bool> carriers;
    std::function<void(Bytes)> also;
  };

  void power_up(Stamps stamps = Stamps::phy) {
    chassis_.emplace(show_, sources_, ChassisSpec{.node = show_.streams[0].sender, .seed = 1, .stamps = stamps},
                     static_cast<Surroundings&>(*this), static_cast<evidence::Sink&>(*this), pool_);
    chassis_->seat(std::make_unique<Ear>(heard_, todo_));
    chassis_->obey(SetCarrier{0, true}, now_);
  }
  void SetUp() override { power_up(); }

  void inflict(show::Impairment impairment, show::TrafficSet traffic = {}) {
    chassis_->obey(BeginLinkFault{++last_fault_, 0, now_, impairment, traffic}, now_);
  }

  /// Gives the chassis every turn that it asks for.
  void run_for(Duration span) {
    const TrueTime end = now_ + span;
    while (now_ < end) now_ = std::min(end, chassis_->turn(now_, now_));
  }

  void send(media::PacketNumber packet, wire::Traffic traffic = wire::Traffic::audio, platform::StampTag tag = 0) {
    todo_.push_back([=, this] { chassis_->ports().send(0, frame_of(packet, traffic).bytes(), tag); });
  }

  /// One each millisecond, numbered by the millisecond.
  void stream(int packets, wire::Traffic traffic = wire::Traffic::audio) {
    for (int sent = 0; sent < packets; ++sent) {
      send((now_ - TrueTime{}) / 1ms, traffic);
      run_for(1ms);
    }
  }

  fabric::Frame frame_of(media::PacketNumber packet, wire::Traffic traffic) {
    const media::Stream& stream = show_.streams[0].media;
    wire::FrameBuffer payload{};
    wire::FrameBuffer frame{};
    wire::Endpoint destination = stream.flows.red.group;
    if (traffic == wire::Traffic::timing) destination.port = 319;
    const wire::Datagram datagram{{stream.flows.red.source, 5004},
                                  destination,
                                  wire::dscp_of(traffic),
                                  media::Packetiser(stream).begin(packet, payload).packet};
    return pool_.copy(wire::build_udp_frame(frame, datagram));
  }

  std::size_t harmed(evidence::Harm harm) const { return std::ranges::count(harms_, harm, &evidence::Harmed::harm); }

  show::Show show_ = show::parse_show(R"(
    name = "Bench"
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    stream = [{ name = "drums", from = "box", channels = 8 }]
    [[device]]
    name = "box"
    kind = "stage-box"
    switch = "core"
    error_ppm = 0
    wander_ppb = 0
    link = { length_m = 2000 }
  )")
                         .value();
  Sources sources_ = Sources::load(show_).value();
  fabric::FramePool pool_;
  std::vector<Carried> carried_;
  std::vector<evidence::Harmed> harms_;
  Heard heard_;
  platform::AbsentDisk disk_;
  control::KeyStore keys_;
  std::optional<Chassis> chassis_;
  TrueTime now_;
  evidence::FaultId last_fault_ = 0;

 private:
  using Todo = std::vector<std::function<void()>>;

  struct Ear final : platform::Node {
    Ear(Heard& notes, Todo& jobs) : heard(notes), todo(jobs) {}
    void on_frame(PortId, Bytes frame, LocalTime arrived) override {
      heard.arrivals.push_back(arrived);
      if (heard.also) heard.also(frame);
    }
    void on_departure(PortId, platform::StampTag, LocalTime departed) override { heard.departures.push_back(departed); }
    void on_carrier(PortId, bool up) override { heard.carriers.push_back(up); }
    LocalTime run() override {
      for (const auto& job : std::exchange(todo, {})) job();
      return LocalTime::never();
    }

    Heard& heard;
    Todo& todo;
  };

  platform::Disk& disk() override { return disk_; }
  control::KeyStore& keys() override { return keys_; }
  void carry(PortId, Departure&& departure) override {
    carried_.push_back({departure.frame, departure.arrives, now_, departure.tag});
  }
  TrueTime fresh_time(TrueTime turn_began) override { return turn_began; }
  void tap(PortId, TrueTime, Bytes) override {}
  void write(const evidence::Record& record) override {
    if (const auto* harm = std::get_if<evidence::Harmed>(&record.fact)) harms_.push_back(*harm);
  }

  Todo todo_;
};

}  // namespace corvane::physics
