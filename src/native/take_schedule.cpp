#include "native/take_schedule.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace corvane::native {
namespace {

/// Nothing if show time has gone back since the command.
std::optional<media::SampleTime> count_of(media::SampleTime command, const TakeSchedule::Part& present) {
  const media::SampleTime count = present.map.count(command);
  return media::has_time_gone_back(count, present.from) ? std::nullopt : std::optional(count);
}

}  // namespace

void TakeSchedule::follow(const std::vector<media::Take>& takes, std::uint64_t version) {
  const std::vector<Known> before = std::exchange(takes_, {});
  for (const media::Take& take : takes) {
    const auto known = std::ranges::find_if(
        before, [&](const Known& it) { return it.take.number == take.number && it.take.from == take.from; });
    const bool is_history = !has_had_a_version_ && take.until != media::SampleTime{};
    takes_.push_back(known == before.end() ? Known{take, is_history} : Known{take, known->is_history, known->stage});
  }
  has_had_a_version_ = version > 0;
}

void TakeSchedule::update(media::SampleTime now, SampleMap map, std::size_t channels) {
  using Stage = Known::Stage;
  if (!started_) started_ = now;
  for (Known& known : takes_) {
    if (known.stage == Stage::ended) continue;
    const Part present{known.take, map, channels, now};
    if (known.stage == Stage::asked) begin(known, present);
    if (known.stage != Stage::begun || known.take.until == media::SampleTime{}) continue;
    end_open_part(count_of(known.take.until, present).value_or(now + media::kLongestNotice));
    known.stage = Stage::ended;
  }
  if (takes_.empty() || takes_.back().stage == Stage::ended) end_open_part(now);
  if (parts_.empty()) return;
  Part& last = parts_.back();
  if ((last.map == map && last.channels == channels) || (last.until && *last.until <= now)) return;
  const Part rest{last.take, map, channels, std::max(last.from, now), last.until};
  last.until = rest.from;
  parts_.push_back(rest);
}

void TakeSchedule::begin(Known& known, const Part& present) {
  const media::Take& take = known.take;
  const std::optional<media::SampleTime> from = count_of(take.from, present);
  const bool is_over = take.until != media::SampleTime{} && count_of(take.until, present) <= started_;
  known.stage = is_over ? Known::Stage::ended : Known::Stage::begun;
  if (is_over && known.is_history) return;
  // Of takes that come together, each may have lost something.
  if (!from || *from >= present.from - media::kLongestNotice) failure = loss = "";
  if (is_over || (from ? from < started_ : present.from == started_))
    loss = fmt::format("Take {} lacks what played while this recorder was off", take.number);
  if (is_over) return;
  Part part = present;
  part.from = std::max(from.value_or(present.from), *started_);
  end_open_part(part.from);
  parts_.push_back(part);
}

void TakeSchedule::end_open_part(media::SampleTime until) {
  if (!parts_.empty() && !parts_.back().until) parts_.back().until = std::max(until, parts_.back().from);
}

}  // namespace corvane::native
