// The classic pcap file format with nanosecond stamps: a file header, then a record header before each frame.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace corvane::wire {

/// Written big-endian, which the magic number tells the reader.
constexpr std::array<std::uint8_t, 24> pcap_file_header() {
  std::array<std::uint8_t, 24> header{};
  store_be<std::uint32_t>(&header[0], 0xa1b2'3c4d);
  store_be<std::uint32_t>(&header[4], 0x0002'0004);  // version 2.4
  store_be<std::uint32_t>(&header[16], 65'535);      // the longest record
  store_be<std::uint32_t>(&header[20], 1);           // Ethernet
  return header;
}

constexpr std::array<std::uint8_t, 16> pcap_record_header(Duration since_1970, std::size_t frame_size) {
  std::array<std::uint8_t, 16> header{};
  store_be<std::uint32_t>(&header[0], since_1970 / 1s);
  store_be<std::uint32_t>(&header[4], (since_1970 % 1s).count());
  store_be<std::uint32_t>(&header[8], frame_size);
  store_be<std::uint32_t>(&header[12], frame_size);
  return header;
}

}  // namespace corvane::wire
