#include "native/media_lane.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "native/shared_wake.hpp"

namespace corvane::native {
namespace {

constexpr Duration kLongestSleep = 50ms;

/// Of a standby that has no work. Each mark costs it as much as a look.
constexpr Duration kIdleMarkInterval = 20ms;

/// Of a standby that its switches will wake.
constexpr Duration kLongestAlarmWatch = 1s;

/// Of a standby that has stalled too, where the latency has room.
constexpr Duration kGiveWay = 1ms;
constexpr Duration kLatencyToGiveWay = 30ms;

/// A shorter sleep leaves the caches as they are.
constexpr Duration kColdAfter = 200us;

/// What a turn uses of the stack, around its caller's frame.
constexpr std::size_t kStackOfATurn = 1536;

/// How much later than usual a turn may come, on a core that many lanes share.
constexpr Duration kLateWake = 700us;

/// Time to wake, and to play what a rest has gathered.
constexpr Duration kBeforePeriod = 300us;

/// A socket on each leg for each output, should every stream have a port of its own.
constexpr std::size_t kMostWatched = 2100;

WakeEvent& wake_event_of(const MediaLane::Parts& parts, WakeEvent& own) {
  WakeEvent* of_inputs = parts.sound_card ? parts.sound_card->take_wake_event()
                         : parts.ports    ? parts.ports->take_wake_event()
                                          : nullptr;
  return of_inputs ? *of_inputs : own;
}

Pacer::Reader reader_of(const MediaLane::Parts& parts) {
  if (parts.sound_card != nullptr) return Pacer::Reader::sound_card;
  return parts.ports != nullptr ? Pacer::Reader::program : Pacer::Reader::none;
}

}  // namespace

MediaLane::MediaLane(const Parts& parts, const ThreadRecords& records)
    : network_(parts.network),
      wake_(wake_event_of(parts, own_wake_)),
      legs_{&network_.leg(Leg::red).add_lane(wake_), &network_.leg(Leg::blue).add_lane(wake_)},
      sound_card_(parts.sound_card),
      crystal_(parts.crystal),
      control_(network_.control_wake()),
      records_(records),
      witness_(records_, machine_now()),
      converters_(parts.numbers, parts.known, *this, witness_, parts.is_tapped),
      through_card_(converters_, parts.sound_card),
      ports_(parts.ports),
      through_ports_(through_card_, parts.ports),
      inputs_(through_ports_.if_needed(), parts.files),
      status_recorder_(parts.show, parts.numbers, witness_, *this),
      pacer_(parts.show.latency, reader_of(parts)) {
  watched_.reserve(kMostWatched);
  if (!records_.wants_packets()) converters_.omit_packets();
  records_.mark_progress(witness_.now());
}

void MediaLane::set_standby(MediaLane& standby) {
  standby_ = &standby;
  // A sound card or a program brings work at times of its own, so the standby then takes every turn.
  keeps_schedule_ = standby.keeps_schedule_ = sound_card_ == nullptr && ports_ == nullptr;
  standby.is_standby_ = true;
  standby.sound_card_ = nullptr;
}

void MediaLane::note_takeovers(std::uint64_t total) {
  if (total == takeovers_told_ || machine_now() < takeovers_due_) return;
  takeovers_told_ = total;
  takeovers_due_ = machine_now() + 10s;
  spdlog::info("takeovers by the second lane: {}", total);
}

void MediaLane::wake() {
  wake_.raise();
  if (standby_ != nullptr) standby_->wake_.raise();
}

void MediaLane::start(platform::MediaTask& task) {
  given_ = &task;
  wake();
}

// The one place where control waits for a lane: the device is being replaced, and its sound ends anyway.
void MediaLane::stop() {
  if (standby_ != nullptr) standby_->stop_own_task();
  stop_own_task();
}

void MediaLane::stop_own_task() {
  platform::MediaTask* task = given_.exchange(nullptr);
  if (task == nullptr) return;
  wake();
  while (is_serving_) std::this_thread::sleep_for(100us);
  move_to(machine_now());
  task->begin_turn(now());
}

void MediaLane::mark_progress_if_stopped() {
  if (given_ == nullptr) records_.mark_progress(machine_now());
}

void MediaLane::serve() {
  is_serving_ = true;
  task_ = given_;
  if (task_ != nullptr) is_standby_ ? stand_by() : take_turn(wait());
  is_serving_.store(false, std::memory_order_release);
  if (task_ != nullptr) return;
  if (wake_.sleep_until(machine_now() + kLongestSleep)) wake_.clear();
  due_ = turn_due_ = {};
  is_behind_ = is_held_ = false;
  limit_ = {};
  move_to(machine_now());
}

/// Media is never left waiting as a sound card's period is about to begin.
LocalTime MediaLane::end_of_rest() const {
  if (is_held_) return due_;
  const LocalTime wanted = pacer_.rest_ends(now());
  if (sound_card_ == nullptr || wanted == LocalTime::never() || pacer_.follows_card()) return wanted;
  const Duration left = sound_card_->next_period() - kBeforePeriod - witness_.now();
  return left > 0ns ? std::min(wanted, now() + left) : LocalTime::never();
}

/// True if it left the media alone.
bool MediaLane::wait() {
  pacer_.set_latency(status_recorder_.latency());
  const LocalTime rest_ends = end_of_rest();
  const bool resting = rest_ends != LocalTime::never();
  const LocalTime wakes_at = std::min({due_, rest_ends, now() + kLongestSleep});
  expected_rest_ = resting && pacer_.is_leisurely() ? wakes_at - now() + kLateWake : 0ns;
  if (standby_ != nullptr && !is_behind_)
    standby_->schedule_.note_sleep(now(), wakes_at, resting && pacer_.is_leisurely());
  watched_.assign(1, wake_.to_watch());
  TrueTime until = witness_.now() + (wakes_at - now());
  for (const Leg leg : kLegs) {
    if (!resting) until = std::min(until, legs_[leg]->watch(watched_));
  }
  const bool is_watching = watched_.size() > 1;
  if (keeps_schedule_ && pacer_.is_leisurely() && !is_watching && wakes_at < now() + kLongestSleep) set_alarms(until);
  forecast_.clear();
  if (!is_watching && until - witness_.now() > kColdAfter) make_forecast();
  if (is_watching) wait_for(watched_, until - machine_now());
  const bool is_woken = is_watching ? watched_.front().revents != 0 : wake_.sleep_until(until);
  forecast_.fetch();
  if (is_woken) wake_.clear();
  if (!is_woken && !is_watching && pacer_.is_leisurely()) network_.lane_woke().set(until);
  sleeps_until_ = std::max(until, witness_.now());
  return resting;
}

void MediaLane::set_alarms(TrueTime wakes_at) {
  const TrueTime ended = machine_now();
  grace_.note(ended - sleeps_until_, status_recorder_.latency());
  for (const Leg leg : kLegs) legs_[leg]->set_alarm(std::max(wakes_at, ended) + grace_.get());
}

// In the order in which a turn comes to them.
void MediaLane::make_forecast() {
  forecast_.will_read(this, &witness_);
  forecast_.will_read(&through_card_, &grace_);
  forecast_.will_use(*this, 1);
  forecast_.will_use<MediaLeg::Taker>(*this);
  forecast_.will_use(through_card_, 1);
  forecast_.will_call_library();
  const auto deepest = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) - kStackOfATurn * 3 / 4;
  forecast_.will_read(std::bit_cast<const void*>(deepest), kStackOfATurn);
  forecast_.will_use(network_.lane_woke());
  crystal_.forecast(forecast_);
  for (const Leg leg : kLegs) legs_[leg]->forecast(forecast_);
  inputs_.forecast(forecast_);
  converters_.forecast(forecast_);
  records_.forecast_next(forecast_);
  if (standby_ != nullptr) forecast_.will_use(standby_->schedule_);
  task_->forecast(forecast_);
}

