// A controller's lease in etcd. It decides when another may take over; the fence decides who can write.
#pragma once

#include <atomic>

#include "store/etcd_gateway.hpp"

namespace corvane::store {

class EtcdLease {
 public:
  using Clock = std::chrono::steady_clock;

  /// The shortest that etcd grants with its stock timers.
  static constexpr std::chrono::seconds kTerm = 2s;
  static constexpr Duration kRenewal = 300ms;

  explicit EtcdLease(EtcdGateway& etcd) : etcd_(etcd) {
    // etcd answers the renewal of no lease too.
    etcd.while_waiting([this] { id_ == 0 ? void(renew()) : void(maintain()); });
  }

  std::int64_t id() const { return id_; }

  /// Counted from when the last renewal was sent, so it ends here no later than in etcd.
  bool holds() const { return holds(id_); }

  /// From any thread. False too if that lease has lapsed and another has been taken out.
  bool holds(std::int64_t id) const { return Clock::now() < renewed_.load() + kTerm && id != 0 && id == id_; }

  /// One try, if one is due. When etcd has let it lapse, the next call takes out another.
  Result<> maintain() {
    const Clock::time_point now = Clock::now();
    if (!etcd_.needs_quorum() || (id_ != 0 && now < renewed_.load() + kRenewal)) return {};
    const bool fresh = id_ == 0;
    const auto reply = fresh ? etcd_.call("lease/grant", {{"TTL", kTerm.count()}}) : renew();
    if (!reply) return fail("{}", reply.error().why);
    const Json grant = fresh ? *reply : reply->value("result", Json());
    id_ = number_in(grant, "TTL") > 0 ? number_in(grant, "ID") : 0;
    renewed_ = now;
    return {};
  }

  /// If etcd does not hear of it, it lapses by itself.
  void give_up() {
    if (id_ != 0) etcd_.call("lease/revoke", {{"ID", std::to_string(id_.exchange(0))}});
  }

 private:
  tl::expected<Json, EtcdGateway::Failure> renew() {
    return etcd_.call(EtcdGateway::kRenew, {{"ID", std::to_string(id())}});
  }

  EtcdGateway& etcd_;
  std::atomic<std::int64_t> id_ = 0;
  std::atomic<Clock::time_point> renewed_{Clock::time_point()};
};

}  // namespace corvane::store
