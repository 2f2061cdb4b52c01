#include "control/table/table.hpp"

#include <algorithm>
#include <set>

#include "base/assert.hpp"
#include "control/stored.hpp"

namespace corvane::control {

RequestKey key_of(std::string_view request_id) { return digest_of(encode(std::string(request_id))); }

bool Cue::gives_a_source(Span outputs) const {
  const auto sets_them = [&](const Step& step) {
    const Span asked = step.feed.outputs;
    if (step.verb == Verb::delay) return false;
    if (step.verb != Verb::swap && asked.count > 0) return asked.overlaps(outputs);
    // It names a whole route by one of its outputs.
    return std::ranges::any_of(change.cleared, [&](Span route) {
      return route.overlaps({asked.first, 1}) && route.overlaps(outputs);
    });
  };
  return change.touches(outputs) && (steps.empty() || std::ranges::any_of(steps, sets_them));
}

TableId Table::id() const { return {version, digest_of(encode(*this))}; }

bool Table::took(RequestKey request) const { return find_receipt(recent, request) || cue(request); }

const Cue* Table::cue(RequestKey request) const {
  const auto found = std::ranges::find(cues, request, &Cue::request);
  return found == cues.end() ? nullptr : &*found;
}

const Withdrawal* Table::withdrawal(RequestKey request) const {
  const auto found = std::ranges::find(withdrawn, request, &Withdrawal::request);
  return found == withdrawn.end() ? nullptr : &*found;
}

Feeds Table::feeds_at(media::SampleTime stamp) const {
  Feeds then = feeds;
  for (const Cue& cue : cues) {
    if (cue.at <= stamp) apply(cue.change, then);
  }
  return then;
}

Feeds Table::feeds_soon() const {
  Feeds then = feeds;
  for (const Cue& cue : cues) {
    if (!cue.scheduled) apply(cue.change, then);
  }
  return then;
}

void Table::fold_cues(media::SampleTime stamp, std::optional<ShowTime> accepted) {
  // A cue that is due for being too far ahead must not overtake the ones before it.
  const bool time_went_back =
      std::ranges::any_of(cues, [&](const Cue& cue) { return cue.at > stamp && cue.is_due(stamp); });
  media::SampleTime until = accepted ? std::min(stamp, media::sample_at(*accepted)) : stamp;
  for (const Cue& cue : cues) {
    if (!cue.scheduled && cue.at <= stamp) until = std::max(until, cue.at);
  }
  const auto is_due = [&](const Cue& cue) {
    return cue.scheduled ? cue.at <= until : cue.is_due(stamp) || time_went_back;
  };
  for (const Cue& cue : cues) {
    if (is_due(cue)) apply(cue.change, feeds);
  }
  std::erase_if(cues, is_due);
}

const Share* Table::share(std::string_view scene) const {
  const auto found = std::ranges::find(shares, scene, &Share::scene);
  return found == shares.end() ? nullptr : &*found;
}

const Source& Table::source(StreamId stream) const {
  const auto found = std::ranges::lower_bound(sources, stream, {}, [](const Source& each) { return each.stream.id; });
  CORVANE_ASSERT(found != sources.end() && found->stream.id == stream);
  return *found;
}

void Table::for_each_list(const std::function<void(Feeds&)>& visit) {
  visit(feeds);
  for (Cue& cue : cues) visit(cue.change.added);
  for (Share& each : shares) visit(each.feeds);
}

void Table::describe_sources(const SourceOf& source_of, const Feeds& outgoing) {
  std::set<StreamId> named;
  for (const Feed& feed : outgoing) named.insert(feed.stream);
  for_each_list([&](const Feeds& list) {
    for (const Feed& feed : list) named.insert(feed.stream);
  });
  for (const Cue& cue : cues) {
    for (const Step& step : cue.steps) {
      if (step.names_stream()) named.insert(step.feed.stream);
    }
  }
  sources.clear();
  for (const StreamId stream : named) sources.push_back(source_of(stream));
}

Table first_table(Uid receiver, const Feeds& feeds, const SourceOf& source_of) {
  Table table{.receiver = receiver};
  apply({{}, feeds}, table.feeds);
  table.describe_sources(source_of);
  return table;
}

}  // namespace corvane::control
