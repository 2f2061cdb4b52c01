#include "evidence/rotating_log.hpp"

#include <fstream>
#include <utility>

#include "base/overloaded.hpp"

namespace corvane::evidence {
namespace {

/// So a full folder loses a sixteenth of its history at a time.
constexpr std::uintmax_t kSegments = 16;
/// The node's routes are on the same disk, and so may be other nodes' evidence.
constexpr std::uintmax_t kSharesOfDisk = 4;

/// What a file takes on a disk with blocks of 4 KiB. Zero if there is no such file.
std::uintmax_t space_of(const std::filesystem::path& file) {
  constexpr std::uintmax_t kBlock = 4096;
  std::error_code missing;
  const std::uintmax_t size = std::filesystem::file_size(file, missing);
  return missing ? 0 : (size + kBlock - 1) / kBlock * kBlock;
}

std::uintmax_t space_of(const SegmentFiles& files) { return space_of(files.header) + space_of(files.records); }

}  // namespace

RotatingLog::RotatingLog(std::filesystem::path folder, std::uintmax_t most_bytes, SegmentHeader header,
                         Duration least_time)
    : folder_(std::move(folder)), most_bytes_(most_bytes), header_(std::move(header)), least_time_(least_time) {}

Result<> RotatingLog::append(std::span<const Record> batch) {
  if (batch.empty()) return {};
  Result<> outcome;
  if (!sink_ || space_of(files_.records) > most_bytes_ / kSegments || space_of(files_.header) == 0) {
    outcome = begin_segment();
  }
  for (const Record& record : batch) {
    if (sink_) sink_->write(record);
    remember(record.fact);
  }
  last_ = batch.back().at;
  if (outcome) outcome = sink_->close();
  if (!outcome) sink_.reset();
  return outcome;
}

void RotatingLog::name_streams(const StreamNames& names) {
  bool is_news = false;
  for (const auto& [key, name] : names) is_news |= std::exchange(header_.stream_names[key], name) != name;
  if (is_news && sink_ && !save(header_, files_.header)) sink_.reset();
}

void RotatingLog::sync() {
  if (sink_) sink_->sync();
}

Result<> RotatingLog::begin_segment() {
  sync();
  sink_.reset();
  std::error_code error;
  std::filesystem::create_directories(folder_, error);
  if (error) return fail("cannot make {}: {}", folder_.string(), error.message());
  const std::vector<SegmentFiles> earlier = segments_in(folder_);
  files_ = SegmentFiles::numbered(folder_, earlier.empty() ? 1 : earlier.back().number + 1);
  std::filesystem::remove(files_.records, error);
  make_room();

  const std::vector<Fact> carried = in_force();
  header_.previous_end = last_;
  header_.carried = static_cast<std::uint32_t>(carried.size());
  std::ofstream(files_.records).close();  // so that its name is synced with the header's
  if (Result<> saved = save(header_, files_.header); !saved) {
    std::filesystem::remove(files_.records, error);
    std::filesystem::remove(files_.header, error);
    return saved;
  }
  sink_.emplace(files_.records);
  for (const Fact& fact : carried) sink_->write({last_, fact});
  return {};
}

/// Leaves room for twice a segment's share, because a segment is closed only after it has outgrown that share.
void RotatingLog::make_room() const {
  const std::vector<SegmentFiles> segments = segments_in(folder_);
  std::error_code error;
  const std::filesystem::space_info disk = std::filesystem::space(folder_, error);
  std::uintmax_t room = error ? 0 : disk.available;
  for (const SegmentFiles& each : segments) room += space_of(each);
  const auto now = std::filesystem::file_time_type::clock::now();
  std::uintmax_t taken = 2 * most_bytes_ / kSegments;
  bool is_recent = least_time_ > 0ns;
  for (auto each = segments.rbegin(); each != segments.rend(); ++each) {
    taken += space_of(*each);
    const auto written = std::filesystem::last_write_time(each->records, error);
    is_recent = is_recent && (error || now - written < least_time_);
    if (taken <= most_bytes_ || (is_recent && taken <= room / kSharesOfDisk)) continue;
    std::filesystem::remove(each->records, error);
    std::filesystem::remove(each->header, error);
  }
}

void RotatingLog::remember(const Fact& fact) {
  std::visit(Overloaded{
                 [&](const RouteStarted& route) {
                   routes_[route.output] = {route, std::exchange(other_source_, {})};
                 },
                 [&](const OtherSource& source) { other_source_ = source; },
                 [&](const RouteStopped& route) { routes_.erase(route.output); },
                 [&](const Described& format) { formats_[format.stream] = format; },
                 [&](const control::TableStatus& table) { table_ = table; },
                 [&](const Renumbered& move) { renumbering_ += move.to - move.from; },
                 [&](const Placed& place) {
                   places_.resize(place.node == 0 && !places_.empty() ? 1 : 0);
                   places_.push_back(place);
                   if (place.node != 0) table_.reset();
                 },
                 [&](const Lost&) { lost_records_ = true; },
                 [](const auto&) {},
             },
             fact);
}

std::vector<Fact> RotatingLog::in_force() const {
  std::vector<Fact> facts(places_.begin(), places_.end());
  if (lost_records_) facts.emplace_back(Lost{});
  if (renumbering_ != 0) facts.emplace_back(Renumbered{{0}, {renumbering_}});
  if (table_) facts.emplace_back(*table_);
  for (const auto& [output, started] : routes_) {
    const auto& [route, other] = started;
    if (formats_.contains(route.stream)) facts.emplace_back(formats_.at(route.stream));
    if (other && formats_.contains(other->stream)) facts.emplace_back(formats_.at(other->stream));
    if (other) facts.emplace_back(*other);
    facts.emplace_back(route);
  }
  return facts;
}

}  // namespace corvane::evidence
