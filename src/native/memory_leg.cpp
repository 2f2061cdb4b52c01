#include "native/memory_leg.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/random.hpp"
#include "native/host_clock.hpp"
#include "wire/address_text.hpp"
#include "wire/stream_group.hpp"

namespace corvane::native {
namespace {

/// So that a flood on one leg cannot keep control from the other, or from its timers.
constexpr std::size_t kBatch = 256;

/// A controller's ring holds seconds of a large plant's reports, and every answer would wait behind them all. So while
/// it cannot empty the ring, it passes over those that are older than this. All are repeated.
constexpr Duration kOldestInABacklog = 1s;

constexpr Duration kOverrunReportInterval = 1s;

/// A memory port has no card, so this machine and the jack's path stand for one in the box's serial number.
std::uint64_t hardware_address_of(const std::filesystem::path& jack) {
  constexpr std::uint64_t kLocallyAdministered = std::uint64_t{2} << 40;
  std::string machine;
  std::ifstream("/etc/machine-id") >> machine;
  std::error_code ignored;
  Random mixed(0);
  for (const char letter : machine + absolute(jack, ignored).lexically_normal().string())
    mixed = mixed.fork(static_cast<std::uint8_t>(letter));
  return kLocallyAdministered | mixed.next() >> 24;
}

}  // namespace

MemoryLeg::MemoryLeg(Leg leg, const std::filesystem::path& jack, PortStamps& stamps)
    : leg_(leg),
      stamps_(stamps),
      plug_(jack),
      hardware_address_(hardware_address_of(jack)),
      stack_(port_of(leg), {}, *this),
      counters_{.port = port_of(leg)} {
  // The switch answers while the node sets itself up.
  plug_.attend();
}

std::string MemoryLeg::describe() const { return fmt::format("on the memory port {}", plug_.path().string()); }

void MemoryLeg::join(wire::Endpoint group, wire::Ipv4 source) {
  stack_.join(group, source);
  are_lanes_stale_ |= wire::is_stream(group);
}

void MemoryLeg::leave(wire::Endpoint group, wire::Ipv4 source) {
  stack_.leave(group, source);
  are_lanes_stale_ |= wire::is_stream(group);
}

void MemoryLeg::prefer_address(wire::Ipv4 address) {
  if (std::exchange(fixed_address_, address) != address) check_address();
}

void MemoryLeg::check_address() const {
  if (fixed_address_ == wire::Ipv4{} || address() == wire::Ipv4{} || address() == fixed_address_) return;
  spdlog::warn(
      "{} gives this node {}, but receivers take its streams only from {}; start the switch with the same show",
      plug_.path().string(), dotted(address()), dotted(fixed_address_));
}

MediaLeg& MemoryLeg::add_lane(WakeEvent& wake) {
  are_lanes_stale_ = true;
  return *lanes_.emplace_back(Lane{std::make_unique<MemoryMediaLeg>(leg_, !lanes_.empty()), &wake}).leg;
}

std::optional<Duration> MemoryLeg::switches_latency() const {
  if (!plug_.link()) return std::nullopt;
  return plug_.link()->peers_latency();
}

void MemoryLeg::send(PortId /*port*/, Bytes frame, platform::StampTag tag) {
  if (!counters_.carrier) {
    ++counters_.no_carrier;
    return;
  }
  const TrueTime at = machine_now();
  plug_.link()->out().control.write(at, frame);
  has_sent_ = true;
  ++counters_.frames_out;
  counters_.bytes_out += frame.size();
  if (tag != platform::kNoStamp) departures_.push_back({tag, at});
}

TrueTime MemoryLeg::watch(std::vector<pollfd>& watched, Sleep sleep) {
  ports::MemoryLink* link = plug_.link().get();
  watched.push_back(link != nullptr ? link->control_bell().to_watch() : plug_.to_watch());
  if (!departures_.empty() || has_left_frames_) return {};
  if (link == nullptr || sleep == Sleep::through_all_messages) return TrueTime::never();
  link->control_bell().arm(sleep == Sleep::through_timing ? ports::Bell::News::other : ports::Bell::News::timing);
  // A change of carrier rings no bell that was not yet armed.
  return is_up() == counters_.carrier ? link->in().control.next_time() : TrueTime{};
}

void MemoryLeg::collect(std::span<const pollfd> polled, Turn& turn) {
  ports::MemoryLink* link = plug_.link().get();
  const bool sheds = std::exchange(has_left_frames_, false) && lanes_.empty();
  if (link == nullptr) {
    has_plug_news_ |= is_ready(polled, plug_.to_watch());
    return;
  }
  ports::Bell& bell = link->control_bell();
  bell.disarm();
  if (is_ready(polled, bell.to_watch())) bell.clear();
  has_plug_news_ |= bell.has_hung_up();
  ports::FrameReader& reader = link->in().control;
  if (departures_.empty() && reader.is_empty()) return;

  const TrueTime now = turn.begin();
  for (const auto& [tag, at] : std::exchange(departures_, {}))
    turn.departed(leg_, tag, stamps_.stamp(leg_, turn.stamp(at)));
  wire::FrameBuffer buffer;
  std::size_t taken = 0;
  while (taken < kBatch) {
    const std::optional<ports::TimedFrame> arrival = reader.take(buffer, now);
    if (!arrival) break;
    if (sheds && now - arrival->at > kOldestInABacklog) continue;
    take_arrival(*arrival, turn);
    ++taken;
  }
  reader.commit();
  has_left_frames_ = taken == kBatch;
}

void MemoryLeg::take_arrival(const ports::TimedFrame& arrival, Turn& turn) {
  ++counters_.frames_in;
  const std::optional<wire::Frame> frame = wire::parse_frame(arrival.bytes);
  if (frame && stack_.accepts(*frame)) {
    const bool is_event = frame->datagram.destination.port == wire::ptp::kEventPort;
    const LocalTime exact = turn.stamp(arrival.at);
    return turn.arrived(leg_, frame->datagram, is_event ? stamps_.stamp(leg_, exact) : exact);
  }
  const std::optional<platform::Discard> discard = frame ? stack_.answer(*frame) : platform::Discard::malformed;
  if (discard) ++(discard == platform::Discard::malformed ? counters_.malformed : counters_.unwanted);
}

bool MemoryLeg::check_link(LocalTime now, bool /*may_have_lost_ptp*/) {
  if (std::exchange(has_plug_news_, false) || (!plug_.link() && now >= plug_due_)) attend_plug(now);
  if (now >= overruns_due_) {
    overruns_due_ = now + kOverrunReportInterval;
    report_overruns();
  }
  const bool up = is_up();
  if (std::exchange(counters_.carrier, up) == up) return false;
  stack_.on_carrier(up);
  return true;
}

void MemoryLeg::attend_plug(LocalTime now) {
  plug_due_ = now + ports::Plug::kRetryInterval;
  if (plug_.attend()) {
    are_lanes_stale_ = true;
    departures_.clear();
    has_sent_ = false;
  }
  if (std::exchange(plug_trouble_, plug_.trouble()) != plug_.trouble() && !plug_trouble_.empty())
    spdlog::warn("{} waits: {}", name(leg_), plug_trouble_);
  if (plug_.address() == address()) return;
  stack_.set_address(plug_.address());
  spdlog::info("{} now has {}", name(leg_), dotted(address()));
  check_address();
}

// The first lane counts what it never saw as lost on this leg, which would else be blamed on the network.
void MemoryLeg::report_overruns() {
  const std::uint64_t overruns = lanes_.empty() ? 0 : lanes_.front().leg->overruns();
  if (std::exchange(overruns_told_, overruns) == overruns) return;
  trouble_ = Error{
      fmt::format("{}: packets arrived but were dropped, because this machine did not read them in time", name(leg_))};
}

LocalTime MemoryLeg::end_turn(LocalTime now) {
  if (std::exchange(are_lanes_stale_, false)) publish_to_lanes();
  const LocalTime igmp_due = stack_.run(now);
  if (std::exchange(has_sent_, false)) plug_.link()->control_bell().ring();
  return plug_.link() ? igmp_due : plug_due_;
}

void MemoryLeg::publish_to_lanes() {
  if (lanes_.empty()) return;
  const MemoryMediaLeg::Links links{plug_.link(), address(),
                                    std::make_shared<StreamJoins>(stack_.joins(), unicast_ports_)};
  for (const Lane& lane : lanes_) {
    lane.leg->publish(links);
    lane.wake->raise();
  }
}

evidence::PortCounters MemoryLeg::all_counters() const {
  evidence::PortCounters all = counters_;
  for (const Lane& lane : lanes_) lane.leg->add_counters_to(all);
  return all;
}

}  // namespace corvane::native
