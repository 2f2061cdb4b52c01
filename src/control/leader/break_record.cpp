// Pairs the structs of the log of breaks with their messages in observation.proto.
#include "control/leader/break_record.hpp"

#include <algorithm>
#include <iterator>

#include "control/observation_schema.hpp"

namespace corvane::control {

CORVANE_FIELDS(SavedObservations, all);
CORVANE_FIELDS(StreamName, uid, name);
CORVANE_FIELDS(NodeLayout, uid, name, role, above, labels, streams, until);
CORVANE_FIELDS(ObservedLife, node, life, started, told_from, told_until, heard, observations, foreign_names);
CORVANE_FIELDS(BreakPage, lives, layouts);
CORVANE_FIELDS(CurrentLife, life, taken, age, timeline);
CORVANE_FIELDS(BreakLogHead, origin, kept_from, thinned_until, thinned_pages);
CORVANE_FIELDS(MarginHistogram, output, stream, latency, first_bucket, seconds, seconds_with_gaps, least);
CORVANE_FIELDS(ReceiverMargins, receiver, routes);
CORVANE_FIELDS(BreakArchive, head, all, margins);

CORVANE_CODEC(SavedObservations, mapped::SavedObservations);
CORVANE_CODEC(BreakPage, mapped::BreakPage);
CORVANE_CODEC(CurrentLife, mapped::CurrentLife);
CORVANE_CODEC(BreakLogHead, mapped::BreakLogHead);
CORVANE_CODEC(ReceiverMargins, mapped::ReceiverMargins);
CORVANE_CODEC(BreakArchive, mapped::BreakArchive);

namespace {

/// The edges are 0.125, 0.25, 0.375 and 0.5 ms, and then four to each doubling: 1, 1.25, 1.5, 1.75, 2, 2.5 and so on.
constexpr Duration kFinest = 125us;
constexpr std::uint32_t kInDoubling = 4;
constexpr std::uint32_t kLastBucket = 67;

}  // namespace

Duration MarginHistogram::edge_of(std::uint32_t bucket) {
  const std::uint32_t steps = std::min(bucket, kLastBucket) + 1;
  if (steps < kInDoubling) return kFinest * steps;
  return kFinest * (std::int64_t{kInDoubling + steps % kInDoubling} << (steps / kInDoubling - 1));
}

std::uint32_t MarginHistogram::bucket_of(Duration taken) {
  std::uint32_t bucket = 0;
  while (bucket < kLastBucket && edge_of(bucket) < taken) ++bucket;
  return bucket;
}

bool has_sound_times(const Observation& what, Duration longest) {
  return abs(what.from) < longest && what.length >= 0ns && what.length < kLongestLife &&
         abs(what.between) <= what.length && abs(what.lag) < kLongestLife;
}

bool BreakArchive::makes_sense() const {
  constexpr Duration kLongest = 4 * kLongestLife;
  const auto is_sound_life = [&](const ObservedLife& life) {
    return std::max({abs(life.started), abs(life.told_from), abs(life.told_until), abs(life.heard)}) < kLongest &&
           std::ranges::all_of(life.observations, [&](const Observation& it) { return has_sound_times(it, kLongest); });
  };
  const auto has_sound_routes = [](const ReceiverMargins& receiver) {
    const auto is_sound = [](const MarginHistogram& it) {
      return it.first_bucket + it.seconds.size() <= kLastBucket + 1 && abs(it.latency) < kLongestLife;
    };
    return std::ranges::all_of(receiver.routes, is_sound);
  };
  return std::ranges::all_of(all.lives, is_sound_life) && std::ranges::all_of(margins, has_sound_routes) &&
         std::ranges::all_of(all.layouts, [&](const NodeLayout& it) { return abs(it.until) < kLongest; });
}

BreakArchive BreakSnapshot::read() const {
  BreakArchive archive{head};
  for (const auto& each : margins) archive.margins.push_back(*each);
  for (const auto& bytes : pages) {
    BreakPage page = decode<BreakPage>(*bytes).value_or(BreakPage{});
    std::ranges::move(page.lives, std::back_inserter(archive.all.lives));
    std::ranges::move(page.layouts, std::back_inserter(archive.all.layouts));
  }
  std::ranges::copy(current, std::back_inserter(archive.all.lives));
  Duration latest = now.value_or(0s);
  for (const ObservedLife& life : archive.all.lives) latest = std::max(latest, life.heard);
  for (const NodeLayout& node : archive.all.layouts) latest = std::max(latest, node.until);
  if (!layout) return archive;
  for (const NodeLayout& node : *layout) archive.all.layouts.emplace_back(node).until = latest + 1ns;
  return archive;
}

}  // namespace corvane::control
