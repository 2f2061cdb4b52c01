#include "native/lane_threads.hpp"

#include <latch>
#include <thread>

#include "os/scheduling.hpp"

namespace corvane::native {
namespace {

/// The lanes have half of the cores each. Devices that share a machine do not all give the same half to their first.
std::vector<os::Core> cores_of_lane(std::size_t lane, const std::vector<os::Core>& all) {
  std::vector<os::Core> half = all;
  if (half.size() < 2) return half;
  const auto middle = half.begin() + std::ssize(half) / 2;
  (lane + getpid()) % 2 == 0 ? half.erase(middle, half.end()) : half.erase(half.begin(), middle);
  return half;
}

void run_standby(const std::stop_token& ending, MediaLane& lane, int priority, const std::vector<os::Core>& cores,
                 Probe* probe) {
  pthread_setname_np(pthread_self(), "standby");
  os::keep_to(cores);
  os::set_real_time_priority(priority);
  os::prefer_short_time_slices();
  os::wake_promptly();
  if (probe != nullptr) probe->place_thread(2);
  const std::stop_callback wake(ending, [&] { lane.wake(); });
  while (!ending.stop_requested()) lane.serve();
}

}  // namespace

std::size_t default_lanes(bool is_on_memory_ports, Duration shortest_latency) {
  constexpr Duration kLongLatency = 30ms;
  return os::allowed_cores().size() > 1 && (is_on_memory_ports || shortest_latency < kLongLatency) ? 2 : 1;
}

void run_lanes(std::span<const std::unique_ptr<MediaLane>> lanes,
               const std::function<void(const StopCheck&)>& run_control, Probe* probe, const StopCheck& stop) {
  std::atomic<bool> has_control_turned = false;
  std::atomic<bool> has_control_ended = false;
  // Once control has show time, packets are owed. So it waits until the first lane has its priority and its core.
  std::latch lane_is_ready(1);
  std::jthread control([&, priority = os::real_time_priority()](const std::stop_token& ending) {
    pthread_setname_np(pthread_self(), "control");
    os::set_real_time_priority(priority - 1);
    lane_is_ready.wait();
    run_control([&] {
      has_control_turned = true;
      return ending.stop_requested();
    });
    has_control_ended = true;
  });
  const std::vector<os::Core> cores = os::allowed_cores();
  std::jthread standby;
  if (lanes.size() > 1) {
    standby =
        std::jthread(run_standby, std::ref(*lanes.back()), os::real_time_priority(), cores_of_lane(1, cores), probe);
    os::keep_to(cores_of_lane(0, cores));
  }
  os::prefer_short_time_slices();
  os::wake_promptly();
  os::forgo_restartable_sequences();
  if (probe != nullptr) probe->place_thread(1);
  lane_is_ready.count_down();
  MediaLane& first = *lanes.front();
  // `stop` feeds the service's watchdog, so it is asked only while both threads are running.
  while (!(has_control_turned && has_control_turned.exchange(false) && stop())) first.serve();
  // Control's last reading of the clock ends a recording, so the sound goes on until then.
  control.request_stop();
  first.wake_control();
  while (!has_control_ended) first.serve();
  if (standby.joinable()) os::keep_to(cores);
}

}  // namespace corvane::native
