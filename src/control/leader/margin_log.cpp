#include "control/leader/margin_log.hpp"

#include <algorithm>
#include <numeric>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr char kPrefix[] = "breaks/margins/";

/// So a restart loses 10 s of a small show's histograms, and a few minutes of a festival's.
constexpr Duration kBetweenSaves = 10s;
constexpr std::size_t kRoutesInASave = 500;

std::uint64_t total_of(const MarginHistogram& route) {
  return std::accumulate(route.seconds.begin(), route.seconds.end(), std::uint64_t{route.seconds_with_gaps});
}

void count(MarginHistogram& route, Duration margin) {
  const std::uint32_t bucket = MarginHistogram::bucket_of(route.latency - margin);
  if (route.seconds.empty()) {
    route.first_bucket = bucket;
    route.least = margin;
  }
  if (bucket < route.first_bucket)
    route.seconds.insert(route.seconds.begin(), std::exchange(route.first_bucket, bucket) - bucket, 0);
  route.seconds.resize(std::max<std::size_t>(route.seconds.size(), bucket - route.first_bucket + 1));
  ++route.seconds[bucket - route.first_bucket];
  route.least = std::min(route.least, margin);
}

}  // namespace

void MarginLog::load(const Contents& store) {
  for (auto each = store.lower_bound(kPrefix); each != store.end() && each->first.starts_with(kPrefix); ++each) {
    if (const auto kept = from_stored<ReceiverMargins>(each->second))
      receivers_[kept->receiver].kept = std::make_shared<ReceiverMargins>(*kept);
  }
}

MarginHistogram& MarginLog::route_at(Receiver& receiver, std::uint32_t output) {
  if (receiver.kept.use_count() > 1) receiver.kept = std::make_shared<ReceiverMargins>(*receiver.kept);
  std::vector<MarginHistogram>& routes = receiver.kept->routes;
  const auto place = std::ranges::lower_bound(routes, output, {}, &MarginHistogram::output);
  receiver.is_dirty = true;
  return place != routes.end() && place->output == output ? *place : *routes.insert(place, {output});
}

void MarginLog::hear(const Plant& plant, const Plant::Device& device, const Status& status) {
  if (device.removed || status.health.routes.empty()) return;
  Receiver& receiver = receivers_[device.uid];
  if (std::exchange(receiver.sequence, status.sequence) == status.sequence) return;
  if (!receiver.kept) receiver.kept = std::make_shared<ReceiverMargins>(ReceiverMargins{device.uid});
  receiver.counts.resize(device.outputs);
  const Duration latency = plant.latency_of(device);
  for (const media::RouteStats& stats : status.health.routes) {
    if (stats.output >= device.outputs || !plant.knows(stats.stream)) continue;
    const Counts counts{stats.played + stats.gaps, stats.gaps};
    const Counts before = std::exchange(receiver.counts[stats.output], counts);
    // The first count of a route, or the first that this leader has had, may be of any length of time.
    if (before.due == 0 || counts.due <= before.due || stats.margin == Duration::max()) continue;
    const Uid stream = media::is_foreign(stats.stream) ? stats.stream : plant.stream(stats.stream).source.stream.uid;
    MarginHistogram& route = route_at(receiver, stats.output);
    if (route.stream != stream || route.latency != latency) route = {stats.output, stream, latency};
    counts.gaps == before.gaps ? count(route, stats.margin) : void(++route.seconds_with_gaps);
  }
}

void MarginLog::follow_show(const std::vector<NodeLayout>& layout) {
  for (auto& [uid, receiver] : receivers_) {
    if (!std::ranges::binary_search(layout, uid, {}, &NodeLayout::uid)) receiver = {.is_dirty = true};
  }
}

void MarginLog::add(ReceiverMargins saved) {
  Receiver& receiver = receivers_[saved.receiver];
  if (!receiver.kept) receiver.kept = std::make_shared<ReceiverMargins>(ReceiverMargins{saved.receiver});
  for (MarginHistogram& each : saved.routes) {
    MarginHistogram& route = route_at(receiver, each.output);
    if (total_of(route) < total_of(each)) route = std::move(each);
  }
  routes_to_save_ = SIZE_MAX;
}

bool MarginLog::is_due(LocalTime now) {
  if (!next_save_) next_save_ = now + kBetweenSaves;
  if (now >= *next_save_) {
    next_save_ = now + kBetweenSaves;
    if (std::ranges::any_of(receivers_, [](const auto& each) { return each.second.is_dirty; }))
      routes_to_save_ = std::max(routes_to_save_, kRoutesInASave);
  }
  return routes_to_save_ > 0;
}

void MarginLog::begin_save(Transaction& transaction) {
  auto each = receivers_.upper_bound(last_saved_);
  for (std::size_t left = receivers_.size(); left > 0 && routes_to_save_ > 0; --left, ++each) {
    if (each == receivers_.end()) each = receivers_.begin();
    auto& [uid, receiver] = *each;
    if (!std::exchange(receiver.is_dirty, false)) continue;
    last_saved_ = uid;
    transaction[fmt::format("{}{:08x}", kPrefix, uid)] =
        receiver.kept ? std::optional(to_stored(*receiver.kept)) : std::nullopt;
    routes_to_save_ -= std::min(routes_to_save_, receiver.kept ? receiver.kept->routes.size() : 0);
  }
  routes_to_save_ = 0;
}

std::vector<std::shared_ptr<const ReceiverMargins>> MarginLog::all() const {
  std::vector<std::shared_ptr<const ReceiverMargins>> all;
  for (const auto& [uid, receiver] : receivers_) {
    if (receiver.kept) all.push_back(receiver.kept);
  }
  return all;
}

}  // namespace corvane::control
