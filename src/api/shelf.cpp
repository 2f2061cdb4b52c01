// The endpoints that shelve alarms and bring them back. The shelf is one memo in the store, and never alters the
// verdict.
#include "alarms/shelf.hpp"

#include "api/request_reader.hpp"
#include "api/service.hpp"
#include "show/names.hpp"

namespace corvane::api {
namespace {

using alarms::Shelving;

constexpr char kMemo[] = "shelf";
constexpr std::size_t kMostRequests = 256;
constexpr std::size_t kMostBytes = 512 << 10;
constexpr Duration kBetweenLooks = 5ms;

Shelving::Time now() { return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()); }

struct Shelf {
  std::map<std::string, Shelving> alarms;                               ///< by key
  std::vector<std::pair<control::RequestKey, std::uint64_t>> requests;  ///< the last few, each with its digest

  static Shelf kept_by(const control::ControllerApi& desk) {
    const auto kept = nlohmann::json::parse(desk.memos()[kMemo], nullptr, false);
    if (!kept.is_object()) return {};
    Shelf shelf;
    kept.at("requests").get_to(shelf.requests);
    for (const nlohmann::json& each : kept.at("alarms")) {
      const auto time = [&](const char* key) { return Shelving::Time(each.at(key).get<std::int64_t>() * 1s); };
      shelf.alarms[each.at("key")] = {each.at("who"), time("from"), time("until"), each.at("severity"),
                                      each.at("places")};
    }
    return shelf;
  }

  std::string text() const {
    Json list = Json::array();
    for (const auto& [key, each] : alarms) {
      list.push_back({{"key", key},
                      {"who", each.who},
                      {"from", each.from.time_since_epoch() / 1s},
                      {"until", each.until.time_since_epoch() / 1s},
                      {"severity", each.severity},
                      {"places", each.places}});
    }
    return text_of({{"alarms", std::move(list)}, {"requests", requests}});
  }
};

struct Refusal {
  int status = 0;
  std::string why;
};

struct Taken {
  std::uint64_t epoch = 0;
  std::vector<std::string> keys;  ///< empty for a retry
};

/// On the controller's thread. `chosen` are the standing alarms that a request to shelve matches.
tl::expected<Taken, Refusal> take(control::ControllerApi& desk, const ShelfRequest& request,
                                  const std::map<std::string, Shelving>& chosen) {
  Shelf shelf = Shelf::kept_by(desk);
  Taken taken{desk.leadership().epoch};
  const std::pair mark{control::key_of(request.id),
                       control::key_of(fmt::format("{} {}", request.length.value_or(0s).count(), request.key))};
  for (const auto& earlier : shelf.requests) {
    if (earlier == mark) return taken;
    if (earlier.first == mark.first) return tl::unexpected(Refusal{409, "another request had that id"});
  }
  std::erase_if(shelf.alarms, [](const auto& each) { return !each.second.is_in_force(now()); });
  for (const auto& [key, shelving] : request.length ? chosen : shelf.alarms) {
    if (key == request.key || show::matches(request.key, key)) taken.keys.push_back(key);
  }
  if (taken.keys.empty()) {
    return tl::unexpected(
        Refusal{404, fmt::format("no {} alarm matches \"{:.200}\"; `corvane alarm list` shows their keys",
                                 request.length ? "standing" : "shelved", request.key)});
  }
  for (const std::string& key : taken.keys) shelf.alarms.erase(key);
  shelf.alarms.insert(chosen.begin(), chosen.end());
  if (shelf.requests.size() >= kMostRequests) shelf.requests.erase(shelf.requests.begin());
  shelf.requests.push_back(mark);
  std::string text = shelf.text();
  if (request.length && text.size() > kMostBytes)
    return tl::unexpected(Refusal{422, "the shelf is full; shelve fewer alarms"});
  desk.keep_memo(kMemo, std::move(text));
  return taken;
}

class ShelfKeeper {
 public:
  explicit ShelfKeeper(Service& service) : service_(service) {}

  void load() {
    service_.controller_queue.ask(Shelf::kept_by, [this](Shelf shelf) { shelf_ = std::move(shelf); });
  }

  void change(const Call& call, const ShelfRequest& request) {
    const auto looks = static_cast<std::int64_t>(call.number("wait_ms", 2000, 60'000)) * 1ms / kBetweenLooks;
    service_.ask_leader(
        call,
        [request, chosen = chosen_by(request)](control::ControllerApi& desk) { return take(desk, request, chosen); },
        [=, this](const tl::expected<Taken, Refusal>& taken) {
          if (!taken) return call.refuse(taken.error().status, taken.error().why);
          for (const std::string& key : taken->keys)
            service_.add_to_show_log(
                {{"kind", request.length ? "shelved" : "unshelved"}, {"key", key}, {"who", request.who}});
          load();
          answer_when_saved(call, request.id, taken->epoch, looks);
        });
  }

  void mark(Json& health) const {
    for (std::size_t place = 0; const alarms::Alarm& alarm : standing()) {
      const auto found = shelf_.alarms.find(alarm.key);
      const bool is_shelved = found != shelf_.alarms.end() && found->second.covers(service_.show, alarm, now());
      health["alarms"][place++]["shelved"] =
          is_shelved ? Json{{"who", found->second.who}, {"left_s", (found->second.until - now()) / 1s}} : Json();
    }
  }

 private:
  const std::vector<alarms::Alarm>& standing() const { return service_.poller.monitor().assessment().alarms; }

  std::map<std::string, Shelving> chosen_by(const ShelfRequest& request) const {
    std::map<std::string, Shelving> chosen;
    if (!request.length) return chosen;
    const Shelving::Time until = now() + std::chrono::ceil<std::chrono::seconds>(*request.length);
    for (const alarms::Alarm& alarm : standing()) {
      if (alarm.key == request.key || show::matches(request.key, alarm.key))
        chosen[alarm.key] = {request.who, now(), until, alarm.severity, places_of(service_.show, alarm)};
    }
    return chosen;
  }

  void answer_when_saved(const Call& call, const std::string& id, std::uint64_t epoch, std::int64_t looks_left) {
    service_.ask_leader(
        call,
        [](control::ControllerApi& desk) { return std::pair(desk.leadership().epoch, desk.has_saved_memo(kMemo)); },
        [=, this](std::pair<std::uint64_t, bool> seen) {
          if (seen.first != epoch) return call.refuse(503, "the controller lost the lead meanwhile; try again");
          if (seen.second) return call.answer({{"id", id}, {"outcome", "acknowledged"}, {"reason", ""}});
          if (looks_left == 0)
            return call.answer({{"id", id}, {"outcome", "pending"}, {"reason", "it is being saved"}}, 202);
          service_.server->after(kBetweenLooks, [=, this] { answer_when_saved(call, id, epoch, looks_left - 1); });
        });
  }

  Service& service_;
  Shelf shelf_;  ///< a copy, for the server's thread
};

}  // namespace

void serve_shelf(Service& service) {
  const auto keeper = std::make_shared<ShelfKeeper>(service);
  for (const bool shelves : {true, false}) {
    service.router.add(
        {shelves ? "PUT" : "DELETE", "/api/v1/shelf/{key}", Role::operator_,
         [=](const Call& call, std::string_view body) { keeper->change(call, read_shelving(call, body, shelves)); }});
  }
  service.controller_queue.subscribe([keeper](const control::Event& event) {
    if (std::holds_alternative<control::Leadership>(event)) keeper->load();
  });
  service.health_additions.emplace_back([keeper](Json& health) { keeper->mark(health); });
  keeper->load();
}

}  // namespace corvane::api
