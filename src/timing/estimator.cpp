#include "timing/estimator.hpp"

#include "timing/kalman.hpp"
#include "timing/pi.hpp"

namespace corvane::timing {

std::unique_ptr<Estimator> make_estimator(const Profile& profile) {
  if (profile.servo == ServoKind::pi) return std::make_unique<Pi>();
  return std::make_unique<Kalman>(profile.wander_ppb);
}

}  // namespace corvane::timing
