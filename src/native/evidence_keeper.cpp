#include "native/evidence_keeper.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "native/host_clock.hpp"
#include "os/scheduling.hpp"

namespace corvane::native {
namespace {

/// About the most that a kill loses, and what a power cut loses besides.
constexpr Duration kHandOverInterval = 1s;
constexpr Duration kSyncInterval = 10s;

/// Urgent records that come within this long of each other share a write.
constexpr Duration kWriterInterval = 50ms;

/// Minutes of records for most nodes, and some megabytes of memory.
constexpr std::size_t kMostWaiting = 50'000;

/// A controller's account of a request is not held back, so that a kill seldom loses one that has taken effect.
bool is_urgent(const evidence::Fact& fact) {
  return std::holds_alternative<evidence::Answered>(fact) || std::holds_alternative<evidence::AcknowledgedTable>(fact);
}

}  // namespace

EvidenceKeeper::EvidenceKeeper(const show::Show& show, const EvidenceOptions& options, evidence::SegmentHeader header)
    : condenser_(show, no_faults_, batch_),
      now_(header.booted),
      log_(options.folder, options.most_bytes, std::move(header), options.least_time),
      writer_(std::bind_front(&EvidenceKeeper::write_until, this)) {
  write({now_, evidence::Boot{}});
}

EvidenceKeeper::~EvidenceKeeper() {
  condenser_.write({now_, evidence::End{}});
  hand_over();
}

void EvidenceKeeper::write(const evidence::Record& record) {
  now_ = std::max(now_, record.at);
  // What is held back belongs before the loss.
  if (std::holds_alternative<evidence::Lost>(record.fact)) condenser_.flush_runs();
  if (const auto* played = std::get_if<evidence::Played>(&record.fact); played && played->ready_fall_ns > 0) {
    evidence::Played whole = *played;  // only a rehearsal asks how late each packet was
    whole.ready_fall_ns = 0;
    condenser_.write({record.at, whole});
  } else {
    condenser_.write(record);
  }
  if (is_urgent(record.fact)) has_urgent_ = true;
  if (now_ >= hand_over_due_ || is_urgent(record.fact)) hand_over();
}

void EvidenceKeeper::name_stream(StreamId key, std::string_view name) {
  const std::scoped_lock lock(names_mutex_);
  names_[key] = name;
}

void EvidenceKeeper::hand_over() {
  hand_over_due_ = now_ + kHandOverInterval;
  condenser_.flush_runs();
  const std::vector<evidence::Record> records = std::exchange(batch_.records, {});
  if (records.empty()) return;
  std::unique_lock lock(mutex_);
  if (waiting_.size() > kMostWaiting) {
    lost_ += records.size();
    return;
  }
  if (lost_ > 0) waiting_.push_back({records.front().at, evidence::Lost{std::exchange(lost_, 0)}});
  waiting_.insert(waiting_.end(), records.begin(), records.end());
  lock.unlock();
  has_waiting_.notify_one();
}

void EvidenceKeeper::write_until(const std::stop_token& stop) {
  const sched_param ordinary{};
  pthread_setschedparam(pthread_self(), SCHED_OTHER, &ordinary);
  os::wake_with_others();
  bool failing = false;
  TrueTime sync_due = machine_now() + kSyncInterval;
  for (bool last = false; !last;) {
    {
      std::unique_lock lock(mutex_);
      has_waiting_.wait(lock, stop, [this] { return !waiting_.empty(); });
    }
    if (has_urgent_.exchange(false)) std::this_thread::sleep_for(kWriterInterval);
    last = stop.stop_requested();
    std::vector<evidence::Record> records;
    evidence::StreamNames names;
    {
      const std::scoped_lock lock(mutex_);
      records.swap(waiting_);
    }
    {
      const std::scoped_lock lock(names_mutex_);
      names.swap(names_);
    }
    log_.name_streams(names);
    if (records.empty()) continue;
    const Result<> written = log_.append(records);
    if (!written && !failing) spdlog::warn("evidence is being lost: {}", written.error().message);
    if (written && failing) spdlog::info("evidence is being kept again");
    failing = !written;
    if (machine_now() < sync_due) continue;
    log_.sync();
    sync_due = machine_now() + kSyncInterval;
  }
  log_.sync();
}

}  // namespace corvane::native