TrueTime MediaLane::next_alarm() const { return std::min(legs_.red->alarm(), legs_.blue->alarm()); }

/// True if control has woken it, or the first lane has let its alarm go by.
bool MediaLane::sleep_until_alarm() {
  watched_.assign(1, wake_.to_watch());
  for (const Leg leg : kLegs) legs_[leg]->watch_alarm(watched_);
  records_.mark_idle();
  wait_for(watched_, kLongestAlarmWatch);
  records_.mark_busy(witness_.now());
  for (const Leg leg : kLegs) legs_[leg]->end_alarm_watch(watched_);
  const bool is_woken = watched_.front().revents != 0;
  if (is_woken) wake_.clear();
  const TrueTime woke = machine_now();
  sleeps_until_ = std::min(next_alarm(), woke);
  return is_woken || sleeps_until_ < woke;
}

// Most looks find the first lane on time, and leave the engine alone.
void MediaLane::stand_by() {
  if (!is_covering_ && !is_held_ && next_alarm() > machine_now()) {
    // A turn takes up whatever control has published meanwhile, so it is due only if the looks go on.
    turn_due_ = sleep_until_alarm() ? LocalTime{} : LocalTime::never();
  } else {
    sleeps_until_ = witness_.now() + std::clamp<Duration>(due_ - now(), 0ns, kLongestSleep);
    if (wake_.sleep_until(sleeps_until_)) {
      wake_.clear();
      turn_due_ = {};
    }
  }
  move_to(machine_now());
  // After a stall of both, the first lane is waking too, and each would send the same packets.
  has_given_way_ = !has_given_way_ && witness_.now() > sleeps_until_ + kShortestStall;
  if (has_given_way_ && status_recorder_.latency() >= kLatencyToGiveWay) {
    due_ = now() + kGiveWay;
    return;
  }
  turn_due_ = std::min(turn_due_, now() + kLongestSleep);
  if (now() >= turn_due_ || (next_alarm() <= witness_.now() && is_first_lane_overdue())) {
    // Asked first, so that one more turn reads all that a first lane may have lost as it came back.
    const bool has_stalled = schedule_.is_later_than(kShortestStall, now());
    take_turn(true);
    look_interval_ = std::min(due_ - now(), kLongestSleep);
    is_covering_ = has_stalled || (is_covering_ && look_interval_ <= 0ns);
    turn_due_ = look_interval_ > 0ns && !is_covering_ && !is_held_ ? now() + kLongestSleep : now();
    return;
  }
  due_ = schedule_.next_look(now(), look_interval_);
  records_.mark_progress(witness_.now(), kIdleMarkInterval);
}

