// Keeps the resources in an IS-04 registry while this controller leads. It has a thread, so a slow one holds up
// nothing.
#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "api/nmos/catalogue.hpp"
#include "api/nmos/discovery.hpp"

namespace corvane::api::nmos {

class Registrar {
 public:
  explicit Registrar(Discovery discovery);

  void offer(Kind kind, const Json& resource);

  /// Withdraws from the registry whatever `catalogue` no longer has.
  void keep_only(const Catalogue& catalogue);
  void lead(bool leading);

 private:
  using Key = std::pair<Kind, std::string>;
  using Clock = std::chrono::steady_clock;

  void run(const std::stop_token& stop);
  /// Until the registry fails or the lead is lost. Returns whether it ever took a heartbeat.
  bool attend(const http::Address& registry, const std::stop_token& stop);
  bool register_node(const http::Address& registry);
  bool send_one(const http::Address& registry);
  std::pair<Key, std::string> node();

  const Discovery discovery_;
  bool registered_ = false;  ///< somewhere, in this spell as leader. Registries that stand in for each other share that

  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool leading_ = false;
  std::map<Key, std::string> bodies_;
  std::set<Key> unsent_;
  std::map<Key, std::string> devices_;  ///< that each belongs to
  std::set<Key> moved_;                 ///< to another device, since the registry was told

  std::jthread thread_;
};

}  // namespace corvane::api::nmos
