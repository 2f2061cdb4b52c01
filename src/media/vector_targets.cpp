// Tells Highway's dispatch which vectors this processor has. Its own library would, but that times the processor's
// counter for 6 ms or more in every program that loads it (journal/cheap-recalls.md).
#include "base/vector_targets.hpp"
// After the choice of targets.
#include <hwy/targets.h>

// NOLINTBEGIN(readability-identifier-naming): Highway's headers declare these
namespace hwy {
namespace {

std::atomic<std::int64_t> targets_of_test = 0;

std::int64_t targets_of_processor() {
  std::int64_t targets = HWY_STATIC_TARGET | HWY_SCALAR | HWY_EMU128;
#if HWY_ARCH_X86
  const auto all = [](auto... features) { return (features && ...); };
  __builtin_cpu_init();
  if (!all(__builtin_cpu_supports("sse4.2"), __builtin_cpu_supports("pclmul"), __builtin_cpu_supports("aes")))
    return targets;
  targets |= HWY_SSE4;
  if (!all(__builtin_cpu_supports("avx2"), __builtin_cpu_supports("bmi2"), __builtin_cpu_supports("fma")))
    return targets;
  targets |= HWY_AVX2;
  if (all(__builtin_cpu_supports("avx512vl"), __builtin_cpu_supports("avx512dq"), __builtin_cpu_supports("avx512bw")))
    targets |= HWY_AVX3;
#endif
  return targets;
}

}  // namespace

std::int64_t SupportedTargets() { return targets_of_test != 0 ? targets_of_test.load() : targets_of_processor(); }

void SetSupportedTargetsForTest(std::int64_t targets) {
  targets_of_test = targets;
  GetChosenTarget().DeInit();
}

ChosenTarget& GetChosenTarget() {
  static ChosenTarget chosen;
  return chosen;
}

}  // namespace hwy
// NOLINTEND(readability-identifier-naming)
