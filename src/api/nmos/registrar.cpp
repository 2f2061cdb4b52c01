#include "api/nmos/registrar.hpp"

#include <spdlog/spdlog.h>

#include "http/client.hpp"

namespace corvane::api::nmos {
namespace {

// IS-04, "Behaviour: Registration". A registry forgets a node after 12 s.
constexpr Duration kHeartbeat = 5s;
constexpr Duration kTimeout = 2s;
constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 8s;

/// No answer counts as a server's error.
int exchange(const http::Address& registry, const char* method, const std::string& path, std::string body = {}) {
  http::Request request{method, "/x-nmos/registration/v1.3/" + path, {}, std::move(body)};
  if (!request.body.empty()) request.headers["content-type"] = "application/json";
  // A connection of its own, since one that has lain idle may have been closed, which is no failure of the registry's.
  const Result<http::Response> response = http::Client(registry).send(request, kTimeout);
  return response ? response->status : 503;
}

}  // namespace

Registrar::Registrar(Discovery discovery) : discovery_(std::move(discovery)) {
  if (discovery_.wants_registry()) thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Registrar::offer(Kind kind, const Json& resource) {
  if (!discovery_.wants_registry()) return;
  const Key key{kind, resource["id"]};
  const std::scoped_lock lock(mutex_);
  bodies_[key] = text_of({{"type", name(kind)}, {"data", resource}});
  const std::string device = resource.value("device_id", "");
  if (std::exchange(devices_.try_emplace(key, device).first->second, device) != device) moved_.insert(key);
  unsent_.insert(key);
  changed_.notify_all();
}

void Registrar::keep_only(const Catalogue& catalogue) {
  const std::scoped_lock lock(mutex_);
  for (auto each = bodies_.begin(); each != bodies_.end();) {
    const bool kept = catalogue.all(each->first.first).contains(each->first.second);
    if (!kept) unsent_.insert(each->first);
    each = kept ? std::next(each) : bodies_.erase(each);
  }
  changed_.notify_all();
}

void Registrar::lead(bool leading) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(leading_, leading) != leading) changed_.notify_all();
}

std::pair<Registrar::Key, std::string> Registrar::node() {
  const std::scoped_lock lock(mutex_);
  return *bodies_.begin();
}

void Registrar::run(const std::stop_token& stop) {
  std::vector<http::Address> failed;
  for (Duration pause = kFirstPause; !stop.stop_requested();) {
    std::unique_lock lock(mutex_);
    if (!leading_) registered_ = false, failed.clear();
    if (!changed_.wait(lock, stop, [&] { return leading_; })) return;
    lock.unlock();

    const std::vector<http::Address> found = discovery_.find();
    const auto next = std::ranges::find_if(found, [&](const auto& it) { return std::ranges::count(failed, it) == 0; });
    if (next != found.end()) {
      failed.push_back(*next);
      if (attend(*next, stop)) pause = kFirstPause;
      continue;
    }
    failed.clear();
    lock.lock();
    changed_.wait_for(lock, stop, pause, [] { return false; });
    pause = std::min(2 * pause, kLongestPause);
  }
}

bool Registrar::attend(const http::Address& registry, const std::stop_token& stop) {
  bool served = false;
  for (Clock::time_point beat = Clock::now(); !stop.stop_requested();) {
    if (!registered_ && !register_node(registry)) break;
    if (Clock::now() >= beat) {
      beat = Clock::now() + kHeartbeat;
      const int status = exchange(registry, "POST", "health/nodes/" + node().first.second);
      if (status != 200 && status != 404) break;
      registered_ = status == 200;
      if (registered_ && !std::exchange(served, true)) spdlog::info("NMOS registry {}", registry.url());
      if (!registered_) continue;
    }
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, stop, beat, [&] { return !leading_ || !unsent_.empty(); });
    if (!leading_) return served;
    lock.unlock();
    if (!send_one(registry)) break;
  }
  if (served && !stop.stop_requested()) spdlog::warn("NMOS registry {} has failed", registry.url());
  return served;
}

bool Registrar::register_node(const http::Address& registry) {
  std::unique_lock lock(mutex_);
  for (const auto& each : bodies_) unsent_.insert(each.first);
  const auto [key, body] = *bodies_.begin();
  unsent_.erase(key);
  lock.unlock();
  int status = exchange(registry, "POST", "resource", body);
  if (status == 200) {
    // It has the node from an earlier life, perhaps with resources that are gone.
    exchange(registry, "DELETE", "resource/nodes/" + key.second);
    status = exchange(registry, "POST", "resource", body);
  }
  return registered_ = status / 100 == 2;
}

bool Registrar::send_one(const http::Address& registry) {
  std::unique_lock lock(mutex_);
  if (unsent_.empty()) return true;
  const Key key = unsent_.extract(unsent_.begin()).value();
  // IS-04, "Behaviour: Registration": a resource's parent cannot be modified, so the resource is deleted first.
  const bool has_moved = moved_.erase(key) > 0;
  if (has_moved) unsent_.insert(key);
  const std::string body = bodies_.contains(key) && !has_moved ? bodies_[key] : "";
  lock.unlock();
  const int status = body.empty()
                         ? exchange(registry, "DELETE", fmt::format("resource/{}s/{}", name(key.first), key.second))
                         : exchange(registry, "POST", "resource", body);
  if (status / 100 == 4 && !body.empty())
    spdlog::warn("the NMOS registry refused {} {} with {}", name(key.first), key.second, status);
  if (status < 500) return true;
  lock.lock();
  unsent_.insert(key);
  if (has_moved) moved_.insert(key);
  return false;
}

}  // namespace corvane::api::nmos
