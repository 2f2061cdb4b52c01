#include "checker/allowed_routes.hpp"

#include <algorithm>
#include <utility>

namespace corvane::checker {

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

AllowedRoutes AllowedRoutes::within(const Spans& outputs) const {
  AllowedRoutes part = *this;
  for (const Span others : Spans(kEveryOutput) - outputs) part.clear(others);
  part.silent &= outputs;
  return part;
}

Spans differences(const AllowedRoutes& one, const AllowedRoutes& other) {
  Spans outputs;
  for (const auto& [first, second] : {std::pair(&one, &other), std::pair(&other, &one)}) {
    for (const Feed& feed : first->feeds) {
      if (!second->feeds.contains(feed)) outputs += Spans(feed.outputs()) - second->allowing(feed);
    }
  }
  return outputs;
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
