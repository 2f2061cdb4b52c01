#include "native/card_driver.hpp"

#include "native/host_clock.hpp"

namespace corvane::native {

void CardLink::process(TrueTime began, std::size_t frames, std::span<const float* const> in,
                       std::span<float* const> out) {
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
