#include "wire/checksum.hpp"

#include <arpa/inet.h>

#include <cstring>

namespace corvane::wire {
namespace {

template <class T>
T load(const std::uint8_t* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

std::uint16_t fold(std::uint64_t sum) {
  sum = (sum >> 32) + (sum & 0xffff'ffff);
  sum = (sum >> 16) + (sum & 0xffff);
  sum = (sum >> 16) + (sum & 0xffff);
  return static_cast<std::uint16_t>(sum + (sum >> 16));
}

/// Adds up whole blocks of 32 bytes. Each lane keeps its wrapped total and the total of its high halves, from which
/// the total of the low halves follows, so the loop has no carries to chase.
std::uint64_t sum_blocks(const std::uint8_t* from, std::size_t blocks) {
  using Lanes = std::uint64_t __attribute__((vector_size(16)));
  Lanes wrapped{};
  Lanes high{};
  for (; blocks != 0; --blocks, from += 32) {
    const auto first = load<Lanes>(from);
    const auto second = load<Lanes>(from + 16);
    wrapped += first + second;
    high += (first >> 32) + (second >> 32);
  }
  const Lanes total = wrapped - (high << 32) + high;
  return total[0] + total[1];
}

}  // namespace

// The sum is the same in either byte order (RFC 1071 §2), so it is taken in the machine's own.
std::uint16_t internet_checksum(Bytes bytes, std::uint64_t seed) {
  std::uint64_t sum = sum_blocks(bytes.data(), bytes.size() / 32);
  const std::uint8_t* at = bytes.data() + bytes.size() / 32 * 32;
  std::size_t left = bytes.size() % 32;
  for (; left >= 4; left -= 4, at += 4) sum += load<std::uint32_t>(at);
  for (std::size_t i = 0; i < left; ++i) seed += i % 2 == 0 ? at[i] << 8 : at[i];
  return static_cast<std::uint16_t>(~fold(ntohs(fold(sum)) + seed));
}

}  // namespace corvane::wire
