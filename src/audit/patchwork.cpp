#include "audit/patchwork.hpp"

#include <algorithm>
#include <utility>

namespace corvane::audit {

using routing::Verb;

void Patchwork::put(const Feed& feed) {
  clear(feed.outputs());
  feeds.insert(feed);
  silent -= feed.outputs();
}

void Patchwork::clear(Span outputs) {
  std::vector<Feed> parts;
  std::erase_if(feeds, [&](const Feed& feed) {
    if (feed.first < feed.end && (feed.end <= outputs.lower() || feed.first >= outputs.upper())) return false;
    Feed below = feed;
    Feed above = feed;
    below.end = std::min(feed.end, outputs.lower());
    above.first = std::max(feed.first, outputs.upper());
    for (const Feed& part : {below, above}) {
      if (part.first < part.end) parts.push_back(part);
    }
    return true;
  });
  feeds.insert(parts.begin(), parts.end());
  silent += outputs;
}

void Patchwork::take_away(const Feed& feed) {
  Patchwork alike{.silent = {}};
  for (auto each = feeds.begin(); each != feeds.end();) {
    each->sounds_like(feed) ? void(alike.feeds.insert(feeds.extract(each++))) : void(++each);
  }
  silent += alike.allowing(feed) & feed.outputs();
  alike.clear(feed.outputs());
  feeds.merge(alike.feeds);
}

Spans Patchwork::edit(const evidence::Edited& edit, const Patchwork& basis) {
  if (edit.verb == Verb::add || (edit.verb == Verb::remove && edit.channels > 0)) {
    const Feed asked = Feed::of(edit, edit.stream);
    edit.verb == Verb::add ? put(asked) : clear(asked.outputs());
    return Spans(asked.outputs());
  }
  Patchwork result{.silent = {}};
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
    Patchwork outcome = *this;
    edit.verb == Verb::remove ? outcome.clear(feed.outputs()) : outcome.put(feed);
    result += outcome;
    touched += feed.outputs();
  }
  // To remove nothing is no error, and leaves the other outputs as they are.
  if (touched.empty() || (edit.verb == Verb::remove && contains(basis.silent, std::int64_t{edit.output}))) {
    if (edit.verb == Verb::remove) clear({edit.output, edit.output + 1});
    result += *this;
  }
  *this = std::move(result);
  return touched;
}

Patchwork& Patchwork::operator+=(const Patchwork& other) {
  feeds.insert(other.feeds.begin(), other.feeds.end());
  silent += other.silent;
  return *this;
}

Spans Patchwork::allowing(const Feed& feed) const {
  Spans outputs;
  for (const Feed& each : feeds) {
    if (each.sounds_like(feed)) outputs += each.outputs();
  }
  return outputs;
}

bool Patchwork::is_certain(const Feed& feed) const {
  return !intersects(silent, feed.outputs()) && std::ranges::all_of(feeds, [&](const Feed& other) {
    return other.sounds_like(feed) || !intersects(other.outputs(), feed.outputs());
  });
}

}  // namespace corvane::audit
