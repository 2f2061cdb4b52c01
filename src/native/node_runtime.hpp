// A node's protocols wired to its machine, and the turns of its control thread.
#pragma once

#include "native/control_converters.hpp"
#include "native/lane_threads.hpp"
#include "native/long_work.hpp"
#include "native/native_node.hpp"
#include "native/node_storage.hpp"
#include "native/request_recorder.hpp"

namespace corvane::native {

std::uint64_t entropy();

class NodeRuntime final : private Turn {
 public:
  /// All of these outlive the runtime.
  struct Parts {
    const Options& options;
    const show::Show& show;
    const show::Node& node;
    const recording::KnownContent* known;
    NodeNetwork& network;
    NodeLog& log;                            ///< with an input for control, and one for each lane
    assembly::ControllerServices* services;  ///< a controller's
    SoundCard* sound_card;
    Reference* reference;  ///< a grandmaster's
  };

  NodeRuntime(assembly::Boot boot, const Parts& parts);

  /// What the kernel refuses in the first turn is an error. Later, the show goes on without it.
  Result<> run(const StopCheck& stop);

 private:
  std::vector<std::unique_ptr<MediaLane>> make_lanes(const Parts& parts);
  std::unique_ptr<platform::Host> assemble(const assembly::Boot& boot, const platform::Platform& platform,
                                           platform::Network& network);
  std::unique_ptr<platform::Host> combine(const assembly::Boot& device);
  void follow_clock(const std::optional<Timeline>& count);
  void follow_settings(const control::NodeSettings& settings);

  void run_control(const StopCheck& stop);
  Sleep how_to_sleep() const;
  void take_turn();
  void run_long_work(const std::function<void()>& work);
  void begin_turn();
  void check_links();

  TrueTime begin() override;
  LocalTime stamp(TrueTime at) const override { return clock_.stamp(at); }
  void arrived(Leg leg, const wire::Datagram& datagram, LocalTime stamp) override {
    host_->on_datagram(leg, datagram, stamp);
  }
  void departed(Leg leg, platform::StampTag tag, LocalTime stamp) override { host_->on_departure(leg, tag, stamp); }

  const Options& options_;
  NodeNetwork& network_;
  NodeLog& log_;
  assembly::ControllerServices* services_;
  SoundCard* sound_card_;
  control::ControllerApi* api_ = nullptr;
  ThreadRecords records_;
  recording::Witness witness_;
  HostClock host_clock_;
  const Crystal& crystal_;
  SoftwareClock clock_;
  evidence::StreamNumbers numbers_;
  InputFiles files_;
  std::vector<std::unique_ptr<MediaLane>> lanes_;
  recording::StatusRecorder status_recorder_;
  NodeStorage storage_;
  platform::Panel panel_;
  ControlConverters converters_;
  platform::Platform platform_;
  bool has_unrun_batch_ = false;
  bool rests_ = false;
  LocalTime wake_;
  LocalTime counters_due_;
  std::optional<RequestRecorder> requests_;
  std::optional<LongWork> long_work_;  ///< a controller's
  std::unique_ptr<platform::Host> host_;
};

}  // namespace corvane::native
