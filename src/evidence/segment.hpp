// One piece of the evidence that a node keeps on a real show: NUMBER.segment.json, which is this header, and
// NUMBER.txt.gz, which has the records. Each segment can be read without any other.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "evidence/true_time.hpp"
#include "show/show.hpp"
#include "timing/status.hpp"

namespace corvane::evidence {

struct SegmentNode {
  std::string name;
  show::Role role = show::Role::device;
  Uid uid = 0;
  timing::ClockIdentity clock = 0;
};

struct SegmentStream {
  std::string name;
  StreamId key = 0;  ///< see key_of()
  media::Format format;
};

/// By key.
using StreamNames = std::map<StreamId, std::string>;

/// Records are dated by the machine's CLOCK_MONOTONIC_RAW, and number nodes and streams by their places in these lists.
struct SegmentHeader {
  std::string show_name;
  Uid show_uid = 0;
  Duration latency{};
  bool stock_election = false;
  SegmentNode node;
  std::vector<SegmentNode> nodes;  ///< of the node's show file. Empty if it has none
  std::vector<SegmentStream> streams;
  StreamNames stream_names;  ///< of streams that are not in that list

  std::uint64_t boot_id = 0;  ///< new each time that the node starts
  TrueTime booted;
  ShowTime booted_calendar;  ///< the machine's time of day then
  std::uint32_t lanes = 2;   ///< that carry its media. A header of 0.2.0 does not say

  TrueTime previous_end;      ///< when the segment before this one ended. Zero in the first since the node started
  std::uint32_t carried = 0;  ///< so many records at the start repeat what was in force at that time
};

/// A number for a stream that all nodes agree on, whichever version of the show each started with.
StreamId key_of(const media::Stream& stream);

/// Replaces `file` whole.
Result<> save(const SegmentHeader& header, const std::filesystem::path& file);
Result<SegmentHeader> load_segment_header(const std::filesystem::path& file);

struct SegmentFiles {
  static SegmentFiles numbered(const std::filesystem::path& folder, std::uint64_t number);

  std::uint64_t number = 0;
  std::filesystem::path header;
  std::filesystem::path records;
};

/// The oldest first.
std::vector<SegmentFiles> segments_in(const std::filesystem::path& folder);

}  // namespace corvane::evidence
