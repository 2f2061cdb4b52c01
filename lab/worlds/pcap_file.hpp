// One link's frames, both ways and in order of arrival, as a file for Wireshark.
#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <vector>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "evidence/true_time.hpp"

namespace corvane::worlds {

class PcapFile {
 public:
  /// Frames are dated as a correct calendar would, which read `start` when the run began.
  PcapFile(const std::filesystem::path& file, ShowTime start);

  void add(TrueTime arrives, Bytes frame);

  /// Reports any failure since the file was opened.
  Result<> close();

 private:
  void write_until(TrueTime until);
  void write(Bytes bytes);

  std::filesystem::path file_;
  ShowTime start_;
  std::ofstream out_;
  std::multimap<TrueTime, std::vector<std::uint8_t>> unsorted_;
};

}  // namespace corvane::worlds
