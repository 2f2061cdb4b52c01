#include "api/router.hpp"

#include "base/pattern.hpp"
#include "base/text.hpp"
#include "control/request.hpp"
#include "http/response_filter.hpp"
#include "os/local_user.hpp"

namespace corvane::api {
namespace {

/// That of `openssl rand -hex 16`.
constexpr std::size_t kUnguessableLength = 32;

/// Even a name that slipped into a page as markup could run nothing, and no other site can frame the console.
std::string content_policy(const std::vector<http::Address>& peers) {
  std::string policy =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self'";
  for (const http::Address& peer : peers) policy += " " + peer.url();
  return policy;
}

/// Only for a request that has been found to come from a peer's console.
http::Response readable_elsewhere(http::Response response) {
  response.headers.insert({{"access-control-allow-origin", "*"},
                           {"access-control-allow-headers", "authorization"},
                           {"access-control-allow-methods", "GET, POST, PUT, DELETE"},
                           {"access-control-max-age", "600"}});
  return response;
}

std::optional<http::Fields> match(std::string_view pattern, const std::vector<std::string_view>& parts) {
  const std::vector<std::string_view> wanted = split(pattern, '/');
  if (wanted.size() != parts.size()) return std::nullopt;
  http::Fields parameters;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    if (wanted[i].starts_with('{')) {
      parameters.emplace(wanted[i].substr(1, wanted[i].size() - 2), http::percent_decoded(parts[i]));
    } else if (wanted[i] != parts[i]) {
      return std::nullopt;
    }
  }
  return parameters;
}

const char* type_of(std::string_view name) {
  constexpr std::pair<const char*, const char*> kTypes[] = {{".html", "text/html; charset=utf-8"},
                                                            {".js", "text/javascript"},
                                                            {".css", "text/css"},
                                                            {".svg", "image/svg+xml"},
                                                            {".png", "image/png"},
                                                            {".json", "application/json"},
                                                            {".yaml", "application/yaml"}};
  for (const auto& [ending, type] : kTypes) {
    if (name.ends_with(ending)) return type;
  }
  return "application/octet-stream";
}

http::Response with_header(http::Response response, const char* name, std::string value) {
  response.headers[name] = std::move(value);
  return response;
}

http::Response forbidden(const Caller& caller) {
  const char* const remedy = caller.name.empty() ? "; run the command with sudo, or give the controller --tokens" : "";
  return error_response(403, describe_token(caller) + ", and this needs an operator's" + remedy);
}

}  // namespace

std::uint64_t Call::number(std::string_view parameter, std::uint64_t otherwise, std::uint64_t most) const {
  if (!parameters.contains(parameter)) return otherwise;
  const auto value = whole_number<std::uint64_t>(text(parameter));
  if (!value || *value > most) throw BadRequest{fmt::format("`{}` is a whole number from 0 to {}", parameter, most)};
  return *value;
}

void Router::add_file(std::string path, std::string_view name, std::string_view content) {
  const http::Fields headers{{"content-type", type_of(name)},
                             {"cache-control", "no-cache"},
                             {"content-security-policy", content_policy(access_.peers())}};
  add({"GET", std::move(path), Role::stranger, [headers, content](const Call& call, std::string_view) {
         call.responder->respond({200, headers, std::string(content)});
       }});
}

tl::expected<const Endpoint*, http::Response> Router::find(const http::Request& request,
                                                           http::Fields& parameters) const {
  const std::string_view path = http::path_of(request.target);
  const std::vector<std::string_view> parts = split(path, '/');
  std::string allowed;
  for (const Endpoint& endpoint : endpoints_) {
    std::optional<http::Fields> matched = match(endpoint.path, parts);
    if (!matched) continue;
    parameters = std::move(*matched);
    if (endpoint.method == (request.method == "HEAD" ? "GET" : request.method)) return &endpoint;
    allowed += (allowed.empty() ? "" : ", ") + endpoint.method;
  }
  if (allowed.empty()) {
    return tl::unexpected(error_response(404, fmt::format("there is nothing at {:.200}; /api/v1 lists what is", path)));
  }
  return tl::unexpected(with_header(error_response(405, "that path takes " + allowed), "allow", allowed));
}

