// Takes a native node's records off its thread, and there tells people what changed and writes what it played.
#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <map>
#include <memory>
#include <optional>
#include <thread>

#include "evidence/records.hpp"
#include "show/show.hpp"
#include "worlds/native/fired_tally.hpp"

namespace corvane::native {

class Logbook final : public evidence::Sink {
 public:
  /// `listener` may be null.
  Logbook(const show::Show& show, NodeId node, std::unique_ptr<evidence::Sink> listener);

  /// Safe in real time. A record that finds no room is counted, and that is logged.
  void write(const evidence::Record& record) override;

 private:
  void drain();
  void tell(const evidence::Record& record);
  void tell_clock(const timing::ClockStatus& status);
  void tell_port(const evidence::PortCounters& counters);
  void tell_gaps();

  const show::Show& show_;
  std::unique_ptr<evidence::Sink> listener_;
  boost::lockfree::spsc_queue<evidence::Record> queue_;
  std::atomic<std::uint64_t> lost_ = 0;
  std::optional<timing::ClockStatus> clock_;
  PerLeg<std::optional<bool>> carrier_;
  /// Since they were last told, by stream and by whether a wrong one came in its place.
  std::map<std::pair<StreamId, bool>, std::uint64_t> gap_packets_;
  FiredTally fired_;
  std::jthread thread_;
};

}  // namespace corvane::native
