#include "api/access.hpp"

#include <fmt/ranges.h>
#include <sodium.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <set>
#include <sstream>

#include "base/text.hpp"
#include "control/request.hpp"
#include "os/local_user.hpp"
#include "show/file/document.hpp"

namespace corvane::api {
namespace {

constexpr std::size_t kShortestToken = 16;
constexpr std::string_view kScheme = "Bearer ";
constexpr std::string_view kZoneKey = "zone=";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

/// Empty unless `limit` is "zone=" and a list of zones.
std::vector<std::string> zones_in(std::string_view limit) {
  if (!limit.starts_with(kZoneKey)) return {};
  std::vector<std::string> zones;
  for (const std::string_view zone : split(limit.substr(kZoneKey.size()), ','))
    zones.push_back(boost::trim_copy(std::string(zone)));
  std::erase(zones, "");
  return zones;
}

}  // namespace

std::string describe_token(const Caller& caller) {
  if (caller.name.empty()) return "you have no token, and are neither root nor the user who started the controller";
  if (caller.role != Role::guest) return fmt::format("{} has a {}'s token", caller.name, name(caller.role));
  return fmt::format("{} has a token for zone {}", caller.name, fmt::join(caller.zones, ", "));
}

std::string_view token_in(const http::Fields& headers) {
  const std::string_view credentials = http::field(headers, "authorization");
  return credentials.starts_with(kScheme) ? credentials.substr(kScheme.size()) : "";
}

Access::Digest Access::digest_of(std::string_view token) {
  Digest digest;
  crypto_hash_sha256(digest.data(), reinterpret_cast<const unsigned char*>(token.data()), token.size());
  return digest;
}

Result<Access> Access::load(const std::filesystem::path& file) {
  Access access;
  return show::file::read_text(file)
      .and_then([&](const std::string& text) { return access.replace_tokens(text, file); })
      .map([&] { return access; });
}

Result<> Access::replace_tokens(const std::string& text, const std::filesystem::path& file) {
  has_tokens_ = true;
  std::set<Digest> written;
  for (const std::string_view line : split(text, '\n')) {
    std::istringstream words{std::string(line)};
    for (std::string word; words >> word && !word.starts_with('#');) written.insert(digest_of(word));
  }
  Holders kept = *holders_;
  std::erase_if(kept, [&](const auto& holder) { return !written.contains(holder.first); });
  Result<> parsed = parse(text, file).map([&](Holders holders) { kept = std::move(holders); });
  std::atomic_store(&holders_, std::make_shared<const Holders>(std::move(kept)));
  return parsed;
}

Result<Access::Holders> Access::parse(const std::string& text, const std::filesystem::path& file) {
  std::istringstream lines(text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text);
  Holders holders;
  int number = 0;
  for (std::string line; ++number, std::getline(lines, line);) {
    std::string role, holder, token, limit;
    std::getline(std::istringstream(line) >> role >> holder >> token >> std::ws, limit);
    if (role.empty() || role.starts_with('#')) continue;
    const bool operates = role == name(Role::operator_);
    if ((!operates && role != name(Role::viewer)) || token.empty() || holder.size() > control::kLongestName) {
      return fail("{}:{}: write `operator NAME TOKEN` or `viewer NAME TOKEN`", file.string(), number);
    }
    std::vector<std::string> zones = zones_in(limit);
    if (!limit.empty() && (!operates || zones.empty()))
      return fail("{}:{}: only an operator's token may be followed by more, which is `zone=ZONE,ZONE`", file.string(),
                  number);
    if (token.size() < kShortestToken) {
      return fail("{}:{}: that token could be guessed; make one with `openssl rand -hex 16`", file.string(), number);
    }
    const Role given = !operates ? Role::viewer : zones.empty() ? Role::operator_ : Role::guest;
    holders.push_back({digest_of(token), {given, holder, std::move(zones)}});
  }
  if (holders.empty()) return fail("{}: it has no tokens; add a line `operator NAME TOKEN`", file.string());
  return holders;
}

Caller Access::identify(const http::Request& request) const {
  if (has_tokens() || trusts_every_user_ || !request.source) return identify(request.headers);
  const std::optional<uid_t> user = request.source->user;
  return {user && os::owns_this_program(*user) ? Role::operator_ : Role::viewer};
}

Caller Access::identify(const http::Fields& headers) const {
  if (!has_tokens()) return {Role::operator_};
  // Comparing digests takes a time that says nothing about the token.
  const Digest digest = digest_of(token_in(headers));
  const std::shared_ptr<const Holders> holders = std::atomic_load(&holders_);
  for (const auto& [known, caller] : *holders) {
    if (known == digest) return caller;
  }
  return {};
}

Result<> Access::check_origin(const http::Fields& headers) const {
  if (has_tokens()) return {};
  const std::string host(http::field(headers, "host"));
  const auto address = http::Address::parse(host.ends_with(']') || host.find(':') == host.npos ? host + ":0" : host);
  if (!host.empty() && !(address && address->is_loopback())) {
    return fail("without tokens the controller answers only to localhost; start it with --tokens");
  }
  const std::string_view origin = http::field(headers, "origin");
  if (!origin.empty() && !origin.ends_with("://" + host) && !is_from_peer(headers))
    return fail("another site's page may not use this controller");
  return {};
}

bool Access::is_from_peer(const http::Fields& headers) const {
  const std::string_view origin = http::field(headers, "origin");
  if (origin.empty() || peers_.empty()) return false;
  // A peer goes by many names. Where tokens decide, that does not matter: another site's page has none.
  if (has_tokens()) return true;
  const Result<http::Address> page = http::Address::parse(origin);
  return page && page->is_loopback() && std::ranges::any_of(peers_, [&](const http::Address& peer) {
           return peer.is_loopback() && peer.port == page->port;
         });
}

}  // namespace corvane::api
