#include "control/show/duplicates.hpp"

#include <utility>

namespace corvane::control {
namespace {

/// Three reports missed.
constexpr Duration kSilence = 3200ms;

constexpr Duration kLongestService = 24h * 365 * 60;

/// More than any show has. Without keys, anyone can make up names.
constexpr std::size_t kMostPlaces = 1 << 17;

}  // namespace

DuplicateDetector::Verdict DuplicateDetector::judge(Holder holder, const proto::ShowReport& report, LocalTime now) {
  if (places_.size() == kMostPlaces) places_.clear();
  const auto [found, is_new] = places_.try_emplace(holder);
  Place& place = found->second;
  // A controller that has just started gives the box in service time to be heard before its standby.
  if (is_new && report.stands_by()) place.heard = now;
  const std::optional<LocalTime> since =
      report.in_service() > 0 ? std::optional(now - std::min(Duration(report.in_service()), kLongestService))
                              : std::nullopt;
  const bool is_contested =
      (!is_new || report.stands_by()) && report.life() != place.life && now - place.heard < kSilence;

  if (is_contested) {
    proto::ShowDirective answer;
    answer.set_life(report.life());
    answer.set_sequence(report.sequence());
    if (report.stands_by()) return {.is_duplicate = true};
    if (report.life() == place.beaten) {
      answer.set_stand_by(true);
      return {.is_duplicate = true, .answer = answer};
    }
    if (since && (!place.in_service_since || *since < *place.in_service_since)) {
      if (place.challenge == 0) place.challenge = random_.next() | 1;
      answer.set_challenge(place.challenge);
      if (report.echo() != place.challenge) return {.answer = answer};
      place.beaten = place.life;
    }
  }
  if (std::exchange(place.life, report.life()) != report.life()) place.challenge = 0;
  place.heard = now;
  place.in_service_since = since;
  return {.has_the_place = true};
}

}  // namespace corvane::control
