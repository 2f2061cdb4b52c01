#include "checker/allowed_routes.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace corvane::checker {

using control::Verb;

void AllowedRoutes::put(const Feed& feed) {
  clear(feed.outputs());
  feeds.insert(feed);
  silent -= feed.outputs();
}

void AllowedRoutes::clear(Span outputs) {
  std::vector<Feed> parts;
  keep_only([&](const Feed& feed) {
    if (feed.first < feed.end && (feed.end <= outputs.lower() || feed.first >= outputs.upper())) return true;
    Feed below = feed;
    Feed above = feed;
    below.end = std::min(feed.end, outputs.lower());
    above.first = std::max(feed.first, outputs.upper());
    for (const Feed& part : {below, above}) {
      if (part.first < part.end) parts.push_back(part);
    }
    return false;
  });
  feeds.insert(parts.begin(), parts.end());
  silent += outputs;
}

void AllowedRoutes::take_away(const Feed& feed) {
  AllowedRoutes alike{feeds, {}};
  alike.keep_only([&](const Feed& each) { return each.sounds_like(feed); });
  keep_only([&](const Feed& each) { return !each.sounds_like(feed); });
  silent += alike.allowing(feed) & feed.outputs();
  alike.clear(feed.outputs());
  *this += AllowedRoutes{alike.feeds, {}};
}

Spans AllowedRoutes::edit(const evidence::Edited& edit, const AllowedRoutes& basis) {
  if (edit.verb == Verb::add || (edit.verb == Verb::remove && edit.channels > 0)) {
    const Feed asked = Feed::of(edit, edit.stream);
    edit.verb == Verb::add ? put(asked) : clear(asked.outputs());
    return Spans(asked.outputs());
  }
  AllowedRoutes result{.silent = {}};
  Spans touched;
  std::set<std::pair<std::int64_t, std::int64_t>> cleared;
  for (Feed feed : basis.feeds) {
    if (!feed.feeds(edit.output)) continue;
    if (edit.verb == Verb::swap)
      std::tie(feed.stream, feed.shift) = std::pair(edit.stream, edit.first_channel - feed.first);
    if (edit.verb == Verb::delay) feed.delay_samples = edit.delay_samples;
    // What is left around it depends only on its outputs, which many possible feeds share.
    if (!cleared.emplace(feed.first, feed.end).second) {
      if (edit.verb != Verb::remove) result.feeds.insert(feed);
      continue;
    }
    AllowedRoutes outcome = *this;
    edit.verb == Verb::remove ? outcome.clear(feed.outputs()) : outcome.put(feed);
    result += outcome;
    touched = touched.empty() ? Spans(feed.outputs()) : touched & feed.outputs();
  }
  // To remove nothing is no error, and leaves the other outputs as they are.
  if (touched.empty() || (edit.verb == Verb::remove && contains(basis.silent, std::int64_t{edit.output}))) {
    if (edit.verb == Verb::remove) clear({edit.output, edit.output + 1});
    result += *this;
  }
  *this = std::move(result);
  return touched;
}

AllowedRoutes& AllowedRoutes::operator+=(const AllowedRoutes& other) {
  if (feeds != other.feeds) {
    Feeds::sequence_type both;
    both.reserve(feeds.size() + other.feeds.size());
    std::ranges::set_union(feeds, other.feeds, std::back_inserter(both));
    feeds.adopt_sequence(boost::container::ordered_unique_range, std::move(both));
  }
  silent += other.silent;
  return *this;
}

Spans AllowedRoutes::allowing(const Feed& feed) const {
  Spans outputs;
  for (const Feed& each : feeds) {
    if (each.sounds_like(feed)) outputs += each.outputs();
  }
  return outputs;
}

bool AllowedRoutes::is_certain(const Feed& feed) const {
  return !intersects(silent, feed.outputs()) && std::ranges::all_of(feeds, [&](const Feed& other) {
    return other.sounds_like(feed) || !intersects(other.outputs(), feed.outputs());
  });
}

}  // namespace corvane::checker
