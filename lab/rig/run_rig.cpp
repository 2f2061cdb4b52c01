#include "rig/run_rig.hpp"

#include "assembly/timing_settings.hpp"
#include "base/log.hpp"
#include "rig/launcher.hpp"
#include "rig/machine.hpp"
#include "show/census.hpp"
#include "show/latency.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::worlds {
namespace {

/// Sockets are the more lifelike, but cost half as many cores again, which a big plant cannot spare
/// (journal/rig-full-size.md).
constexpr double kMostCoresOverSockets = 8;

/// Long ones cost less for each byte, and more memory for each port (journal/cables.md).
constexpr std::size_t kBundleBytes = 16'000;
constexpr std::size_t kLongBundleBytes = 60'000;

/// The switches of a small plant finish a turn over rings in this long, so its relay need not wait for more.
constexpr Duration kShortRelayStep = 125us;

/// Most of a big plant's turns are its amplifiers', and half as many save a fifth of its cores (journal/rig-tail.md).
constexpr Duration kSlowListenerTick = 2ms;
constexpr Duration kLeastLatencyForSlowListeners = 12ms;
constexpr Duration kLeastLatencyForSlowestListeners = 30ms;

/// From this latency on, turns are few and cores are saved. Under it, nodes are woken in a chain if they can be.
constexpr Duration kLeastLatencyToSaveCores = 20ms;
constexpr Duration kThriftySenderTick = 2ms;

/// A chain takes more turns than Census::busy_cores() counts.
constexpr double kCoresToChainEachBusyCore = 1.25;

/// In a chain. A big plant has no cores to spare for more turns (journal/wake-chain.md).
constexpr Duration kHostRest = 100us;
constexpr Duration kHostRestInABigPlant = 400us;

bool has_cores_to_chain(const show::Show& show) {
  const auto cores = static_cast<double>(os::allowed_cores().size());
  return cores >= 1 + kCoresToChainEachBusyCore * show::census_of(show).busy_cores();
}

bool can_chain(const rig::Settings& settings, const show::Show& show, physics::Stamps stamps) {
  return !settings.machine_slot && settings.cables == rig::CableKind::memory && stamps == physics::Stamps::phy &&
         settings.cover.value_or(rig::Cover::none) == rig::Cover::none && !settings.switch_tick &&
         show::census_of(show).busy_cores() <= static_cast<double>(os::allowed_cores().size()) &&
         os::may_run_in_real_time();
}

rig::Settings with_choices_made(rig::Settings settings, const show::Show& show, physics::Stamps stamps) {
  const bool big = settings.machine_slot || show::census_of(show).busy_cores() > kMostCoresOverSockets;
  const bool hurried = !settings.machine_slot && !settings.lockstep && !rig::Settings::is_relaxed(show);
  const bool rings = big || (hurried && stamps == physics::Stamps::phy);
  if (!settings.cables) settings.cables = rings ? rig::CableKind::memory : rig::CableKind::sockets;
  const Duration latency = show::latencies(show).shortest;
  const bool thrifty = latency >= kLeastLatencyToSaveCores;
  if (!settings.schedule && hurried && !thrifty && has_cores_to_chain(show) && can_chain(settings, show, stamps)) {
    settings.schedule = rig::Schedule::chain;
  }
  if (!settings.schedule) settings.schedule = hurried ? rig::Schedule::relay : rig::Schedule::ticks;
  if (settings.lockstep || settings.schedule == rig::Schedule::chain) settings.cover = rig::Cover::none;
  if (!settings.cover) settings.cover = settings.machine_slot ? rig::Cover::roaming : rig::Cover::balancer;
  const bool quick = !big && settings.cables == rig::CableKind::memory && settings.schedule == rig::Schedule::relay;
  if (!settings.switch_tick && quick) settings.switch_tick = kShortRelayStep;
  if (big && latency >= kLeastLatencyForSlowListeners) settings.listener_tick = kSlowListenerTick;
  if (big && latency >= kLeastLatencyForSlowestListeners && hurried) settings.listener_tick = 2 * kSlowListenerTick;
  if (big && thrifty && hurried) settings.sender_tick = kThriftySenderTick;
  settings.host_rest = big ? kHostRestInABigPlant : kHostRest;
  const bool long_bundles = big && settings.cables == rig::CableKind::sockets;
  if (!settings.bundle_bytes) settings.bundle_bytes = long_bundles ? kLongBundleBytes : kBundleBytes;
  return settings;
}

rig::CoreAssignment seating_for(const show::Show& show, const rig::Settings& settings,
                                std::span<const os::Core> cores) {
  if (settings.machine_slot) return seat_machine(show, *settings.machine_slot, cores);
  const bool pinned = !settings.lockstep && os::may_run_in_real_time();
  return pinned ? rig::seat_nodes(show, cores, settings) : rig::seat_anywhere(show, cores);
}

}  // namespace

