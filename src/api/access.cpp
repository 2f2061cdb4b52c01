#include "api/access.hpp"

#include <fmt/ranges.h>
#include <sodium.h>

#include <algorithm>

#include "api/token_lines.hpp"
#include "os/local_user.hpp"
#include "show/file/document.hpp"

namespace corvane::api {
namespace {

constexpr std::string_view kScheme = "Bearer ";

/// What both allow.
Caller lesser_of(Caller old, const Caller& asked) {
  if (asked.role != old.role) return asked.role < old.role ? asked : old;
  std::erase_if(old.zones, [&](const std::string& zone) { return std::ranges::count(asked.zones, zone) == 0; });
  if (old.role == Role::guest && old.zones.empty()) old.role = Role::viewer;
  return old;
}

/// What a file with a mistake leaves to a holder.
std::optional<Caller> left_to(const Access::Holder& holder, const std::vector<TokenLine>& lines) {
  std::optional<Caller> left;
  for (const TokenLine& line : lines) {
    if (std::ranges::count(line.words, holder.token) == 0) continue;
    if (!left) left = holder.caller;
    if (line.holder) left = lesser_of(*left, line.holder->caller);
    if (line.may_demote) left = lesser_of(*left, {Role::viewer, holder.caller.name});
  }
  return left;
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
  const std::vector<TokenLine> lines = token_lines(text);
  const auto broken = std::ranges::find_if(lines, [](const TokenLine& it) { return !it.mistake.empty(); });
  const auto holders = std::make_shared<Holders>();
  if (broken == lines.end()) {
    for (const TokenLine& line : lines) {
      if (line.holder) holders->push_back(*line.holder);
    }
  } else {
    for (const Holder& holder : *holders_) {
      if (std::optional<Caller> left = left_to(holder, lines)) holders->push_back({holder.token, std::move(*left)});
    }
  }
  std::atomic_store(&holders_, std::shared_ptr<const Holders>(holders));
  if (broken != lines.end()) return fail("{}:{}: {}", file.string(), broken - lines.begin() + 1, broken->mistake);
  if (holders->empty()) return fail("{}: it has no tokens; add a line `operator NAME TOKEN`", file.string());
  return {};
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
