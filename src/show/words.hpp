// The word that files and people use for each choice.
#pragma once

#include <algorithm>
#include <cstddef>
#include <string_view>

#include "show/show.hpp"
#include "show/voters.hpp"

namespace corvane::show {

template <class T>
struct Word {
  std::string_view name;
  T meaning;
};

template <class T, std::size_t N>
constexpr std::string_view word_for(T meaning, const Word<T> (&words)[N]) {
  return std::ranges::find(words, meaning, &Word<T>::meaning)->name;
}

inline constexpr Word<Leg> kLegWords[] = {{"red", Leg::red}, {"blue", Leg::blue}};

inline constexpr Word<timing::ElectionKind> kElectionWords[] = {{"show", timing::ElectionKind::show},
                                                                {"stock", timing::ElectionKind::stock}};

inline constexpr Word<timing::Standard> kStandardWords[] = {
    {"none", timing::Standard::none}, {"aes67", timing::Standard::aes67}, {"st2059-2", timing::Standard::st2059_2}};

inline constexpr Word<Voters> kVotersWords[] = {{"few", Voters::few}, {"devices", Voters::devices}};

inline constexpr Word<timing::ServoKind> kServoWords[] = {{"kalman", timing::ServoKind::kalman},
                                                          {"pi", timing::ServoKind::pi}};

inline constexpr Word<timing::FilterKind> kFilterWords[] = {
    {"levels", timing::FilterKind::levels}, {"lucky", timing::FilterKind::lucky}, {"none", timing::FilterKind::none}};

inline constexpr Word<timing::SwitchKind> kPtpWords[] = {{"boundary", timing::SwitchKind::boundary},
                                                         {"transparent", timing::SwitchKind::transparent},
                                                         {"unaware", timing::SwitchKind::unaware}};

inline constexpr Word<Direction> kDirectionWords[] = {{"down", Direction::down}, {"up", Direction::up}};

/// In the order in which a loaded show lists its nodes.
inline constexpr Word<Role> kRoleWords[] = {{"switch", Role::network_switch},
                                            {"grandmaster", Role::grandmaster},
                                            {"controller", Role::controller},
                                            {"device", Role::device},
                                            {"wall", Role::wall_socket}};

inline constexpr Word<DeviceKind> kKindWords[] = {{"stage-box", DeviceKind::stage_box},
                                                  {"console", DeviceKind::console},
                                                  {"camera", DeviceKind::camera},
                                                  {"amplifier", DeviceKind::amplifier},
                                                  {"led-processor", DeviceKind::led_processor}};

inline constexpr Word<media::Pacing> kPacingWords[] = {{"even", media::Pacing::even}, {"burst", media::Pacing::burst}};

}  // namespace corvane::show
