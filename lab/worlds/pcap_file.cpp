#include "worlds/pcap_file.hpp"

#include "worlds/pcap.hpp"

namespace corvane::worlds {
namespace {

/// The two ends of a link report apart, and one may be this far behind the other.
constexpr Duration kSortingWindow = 250ms;

}  // namespace

PcapFile::PcapFile(const std::filesystem::path& file, ShowTime start) : file_(file), start_(start) {
  std::error_code seen_on_close;
  std::filesystem::create_directories(file.parent_path(), seen_on_close);
  out_.open(file, std::ios::binary);
  write(wire::pcap_file_header());
}

void PcapFile::add(TrueTime arrives, Bytes frame) {
  unsorted_.emplace(arrives, std::vector(frame.begin(), frame.end()));
  write_until(arrives - kSortingWindow);
}

Result<> PcapFile::close() {
  write_until(TrueTime::never());
  out_.close();
  if (!out_) return fail("{}: could not be written; check the folder's permissions and free space", file_.string());
  return {};
}

void PcapFile::write_until(TrueTime until) {
  for (; !unsorted_.empty() && unsorted_.begin()->first <= until; unsorted_.erase(unsorted_.begin())) {
    const auto& [arrives, frame] = *unsorted_.begin();
    write(wire::pcap_record_header(Duration{start_.ns + arrives.ns}, frame.size()));
    write(frame);
  }
}

void PcapFile::write(Bytes bytes) {
  out_.write(reinterpret_cast<const char*>(bytes.data()), static_cast<std::streamsize>(bytes.size()));
}

}  // namespace corvane::worlds
