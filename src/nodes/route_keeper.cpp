#include "nodes/route_keeper.hpp"

#include <algorithm>

#include "platform/lane_schedule.hpp"

namespace corvane::nodes {

RouteKeeper::RouteKeeper(const RouteKeeperConfig& config, const platform::Platform& platform,
                         platform::Network& network, media::Receiver& receiver)
    : clock_(platform.clock),
      reporter_(platform.reporter),
      converters_(platform.converters),
      receiver_(receiver),
      has_lanes_(platform.media_thread != nullptr),
      outlet_(*config.controllers, platform, network),
      agent_(config.routing, platform.entropy, outlet_, *this, this) {}

void RouteKeeper::on_datagram(Leg leg, const wire::Datagram& datagram) {
  if (!agent_.on_datagram(leg, datagram.payload)) reporter_.discarded(port_of(leg), platform::Discard::malformed);
}

LocalTime RouteKeeper::run(const timing::SampleClock& samples, const timing::ClockStatus& status,
                           bool mutes_when_unlocked) {
  const LocalTime now = clock_.now();
  const std::optional<Timeline> clock = samples.show_time();
  if (const Duration by = samples.renumbering() - renumbering_; by != 0ns) agent_.renumber(by);
  renumbering_ = samples.renumbering();
  if (clock) incident_log().note_time(clock->show_time(now));
  incident_log().note_clock(status);
  agent_.note_time(status.is_provisional());
  is_muted_for_want_of_lock_ = mutes_when_unlocked && status.state == timing::LockState::unlocked;
  incident_log().note_sound_system(converters_.sound_system());
  if (now >= clocks_due_) {
    clocks_due_ = now + media::DriftWatch::kWindow / 2;
    incident_log().wrong_clocks() = receiver_.wrong_clocks(now);
  }
  outlet_.poll_disk(agent_);
  if (receiver_.has_failovers()) agent_.note_failovers(receiver_.take_failovers());
  const LocalTime due = agent_.run(now, clock);
  if (agent_.table_status() != reported_) reporter_.table_status(*(reported_ = agent_.table_status()));
  return std::min(due, outlet_.poll_due());
}

/// While an edit is being proved, each look gives the lane a turn. Otherwise the lane may be resting.
Duration RouteKeeper::news_interval() const {
  return has_lanes_ && !is_proving() ? std::max<Duration>(platform::longest_rest(latency()) * 3 / 4, 1ms) : 1ms;
}

void RouteKeeper::report_wait(const media::Route& route, media::SampleSpan stamps) {
  const std::int64_t renumbering = media::samples_in(renumbering_);
  const media::Gap gap = media::gap_before(route, {stamps.from - renumbering, stamps.until - renumbering});
  if (gap.packets == 0) return;
  reporter_.gap(route.selected(), gap);
  incident_log().note_gap(gap);
}

}  // namespace corvane::nodes
