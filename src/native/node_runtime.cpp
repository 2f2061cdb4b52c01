#include "native/node_runtime.hpp"

#include <spdlog/spdlog.h>

#include <random>

#include "native/box_serial.hpp"
#include "native/log_time.hpp"
#include "nodes/combined_host.hpp"
#include "os/build_name.hpp"
#include "os/scheduling.hpp"
#include "show/latency.hpp"
#include "timing/segment.hpp"

namespace corvane::native {
namespace {

/// The node is asked to stop, and a probe or a console is attended, only between turns.
constexpr Duration kLongestSleep = 50ms;

constexpr Duration kCountersInterval = 1s;

/// On a large segment and at a long latency, a device looks for timing and control this often, and no message wakes it.
constexpr Duration kControlRest = 25ms;

const Crystal& choose_crystal(Probe* probe, const HostClock& own) {
  const Crystal* given = probe != nullptr ? probe->crystal() : nullptr;
  return given != nullptr ? *given : own;
}

void log_port_fault(PortId port, const timing::PortFault& fault, std::uint8_t own_domain) {
  if (fault == timing::PortFault{}) return;
  spdlog::warn("{} gives no time: {}. {}", name(leg_of(port)), cause_of(fault, own_domain), advice_on(fault));
}

/// A leader cannot tell whether clocks beyond a switch are asking it for the time in vain.
bool may_have_lost_ptp(const timing::ClockStatus& status) {
  return !status.source || status.grandmaster == 0 || status.reason == timing::Reason::no_majority ||
         status.reason == timing::Reason::provisional_time;
}

}  // namespace

std::uint64_t entropy() {
  std::random_device source;
  return std::uint64_t{source()} << 32 | source();
}

NodeRuntime::NodeRuntime(assembly::Boot boot, const Parts& parts)
    : options_(parts.options),
      network_(parts.network),
      log_(parts.log),
      services_(parts.services),
      sound_card_(parts.sound_card),
      records_(0, log_, options_.probe),
      witness_(records_, machine_now()),
      host_clock_(options_.error_ppm),
      crystal_(choose_crystal(options_.probe, host_clock_)),
      clock_(crystal_, from_seconds(options_.error_seconds), witness_),
      numbers_(parts.show),
      files_(parts.show, boot.folder,
             {.card = sound_card_ != nullptr,
              .program = !options_.owns_process(),
              .known_content = parts.known != nullptr},
             options_.disk ? options_.disk->string() + ".files" : ""),
      lanes_(make_lanes(parts)),
      status_recorder_(parts.show, numbers_, witness_, network_),
      storage_(NodeStorage::mount(options_)),
      converters_(lanes_.empty() ? nullptr : &lanes_.front()->converters(), sound_card_, clock_, numbers_, witness_),
      platform_{clock_,           converters_,
                status_recorder_, services_ != nullptr && !options_.controller ? services_->store() : *storage_.disk,
                *storage_.keys,   entropy(),
                &panel_,          storage_.link_disk.get()} {
  platform_.serial = box_serial(control::holder_of(boot.name), network_.cards(),
                                options_.disk ? std::optional(options_.disk->string() + ".box") : std::nullopt);
  platform_.build = os::build_name();
  const auto wake = [&event = network_.control_wake()] { event.raise(); };
  storage_.disk->wake_with(wake);
  if (storage_.link_disk) storage_.link_disk->wake_with(wake);
  if (services_ != nullptr) services_->wake_with(wake);
  if (!lanes_.empty()) platform_.media_thread = lanes_.front().get();
  converters_.attach(files_, options_.program, options_.recorder);
  clock_.set_reference(parts.reference);
  if (options_.probe != nullptr) clock_.set_probe(options_.probe->records(0));
  clock_.on_steer = std::bind_front(&NodeRuntime::follow_clock, this);
  status_recorder_.on_name = std::bind_front(&NodeLog::name_stream, &log_);
  status_recorder_.on_port_fault = log_port_fault;
  boot.on_settings = [this, tell = boot.on_settings](const control::NodeSettings& settings) {
    follow_settings(settings);
    if (tell) tell(settings);
  };
  host_ = options_.controller ? combine(boot) : assemble(boot, platform_, network_);
  if (api_ == nullptr) return;
  if (!options_.controller && !options_.evidence.folder.empty()) requests_.emplace(*api_, log_.input(0));
  if (options_.probe != nullptr) api_ = &options_.probe->watch(*api_, witness_);
}

std::vector<std::unique_ptr<MediaLane>> NodeRuntime::make_lanes(const Parts& parts) {
  const bool is_tapped = options_.probe != nullptr ? options_.probe->wants_samples() : options_.listen.has_value();
  const MediaLane::Parts shared{parts.show,  numbers_, parts.known, network_,        files_,
                                sound_card_, crystal_, is_tapped,   options_.program};
  std::vector<std::unique_ptr<MediaLane>> lanes;
  for (std::size_t thread = 1; thread < log_.threads(); ++thread)
    lanes.push_back(std::make_unique<MediaLane>(shared, ThreadRecords(thread, log_, options_.probe)));
  if (lanes.size() > 1) {
    spdlog::info("it has two media lanes");
    lanes.front()->set_standby(*lanes.back());
  }
  for (const Leg leg : kLegs)
    network_.leg(leg).prepare_media(parts.node.outputs, show::latency_of(parts.show, parts.node));
  return lanes;
}

std::unique_ptr<platform::Host> NodeRuntime::assemble(const assembly::Boot& boot, const platform::Platform& platform,
                                                      platform::Network& network) {
  return assembly::assemble_host(boot, platform, network, assembly::Guests::possible, &api_);
}

std::unique_ptr<platform::Host> NodeRuntime::combine(const assembly::Boot& device) {
  assembly::Boot controller{options_.controller->name, show::Role::controller};
  controller.file = device.file;
  platform::Platform controllers{clock_,   converters_, status_recorder_, services_->store(), *storage_.controller_keys,
                                 entropy()};
  controllers.build = platform_.build;
  return std::make_unique<nodes::CombinedHost>(
      network_, clock_, [&](platform::Network& network) { return assemble(device, platform_, network); },
      [&](platform::Network& network) { return assemble(controller, controllers, network); });
}

void NodeRuntime::follow_clock(const std::optional<Timeline>& count) {
  for (const auto& lane : lanes_) lane->set_sample_clock(count, clock_.sample_map().renumbering / 48 * 1ms);
  files_.set_map(clock_.sample_map());
  if (options_.program != nullptr) options_.program->set_map(clock_.sample_map());
}

void NodeRuntime::follow_settings(const control::NodeSettings& settings) {
  const Duration latency = settings.own_latency.value.value_or(settings.latency);
  log_.set_latency(latency);
  LogTime::set_time_zone(settings.timing.profile.time_zone_minutes);
  files_.follow(settings);
  if (options_.program != nullptr) options_.program->follow(settings);
  if (options_.recorder != nullptr) options_.recorder->follow(settings);
  if (sound_card_ != nullptr) sound_card_->follow(settings);
  for (const control::Input& input : settings.inputs) {
    for (const Leg leg : kLegs) network_.leg(leg).prefer_address(input.source.stream.flows[leg].source);
  }
  rests_ =
      !lanes_.empty() && latency >= Pacer::kLongLatency && std::ranges::any_of(settings.timing.ports, timing::is_large);
}

Result<> NodeRuntime::run(const StopCheck& stop) {
  take_turn();
  if (const std::optional<Error> trouble = network_.take_trouble()) return tl::unexpected(*trouble);
  // Before control starts, which could otherwise take routes that the first lane was not yet there to play.
  if (lanes_.empty() || options_.owns_process()) os::touch_all_memory(os::Stacks::own);
  if (lanes_.empty()) {
    run_control(stop);
  } else {
    run_lanes(lanes_, std::bind_front(&NodeRuntime::run_control, this), options_.probe, stop);
  }
  return {};
}

void NodeRuntime::run_control(const StopCheck& stop) {
  if (options_.probe != nullptr) options_.probe->place_thread(0);
  if (services_ != nullptr) {
    long_work_.emplace(network_.control_wake());
    api_->run_long_work_with(std::bind_front(&NodeRuntime::run_long_work, this));
  }
  os::wake_promptly();
  while (!stop()) {
    const LocalTime now = clock_.now();
    network_.wait(witness_.now() + (std::min(wake_, now + (rests_ ? kControlRest : kLongestSleep)) - now),
                  how_to_sleep());
    log_.set_wake_interval(network_.wake_interval());
    network_.collect(*this);
    take_turn();
    if (const std::optional<Error> trouble = network_.take_trouble()) spdlog::warn(trouble->message);
  }
  clock_.write_reading();
}

// A device that is locked needs PTP's messages only by its next turn. Each would otherwise wake it by itself. So does
// one that follows across trunks, where it never locks.
Sleep NodeRuntime::how_to_sleep() const {
  if (rests_) return Sleep::through_all_messages;
  const timing::ClockStatus& status = status_recorder_.last_status();
  const bool is_settled =
      status.state == timing::LockState::locked || (network_.wake_interval() > 0ns && status.source);
  return !lanes_.empty() && is_settled ? Sleep::through_timing : Sleep::through_nothing;
}

void NodeRuntime::take_turn() {
  if (!std::exchange(has_unrun_batch_, false)) begin_turn();
  check_links();
  if (options_.probe != nullptr) options_.probe->before_turn(panel_);
  if (options_.accepts_cables != nullptr && options_.accepts_cables->exchange(false)) {
    spdlog::info("it accepts its cables as they are now");
    panel_.press({platform::Button::accept_cable});
  }
  if (services_ != nullptr) services_->attend(*api_);
  wake_ = host_->run();
  status_recorder_.renew_lock();
  if (options_.program != nullptr) options_.program->set_clock_status(status_recorder_.last_status());
  if (options_.recorder != nullptr) {
    if (!status_recorder_.has_place()) options_.recorder->stand_by();
    options_.recorder->attend(status_recorder_.last_status().utc_offset());
  }
  if (requests_) requests_->record(witness_.now());
  for (const Leg leg : kLegs) wake_ = std::min(wake_, network_.leg(leg).end_turn(clock_.now()));
  for (const auto& lane : lanes_) lane->mark_progress_if_stopped();
  records_.mark_progress(witness_.now());
}

void NodeRuntime::run_long_work(const std::function<void()>& work) {
  long_work_->run(work, [this] {
    services_->send_mutes_ahead(*api_);
    for (const Leg leg : kLegs) network_.leg(leg).end_turn(clock_.now());
  });
}

// While control is stopped, a device's outputs and its program cease to claim a lock. Its records must say so too.
void NodeRuntime::begin_turn() {
  const TrueTime present = machine_now();
  if (const TrueTime lapse = witness_.now() + recording::kLockLapse; present > lapse && !lanes_.empty()) {
    clock_.begin_turn(lapse);
    status_recorder_.lapse_lock();
  }
  clock_.begin_turn(present);
}

void NodeRuntime::check_links() {
  const LocalTime now = clock_.now();
  const bool counters_due = now >= counters_due_;
  if (counters_due) counters_due_ = now + kCountersInterval;
  if (counters_due && sound_card_ != nullptr) sound_card_->report();
  for (const Leg which : kLegs) {
    NetworkLeg& leg = network_.leg(which);
    const bool changed = leg.check_link(now, may_have_lost_ptp(status_recorder_.last_status()));
    clock_.set_stamp_quality(which, leg.stamp_quality());
    if (changed) host_->on_carrier(which, leg.counters().carrier);
    if (changed || counters_due) witness_.write(leg.all_counters());
  }
}

TrueTime NodeRuntime::begin() {
  if (std::exchange(has_unrun_batch_, true)) host_->run();
  begin_turn();
  return witness_.now();
}

}  // namespace corvane::native
