#include "physics/chassis.hpp"

#include "base/overloaded.hpp"
#include "physics/draws.hpp"
#include "wire/classify.hpp"

namespace corvane::physics {
namespace {

/// A frame's modelled time falls behind by up to a tick at each switch. This keeps that from adding up.
constexpr Duration kLongestLag = 2ms;

Random draws_for(const ChassisSpec& spec, Draw purpose) {
  return draws(spec.seed, purpose, spec.node, spec.power_up.life);
}

}  // namespace

Chassis::Chassis(const show::Show& show, const Sources& sources, const ChassisSpec& spec, Surroundings& world,
                 evidence::Sink& evidence, fabric::FramePool& frames)
    : spec_(spec),
      witness_(evidence, spec.power_up.at),
      backplane_{show, sources, world, witness_, frames, spec.stamps},
      oscillator_(show.nodes[spec.node].oscillator, draws(spec.seed, Draw::crystal, spec.node),
                  draws_for(spec, Draw::wander), spec.power_up.at),
      gnss_(show.start, draws_for(spec, Draw::gnss)),
      clock_(oscillator_, gnss_, witness_, show.start + spec.power_up.calendar_error, spec.kernel_lateness),
      ports_(backplane_, spec.node, spec.pcap_ports, oscillator_, draws_for(spec, Draw::stamp_noise)),
      converters_(sources.numbers(), &sources, *this, witness_, spec.listen),
      status_recorder_(show, sources.numbers(), witness_, ports_),
      platform_{clock_,       converters_,  status_recorder_,
                world.disk(), world.keys(), draws_for(spec, Draw::entropy).next() ^ spec.salt},
      keys_given_(world.keys().ring().newest().number),
      wake_(spec.power_up.at),
      counters_due_(spec.power_up.at + 1s) {
  frames.set_marks(show.marks());
  platform_.panel = &panel_;
  platform_.build = spec.build;
  platform_.link_disk = world.link_disk();
  Random serial(show.nodes[spec.node].uid);
  for (const char letter : spec.power_up.spare) serial = serial.fork(static_cast<std::uint8_t>(letter));
  platform_.serial = serial.next();
  witness_.write(evidence::Boot{});
}

void Chassis::obey(const Order& order, TrueTime now) {
  move_to(now);
  std::visit(Overloaded{
                 [&](const SetCarrier& carrier) { ports().set_carrier(carrier.port, carrier.up); },
                 [&](const BeginLinkFault& fault) {
                   ports_.begin_fault(fault, draws_for(spec_, Draw::link_fault).fork(fault.id));
                 },
                 [&](const platform::Press& press) {
                   panel_.press(press);
                   wake_ = std::min(wake_, now);
                 },
                 [&](const EditKeys& edit) { edit_keys(edit); },
                 [&](const BeginHeat& heat) { oscillator_.begin_heat(heat); },
                 [&](const BeginBadStamps& fault) { ports_.begin_bad_stamps(fault); },
                 [&](const BeginReferenceFault& fault) { gnss_.begin_fault(fault); },
                 [&](const EndFault& fault) {
                   ports_.end_fault(fault.id);
                   gnss_.end_fault(fault.id);
                   oscillator_.end_heat(fault.id, now);
                 },
             },
             order);
}

void Chassis::edit_keys(const EditKeys& edit) {
  if (platform_.keys.ring().is_secret()) platform_.keys.replace(edited(platform_.keys.ring(), keys_given_, edit));
}

TrueTime Chassis::turn(TrueTime now, TrueTime horizon) {
  ports().offer_from(now - kLongestLag, now, now - fabric::kMissedItsMoment);
  do {
    deliver(ports().all(), now);
    run();
    ports().transmit(ports().all(), horizon);
  } while (ports().next_stamp() <= now);  // so that a Follow_Up leaves in the same turn as its Sync
  return std::min(next_turn(), ports().next_transmission());
}

bool Chassis::deliver_in_place(PortId port, Bytes frame, TrueTime arrives, TrueTime now) {
  const TrueTime due = ports().inbox(port).due(frame.size(), arrives);
  if (due > now || !wire::is_media(wire::classify(frame))) return false;
  move_to(now);
  ports().offer_from(witness_.now(), witness_.now());
  ports().deliver_in_place(*node_, port, frame, arrives, due);
  return true;
}

void Chassis::lapse_lock(TrueTime at) {
  move_to(at);
  status_recorder_.lapse_lock();
}

void Chassis::run_node() {
  const TrueTime now = witness_.now();
  // A turn at least once a second, even for a node that wants none, keeps its counters fresh.
  wanted_ = std::clamp(node_->run(), clock_.now(), clock_.now() + 1s);
  status_recorder_.renew_lock();
  wake_ = std::max(now + 1ns, oscillator_.when(wanted_));
  if (now >= counters_due_) {
    // A box that waits for a place has no clock, whose readings would show that it runs.
    ports_.write_counters(!clock_.is_set());
    counters_due_ = now + 1s;
  }
}

// A sender wakes a few nanoseconds after its packet is whole, and must not be taken to have missed it.
TrueTime Chassis::next_capture(Duration packet_time) const {
  return clock_.is_set() ? std::max(wake_, clock_.next_multiple(wanted_ - 1us, packet_time)) : TrueTime::never();
}

TrueTime Chassis::next_beat(Duration period) const {
  return clock_.is_set() ? clock_.next_multiple(clock_.now(), period) : TrueTime{};
}

void Chassis::settle(TrueTime now) {
  move_to(now);
  clock_.write_reading();
  ports_.write_counters();
  ports().abandon_queues();
}

void Chassis::finish(TrueTime now) {
  settle(now);
  witness_.write(evidence::End{});
}

recording::WordClock::Tick Chassis::tick() {
  const TrueTime now = backplane_.world.fresh_time(witness_.now());
  return {now, clock_.is_set() ? clock_.reading_at(now) : ShowTime{}, clock_.renumbering()};
}

}  // namespace corvane::physics