std::optional<http::Response> Router::screen(const http::Request& head) {
  std::optional<http::Response> refusal = refusal_of(head);
  if (!refusal || !access_.is_from_peer(head.headers)) return refusal;
  // A browser asks first, and without the token, whether it may ask.
  return readable_elsewhere(head.method == "OPTIONS" ? http::Response{} : std::move(*refusal));
}

/// So that a guesser cannot lock out the crew at the same address, a right token is let in if it is too long to guess,
/// or comes from someone who could read it from the file.
bool Router::is_one_guess_too_many(const http::Request& head, const Caller& caller) {
  const std::string_view token = token_in(head.headers);
  if (!access_.has_tokens() || token.empty() || !head.source) return false;
  const std::optional<uid_t> user = head.source->user;
  const bool is_right = caller.role != Role::stranger;
  if (is_right && (token.size() >= kUnguessableLength || (user && os::owns_this_program(*user)))) return false;
  return !guesses_.admit(*head.source, Access::digest_of(token), is_right, GuessLimit::Clock::now());
}

std::optional<http::Response> Router::refusal_of(const http::Request& head) {
  if (const Result<> own = access_.check_origin(head.headers); !own) return error_response(403, own.error().message);
  http::Fields unused;
  const auto endpoint = find(head, unused);
  if (!endpoint) return endpoint.error();
  const Caller caller = access_.identify(head);
  if (is_one_guess_too_many(head, caller)) {
    return with_header(error_response(429, "too many wrong tokens have come from your address; wait ten seconds"),
                       "retry-after", "10");
  }
  if (caller.role >= (*endpoint)->needs) return std::nullopt;
  if (caller.role != Role::stranger) return forbidden(caller);
  const char* why = head.headers.contains("authorization") ? "this controller does not know that token"
                                                           : "this needs a token: Authorization: Bearer TOKEN";
  return with_header(error_response(401, why), "www-authenticate", "Bearer");
}

std::size_t Router::longest_body(const http::Request& head) {
  http::Fields unused;
  return (*find(head, unused))->longest_body;
}

bool Router::is_quick(const http::Request& head) const {
  http::Fields unused;
  const auto endpoint = find(head, unused);
  return endpoint && (*endpoint)->is_quick;
}

void Router::handle(http::Request request, std::shared_ptr<http::Responder> responder) {
  if (access_.is_from_peer(request.headers))
    responder = std::make_shared<http::ResponseFilter>(std::move(responder), readable_elsewhere);
  handle_for(access_.identify(request), request, std::move(responder));
}

void Router::handle_for(Caller caller, const http::Request& request, std::shared_ptr<http::Responder> responder) const {
  Call call{request.target, {}, std::move(caller), std::move(responder)};
  const auto endpoint = find(request, call.parameters);
  if (!endpoint) return call.responder->respond(endpoint.error());
  if (call.caller.role < (*endpoint)->needs) return call.responder->respond(forbidden(call.caller));
  call.only_reads = (*endpoint)->method == "GET";
  call.unread = request.unread;
  call.connecting = request.connecting;
  call.parameters.merge(http::query_of(request.target));
  for (const char* name : {"receiver", "stream", "device"}) {
    if (const std::string text = call.text(name); is_pattern(text) && text.size() > control::kLongestName)
      return call.refuse(400, fmt::format("a pattern has at most {} characters", control::kLongestName));
  }
  try {
    (*endpoint)->handler(call, request.body);
  } catch (const BadRequest& bad) {
    call.refuse(400, bad.why);
  }
}

}  // namespace corvane::api
