#include "native/card_driver.hpp"

#ifdef __SSE3__
#include <pmmintrin.h>
#endif

#include "native/host_clock.hpp"

namespace corvane::native {

void CardLink::process(TrueTime began, std::size_t frames, std::span<const float* const> in,
                       std::span<float* const> out) {
#ifdef __SSE3__
  // Another client's fading reverb may give denormal numbers, which take some processors a hundred times as long.
  _MM_SET_DENORMALS_ZERO_MODE(_MM_DENORMALS_ZERO_ON);
  _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
#endif
  const Duration ahead = show_ahead;
  if (ahead == 0ns || is_freewheeling) {
    for (float* output : out) std::fill_n(output, frames, 0.0F);
    return;
  }
  bridge.exchange(began, ahead, frames, in, out, in.empty() ? nullptr : &wake);
  if (in.empty()) return;
  quickest_callback = std::min(quickest_callback.load(), machine_now() - began);
}

}  // namespace corvane::native
