#include "switching/hardware.hpp"

#include <spdlog/spdlog.h>

#include <deque>
#include <random>

#include "evidence/forms.hpp"
#include "native/software_clock.hpp"
#include "os/build_name.hpp"

namespace corvane::switching {
namespace {

class OutputLine final : public fabric::Line {
 public:
  OutputLine(Enclosure& enclosure, PortId port) : enclosure_(enclosure), port_(port) {}

  void send(fabric::Frame&& frame, TrueTime leaves, std::uint32_t tag) override {
    enclosure_.carry(port_, std::move(frame), leaves, tag);
  }
  bool stamps_departures() const override {
    const ports::Port* outer = enclosure_.outer_port(port_);
    return outer != nullptr && outer->stamps_departures();
  }

 private:
  Enclosure& enclosure_;
  PortId port_;
};

class InputLine final : public fabric::Line {
 public:
  explicit InputLine(fabric::Inbox& inbox) { lead_to(inbox); }

  void send(fabric::Frame&& frame, TrueTime leaves, std::uint32_t /*tag*/) override {
    far_end_->receive(std::move(frame), leaves);
  }
};

class NoConverters final : public platform::Converters {
  bool capture(const media::Stream&, media::PacketNumber, MutableBytes) override { return false; }
  bool play(const media::Block&) override { return false; }
};

class SwitchLog final : public platform::Reporter {
 public:
  SwitchLog(const std::string& name, fabric::PortBank& ports) : name_(name), ports_(ports) {}

  void clock_status(const timing::ClockStatus& status) override {
    if (std::exchange(state_, status.state) == status.state) return;
    spdlog::info("{}: its clock is now {}", name_, evidence::words(state_)[static_cast<std::size_t>(state_)]);
  }
  void discarded(PortId port, platform::Discard why) override { ports_.count_discard(port, why); }

  // A switch has no routes.
  void route_started(const media::Route&, media::SampleTime) override {}
  void route_stopped(media::OutputId, media::SampleTime) override {}
  void table_status(const control::TableStatus&) override {}
  void gap(const media::Stream&, const media::Gap&) override {}
  void route_stats(const media::Stream&, const media::RouteStats&) override {}

 private:
  const std::string& name_;
  fabric::PortBank& ports_;
  timing::LockState state_ = timing::LockState::unlocked;
};

/// A switch has no converters, so nothing runs on what it steers.
class MachineClock final : public platform::Clock, public fabric::Stamper {
 public:
  MachineClock(const Enclosure& enclosure, TrueTime now) : enclosure_(enclosure), turn_(now) {}

  void move_to(TrueTime now) { turn_ = now; }
  static TrueTime when(LocalTime reading) { return {reading.ns}; }

  LocalTime now() const override { return read(turn_); }
  ShowTime calendar() const override { return native::machine_calendar(); }
  timing::StampQuality stamp_quality(PortId port) const override {
    const ports::Port* outer = enclosure_.outer_port(port);
    return outer != nullptr ? outer->stamp_quality() : timing::StampQuality{};
  }
  void steer(const Timeline&) override {}
  void steer_samples(const std::optional<Timeline>&, Duration) override {}

  LocalTime stamp_media(PortId, Bytes, TrueTime arrives) override { return read(arrives); }
  LocalTime stamp_arrival(TrueTime at) override { return read(at); }
  LocalTime stamp_departure(TrueTime at) override { return read(at); }

 private:
  static LocalTime read(TrueTime at) { return {at.ns}; }

  const Enclosure& enclosure_;
  TrueTime turn_;
};

std::vector<fabric::PortSpec> specs_of(const SwitchPlan& plan) {
  std::vector<fabric::PortSpec> specs;
  for (PortId port = 0; port < plan.ports.size(); ++port) specs.push_back(plan.spec_of(port));
  return specs;
}

class MachineHardware final : public Hardware {
 public:
  MachineHardware(Enclosure& enclosure, TrueTime now)
      : enclosure_(enclosure),
        clock_(enclosure, now),
        ports_(
            specs_of(enclosure.plan()),
            [this](PortId port) -> fabric::Line& { return outputs_.emplace_back(enclosure_, port); },
            enclosure.frames(), clock_),
        log_(enclosure.plan().name, ports_),
        platform_{.clock = clock_,
                  .converters = converters_,
                  .reporter = log_,
                  .disk = enclosure.disk(),
                  .keys = enclosure.keys(),
                  .entropy = Random(std::random_device()()).next(),
                  .link_disk = enclosure.link_disk(),
                  .serial = control::holder_of(enclosure.plan().name),
                  .build = os::build_name()} {
    for (PortId port = 0; port < ports_.count(); ++port) {
      inputs_.emplace_back(ports_.inbox(port));
      enclosure.set_enabled(port, true);
    }
  }

  const platform::Platform& platform() const override { return platform_; }
  fabric::PortBank& ports() override { return ports_; }
  fabric::Line& input_line(PortId port) override { return inputs_[port]; }
  void begin_turn(TrueTime now) override { clock_.move_to(now); }
  void seat(std::unique_ptr<platform::Node> node) override {
    node_ = std::move(node);
    ports_.forward_streams_by(dynamic_cast<fabric::StreamTable*>(node_.get()));
  }
  void deliver(fabric::PortRange from, TrueTime now) override { ports_.deliver(*node_, from, now); }
  void run() override { next_run_ = MachineClock::when(node_->run()); }
  TrueTime next_run() const override { return next_run_; }

 private:
  Enclosure& enclosure_;
  MachineClock clock_;
  std::deque<OutputLine> outputs_;
  fabric::PortBank ports_;
  std::deque<InputLine> inputs_;
  NoConverters converters_;
  SwitchLog log_;
  platform::Platform platform_;
  TrueTime next_run_;
  std::unique_ptr<platform::Node> node_;
};

}  // namespace

std::unique_ptr<Hardware> make_machine_hardware(Enclosure& enclosure, TrueTime now) {
  return std::make_unique<MachineHardware>(enclosure, now);
}

}  // namespace corvane::switching
