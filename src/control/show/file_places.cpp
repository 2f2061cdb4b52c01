#include "control/show/file_places.hpp"

#include <algorithm>

#include "media/transport.hpp"

namespace corvane::control {
namespace {

/// Senders that started within this of each other know as much. It is longer than a report is old.
constexpr std::int64_t kSameAge = media::samples_in(4s);

/// Reports whose times differ by more, after allowing for when they came, may be of different show times.
constexpr std::int64_t kSameTime = media::samples_in(250ms);

}  // namespace

/// If its command lapsed at a time which that jump does not explain, it is the other that has missed something.
bool has_missed_a_jump(const proto::FilePlace& place, const proto::FileReport& other) {
  const media::SampleTime lapsed_at{place.lapsed_at() - other.place().jumps()};
  return place.jump_count() < other.saved_jump_count() &&
         !(place.has_lapsed() && media::has_time_gone_back({place.command()}, lapsed_at));
}

bool may_be_of_two_times(const proto::FileReport& own, const proto::FileReport& other, Duration heard_later_by) {
  if (own.now() == 0) return false;
  const std::int64_t apart = own.now() - other.now() - media::samples_in(heard_later_by);
  const bool would_show = std::abs(own.place().jumps() - other.place().jumps()) > 2 * kSameTime;
  return std::abs(apart) > kSameTime || !(other.is_settled() || would_show);
}

bool knows_better(const proto::FileReport& one, const proto::FileReport& other) {
  if (one.is_witness() || other.is_witness()) return !other.is_witness();
  const std::int64_t older_by = one.held_for() - other.held_for();
  return older_by > kSameAge || (older_by >= -kSameAge && has_missed_a_jump(other.place(), one));
}

media::FilePlace place_of(const proto::FilePlace& place) {
  return {{place.command()}, place.jumps(), place.has_lapsed(), {place.lapsed_at()}, place.jump_count()};
}

media::FilePlace place_by(const proto::FileReport& report, std::optional<ShowTime> time) {
  constexpr std::int64_t kLongestJourney = media::samples_in(5s);
  media::FilePlace place = place_of(report.place());
  const std::int64_t ahead = time && report.now() != 0 ? media::sample_at(*time).n - report.now() : 0;
  if (std::abs(ahead) > kLongestJourney) place.jumps += ahead;
  return place;
}

void fill_in(proto::FileReport& message, const media::FileReport& report) {
  message.mutable_place()->set_command(report.place.command.n);
  message.mutable_place()->set_jumps(report.place.jumps);
  message.mutable_place()->set_has_lapsed(report.place.has_lapsed);
  message.mutable_place()->set_lapsed_at(report.place.lapsed_at.n);
  message.mutable_place()->set_jump_count(report.place.jump_count);
  message.set_saved_jump_count(report.saved_jump_count);
  message.set_is_saved(report.is_saved);
  message.set_now(report.now.n);
  message.set_held_for(report.held_for);
  message.set_is_witness(report.is_witness);
  message.set_is_settled(report.is_settled);
}

const Box* best_placed(const BoxDirectory& boxes, media::SampleTime command, LocalTime now) {
  std::vector<const Box*> senders;
  std::int64_t longest = 0;
  for (const auto& [holder, box] : boxes.all()) {
    if (!box.report.has_files() || !box.has_place() || !box.is_in_reach(now)) continue;
    if (box.report.files().place().command() != command.n) continue;
    senders.push_back(&box);
    longest = std::max(longest, box.report.files().held_for());
  }
  const auto is_of_age = [&](const Box* box) { return box->report.files().held_for() >= longest - kSameAge; };
  if (senders.empty()) return nullptr;
  const Box* has_saved_most = std::ranges::max(
      senders, {}, [&](const Box* box) { return std::pair(is_of_age(box), box->report.files().saved_jump_count()); });
  const auto rank = [&](const Box* box) {
    const proto::FileReport& files = box->report.files();
    return std::tuple(files.is_witness(), is_of_age(box),
                      !has_missed_a_jump(files.place(), has_saved_most->report.files()), files.place().has_lapsed(),
                      files.now() != 0, -std::abs(files.place().jumps()));
  };
  return std::ranges::max(senders, {}, rank);
}

std::optional<proto::ShowDirective> correct_files(const BoxDirectory& boxes, const Box& box) {
  const proto::FileReport& own = box.report.files();
  if (!box.report.has_files() || !box.has_place() || own.is_witness()) return std::nullopt;
  const Box* best = best_placed(boxes, {own.place().command()}, box.heard);
  const proto::FileReport& other = best->report.files();
  if (may_be_of_two_times(own, other, box.heard - best->heard) || place_of(own.place()) == place_of(other.place()))
    return std::nullopt;
  proto::ShowDirective directive;
  directive.set_life(box.report.life());
  directive.set_sequence(box.report.sequence());
  *directive.mutable_file_place() = other.place();
  return directive;
}

}  // namespace corvane::control
