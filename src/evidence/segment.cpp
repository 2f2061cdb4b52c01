#include "evidence/segment.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>

#include "control/validate.hpp"
#include "evidence/json_forms.hpp"
#include "media/packetiser.hpp"

namespace corvane::evidence {
namespace {

bool sync_to_disk(const std::filesystem::path& path) {
  const int opened = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const bool is_synced = fsync(opened) == 0;
  if (opened >= 0) close(opened);
  return is_synced;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentNode, name, role, uid, clock)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentStream, name, key, format)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentHeader, show_name, show_uid, latency, stock_election, node, nodes, streams,
                                   stream_names, boot_id, booted, booted_calendar, lanes, previous_end, carried)

namespace {

std::string text_of(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

/// The lists go out one entry at a time. As one tree, a big show's would take a megabyte that the node never gave back.
void write_json(SegmentHeader header, std::ostream& out) {
  const auto write_list = [&](const char* name, const auto& list) {
    out << '"' << name << "\":[";
    for (const auto& entry : list) out << (&entry == list.data() ? "" : ",") << text_of(entry);
    out << "],";
  };
  out << '{';
  write_list("nodes", std::exchange(header.nodes, {}));
  write_list("streams", std::exchange(header.streams, {}));
  nlohmann::json rest = header;
  rest.erase("nodes");
  rest.erase("streams");
  out << text_of(rest).substr(1) << std::endl;
}

}  // namespace

StreamId key_of(const media::Stream& stream) {
  return media::is_foreign(stream.id) ? stream.id : media::ssrc_of(stream) | media::kForeignBit;
}

Result<> save(const SegmentHeader& header, const std::filesystem::path& file) {
  const std::filesystem::path draft = file.string() + ".new";
  std::ofstream out(draft);
  write_json(header, out);
  std::error_code error;
  // Without its header, none of a segment's records can be read.
  const bool is_written = out.flush() && sync_to_disk(draft);
  if (is_written) std::filesystem::rename(draft, file, error);
  if (is_written && !error && sync_to_disk(file.parent_path() / ".")) return {};
  std::filesystem::remove(draft, error);
  return fail("cannot write {}", file.string());
}

Result<SegmentHeader> load_segment_header(const std::filesystem::path& file) {
  try {
    nlohmann::json fields = nlohmann::json::parse(std::ifstream(file));
    fields.emplace("stream_names", nlohmann::json::array());
    fields.emplace("lanes", SegmentHeader{}.lanes);
    const auto header = fields.get<SegmentHeader>();
    const auto is_sound = [](const SegmentStream& it) {
      return control::makes_sense(media::Stream{.format = it.format});
    };
    const bool sound = std::ranges::all_of(header.streams, is_sound) && control::makes_sense(header.latency) &&
                       control::makes_sense(header.booted_calendar) && control::makes_sense(Duration{header.booted.ns});
    if (sound) return header;
    return fail("{} is damaged: it has an impossible value", file.string());
  } catch (const std::exception& error) {
    return fail("{} is damaged: {}", file.string(), error.what());
  }
}

SegmentFiles SegmentFiles::numbered(const std::filesystem::path& folder, std::uint64_t number) {
  return {number, folder / fmt::format("{:08}.segment.json", number), folder / fmt::format("{:08}.txt.gz", number)};
}

std::vector<SegmentFiles> segments_in(const std::filesystem::path& folder) {
  std::vector<SegmentFiles> segments;
  std::error_code error;
  for (std::filesystem::directory_iterator each(folder, error), end; each != end; each.increment(error)) {
    const std::string name = each->path().filename();
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    SegmentFiles files = SegmentFiles::numbered(folder, number);
    if (files.header.filename() == name) segments.push_back(std::move(files));
  }
  std::ranges::sort(segments, {}, &SegmentFiles::number);
  return segments;
}

}  // namespace corvane::evidence
