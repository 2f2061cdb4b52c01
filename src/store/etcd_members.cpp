#include "store/etcd_members.hpp"

namespace corvane::store {
namespace {

constexpr Duration kBetweenLooks = 500ms;
constexpr Duration kPatience = 1s;

/// In a row. One may only mean an election.
constexpr int kFailuresWorthTelling = 2;

void watch(http::Client member, const std::string& caller, Store& store, const std::stop_token& stop) {
  // A member that is cut off from its leader refuses this.
  const http::Request look{"POST",
                           "/v3/kv/range",
                           {{"grpc-metadata-hasleader", "true"}, {"user-agent", "corvane/" + caller}},
                           R"({"key":"AA==","serializable":true})"};
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (int failures = 0; !stop.stop_requested();) {
    const auto response = member.send(look, kPatience, [&] { return !stop.stop_requested(); });
    failures = response && response->status < 500 ? 0 : failures + 1;
    store.note_member(member.address().authority(), failures < kFailuresWorthTelling);
    std::condition_variable_any().wait_for(lock, stop, kBetweenLooks, [] { return false; });
  }
}

}  // namespace

std::vector<std::jthread> watch_members(const EtcdSettings& settings, Store& store) {
  std::vector<std::jthread> threads;
  for (const http::Address& address : settings.members) {
    store.note_member(address.authority(), true);
    threads.emplace_back([address, settings, &store](const std::stop_token& stop) {
      watch(http::Client(address, settings.credentials), settings.controller, store, stop);
    });
  }
  return threads;
}

}  // namespace corvane::store
