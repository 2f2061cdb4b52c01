// Takes a native node's records off its threads, and there tells people what changed and passes them on to be written.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/inheriting_mutex.hpp"
#include "evidence/packet_runs.hpp"
#include "evidence/precedence_filter.hpp"
#include "evidence/record_merger.hpp"
#include "evidence/record_ring.hpp"
#include "native/drain_pace.hpp"
#include "native/fired_tally.hpp"
#include "os/shared_memory.hpp"
#include "show/show.hpp"

namespace corvane::native {

/// Control is a node's thread 0, and the media lanes follow.
inline constexpr std::size_t kMostThreads = 3;

class NodeLog final : private evidence::Sink {
 public:
  /// Each of `sinks` gets every record, on the log's own thread.
  NodeLog(const show::Show& show, NodeId node, std::size_t threads, std::vector<std::unique_ptr<evidence::Sink>> sinks);

  /// Safe in real time. Records that find no room are counted, and a Lost record takes their place.
  evidence::Sink& input(std::size_t thread) { return inputs_[thread]; }

  /// For a lane that has no probe to keep them.
  evidence::PacketRuns& runs(std::size_t thread) const {
    return reinterpret_cast<evidence::PacketRuns*>(runs_.bytes().data())[thread - 1];
  }

  std::size_t threads() const { return inputs_.size(); }

  /// A longer latency needs more room, which the log's own thread then makes.
  void set_latency(Duration latency) { latency_ = latency; }

  /// See NodeNetwork::wake_interval().
  void set_wake_interval(Duration interval) { wake_interval_.store(interval, std::memory_order_relaxed); }

  /// Whether anything reads the record of each packet.
  bool wants_packets() const { return wants_packets_; }

  /// For a stream that the node's show lacks, or calls something else. It holds up the node for one look-up at most.
  void name_stream(StreamId number, bool is_foreign, std::string_view name);

 private:
  struct Input final : evidence::Sink {
    /// It takes only as much memory as its longest backlog, so a longer one costs the writer page faults.
    struct Queue {
      explicit Queue(std::size_t records);

      SharedMemory memory;
      MessageRing ring{memory.bytes()};
      evidence::RecordWriter writer{ring};
    };

    explicit Input(std::size_t records) : room(records), newest(&queues.emplace_back(room)), in_use(newest.load()) {}
    void write(const evidence::Record& record) override;
    void forecast(Forecast& forecast, std::size_t records) const override;

    // For the reader.
    void make_room(std::size_t records);
    std::size_t pass_on(evidence::RecordMerger& merger, std::size_t thread, bool all);

    std::size_t room;         ///< of the newest queue
    std::list<Queue> queues;  ///< oldest first. Only the reader uses the list
    std::atomic<Queue*> newest;
    std::atomic<Queue*> in_use;  ///< by the writer, which never goes back to an older queue
    std::uint64_t lost = 0;      ///< only the writer uses this
  };

  void write(const evidence::Record& record) override;
  std::string stream_name(StreamId stream);
  std::size_t room_for(std::size_t thread) const;
  TrueTime next_drain() const;
  void drain(bool is_last);
  std::size_t read_queues(bool all = false);
  void tell(const evidence::Record& record);
  void tell_start(const evidence::RouteStarted& route);
  void tell_clock(const timing::ClockStatus& status);
  void tell_port(const evidence::PortCounters& counters);
  void tell_gaps();

  const show::Show& show_;
  const show::Node& node_;
  std::atomic<Duration> latency_;
  std::atomic<Duration> wake_interval_{};
  std::vector<std::unique_ptr<evidence::Sink>> sinks_;
  bool wants_packets_;
  bool wants_samples_;  ///< a listener or a program may, and the evidence does not
  std::size_t room_to_send_;
  std::deque<Input> inputs_;
  SharedMemory runs_ = SharedMemory::create_unnamed((kMostThreads - 1) * sizeof(evidence::PacketRuns));
  DrainPace pace_;
  std::array<DrainPace::Fill, kMostThreads> fills_{};  ///< in this drain
  std::size_t written_ = 0;                            ///< records, since the queues were last read
  evidence::RecordMerger merger_;
  bool starts_on_backup_ = false;  ///< the next route to start
  std::optional<timing::ClockStatus> clock_;
  PerLeg<std::optional<bool>> carrier_;
  /// Since they were last told, by stream and by what the log gives as the reason.
  std::map<std::pair<StreamId, std::string_view>, std::uint64_t> gap_packets_;
  evidence::PrecedenceFilter pairs_;
  FiredTally fired_;
  TrueTime told_until_;
  InheritingMutex names_mutex_;
  std::map<StreamId, std::string> names_;
  std::jthread thread_;
};

}  // namespace corvane::native
