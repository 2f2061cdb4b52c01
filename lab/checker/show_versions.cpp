#include "checker/show_versions.hpp"

#include <algorithm>
#include <optional>
#include <tuple>

#include "base/overloaded.hpp"
#include "show/latency.hpp"

namespace corvane::checker {
namespace {

const ShowVersion kBlank;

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

ShowVersions::ShowVersions(Report& report)
    : report_(report), latencies_{report.manifest.show.latency}, longest_show_latency_(report.manifest.show.latency) {
  const show::Show& show = report.manifest.show;
  for (const show::Route& route : show.all_routes()) {
    std::optional<evidence::OtherSource> backup;
    if (route.media.backup) backup = {route.media.backup->stream.id, route.media.backup->first_channel};
    of_manifest_.routes[route.receiver].insert(Feed::of(route.media, route.media.stream.id, backup));
    if (route.pins_delay) of_manifest_.pinned_delays.emplace(route.receiver, route.media.output);
  }
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    of_manifest_.delays[node] = show.nodes[node].delay_samples;
    if (const auto own = show::own_latency_of(show, show.nodes[node])) set_own_latency(of_manifest_, node, *own);
  }
}

void ShowVersions::set_own_latency(ShowVersion& version, NodeId node, Duration latency) {
  latencies_.insert(version.own_latencies[node] = latency);
  longest_own_latencies_[node] = std::max(longest_own_latencies_[node], latency);
}

Duration ShowVersions::latency_of(evidence::NameKey show, std::optional<NodeId> receiver) const {
  const ShowVersion& version = at(show);
  if (receiver && version.own_latencies.contains(*receiver)) return version.own_latencies.at(*receiver);
  return version.latency.value_or(report_.manifest.show.latency);
}

Duration ShowVersions::longest_latency_of(NodeId receiver) const {
  if (!ever_has_own_latency(receiver)) return longest_show_latency_;
  const bool ever_lacks_one = std::ranges::any_of(versions_, [&](const auto& it) {
    return it.second.nodes.contains(receiver) && !it.second.own_latencies.contains(receiver);
  });
  return std::max(longest_own_latencies_.at(receiver), ever_lacks_one ? longest_show_latency_ : 0ns);
}

void ShowVersions::add_latencies_of(NodeId place, NodeId cables) {
  if (!ever_has_own_latency(place) && !ever_has_own_latency(cables)) return;
  longest_own_latencies_[cables] = std::max(longest_latency_of(cables), longest_latency_of(place));
}

bool ShowVersions::concerns(const evidence::Record& record) {
  using namespace evidence;
  const Fact& fact = record.fact;
  return holds_alternative<ShowNode>(fact) || holds_alternative<ShowStream>(fact) ||
         holds_alternative<ShowRoute>(fact) || holds_alternative<OtherSource>(fact) ||
         holds_alternative<BootsWith>(fact) || holds_alternative<ShowLatency>(fact) ||
         holds_alternative<ShowMistake>(fact) || holds_alternative<ShowStreamName>(fact) ||
         holds_alternative<ShowForm>(fact) || holds_alternative<ShowNodeName>(fact) ||
         holds_alternative<AddedVoter>(fact) || holds_alternative<ShowDelay>(fact) ||
         holds_alternative<ShowNodeLatency>(fact) || holds_alternative<ShowRestored>(fact) ||
         holds_alternative<Carries>(fact) || holds_alternative<ShowPinnedDelay>(fact);
}

void ShowVersions::hear(const evidence::Record& record) {
  if (const auto* it = std::get_if<evidence::Carries>(&record.fact))
    return void(always_a_file_.try_emplace(it->stream, true).first->second &= it->file);
  if (const auto* it = std::get_if<evidence::ShowPinnedDelay>(&record.fact))
    return void(versions_[it->show].pinned_delays.emplace(it->node, it->output));
  if (!note(record)) report_.evidence.add({record.at, "a version of the show", "names something that there cannot be"});
  if (!holds_alternative<evidence::OtherSource>(record.fact)) other_source_.reset();
}

bool ShowVersions::is_node(NodeId node) const { return node < report_.manifest.show.nodes.size(); }

bool ShowVersions::is_stream(StreamId stream) const {
  return stream < report_.manifest.show.streams.size() || media::is_foreign(stream);
}

bool ShowVersions::note(const evidence::Record& record) {
  return std::visit(Overloaded{[&](const evidence::ShowNode& it) {
                                 if (!is_node(it.node)) return false;
                                 versions_[it.show].nodes[it.node] = it;
                                 versions_[it.show].node_names[it.node] = it.name;
                                 return true;
                               },
                               [&](const evidence::ShowNodeName& it) {
                                 if (is_node(it.node)) versions_[it.show].node_names[it.node] = it.name;
                                 return is_node(it.node);
                               },
                               [&](const evidence::ShowRestored& it) {
                                 if (is_node(it.node)) versions_[it.show].restored[it.node] = it;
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
                                 versions_[it.show].routes[it.receiver].insert(Feed::of(it, it.stream, other_source_));
                                 return true;
                               },
                               [&](const evidence::OtherSource& it) {
                                 if (is_stream(it.stream)) other_source_ = it;
                                 return is_stream(it.stream);
                               },
                               [&](const evidence::ShowStreamName& it) {
                                 versions_[it.show].names[it.original] = it.name;
                                 return true;
                               },
                               [&](const evidence::ShowDelay& it) {
                                 versions_[it.show].delays[it.node] = it.delay_samples;
                                 return true;
                               },
                               [&](const evidence::ShowMistake& it) {
                                 versions_[it.show].mistakes.insert(it.stream);
                                 return true;
                               },
                               [&](const evidence::ShowLatency& it) {
                                 if (it.latency < 0s || it.latency > media::kLongestLatency) return false;
                                 latencies_.insert(*(versions_[it.show].latency = it.latency));
                                 longest_show_latency_ = std::max(longest_show_latency_, it.latency);
                                 return true;
                               },
                               [&](const evidence::ShowNodeLatency& it) {
                                 if (it.latency < 0s || it.latency > media::kLongestLatency || !is_node(it.node))
                                   return false;
                                 set_own_latency(versions_[it.show], it.node, it.latency);
                                 return true;
                               },
                               [&](const evidence::BootsWith& it) {
                                 if (is_node(it.node)) boots_[it.node][record.at] = it;
                                 return is_node(it.node);
                               },
                               [](const auto&) { return true; }},
                    record.fact);
}

void ShowVersions::start_from_kept() {
  auto kept = versions_.extract(evidence::kKeptShow);
  if (kept) versions_[evidence::kFirstShow] = std::move(kept.mapped());
}

const ShowVersion& ShowVersions::at(evidence::NameKey show) const {
  return empty() && show == evidence::kFirstShow ? of_manifest_ : at_or_empty(versions_, show);
}

Feed ShowVersions::original_of(Feed feed) const {
  feed.stream = original_of(feed.stream);
  if (feed.backup) feed.backup->stream = original_of(feed.backup->stream);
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
  const auto backup = feed.backup ? version.streams.find(original_of(feed.backup->stream)) : version.streams.end();
  if (backup != version.streams.end()) feed.backup->stream = backup->second;
  return feed;
}

std::vector<const ShowVersion*> ShowVersions::all() const {
  std::vector<const ShowVersion*> all;
  for (const auto& [key, version] : versions_) all.push_back(&version);
  return all;
}

std::vector<evidence::NameKey> ShowVersions::keys() const {
  std::vector<evidence::NameKey> keys;
  for (const auto& [key, version] : versions_) keys.push_back(key);
  return keys;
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

ShowChange::ShowChange(const ShowVersions& versions, std::optional<evidence::NameKey> from, evidence::NameKey to,
                       NodeId receiver, std::set<StreamId> born_again)
    : versions_(versions),
      from_(from ? versions.at(*from) : kBlank),
      to_(versions.at(to)),
      receiver_(receiver),
      born_again_(std::move(born_again)),
      altered_(born_again_) {
  std::vector<std::pair<StreamId, StreamId>> forms;
  std::ranges::set_symmetric_difference(from_.streams, to_.streams, std::back_inserter(forms));
  for (const auto& [original, form] : forms) altered_.insert(original);
  patches_nothing_ = to_.restored.contains(receiver) && (from || to_.restored.at(receiver).is_added);
  if (patches_nothing_) return;
  for (const Feed& feed : at_or_empty(to_.routes, receiver)) added_.insert(versions.original_of(feed));
  for (const Feed& each : at_or_empty(from_.routes, receiver)) {
    const Feed feed = versions.original_of(each);
    const auto without_backup = [](const Feed& it) {
      return Feed{it.first, it.end, it.stream, it.shift, it.delay_samples};
    };
    const auto same = added_.lower_bound(without_backup(feed));
    if (channels_left(feed.stream) > 0 && same != added_.end() && without_backup(*same) == without_backup(feed)) {
      added_.erase(same);
    } else {
      dropped_.insert(feed);
    }
  }
}

std::int64_t ShowChange::outputs() const {
  return versions_.empty() ? kEveryOutput.upper() : at_or_empty(to_.nodes, receiver_).outputs;
}

std::int32_t ShowChange::delay_for(std::int64_t output, std::int32_t own, bool is_named,
                                   bool is_a_dropped_routes) const {
  if (patches_nothing_) return own;
  const auto route_in = [&](const ShowVersion& file) -> std::optional<Feed> {
    for (const Feed& feed : at_or_empty(file.routes, receiver_)) {
      if (feed.feeds(output)) return versions_.original_of(feed);
    }
    return std::nullopt;
  };
  const std::optional<Feed> was = route_in(from_);
  const std::optional<Feed> is = route_in(to_);
  const std::int32_t earlier_default = from_.delay_of(receiver_);
  if (!is) return own == earlier_default && !is_named ? default_delay() : own;
  const bool names_one = to_.names_delay(receiver_, *is);
  if (was && was->delay_samples == is->delay_samples && (!names_one || from_.names_delay(receiver_, *was))) return own;
  if (names_one || (!was && is_a_dropped_routes)) return is->delay_samples;
  // A route that names no delay leaves the crew's, unless it has lost a delay of its own.
  const std::int32_t earlier = was ? was->delay_samples : earlier_default;
  const bool is_same = was && was->stream == is->stream && was->shift == is->shift && channels_left(is->stream) > 0;
  return own == earlier || (is_same && earlier != earlier_default) ? is->delay_samples : own;
}

std::int64_t ShowChange::channels_left(StreamId original) const {
  if (versions_.empty() || !versions_.is_listed(original)) return kEveryOutput.upper();
  if (born_again_.contains(original) || !to_.streams.contains(original)) return 0;
  const int has = versions_.channels_of(to_.streams.at(original)).value_or(0);
  const int had =
      from_.streams.contains(original) ? versions_.channels_of(from_.streams.at(original)).value_or(0) : has;
  return (had == 0) != (has == 0) ? 0 : std::max(has, 1);
}

Feed ShowChange::part_that_fits(Feed feed) const {
  feed.end = std::max(feed.first, std::min({feed.end, outputs(), channels_left(feed.stream) - feed.shift}));
  cut_backup(feed.backup, feed.end);
  return feed;
}

std::int64_t ShowChange::end_of_backup(const std::optional<Feed::Backup>& backup, Span outputs) const {
  if (!backup) return outputs.upper();
  return std::clamp(channels_left(backup->stream) - backup->shift, outputs.lower(), outputs.upper());
}

void ShowChange::cut_backup(std::optional<Feed::Backup>& backup, std::int64_t end) const {
  if (backup && end + backup->shift > channels_left(backup->stream)) backup.reset();
}

std::optional<ShowChange::Backups> ShowChange::backups_in_files(std::int64_t output, StreamId stream,
                                                                std::int64_t channel) const {
  const auto route_in = [&](const ShowVersion& file) -> std::optional<Feed> {
    for (const Feed& each : at_or_empty(file.routes, receiver_)) {
      if (each.feeds(output) && versions_.original_of(each.stream) == stream && output + each.shift == channel)
        return versions_.original_of(each);
    }
    return std::nullopt;
  };
  const std::optional<Feed> now = route_in(to_);
  if (!now || patches_nothing_) return std::nullopt;
  Feed before = route_in(from_).value_or(Feed{});
  cut_backup(before.backup, before.end);
  return Backups{before.backup, now->backup};
}

bool ShowChange::removes_unasked(const Feed& feed) const {
  Spans lost(Span{part_that_fits(feed).end, feed.end});
  for (const Feed& each : dropped_) {
    if (each.stream == feed.stream && each.shift == feed.shift) lost -= each.outputs();
  }
  return !lost.empty();
}

}  // namespace corvane::checker
