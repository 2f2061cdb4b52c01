// `rehearse --installed --profile`: where each core's and each thread's time went. bench/festival_profile.py reads it.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <thread>
#include <unordered_map>

#include "installed/core_trace.hpp"
#include "installed/native_plant.hpp"

namespace corvane::installed {

class Profiler {
 public:
  /// The plant has been prepared, and outlives the profiler.
  static Result<std::unique_ptr<Profiler>> start(const NativePlant& plant);

  /// For the conductor's thread.
  void note(NodeId node, const timing::ClockStatus& status);

  /// Before the plant's processes end.
  void stop() { thread_ = {}; }

  /// After they have ended.
  Result<> write(const std::filesystem::path& file) const;

 private:
  /// Of threads. Those from `network_switch` to `control` have deadlines. The next three are first lanes.
  enum Kind : std::uint8_t { idle, network_switch, desk, sender, receiver, standby, control, writer, launcher, other };
  static constexpr std::size_t kKinds = other + 1;

  /// One core, in one kProfileSlot.
  struct Slot {
    std::array<Duration, kKinds> ran{};
    Duration stolen{};        ///< by the host
    Duration longest_busy{};  ///< that ended here: of threads with deadlines, one after another
    Duration longest_slice{};
    std::string longest_by;  ///< if that slice was long enough to delay the watcher
  };

  struct Core {
    os::Core number = 0;
    CoreTrace trace;
    std::vector<Slot> slots{};
    Duration busy{};
    Duration stolen{};
  };

  /// What the kernel has said of one thread, at its first look after the cold start and at its last.
  struct Account {
    Kind kind = other;
    NodeId node = 0;
    std::array<TrueTime, 2> at{};
    std::array<Duration, 2> ran{};
    std::array<Duration, 2> waited{};  ///< for a core
    std::uint32_t looks = 0;
    std::uint32_t looks_on_disk = 0;
  };

  Profiler(const NativePlant& plant, std::vector<Core> cores);
  void run(const std::stop_token& stop);
  void find_threads();
  Kind kind_of(int process, int thread) const;
  void take(Core& core, const CoreTrace::Slice& slice);
  Slot& slot_at(Core& core, TrueTime at) const;
  void read_stolen_time();
  void look_at_next_process();
  nlohmann::json describe_threads() const;
  nlohmann::json describe_cores() const;
  nlohmann::json describe_accounts() const;

  const NativePlant& plant_;
  const show::Show& show_;
  std::vector<Core> cores_;
  std::vector<std::array<Kind, native::kMostThreads>> kinds_;  ///< by node
  std::unordered_map<int, std::pair<Kind, NodeId>> known_threads_;
  std::unordered_map<int, NodeId> known_processes_;
  std::map<int, Account> accounts_;
  std::size_t looks_ = 0;
  std::map<NodeId, TrueTime> locked_;
  std::jthread thread_;
};

}  // namespace corvane::installed
