// One leader's writes to etcd: the same log as on a device's disk, in pieces, each written only if the fence is its
// own.
#pragma once

#include <map>

#include "platform/disk.hpp"
#include "store/etcd_lease.hpp"

namespace corvane::store {

class EtcdLog {
 public:
  /// `term` is what this leader put in the fence, and nobody has ever put there before.
  EtcdLog(EtcdGateway& etcd, EtcdLease& lease, const std::string& folder, std::string term);

  static std::string fence_key(const std::string& folder) { return folder + "fence"; }

  /// Call it first.
  Result<Contents> read();

  /// For a standby, whose `term` is empty: what the whole records since the last call have written.
  Result<Contents> read_more();

  /// Committed, failed or fenced.
  platform::DiskEvent commit(const Transaction& transaction);

  /// Now and then it writes the contents as one record, and drops all before it. False if it is fenced.
  bool tidy();

 private:
  struct Pieces {
    Blob log;
    std::map<std::size_t, std::uint64_t> after;  ///< the next piece's number, by where in the log a piece ends
  };

  Result<Pieces> read_pieces();
  platform::DiskEvent write_converted();
  platform::DiskEvent append(const Blob& record);
  platform::DiskEvent write(Json operations);
  std::string key_of(std::uint64_t piece) const { return fmt::format("{}{:020}", prefix_, piece); }
  std::string end_key() const { return prefix_ + '~'; }

  EtcdGateway& etcd_;
  EtcdLease& lease_;
  std::string fence_key_;
  std::string prefix_;
  std::string term_;
  std::string fence_;  ///< as last seen
  std::uint64_t writes_ = 0;
  Contents contents_;
  Blob unconverted_;  ///< a log of format 3, until the first commit has replaced it
  std::uint64_t next_piece_ = 0;
  std::size_t size_ = 0;
  std::size_t compacted_size_ = 0;
  std::size_t history_size_ = 0;  ///< of what this leader has dropped, and etcd still keeps
  std::int64_t revision_ = 0;     ///< etcd's, at the last write
};

}  // namespace corvane::store
