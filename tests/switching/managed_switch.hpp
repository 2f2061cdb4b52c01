// A show's red switch on time that a test gives, with the test at the far end of each link, and the part of a
// controller that serves switches.
#pragma once

#include <spdlog/spdlog.h>

#include <map>

#include "assembly/routing_settings.hpp"
#include "control/show/switch_server.hpp"
#include "show/addresses.hpp"
#include "show/load.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"
#include "switching/fake_port.hpp"
#include "switching/machine_plan.hpp"
#include "switching/switch_group.hpp"

namespace corvane::switching {

/// The show has a switch "core" and a controller "control". A machine's own switch holds every host instead.
class ManagedSwitch final : control::Outlet {
 public:
  ManagedSwitch(const std::string& file, bool is_of_machine)
      : show_(show::parse_show(file).value()),
        first_(show_),
        compiled_(assembly::compile(show_)),
        transport_(node("control").uid, *this, show_.uid),
        key_server_(keys_, transport_, {},
                    is_of_machine ? std::vector{std::string(kMachine)} : std::vector<std::string>{}) {
    spdlog::set_level(spdlog::level::err);
    const std::array core{show::find_node(show_, "core-red").value()};
    SwitchPlan plan = is_of_machine ? plan_of_machine() : plan_switches(show_, core, {}).value().front();
    switch_address_ = plan.config.address;
    for (PortPlan& port : plan.ports) {
      std::get<OuterLink>(port.link).open = [this, name = port.name](ports::Poller&) {
        auto fake = std::make_unique<FakePort>(now_);
        links_[name] = fake.get();
        return fake;
      };
    }
    group_ = SwitchGroup::open({std::move(plan)}, make_machine_hardware, poller_, now_).value();
    host("control").on_other = [this](const wire::Datagram& datagram) { hear(datagram); };
    publish();
  }

  void apply(const std::string& file) {
    show_ = show::revise(show_, show::parse_show(file).value()).value();
    compiled_ = assembly::compile(show_);
    publish();
  }

  /// Takes a turn at each tick.
  void run_for(Duration span) { run_for(span, group_->tick()); }
  void run_for(Duration span, Duration step) {
    for (const TrueTime end = now_ + span; now_ < end;) {
      now_ += step;
      for (std::optional<TrueTime> due = now_; due;) due = group_->turn(now_, *due).stopped_at;
      server_.send({now_.ns});
    }
  }

  /// By its name when the switch started.
  FakePort& host(const std::string& name) { return *links_.at(name + ".red"); }
  wire::Ipv4 address(const std::string& name) const {
    return show::address_of(show::find_node(first_, name).value(), Leg::red);
  }

  const show::Show& show() const { return show_; }
  const SwitchGroup& group() const { return *group_; }
  TrueTime now() const { return now_; }
  std::string waits_for() const { return server_.waits_for({now_.ns}); }
  std::string needs_restart() const { return server_.needs_restart({now_.ns}); }

 private:
  static constexpr auto kMachine = "server.red";

  const show::Node& node(const std::string& name) const { return first_.nodes[show::find_node(first_, name).value()]; }

  SwitchPlan plan_of_machine() const {
    deploy::MachineSwitch own{
        .name = kMachine, .address = wire::Ipv4::of(10, 1, 9, 9), .keys = control::Keyring::none().for_box(kMachine)};
    for (const show::Node& it : show_.nodes) {
      if (it.role == show::Role::network_switch || it.role == show::Role::wall_socket) continue;
      const auto rate = static_cast<std::int64_t>(show_.links[it.ports.front()].bits_per_second);
      own.nodes.push_back({it.name, address(it.name), rate, it.role == show::Role::controller});
    }
    own.controllers.push_back({node("control").uid, address("control")});
    return plan_machine_switch(show_, own, {}).value();
  }

  /// Until what the last version no longer allows has ended.
  void publish() {
    key_server_.set_members(compiled_, node("control").uid, true);
    server_.follow(++version_);
    run_for(nodes::ForwardingInForce::kOverlap + 2s, 20ms);
  }

  void hear(const wire::Datagram& datagram) {
    if (datagram.destination.port != control::kUdpPort) return;
    const control::ControlTransport::Delivery delivery = transport_.receive(datagram.payload);
    const auto* report = delivery.message ? std::get_if<control::StatusReport>(&*delivery.message) : nullptr;
    if (report == nullptr) return;
    key_server_.hear(Leg::red, delivery, false, {now_.ns});
    server_.hear(delivery.from, Leg::red, *report, {now_.ns});
  }

  void send(Leg leg, Uid /*to*/, Bytes datagram) override {
    if (leg != Leg::red) return;
    const wire::Endpoint from{address("control"), control::kUdpPort};
    host("control").write(frame_of({from, {switch_address_, control::kUdpPort}, 0, datagram}), now_);
  }
  void commit(Transaction /*transaction*/) override {}
  control::KeyStore& keys() override { return keys_; }

  TrueTime now_ = TrueTime{} + 1h;
  show::Show show_;
  show::Show first_;
  control::CompiledShow compiled_;
  control::ShowVersion version_ = 0;
  control::KeyStore keys_;
  control::ControlTransport transport_;
  control::KeyServer key_server_;
  control::SwitchServer server_{compiled_, key_server_};
  ports::Poller poller_;
  std::map<std::string, FakePort*> links_;
  wire::Ipv4 switch_address_;
  std::unique_ptr<SwitchGroup> group_;
};

}  // namespace corvane::switching
