// Keeps one node's records in a folder of segments, and deletes the oldest to stay within a set size.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "evidence/segment.hpp"
#include "evidence/text_file.hpp"

namespace corvane::evidence {

/// It writes files, so it is not for a real-time thread.
class RotatingLog {
 public:
  /// Segments that are in `folder` already are kept, and count towards `most_bytes`.
  /// Those of the last `least_time` may go beyond that, up to a quarter of the room that the disk would have without
  /// them.
  RotatingLog(std::filesystem::path folder, std::uintmax_t most_bytes, SegmentHeader header, Duration least_time = {});

  /// Writes and seals the records, so that they outlive a kill. After an error the next batch begins a new segment.
  Result<> append(std::span<const Record> batch);

  /// For streams that the header's list lacks. The present segment gets the names too.
  void name_streams(const StreamNames& names);

  /// Waits until all that was appended would outlive a power cut.
  void sync();

 private:
  Result<> begin_segment();
  void make_room() const;
  void remember(const Fact& fact);
  std::vector<Fact> in_force() const;

  std::filesystem::path folder_;
  std::uintmax_t most_bytes_;
  SegmentHeader header_;
  Duration least_time_;
  SegmentFiles files_;
  std::optional<FileSink> sink_;
  TrueTime last_;

  // What a reader must know if the earlier segments have gone.
  std::map<media::OutputId, std::pair<RouteStarted, std::optional<OtherSource>>> routes_;
  std::optional<OtherSource> other_source_;  ///< of the next route to start
  std::map<StreamId, Described> formats_;
  std::optional<control::TableStatus> table_;
  std::vector<Placed> places_;  ///< the last that it took while running, and its leaving of that
  std::int64_t renumbering_ = 0;
  bool lost_records_ = false;
};

}  // namespace corvane::evidence
