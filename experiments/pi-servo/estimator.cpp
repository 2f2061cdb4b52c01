#include "timing/estimator.hpp"

#include "timing/kalman.hpp"
#include "timing/pi.hpp"

namespace corvane::timing {

std::unique_ptr<Estimator> make_estimator(const Profile& profile) {
  // Late stamps keep to one side for a while too. A servo that took them for heat would let go for nothing.
  const double loosest_ppb = profile.filter == FilterKind::lucky ? profile.drift_ppb / 4 : 10'000;
  const Kalman kalman(profile.wander_ppb, loosest_ppb);
  if (profile.servo == ServoKind::pi) return std::make_unique<Pi>(profile.filter != FilterKind::none, kalman);
  return std::make_unique<Kalman>(kalman);
}

}  // namespace corvane::timing
