#include "store/etcd_gateway.hpp"

#include <algorithm>

#include "base/text.hpp"

namespace corvane::store {
namespace {

/// A paused member must not use up the lease, but a slow cluster must get through in the end.
constexpr Duration kFirstPatience = 400ms;
constexpr Duration kLongestRenewal = 800ms;
/// etcd itself gives up after 7 s.
constexpr Duration kLongestPatience = 8s;

/// gRPC's codes for an invalid argument, a denied permission, an exhausted resource and a missing log-in.
bool is_refusal(std::int64_t code) { return code == 3 || code == 7 || code == 8 || code == 16; }

std::string text_in(const Json& object, const char* name) {
  const auto found = object.find(name);
  return found == object.end() ? "" : found->is_string() ? found->get<std::string>() : found->dump();
}

std::uint64_t cluster_in(const Json& reply) {
  const Json& answer = reply.contains("result") ? reply["result"] : reply;
  return answer.contains("header") ? whole_number<std::uint64_t>(text_in(answer["header"], "cluster_id")).value_or(0)
                                   : 0;
}

Json from_own_copy(Json transaction) {
  for (Json& read : transaction["success"]) read["request_range"]["serializable"] = true;
  return transaction;
}

}  // namespace

EtcdGateway::EtcdGateway(const std::vector<http::Address>& members, std::string caller,
                         const http::Credentials& credentials)
    : caller_(std::move(caller)) {
  for (const http::Address& member : members) {
    members_.emplace_back(member, credentials);
    renewers_.emplace_back(member, credentials);
  }
}

tl::expected<Json, EtcdGateway::Failure> EtcdGateway::ask_patiently(std::string_view method, std::string body,
                                                                    Duration extra_patience) {
  const std::size_t member = present_;
  const auto began = std::chrono::steady_clock::now();
  const auto waited = [&]() -> Duration { return std::chrono::steady_clock::now() - began - extra_patience; };
  if (method == kRenew) {
    const auto rounds = static_cast<std::int64_t>(failures_ / std::max<std::size_t>(members_.size(), 3));
    const Duration patience = std::min(std::max(kFirstPatience + rounds * 200ms, patience_.renewal), kLongestRenewal);
    auto reply = ask(renewers_[member], method, std::move(body), patience);
    if (reply) patience_.renewal = 2 * waited();
    return reply;
  }
  const bool only_reads = method == "kv/txn" && body.find("request_put") == body.npos;
  Duration& patience = only_reads ? patience_.read : patience_.write;
  patience = std::clamp(patience, kFirstPatience, kLongestPatience);
  bool is_alive = true;
  auto reply = ask(members_[member], method, std::move(body), patience + extra_patience, [&] {
    if (waited() <= kFirstPatience || waited() >= patience) return true;
    const std::size_t before = failures_;
    is_waiting_ = true;
    renew_();
    is_waiting_ = false;
    return is_alive = failures_ <= before;
  });
  if (reply || (is_alive && waited() >= patience)) patience = 2 * waited();
  return reply;
}

tl::expected<Json, EtcdGateway::Failure> EtcdGateway::call(std::string_view method, const Json& request,
                                                           Duration extra_patience) {
  // A renewal from within another call must leave that call's connection alone.
  if (!cluster_ && members_.size() > 1 && !is_waiting_) choose_cluster();
  const std::size_t member = present_;
  tl::expected<Json, Failure> reply =
      ask_patiently(method, needs_quorum_ ? request.dump() : from_own_copy(request).dump(), extra_patience);
  if (reply && !cluster_) cluster_ = cluster_in(*reply);
  if (reply && cluster_in(*reply) == cluster_) {
    failures_ = 0;
    return reply;
  }
  if (reply) {
    reply = tl::unexpected(Failure{fmt::format("etcd at {} belongs to another cluster than the other members",
                                               members_[member].address().authority())});
    // The whole cluster may have been replaced.
    if (failures_ >= members_.size()) cluster_.reset();
  }
  ++failures_;
  present_ = (member + 1) % members_.size();
  return reply;
}

/// A member that has lost its disk may have come back as a cluster of one.
void EtcdGateway::choose_cluster() {
  std::vector<std::uint64_t> answers;
  for (std::size_t member = 0; member < members_.size(); ++member) {
    const Json look{{"key", base64("corvane")}, {"serializable", true}};
    const auto reply = ask(members_[member], "kv/range", look.dump(), kFirstPatience);
    if (!reply) continue;
    const auto votes = static_cast<std::size_t>(std::ranges::count(answers, cluster_in(*reply))) + 1;
    if (cluster_ != cluster_in(*reply) && std::cmp_greater(votes, std::ranges::count(answers, cluster()))) {
      cluster_ = cluster_in(*reply);
      present_ = member;
    }
    answers.push_back(cluster_in(*reply));
    if (2 * votes > members_.size()) return;
  }
}

tl::expected<Json, EtcdGateway::Failure> EtcdGateway::ask(http::Client& member, std::string_view method,
                                                          std::string body, Duration patience,
                                                          const std::function<bool()>& keeps_waiting) const {
  // A member that is cut off from its leader then says so at once.
  const http::Fields headers{{"grpc-metadata-hasleader", needs_quorum_ ? "true" : "false"},
                             {"user-agent", "corvane/" + caller_}};
  const auto response =
      member.send({"POST", fmt::format("/v3/{}", method), headers, std::move(body)}, patience, keeps_waiting);

  Json reply = response ? Json::parse(response->body, nullptr, false) : Json();
  if (response && response->status == 200 && reply.is_object() && !reply.contains("error")) return reply;
  if (!response) return tl::unexpected(Failure{"etcd at " + response.error().message});
  // A streaming method, such as a lease's renewal, nests its error. Only etcd 3.4 repeats the message as "error".
  const bool nested = reply.contains("error") && reply["error"].is_object();
  std::string why = text_in(nested ? reply["error"] : reply, "message");
  if (why.empty()) why = "that is not etcd's JSON gateway";
  return tl::unexpected(
      Failure{fmt::format("etcd at {}: {}", member.address().authority(), why), is_refusal(number_in(reply, "code"))});
}

std::string bytes_in(const Json& object, const char* name) {
  return http::from_base64(text_in(object, name)).value_or("");
}

std::int64_t number_in(const Json& object, const char* name) {
  return whole_number<std::int64_t>(text_in(object, name)).value_or(0);
}

Json value_is(std::string_view key, std::string_view value) {
  return {{"key", base64(key)}, {"target", "VALUE"}, {"value", base64(value)}};
}

Json is_absent(std::string_view key) { return {{"key", base64(key)}, {"target", "CREATE"}, {"create_revision", "0"}}; }

Json lease_is(std::string_view key, std::int64_t lease) {
  return {{"key", base64(key)}, {"target", "LEASE"}, {"lease", std::to_string(lease)}};
}

Json put(std::string_view key, std::string_view value, std::int64_t lease) {
  return {{"request_put", {{"key", base64(key)}, {"value", base64(value)}, {"lease", std::to_string(lease)}}}};
}

Json get(std::string_view key, std::string_view end) {
  return {{"request_range", {{"key", base64(key)}, {"range_end", base64(end)}}}};
}

Json drop(std::string_view key, std::string_view end) {
  return {{"request_delete_range", {{"key", base64(key)}, {"range_end", base64(end)}}}};
}

const Json& found_by(const Json& reply, std::size_t position) {
  static const Json kNothing = Json::array();
  const Json::json_pointer place(fmt::format("/responses/{}/response_range/kvs", position));
  return reply.contains(place) ? reply[place] : kNothing;
}

}  // namespace corvane::store
