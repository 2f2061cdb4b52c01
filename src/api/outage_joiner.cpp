#include "api/outage_joiner.hpp"

namespace corvane::api {
namespace {

/// Pieces are joined once packets have been missed for so long with no break, or again and again for so long.
constexpr Duration kLongOutage = 5s;
constexpr Duration kLongLoss = 60s;
/// An outage has ended when its device has told of no gap for so long, or only of other outputs' for so long.
constexpr Duration kDevicesPause = 1500ms;
constexpr Duration kOutputsPause = 5s;

std::int64_t number(const Json& entry, const char* name) { return entry.value(name, std::int64_t{0}); }

std::int64_t packet_after(const Json& gap) {
  return gap.contains("last_packet") ? number(gap, "last_packet") + 1
                                     : number(gap, "first_packet") + number(gap, "packets");
}

void join(Json& rest, const Json& gap) {
  if (rest.is_null()) {
    rest = gap;
    return;
  }
  rest["packets"] = number(rest, "packets") + number(gap, "packets");
  if (number(rest, "first_packet") + number(rest, "packets") != packet_after(gap))
    rest["last_packet"] = packet_after(gap) - 1;
}

}  // namespace

void OutageJoiner::release(Outage& outage, std::vector<Json>& entries) {
  outage.is_joined = false;
  if (!outage.rest.is_null()) entries.push_back(std::exchange(outage.rest, nullptr));
}

std::vector<Json> OutageJoiner::add(Json entry, Duration now) {
  std::vector<Json> entries;
  const std::string kind = entry.value("kind", "");
  if (kind == "gap-end-unknown" || kind == "powered-up") {
    for (auto& [output, outage] : devices_[entry.value("device", "")].outputs) release(outage, entries);
  }
  if (kind == "gap") {
    Device& device = devices_[entry.value("device", "")];
    device.heard = now;
    const auto [place, is_new] = device.outputs.try_emplace(entry.value("output", 0));
    Outage& outage = place->second;
    const std::int64_t first = number(entry, "first_packet");
    const Json stream = entry.value("stream", Json());
    const Json cause = entry.value("cause", Json());
    if (is_new || outage.stream != stream || outage.cause != cause || first < outage.next_packet ||
        (first > outage.next_packet && now - outage.heard > kOutputsPause)) {
      release(outage, entries);
      outage = {.stream = stream, .cause = cause, .began = now};
    }
    if (now == outage.began || first != outage.next_packet || entry.contains("last_packet"))
      outage.unbroken_since = now;
    outage.next_packet = packet_after(entry);
    outage.heard = now;
    if (now - outage.unbroken_since < kLongOutage && now - outage.began < kLongLoss) {
      release(outage, entries);
    } else if (std::exchange(outage.is_joined, true)) {
      join(outage.rest, entry);
      return entries;
    } else {
      entry["goes_on"] = true;
    }
  }
  entries.push_back(std::move(entry));
  return entries;
}

std::vector<Json> OutageJoiner::take_ended(Duration now) {
  std::vector<Json> entries;
  for (auto& [name, device] : devices_) {
    for (auto& [output, outage] : device.outputs) {
      if (now - device.heard > kDevicesPause || now - outage.heard > kOutputsPause) release(outage, entries);
    }
  }
  std::erase_if(devices_, [&](const auto& each) { return now - each.second.heard > kLongLoss; });
  return entries;
}

std::vector<Json> OutageJoiner::take_all() {
  std::vector<Json> entries;
  for (auto& [name, device] : devices_) {
    for (auto& [output, outage] : device.outputs) release(outage, entries);
  }
  return entries;
}

}  // namespace corvane::api
