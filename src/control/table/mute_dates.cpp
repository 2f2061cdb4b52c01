#include "control/table/mute_dates.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

constexpr std::size_t kMostDates = 4096;
/// The copies of one mute that several controllers pass on are dated within this of each other.
constexpr Duration kSpreadOfCopies = 100ms;

void note(std::map<std::size_t, LocalTime>& times, const std::vector<bool>& outputs, LocalTime time) {
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    if (!outputs[index]) continue;
    LocalTime& last = times.try_emplace(index, time).first->second;
    last = std::max(last, time);
  }
}

std::vector<bool> without_later(std::vector<bool> outputs, const std::map<std::size_t, LocalTime>& times,
                                LocalTime than) {
  for (const auto& [index, time] : times) {
    if (index < outputs.size() && time > than + kDoubtOfDates) outputs[index] = false;
  }
  return outputs;
}

}  // namespace

void MuteDates::hear(const proto::EarlyMutes& early, const Table& table, LocalTime now, std::optional<ShowTime> time) {
  std::erase_if(dates_, [&](const auto& it) { return table.receipt(it.first) != nullptr; });
  const Duration journey = time && early.has_sent() ? std::max(*time - ShowTime{early.sent()}, Duration{}) : Duration{};
  for (const proto::EarlyMutes::Age& age : early.ages()) {
    if (dates_.size() == kMostDates && !dates_.contains(age.request()))
      dates_.erase(std::ranges::min_element(dates_, {}, [](const auto& it) { return it.second.latest; }));
    Date& date = dates_[age.request()];
    const LocalTime given = now - 1ms * age.ms();
    date.latest = std::min(date.latest, given);
    date.earliest = std::min(std::max(date.earliest, given - journey), date.latest);
    date.is_exact |= age.is_exact();
  }
}

LocalTime MuteDates::latest(RequestKey request) const {
  const auto found = dates_.find(request);
  return found == dates_.end() ? LocalTime::never() : found->second.latest;
}

bool MuteDates::is_exact(RequestKey request) const {
  const auto found = dates_.find(request);
  return found != dates_.end() && found->second.is_exact;
}

void MuteDates::note_mute(RequestKey request, const std::vector<bool>& outputs) {
  if (dates_.contains(request)) note(muted_, outputs, dates_.at(request).earliest);
}

void MuteDates::note_unmute(RequestKey request, const std::vector<bool>& outputs) {
  const auto date = dates_.find(request);
  if (date == dates_.end()) return;
  if (date->second.is_exact) return note(unmuted_, outputs, date->second.earliest);
  // Whatever its age, it has ended the last mute, and so that mute's copies under other ids.
  for (const auto& [index, muted] : muted_) {
    if (index >= outputs.size() || !outputs[index]) continue;
    const LocalTime time = std::min(muted + kDoubtOfDates + kSpreadOfCopies, date->second.earliest);
    LocalTime& last = unmuted_.try_emplace(index, time).first->second;
    last = std::max(last, time);
  }
}

std::vector<bool> MuteDates::left_of_mute(RequestKey request, std::vector<bool> outputs) const {
  return without_later(std::move(outputs), unmuted_, latest(request));
}

bool MuteDates::has_later_mute(RequestKey request, const std::vector<bool>& outputs) const {
  return without_later(outputs, muted_, latest(request)) != outputs;
}

}  // namespace corvane::control
