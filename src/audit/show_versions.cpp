#include "audit/show_versions.hpp"

#include <algorithm>

#include "base/overloaded.hpp"

namespace corvane::audit {
namespace {

template <class Map>
const typename Map::mapped_type& at_or_empty(const Map& map, const typename Map::key_type& key) {
  static const typename Map::mapped_type kEmpty;
  const auto found = map.find(key);
  return found == map.end() ? kEmpty : found->second;
}

/// Zero for pictures.
int channels_of(const show::Stream& stream) {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format);
  return audio ? audio->channels : 0;
}

}  // namespace

Patchwork ShowVersion::patch_of(NodeId receiver) const {
  Patchwork patch;
  for (const Feed& feed : at_or_empty(routes, receiver)) patch.put(feed);
  return patch;
}

bool ShowVersions::concerns(const evidence::Record& record) {
  using namespace evidence;
  const Fact& fact = record.fact;
  return holds_alternative<ShowNode>(fact) || holds_alternative<ShowStream>(fact) ||
         holds_alternative<ShowRoute>(fact) || holds_alternative<BootsWith>(fact);
}

void ShowVersions::hear(const evidence::Record& record) {
  const show::Show& hardware = report_.manifest.show;
  const auto is_node = [&](NodeId node) { return node < hardware.nodes.size(); };
  const auto is_stream = [&](StreamId stream) { return stream < hardware.streams.size() || media::is_foreign(stream); };
  const bool sound = std::visit(Overloaded{[&](const evidence::ShowNode& it) {
                                             if (is_node(it.node)) versions_[it.show].nodes[it.node] = it;
                                             return is_node(it.node);
                                           },
                                           [&](const evidence::ShowStream& it) {
                                             if (!is_stream(it.stream) || !is_stream(it.original)) return false;
                                             versions_[it.show].streams[it.original] = it.stream;
                                             originals_[it.stream] = it.original;
                                             return true;
                                           },
                                           [&](const evidence::ShowRoute& it) {
                                             if (!is_node(it.receiver) || !is_stream(it.stream)) return false;
                                             versions_[it.show].routes[it.receiver].insert(Feed::of(it, it.stream));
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

const ShowVersion& ShowVersions::at(evidence::NameKey show) const { return at_or_empty(versions_, show); }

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

ShowChange::ShowChange(const show::Show& hardware, const ShowVersions& versions, evidence::NameKey from,
                       evidence::NameKey to, NodeId receiver)
    : hardware_(hardware),
      versions_(versions),
      to_(versions.at(to)),
      outputs_(at_or_empty(to_.nodes, receiver).outputs),
      added_(at_or_empty(to_.routes, receiver)) {
  for (Feed feed : at_or_empty(versions.at(from).routes, receiver)) {
    feed.stream = successor_of(feed.stream).value_or(feed.stream);
    if (added_.erase(feed) == 0) dropped_.insert(feed);
  }
}

std::optional<StreamId> ShowChange::successor_of(StreamId stream) const {
  if (!versions_.lists(stream)) return stream;
  const auto successor = to_.streams.find(versions_.original_of(stream));
  return successor == to_.streams.end() ? std::nullopt : std::optional(successor->second);
}

Feed ShowChange::part_that_fits(Feed feed) const {
  const StreamId old = feed.stream;
  const std::optional<StreamId> successor = successor_of(old);
  feed.stream = successor.value_or(old);
  feed.end = successor ? std::min(feed.end, outputs_) : 0;
  if (feed.stream != old && !media::is_foreign(old | feed.stream)) {
    const int before = channels_of(hardware_.streams[old]);
    const int after = channels_of(hardware_.streams[feed.stream]);
    if (before > 0 || after > 0) feed.end = std::min(feed.end, before > 0 ? after - feed.shift : 0);
  }
  feed.end = std::max(feed.first, feed.end);
  return feed;
}

void ShowChange::refit(Patchwork& patch) const {
  std::vector<Feed> parts;
  std::erase_if(patch.feeds, [&](const Feed& feed) {
    const Feed part = part_that_fits(feed);
    if (part == feed) return false;
    if (part.first < part.end) parts.push_back(part);
    // The lab does not know how many channels a form has that it did not foresee.
    patch.silent +=
        media::is_foreign(part.stream) && part.stream != feed.stream ? feed.outputs() : Span{part.end, feed.end};
    return true;
  });
  patch.feeds.insert(parts.begin(), parts.end());
}

Spans ShowChange::apply_to(Patchwork& patch) const {
  const Patchwork before = patch;
  refit(patch);
  for (const Feed& feed : dropped_) patch.take_away(feed);
  for (const Feed& feed : added_) {
    // A route that plays there already is left whole.
    if (!contains(patch.allowing(feed), feed.outputs())) {
      patch.put(feed);
    } else if (!patch.is_certain(feed)) {
      Patchwork as_it_is = patch;
      std::erase_if(as_it_is.feeds,
                    [&](const Feed& it) { return intersects(it.outputs(), feed.outputs()) && !it.sounds_like(feed); });
      as_it_is.silent -= feed.outputs();
      patch.put(feed);
      patch += as_it_is;
    }
  }

  Spans touched;
  for (const Feed& feed : before.feeds) {
    if (before.is_certain(feed)) touched += Spans(feed.outputs()) - patch.allowing(feed);
  }
  for (const Feed& feed : added_) touched += Spans(feed.outputs()) - before.allowing(feed);
  return touched;
}

bool ShowChange::removes_unasked(const Patchwork& patch) const {
  return std::ranges::any_of(patch.feeds, [&](const Feed& feed) {
    return part_that_fits(feed).end < feed.end && !dropped_.contains(feed) && patch.is_certain(feed);
  });
}

}  // namespace corvane::audit
