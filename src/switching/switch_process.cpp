#include "switching/switch_process.hpp"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/log.hpp"
#include "native/host_clock.hpp"
#include "os/huge_heap.hpp"
#include "os/scheduling.hpp"
#include "ports/waiter.hpp"
#include "switching/switch_group.hpp"

namespace corvane::switching {
namespace {

constexpr Duration kLogInterval = 5s;

/// PTP can wait for five ticks, and a transparent clock vouches for no wait of over 3 ms.
constexpr Duration kLongestTransparentTick = 500us;

std::optional<Duration> fixed_tick(std::span<const SwitchPlan> plans, std::optional<Duration> given) {
  const auto is_transparent = [](const SwitchPlan& it) { return it.config.ptp == timing::SwitchKind::transparent; };
  if (given <= kLongestTransparentTick || std::ranges::none_of(plans, is_transparent)) return given;
  spdlog::warn("--tick-us: a transparent clock allows {} at most", kLongestTransparentTick / 1us);
  return kLongestTransparentTick;
}

/// Says what has been lost or let past since it last spoke.
class TroubleLog {
 public:
  void note_turn(const SwitchGroup& group, TrueTime now, Duration lateness) {
    ++turns_;
    latest_turn_ = std::max(latest_turn_, lateness);
    if (now < due_) return;
    due_ = now + kLogInterval;
    write(group.totals());
  }

  void write(const SwitchGroup::Totals& totals) {
    const auto warn = [](std::uint64_t now, std::uint64_t before, std::string_view what) {
      if (now != before) spdlog::warn("{} {}", now - before, what);
    };
    warn(totals.overflowed, said_.overflowed, "frames found a buffer full, and were dropped");
    warn(totals.went_round, said_.went_round, "frames went round a queue, because the host held a switch up");
    warn(totals.refused, said_.refused, "frames were refused, from hosts that sent too fast");
    warn(totals.demoted, said_.demoted, "frames went last, from streams that sent faster than the show says");
    warn(totals.malformed, said_.malformed, "frames were malformed");
    warn(totals.port_losses, said_.port_losses, "losses in ports, whose far ends read too slowly or sent too fast");
    spdlog::debug("{} frames in and {} out in {} turns, of which the latest began {} µs late", totals.in - said_.in,
                  totals.out - said_.out, turns_, latest_turn_ / 1us);
    said_ = totals;
    turns_ = 0;
    latest_turn_ = {};
  }

 private:
  SwitchGroup::Totals said_;
  TrueTime due_;
  std::uint64_t turns_ = 0;
  Duration latest_turn_{};
};

}  // namespace

void prepare_heap(std::span<const SwitchPlan> plans) {
  constexpr std::size_t kPortsOnAHugePage = 30;
  constexpr std::size_t kHugePagesOfFrames = 4;
  std::size_t ports = 0;
  for (const SwitchPlan& plan : plans) ports += plan.ports.size();
  if (ports >= kPortsOnAHugePage) os::move_heap_to_huge_pages(kHugePagesOfFrames + ports / kPortsOnAHugePage);
}

Result<> run_switches(std::vector<SwitchPlan> plans, const Options& options, const std::function<bool()>& stop) {
  // The threads of the log and the disks must not inherit a real-time priority.
  if (const int priority = os::real_time_priority(); priority > 0) os::set_real_time_priority(priority);
  start_log();
  os::raise_descriptor_limit();
  const std::optional<Duration> fixed = fixed_tick(plans, options.tick);
  ports::Poller poller;
  const auto opened = SwitchGroup::open(std::move(plans), options.make_hardware, poller, native::machine_now());
  if (!opened) return tl::unexpected(opened.error());
  SwitchGroup& group = **opened;
  os::prefer_short_time_slices();
  os::wake_promptly();
  Duration tick = fixed.value_or(group.tick());
  spdlog::info("running, with a tick of {} µs", tick / 1us);

  ports::Waiter waiter(poller, tick);
  TroubleLog log;
  for (TrueTime due = native::machine_now(); !stop();) {
    const TrueTime now = native::machine_now();
    const SwitchGroup::Turn turn = group.turn(now, due);
    log.note_turn(group, now, now - due);
    if (turn.had_media) waiter.note_media(now);
    if (turn.stopped_at) {
      due = *turn.stopped_at;
      std::this_thread::yield();  // another switch may share the core
      poller.wait(0ns);
      continue;
    }
    if (const Duration wanted = fixed.value_or(group.tick()); wanted != tick) {
      waiter.set_tick(tick = wanted);
      spdlog::info("the tick is now {} µs", tick / 1us);
    }
    // While frames wait in queues another turn is always due within microseconds, and would do little.
    const TrueTime ended = native::machine_now();
    const TrueTime tick_ends = std::max(now + tick, ended + tick / 8);
    due = turn.had_media ? tick_ends : std::max(turn.next, tick_ends);
    waiter.wait(group.outer_ports(), ended, due);
  }
  group.finish(native::machine_now());
  const SwitchGroup::Totals totals = group.totals();
  log.write(totals);
  spdlog::info("stopped, after {} frames in and {} out. {} overflowed, and {} went round a queue", totals.in,
               totals.out, totals.overflowed, totals.went_round);
  return {};
}

}  // namespace corvane::switching
