// Calls to an etcd cluster through its JSON gateway, turning to the next member when one does not answer.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "base/key_value.hpp"
#include "http/base64.hpp"
#include "http/client.hpp"

namespace corvane::store {

using Json = nlohmann::json;

class EtcdGateway {
 public:
  static constexpr std::string_view kRenew = "lease/keepalive";

  struct Failure {
    std::string why;
    bool refused = false;  ///< the cluster said no, so another try would fare no better
  };

  /// `caller` names this controller in etcd's logs.
  EtcdGateway(const std::vector<http::Address>& members, std::string caller, const http::Credentials& credentials = {});

  /// One try. After a failure that is no refusal the call may have taken effect, or may yet.
  tl::expected<Json, Failure> call(std::string_view method, const Json& request, Duration extra_patience = {});

  /// From now on a member answers reads from its own copy, which needs no quorum and may be behind.
  void do_without_quorum() { needs_quorum_ = false; }
  bool needs_quorum() const { return needs_quorum_; }

  /// Called again and again while an answer is slow. It renews the lease, which shows whether the member is alive.
  void while_waiting(std::function<void()> renew) { renew_ = std::move(renew); }

  /// The id of the cluster that most members belong to. A member of any other counts as one that does not answer.
  std::uint64_t cluster() const { return cluster_.value_or(0); }

 private:
  tl::expected<Json, Failure> ask(http::Client& member, std::string_view method, std::string body, Duration patience,
                                  const std::function<bool()>& keeps_waiting = {}) const;
  tl::expected<Json, Failure> ask_patiently(std::string_view method, std::string body, Duration extra_patience);
  void choose_cluster();

  std::optional<std::uint64_t> cluster_;
  std::vector<http::Client> members_;
  std::vector<http::Client> renewers_;  ///< a second connection to each, for the lease
  std::function<void()> renew_ = [] {};
  /// How long each kind of call may take, going by the last of that kind. A slow disk holds up only the writes.
  struct {
    Duration renewal{};
    Duration read{};
    Duration write{};
  } patience_;
  bool needs_quorum_ = true;
  bool is_waiting_ = false;  ///< inside renew_()
  std::string caller_;
  std::size_t present_ = 0;
  std::size_t failures_ = 0;  ///< in a row
};

// The gateway writes bytes in base 64, and 64-bit numbers as strings, and leaves out whatever is empty or zero.
using http::base64;
std::string bytes_in(const Json& object, const char* name);
std::int64_t number_in(const Json& object, const char* name);

// The parts of a transaction. A range ends before `end`.
Json value_is(std::string_view key, std::string_view value);
Json is_absent(std::string_view key);
Json lease_is(std::string_view key, std::int64_t lease);
Json put(std::string_view key, std::string_view value, std::int64_t lease = 0);
Json get(std::string_view key, std::string_view end = {});
Json drop(std::string_view key, std::string_view end);

inline bool succeeded(const Json& reply) { return reply.value("succeeded", Json()) == true; }

/// What the transaction's `position`th operation, a get(), found.
const Json& found_by(const Json& reply, std::size_t position);

}  // namespace corvane::store
