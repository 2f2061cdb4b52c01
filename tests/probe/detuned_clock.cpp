// Preloaded into all the programs of one namespace, this gives them a crystal of their own. Their raw clock then reads
// the real one's nanoseconds times 1 + CRYSTAL_PPM / 1,000,000.
#include <dlfcn.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  static const auto next = reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, __func__));
  static const char* const ppm = std::getenv("CRYSTAL_PPM");
  static const double error = ppm != nullptr ? std::strtod(ppm, nullptr) / 1e6 : 0;
  const int result = next(clock, now);
  if (result != 0 || clock != CLOCK_MONOTONIC_RAW) return result;
  constexpr std::int64_t kSecond = 1'000'000'000;
  const std::int64_t real = now->tv_sec * kSecond + now->tv_nsec;
  const std::int64_t detuned = real + static_cast<std::int64_t>(static_cast<double>(real) * error);
  *now = {detuned / kSecond, detuned % kSecond};
  return 0;
}
