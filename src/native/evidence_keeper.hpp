// Condenses a native node's records, and writes them to its evidence folder from a thread of its own.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/inheriting_mutex.hpp"
#include "evidence/condenser.hpp"
#include "evidence/rotating_log.hpp"

namespace corvane::native {

struct EvidenceOptions {
  std::filesystem::path folder;  ///< empty for none
  std::uintmax_t most_bytes = 0;
  Duration least_time{};  ///< see evidence::RotatingLog
};

/// A slow, full or broken disk costs evidence and nothing else. The loss is recorded and logged.
class EvidenceKeeper final : public evidence::Sink {
 public:
  /// `show` outlives this.
  EvidenceKeeper(const show::Show& show, const EvidenceOptions& options, evidence::SegmentHeader header);
  ~EvidenceKeeper() override;

  /// It never waits for the disk. It allocates and locks, so it is not for the media thread.
  void write(const evidence::Record& record) override;

  /// From any thread but the media's.
  void name_stream(StreamId key, std::string_view name);

 private:
  class Batch final : public evidence::Sink {
   public:
    void write(const evidence::Record& record) override { records.push_back(record); }

    std::vector<evidence::Record> records;
  };

  void hand_over();
  void write_until(const std::stop_token& stop);

  Batch batch_;
  evidence::Doubt no_faults_{batch_};
  evidence::Condenser condenser_;
  TrueTime now_;
  TrueTime hand_over_due_;
  std::uint64_t lost_ = 0;

  std::atomic<bool> has_urgent_ = false;
  std::mutex mutex_;
  std::condition_variable_any has_waiting_;
  std::vector<evidence::Record> waiting_;  ///< for the disk, under `mutex_`

  InheritingMutex names_mutex_;  ///< control takes it
  evidence::StreamNames names_;

  evidence::RotatingLog log_;
  std::jthread writer_;
};

}  // namespace corvane::native
