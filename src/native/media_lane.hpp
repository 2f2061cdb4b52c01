// A thread that runs a device's media engine and nothing else, with its own sockets, converters and records.
#pragma once

#include "native/alarm_grace.hpp"
#include "native/host_clock.hpp"
#include "native/node_network.hpp"
#include "native/pacer.hpp"
#include "native/program_ports.hpp"
#include "native/sound_card.hpp"
#include "native/stream_inputs.hpp"
#include "native/thread_records.hpp"
#include "native/wake_event.hpp"
#include "platform/lane_schedule.hpp"
#include "platform/media_thread.hpp"
#include "recording/status_recorder.hpp"

namespace corvane::native {

class MediaLane final : public platform::MediaThread,
                        private recording::WordClock,
                        private recording::DiscardCounter,
                        private MediaLeg::Taker {
 public:
  /// All of these outlive the lane.
  struct Parts {
    const show::Show& show;
    const evidence::StreamNumbers& numbers;
    const recording::KnownContent* known;
    NodeNetwork& network;
    InputFiles& files;
    SoundCard* sound_card;
    const Crystal& crystal;
    bool is_tapped;  ///< see recording::Converters
    ProgramPorts* ports = nullptr;
  };

  MediaLane(const Parts& parts, const ThreadRecords& records);

  /// For the lane's own thread: waits until the engine has something to do, for 50 ms at most, and has it done.
  void serve();

  // For control.

  /// Before either lane runs. A standby is woken by the clock, and never by a packet.
  void set_standby(MediaLane& standby);
  platform::MediaThread* standby() override { return standby_; }
  void note_takeovers(std::uint64_t total) override;
  void start(platform::MediaTask& task) override;
  void stop() override;
  void wake() override;
  void hurry() override { wake_.raise(); }
  void make_room_for(std::size_t packets) override {
    for (const Leg leg : kLegs) network_.leg(leg).make_room_for(packets);
  }
  void set_source_ports(std::vector<SourcePort> ports) override {
    for (const Leg leg : kLegs) network_.leg(leg).set_source_ports(ports);
  }
  void set_shortest_latency(Duration latency) override { network_.set_shortest_latency(latency); }
  void set_unicast_ports(const std::vector<std::uint16_t>& ports) override {
    for (const Leg leg : kLegs) network_.leg(leg).set_unicast_ports(ports);
  }
  bool is_port_in_use(Leg leg, std::uint16_t port) const override { return network_.leg(leg).is_port_in_use(port); }

  /// What the converters run on.
  void set_sample_clock(const std::optional<Timeline>& count, Duration renumbering) {
    sample_clock_.publish({count, renumbering});
  }

  /// In each of control's turns.
  void mark_progress_if_stopped();

  // For the engine. Control may ask the converters for source_trouble().
  platform::Converters& converters() override { return inputs_; }
  platform::Reporter& reporter() override { return status_recorder_; }
  void send(Leg leg, const wire::Datagram& datagram) override { legs_[leg]->send(datagram, false); }
  void send_in_burst(Leg leg, const wire::Datagram& datagram) override { legs_[leg]->send(datagram, true); }
  void flush() override {
    for (const Leg leg : kLegs) legs_[leg]->flush();
  }
  void wake_control() override { control_.raise(); }

 private:
  /// A lane that is later than this has stalled.
  static constexpr Duration kShortestStall = 5ms;

  struct Backlog {
    PerLeg<TrueTime> read_until;
    TrueTime heard;  ///< as the engine was told
    TrueTime woke;   ///< from the last stall
    bool is_gaining = true;
    std::pair<TrueTime, TrueTime> progress;  ///< a time, and `heard` then
  };

  void stop_own_task();
  LocalTime end_of_rest() const;
  bool wait();
  void set_alarms(TrueTime wakes_at);
  void make_forecast();
  void stand_by();
  TrueTime next_alarm() const;
  bool sleep_until_alarm();
  bool is_first_lane_overdue();
  [[gnu::noinline]] void take_turn(bool has_rested);
  Pacer::Card card() const;
  LocalTime millisecond_began();
  void follow_wake_grid();
  void run_task();
  LocalTime now() const { return now_; }
  void move_to(TrueTime now) {
    witness_.move_to(now);
    now_ = crystal_.read(now);
  }

  // In media_lane_backlog.cpp.
  void note_stall();
  void fall_behind(TrueTime read_until);
  TrueTime held_at() const;
  void hold_standby();
  void follow_hold(LocalTime last);
  Haul read_backlog();
  Haul read_slice();
  void note_progress();
  void plan_next_turn();

  Tick tick() override;
  void count_discard(PortId port, platform::Discard why) override;
  TrueTime begin_batch() override;
  MediaLeg::Limit limit() const override { return limit_; }
  void arrived(Leg leg, const wire::Datagram& datagram, TrueTime at) override;
  void foresee(std::span<const Bytes> payloads) override { task_->foresee(payloads); }

  NodeNetwork& network_;  ///< for control, but for lane_woke() and wake_interval()
  WakeEvent own_wake_;
  WakeEvent& wake_;  ///< its own, or for the first lane the sound card's
  PerLeg<MediaLeg*> legs_;
  SoundCard* sound_card_;
  const Crystal& crystal_;
  WakeEvent& control_;
  Published<std::pair<std::optional<Timeline>, Duration>> sample_clock_;  ///< the count, and its renumbering
  ThreadRecords records_;
  recording::Witness witness_;
  recording::Converters converters_;
  CardConverters through_card_;
  ProgramPorts* ports_;
  ProgramConverters through_ports_;
  StreamInputs inputs_;
  recording::StatusRecorder status_recorder_;
  Pacer pacer_;
  std::vector<pollfd> watched_;
  LocalTime now_ = crystal_.read(witness_.now());
  LocalTime due_;
  TrueTime sleeps_until_;
  Duration expected_rest_{};  ///< after this turn, going by the last
  platform::WakeGrid grid_;
  MediaLane* standby_ = nullptr;
  bool is_standby_ = false;
  bool keeps_schedule_ = false;       ///< the first of two lanes has no work that `schedule_` does not show
  platform::LaneSchedule schedule_;   ///< a standby's copy, which the first lane writes
  Duration look_interval_{};          ///< of a standby, as its engine last asked
  LocalTime turn_due_;                ///< of a standby, even if it is not needed
  std::uint64_t takeovers_told_ = 0;  ///< by control
  TrueTime takeovers_due_;
  bool has_given_way_ = false;  ///< a standby, at its last look
  bool has_unrun_batch_ = false;
  bool is_behind_ = false;    ///< the first lane is reading `backlog_`
  bool is_held_ = false;      ///< by `hold_`, with nothing else to read
  bool is_covering_ = false;  ///< the first lane has stalled, and may lose packets unread
  TrueTime turn_began_;       ///< the last reading of the clock before this turn
  TrueTime stalled_after_;
  MediaLeg::Limit limit_;
  platform::Hold hold_;
  LocalTime given_up_hold_ = LocalTime::never();  ///< the start of the last one for which there was no room

  std::atomic<platform::MediaTask*> given_ = nullptr;
  std::atomic<bool> is_serving_ = false;  ///< so it may be using the last task that it was given
  platform::MediaTask* task_ = nullptr;
  AlarmGrace grace_;
  Backlog backlog_;
  Forecast forecast_;
};

}  // namespace corvane::native