bool MediaLane::is_first_lane_overdue() {
  if (!keeps_schedule_) return true;
  TrueTime oldest = TrueTime::never();
  for (const Leg leg : kLegs) {
    const std::optional<TrueTime> left = legs_[leg]->oldest_left_by_first_lane();
    if (!left) return true;
    oldest = std::min(oldest, *left);
  }
  return schedule_.is_overdue(now(), oldest <= witness_.now());
}

void MediaLane::take_turn(bool has_rested) {
  if (records_.observer() != nullptr) records_.observer()->begin_turn(sleeps_until_);
  turn_began_ = witness_.now();
  stalled_after_ = sleeps_until_ + kShortestStall;
  if (const LocalTime last = std::exchange(hold_, task_->hold()).from; std::min(last, hold_.from) != LocalTime::never())
      [[unlikely]]
    follow_hold(last);
  Haul all;
  for (const Leg leg : kLegs) {
    all += !is_standby_   ? legs_[leg]->collect(std::span(watched_).subspan(1), *this)
           : is_covering_ ? legs_[leg]->collect_all(*this)
                          : legs_[leg]->collect_as_standby(*this);
  }
  for (const Leg leg : kLegs) legs_[leg]->update(witness_.now());
  has_unrun_batch_ = false;
  begin_batch();
  if ((is_behind_ || all.full) && !is_standby_) [[unlikely]]
    all += read_backlog();
  has_unrun_batch_ = false;
  run_task();
  pacer_.note(
      {now(), all.packets, !all.full, has_rested, task_->take_least_margin(), millisecond_began(), card(), grid_});
  if (is_behind_ || is_held_ || (is_standby_ && all.full)) [[unlikely]]
    plan_next_turn();
  records_.mark_progress(witness_.now());
  if (sound_card_) sound_card_->set_time(tick());
  if (ports_ && !is_standby_) ports_->set_time(tick());
  if (records_.observer() != nullptr) records_.observer()->end_turn();
}

Pacer::Card MediaLane::card() const {
  const Duration lead = sound_card_ != nullptr ? sound_card_->sound_system().output : 0ns;
  if (lead <= 0ns) return {};
  return {sound_card_->period_time(), lead, now() + (sound_card_->next_period() - kBeforePeriod - witness_.now())};
}

LocalTime MediaLane::millisecond_began() {
  sample_clock_.update();
  const std::optional<Timeline>& count = sample_clock_.get().first;
  return count ? now() - (count->show_time(now()) - ShowTime{}) % 1ms : LocalTime{};
}

void MediaLane::follow_wake_grid() {
  const Duration interval = network_.wake_interval();
  if (interval == 0ns && !grid_.exists()) return;
  grid_ = {interval, interval > 0ns ? crystal_.read(last_wake_until(witness_.now(), interval)) : LocalTime{}};
  task_->send_on(grid_);
}

void MediaLane::run_task() {
  follow_wake_grid();
  inputs_.update();
  through_card_.update();
  task_->expect_rest(expected_rest_);
  due_ = task_->run();
}

// What is due to be sent does not wait for a second batch.
TrueTime MediaLane::begin_batch() {
  if (std::exchange(has_unrun_batch_, false) && now() >= due_) run_task();
  move_to(machine_now());
  task_->begin_turn(now());
  if (witness_.now() > stalled_after_) [[unlikely]]
    note_stall();
  return std::min(witness_.now(), limit_.until);
}

// A stamp is never later than the turn that hears of it.
void MediaLane::arrived(Leg leg, const wire::Datagram& datagram, TrueTime at) {
  has_unrun_batch_ = true;
  if (records_.observer() != nullptr) records_.observer()->note_packet(witness_.now() - std::min(at, witness_.now()));
  task_->on_datagram(leg, datagram, crystal_.read(std::min(at, witness_.now())));
}

recording::WordClock::Tick MediaLane::tick() {
  sample_clock_.update();
  const auto& [count, renumbering] = sample_clock_.get();
  const TrueTime fresh = machine_now();
  if (is_standby_) move_to(fresh);  // see evidence::RecordMerger
  return {fresh, count ? count->show_time(crystal_.read(fresh)) : ShowTime{}, renumbering};
}

void MediaLane::count_discard(PortId port, platform::Discard why) {
  legs_[leg_of(port)]->count_discard(why == platform::Discard::malformed);
}

}  // namespace corvane::native
