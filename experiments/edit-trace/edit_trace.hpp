// Notes when each request reaches each stage, in a file for each process under EDIT_TRACE_DIR.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <string>

namespace corvane {

inline void EDIT_TRACE(std::uint64_t stage, std::uint64_t key, std::uint64_t more = 0) {
  constexpr std::size_t kRecords = 1 << 22;
  static std::uint64_t* const file = []() -> std::uint64_t* {
    const char* folder = std::getenv("EDIT_TRACE_DIR");
    if (folder == nullptr) return nullptr;
    const int number = open((folder + ("/" + std::to_string(getpid()))).c_str(), O_RDWR | O_CREAT, 0600);
    if (ftruncate(number, 32 * kRecords) != 0) return nullptr;
    return static_cast<std::uint64_t*>(mmap(nullptr, 32 * kRecords, PROT_READ | PROT_WRITE, MAP_SHARED, number, 0));
  }();
  if (file == nullptr) return;
  const std::uint64_t place = ++std::atomic_ref(file[0]);
  if (place >= kRecords) return;
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  std::uint64_t* record = file + 4 * place;
  record[0] = now.tv_sec * 1'000'000'000ULL + now.tv_nsec;
  record[1] = stage;
  record[2] = key;
  record[3] = more;
}

}  // namespace corvane