Result<RunOutcome> run_rig(const show::Show& show, const show::Scenario& as_written, const RunOptions& options,
                           const rig::Settings& settings) {
  const show::Scenario scenario = allowing_for(options.stamps, as_written);
  const rig::Settings chosen = with_choices_made(settings, show, options.stamps);
  if (chosen.schedule == rig::Schedule::chain && !can_chain(chosen, show, options.stamps)) {
    return fail(
        "--schedule chain needs real-time priority, enough cores, rings and phy stamps, and none of --machines, "
        "--cover and --switch-tick-us");
  }
  const rig::HostTime began = rig::host_now();
  const std::vector<os::Core> cores = os::allowed_cores();
  const std::optional<std::string> warning =
      settings.machine_slot || settings.lockstep ? std::nullopt : rig::too_small(show);
  if (warning) print_log("corvane: warning: {}\n", *warning);
  os::raise_descriptor_limit();

  // A bad WAV file is reported once from here, rather than by every node.
  if (const auto sources = physics::Sources::load(show); !sources) return tl::unexpected(sources.error());
  Result<fleet::TunnelSocket> socket =
      settings.machine_slot ? fleet::TunnelSocket::open(*settings.machine_slot, show::latencies(show).longest)
                            : fleet::TunnelSocket();
  if (!socket) return tl::unexpected(socket.error());
  const auto recorder =
      options.out.empty() ? nullptr : Recorder::open(settings.lockstep ? "lockstep" : "rig", show, scenario, options);
  if (!recorder) return tl::unexpected(recorder.error());
  const rig::CoreAssignment seating = seating_for(show, chosen, cores);
  const Result<std::unique_ptr<rig::ProcessPlant>> plant =
      rig::ProcessPlant::launch(show, scenario, options, chosen, seating);
  if (!plant) return tl::unexpected(plant.error());
  const auto others =
      settings.machine_slot ? fleet::Fleet::join(show, options, chosen, seating, std::move(*socket), **plant) : nullptr;
  if (!others) return tl::unexpected(others.error());

  os::keep_to(seating.backstage);
  rig::Launcher launcher(show, scenario, options, **plant, recorder->get(), settings.intercom, others->get(),
                         seating.stage());
  if (chosen.schedule == rig::Schedule::chain) launcher.start_dispatchers(seating);
  if (chosen.cover == rig::Cover::balancer) launcher.start_balancer(seating);
  Result<evidence::Measurements> measured = launcher.run(settings.rehearsal);
  os::keep_to(cores);
  if (!measured) return tl::unexpected(measured.error());

  if (warning) measured->warnings.push_back(*warning);
  if (options.stamps == physics::Stamps::kernel && chosen.cables == rig::CableKind::memory) {
    measured->warnings.emplace_back("only PTP's timed messages crossed as datagrams; --cables sockets sends all so");
  }
  measured->wall = rig::host_now() - began;
  const Duration true_now = (*plant)->clock().now() - TrueTime{};
  if (!settings.lockstep) measured->began_unix = std::chrono::system_clock::now().time_since_epoch() - true_now;
  Result<> written = *recorder ? (*recorder)->finish(*measured) : Result<>{};
  if (written && *others) written = (*others)->close_log();
  return written.map([&] { return *measured; });
}

}  // namespace corvane::worlds
