#include "checker/show_versions.hpp"

#include <algorithm>
#include <optional>
#include <tuple>

#include "base/overloaded.hpp"

namespace corvane::checker {
namespace {

template <class Map>
const typename Map::mapped_type& at_or_empty(const Map& map, const typename Map::key_type& key) {
  static const typename Map::mapped_type kEmpty{};
  const auto found = map.find(key);
  return found == map.end() ? kEmpty : found->second;
}

}  // namespace

AllowedRoutes ShowVersion::patch_of(NodeId receiver) const {
  AllowedRoutes patch;
  for (const Feed& feed : at_or_empty(routes, receiver)) patch.put(feed);
  return patch;
}

bool ShowVersions::concerns(const evidence::Record& record) {
  using namespace evidence;
  const Fact& fact = record.fact;
  return holds_alternative<ShowNode>(fact) || holds_alternative<ShowStream>(fact) ||
         holds_alternative<ShowRoute>(fact) || holds_alternative<BootsWith>(fact) ||
         holds_alternative<ShowLatency>(fact) || holds_alternative<ShowMistake>(fact) ||
         holds_alternative<ShowStreamName>(fact) || holds_alternative<ShowForm>(fact) ||
         holds_alternative<ShowNodeName>(fact) || holds_alternative<AddedVoter>(fact);
}

void ShowVersions::hear(const evidence::Record& record) {
  const show::Show& hardware = report_.manifest.show;
  const auto is_node = [&](NodeId node) { return node < hardware.nodes.size(); };
  const auto is_stream = [&](StreamId stream) { return stream < hardware.streams.size() || media::is_foreign(stream); };
  const bool sound = std::visit(Overloaded{[&](const evidence::ShowNode& it) {
                                             if (!is_node(it.node)) return false;
                                             versions_[it.show].nodes[it.node] = it;
                                             versions_[it.show].node_names[it.node] = it.name;
                                             return true;
                                           },
                                           [&](const evidence::ShowNodeName& it) {
                                             if (is_node(it.node)) versions_[it.show].node_names[it.node] = it.name;
                                             return is_node(it.node);
                                           },
                                           [&](const evidence::AddedVoter& it) {
                                             if (is_node(it.node)) versions_[it.show].added_voters.insert(it.node);
                                             return is_node(it.node);
                                           },
                                           [&](const evidence::ShowStream& it) {
                                             if (!is_stream(it.stream) || !is_stream(it.original)) return false;
                                             versions_[it.show].streams[it.original] = it.stream;
                                             originals_[it.stream] = originals_[it.original] = it.original;
                                             return true;
                                           },
                                           [&](const evidence::ShowForm& it) {
                                             unforeseen_[it.stream] = it.channels;
                                             return media::is_foreign(it.stream);
                                           },
                                           [&](const evidence::ShowRoute& it) {
                                             if (!is_node(it.receiver) || !is_stream(it.stream)) return false;
                                             versions_[it.show].routes[it.receiver].insert(Feed::of(it, it.stream));
                                             return true;
                                           },
                                           [&](const evidence::ShowStreamName& it) {
                                             versions_[it.show].names[it.original] = it.name;
                                             return true;
                                           },
                                           [&](const evidence::ShowMistake& it) {
                                             versions_[it.show].mistakes.insert(it.stream);
                                             return true;
                                           },
                                           [&](const evidence::ShowLatency& it) {
                                             if (it.latency < 0s || it.latency > media::kLongestLatency) return false;
                                             latencies_.insert(*(versions_[it.show].latency = it.latency));
                                             return true;
                                           },
                                           [&](const evidence::BootsWith& it) {
                                             if (is_node(it.node)) boots_[it.node][record.at] = it;
                                             return is_node(it.node);
                                           },
                                           [](const auto&) { return true; }},
                                record.fact);
  if (!sound) report_.evidence.add({record.at, "a version of the show", "names something that there cannot be"});
}

void ShowVersions::start_from_kept() {
  auto kept = versions_.extract(evidence::kKeptShow);
  starts_from_kept_ = !kept.empty();
  if (kept) versions_[evidence::kFirstShow] = std::move(kept.mapped());
}

const ShowVersion& ShowVersions::at(evidence::NameKey show) const { return at_or_empty(versions_, show); }

Feed ShowVersions::original_of(Feed feed) const {
  feed.stream = original_of(feed.stream);
  return feed;
}

std::optional<int> ShowVersions::channels_of(StreamId form) const {
  if (media::is_foreign(form)) return unforeseen_.contains(form) ? std::optional(unforeseen_.at(form)) : std::nullopt;
  const auto* audio = std::get_if<media::AudioFormat>(&report_.manifest.show.streams[form].media.format);
  return audio ? audio->channels : 0;
}

Feed ShowVersions::fit(Feed feed, const ShowVersion& version, NodeId receiver) const {
  if (empty()) return feed;
  feed.end = std::min<std::int64_t>(feed.end, at_or_empty(version.nodes, receiver).outputs);
  if (const auto form = version.streams.find(original_of(feed.stream)); form != version.streams.end()) {
    feed.stream = form->second;
    if (const int channels = channels_of(feed.stream).value_or(0)) feed.end = std::min(feed.end, channels - feed.shift);
  } else if (originals_.contains(feed.stream)) {  // No version lists somebody else's stream.
    feed.end = 0;
  }
  feed.end = std::max(feed.first, feed.end);
  return feed;
}

std::vector<const ShowVersion*> ShowVersions::all() const {
  std::vector<const ShowVersion*> all;
  for (const auto& [key, version] : versions_) all.push_back(&version);
  return all;
}

bool ShowVersions::has(const ShowVersion& version, StreamId stream) const {
  const auto found = version.streams.find(original_of(stream));
  return found != version.streams.end() && found->second == stream;
}

const std::map<TrueTime, evidence::BootsWith>& ShowVersions::boots_of(NodeId node) const {
  return at_or_empty(boots_, node);
}

evidence::BootsWith ShowVersions::boot_at(NodeId node, TrueTime power_up) const {
  return at_or_empty(boots_of(node), power_up);
}

// ---- An apply

ShowChange::ShowChange(const ShowVersions& versions, evidence::NameKey from, evidence::NameKey to, NodeId receiver)
    : versions_(versions), from_(versions.at(from)), to_(versions.at(to)), receiver_(receiver) {
  std::vector<std::pair<StreamId, StreamId>> forms;
  std::ranges::set_symmetric_difference(from_.streams, to_.streams, std::back_inserter(forms));
  for (const auto& [original, form] : forms) altered_.insert(original);
  for (const Feed& feed : at_or_empty(to_.routes, receiver)) added_.insert(versions.original_of(feed));
  for (const Feed& feed : at_or_empty(from_.routes, receiver)) {
    if (added_.erase(versions.original_of(feed)) == 0) dropped_.insert(versions.original_of(feed));
  }
}

AllowedRoutes ShowChange::file_routes() const {
  AllowedRoutes patch;
  for (const Feed& feed : at_or_empty(to_.routes, receiver_)) patch.put(versions_.original_of(feed));
  return patch;
}

Feed ShowChange::part_that_fits(Feed feed) const {
  const Feed after = versions_.fit(feed, to_, receiver_);
  const auto had = versions_.channels_of(versions_.fit(feed, from_, receiver_).stream);
  const auto has = versions_.channels_of(after.stream);
  const bool changes_kind = had && has && (*had == 0) != (*has == 0);
  feed.end = changes_kind ? feed.first : after.end;
  return feed;
}

void ShowChange::refit(AllowedRoutes& patch) const {
  std::vector<Feed> parts;
  std::optional<Feed> last;
  std::int64_t end = 0;
  patch.keep_only([&](const Feed& feed) {
    // Routes that differ only in their delay are neighbours, and there may be hundreds.
    if (!last || std::tie(last->first, last->end, last->stream, last->shift) !=
                     std::tie(feed.first, feed.end, feed.stream, feed.shift)) {
      last = feed;
      end = cut_to_fit(feed, patch.silent);
    }
    if (feed.first < end && end < feed.end) parts.emplace_back(feed).end = end;
    return end == feed.end;
  });
  patch.feeds.insert(parts.begin(), parts.end());
}

std::int64_t ShowChange::cut_to_fit(const Feed& feed, Spans& silent) const {
  const std::int64_t before = versions_.fit(feed, from_, receiver_).end;
  const std::int64_t end = (alters(feed.stream) ? part_that_fits(feed) : versions_.fit(feed, to_, receiver_)).end;
  // What did not fit the earlier version may be gone already.
  if (std::min(before, end) < feed.end) silent += Span{std::min(before, end), feed.end};
  return end;
}

Spans ShowChange::apply_to(AllowedRoutes& patch) const {
  const AllowedRoutes before = patch;
  refit(patch);
  for (const Feed& feed : dropped_) patch.take_away(feed);
  for (const Feed& feed : added_) {
    // A route that plays there already is left whole.
    if (!contains(patch.allowing(feed), feed.outputs())) {
      patch.put(feed);
    } else if (!patch.is_certain(feed)) {
      AllowedRoutes as_it_is = patch;
      as_it_is.keep_only(
          [&](const Feed& it) { return !intersects(it.outputs(), feed.outputs()) || it.sounds_like(feed); });
      as_it_is.silent -= feed.outputs();
      patch.put(feed);
      patch += as_it_is;
    }
  }

  Spans touched;
  for (const Feed& feed : before.feeds) {
    if (!before.is_certain(feed)) continue;
    touched += Spans(feed.outputs()) - (alters(feed.stream) ? Spans{} : patch.allowing(feed));
  }
  for (const Feed& feed : added_) touched += Spans(feed.outputs()) - before.allowing(feed);
  return touched;
}

bool ShowChange::removes_unasked(const AllowedRoutes& patch) const {
  return std::ranges::any_of(patch.feeds, [&](const Feed& feed) {
    return part_that_fits(feed).end < versions_.fit(feed, from_, receiver_).end && !dropped_.contains(feed) &&
           patch.is_certain(feed);
  });
}

}  // namespace corvane::checker
