// A device's real disk: one file, written and synced on a thread of its own so that the media never waits.
#pragma once

#include <pthread.h>

#include <atomic>
#include <filesystem>
#include <optional>

#include "base/random.hpp"
#include "os/descriptor.hpp"
#include "platform/disk.hpp"
#include "show/fault.hpp"

namespace corvane::os {

class FileDisk final : public platform::Disk {
 public:
  /// Reads the file, so make it before the media starts. It makes the file, and its folder, if need be.
  /// Unless `state` is kept, it first throws away all of it or its later part.
  explicit FileDisk(const std::filesystem::path& path, show::DiskState state = show::DiskState::kept,
                    Random random = Random(0));
  ~FileDisk() override;

  void commit(Transaction transaction, LocalTime now) override;
  void wake_with(const std::function<void()>& wake) override { wake_ = wake; }
  std::optional<platform::DiskEvent> poll(LocalTime now) override;
  LocalTime next_poll(LocalTime now) const override;

 private:
  /// Says which thread may touch the other members.
  enum class Turn : std::uint32_t { idle, writing, answered, closing };

  Result<platform::DiskOpened> open(show::DiskState state, Random random);
  Result<> open_and_lock();
  Result<> open_for_writing();
  Result<> start_thread();
  void serve();
  Result<> append(const Blob& record);
  Result<> compact();

  std::filesystem::path path_;
  Descriptor file_;
  std::size_t size_ = 0;  ///< of the sound records
  std::size_t heap_to_give_back_ = 0;
  std::size_t compacted_size_ = 0;
  bool tries_again_ = true;  ///< it is not open, and may yet open
  bool is_read_only_ = false;
  bool has_old_format_ = false;  ///< so it must be rewritten before anything is appended
  bool write_failed_ = false;
  bool name_is_new_ = true;  ///< its folder has not been synced since
  Transaction transaction_;
  std::optional<platform::DiskEvent> answer_;  ///< empty after another try at opening has failed
  LocalTime commit_began_;
  LocalTime retry_at_ = LocalTime::never();  ///< only the node's thread uses this
  std::function<void()> wake_;
  std::atomic<Turn> turn_ = Turn::answered;
  std::optional<pthread_t> thread_;
};

}  // namespace corvane::os
