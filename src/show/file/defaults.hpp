// The defaults of a show file that no member's initialiser gives. The reader applies them, and an export omits them.
#pragma once

#include "show/show.hpp"

namespace corvane::show::file {

inline constexpr ShowTime kUsualStart{1'800'000'000'000'000'000};

/// Both standards' profiles require IEEE 1588's election.
inline timing::Profile usual_timing(timing::Standard standard) {
  timing::Profile profile{.standard = standard};
  if (standard != timing::Standard::none) profile.election = timing::ElectionKind::stock;
  if (standard == timing::Standard::aes67) profile.log_announce_interval = 1;
  if (standard == timing::Standard::st2059_2) {
    profile.domain = 127;
    profile.log_announce_interval = -2;
  }
  return profile;
}

/// The link above a node of this role.
inline Link usual_link(Role lower) {
  Link link;
  if (lower == Role::network_switch) link.bits_per_second = 10'000'000'000;
  return link;
}

/// Other makers' boundary clocks need a stock election. Without one, no more is assumed than that PTP gets through.
constexpr timing::SwitchKind usual_undescribed_ptp(timing::ElectionKind election) {
  return election == timing::ElectionKind::show ? timing::SwitchKind::unaware : timing::SwitchKind::boundary;
}

}  // namespace corvane::show::file
