// The table of endpoints: finds a request's handler, and lets it through only with the role that it needs.
#pragma once

#include <vector>

#include "api/access.hpp"
#include "api/guess_limit.hpp"
#include "api/json.hpp"
#include "http/server.hpp"

namespace corvane::api {

/// A handler may throw this while it reads its request.
struct BadRequest {
  std::string why;
};

inline constexpr char kClientHasGone[] = "the connection was closed while the request waited";

/// One request on its way through a handler. Copy it to answer later, always on the handler's thread.
struct Call {
  std::string target;
  http::Fields parameters;  ///< of the path and of the query, decoded
  Caller caller;
  std::shared_ptr<http::Responder> responder;
  bool only_reads = false;
  std::optional<std::pair<std::uint64_t, Result<>>> zones_checked{};  ///< for that version of the show
  Duration unread{};                                                  ///< see http::Request
  Duration connecting{};                                              ///< likewise

  std::string text(std::string_view parameter) const { return std::string(http::field(parameters, parameter)); }
  std::uint64_t number(std::string_view parameter, std::uint64_t otherwise, std::uint64_t most) const;

  void answer(const Json& body, int status = 200) const { responder->respond(json_response(status, body)); }
  void refuse(int status, std::string_view why) const { responder->respond(error_response(status, why)); }
};

using Handler = std::function<void(const Call& call, std::string_view body)>;

struct Endpoint {
  std::string method;  ///< GET serves HEAD too
  std::string path;    ///< a part in braces matches any one part: /api/v1/scenes/{name}
  Role needs = Role::operator_;
  Handler handler;
  std::size_t longest_body = http::kLongestBody;
  bool is_quick = false;  ///< it runs on the server's own thread, which reads mutes. See Service
};

class Router final : public http::Site {
 public:
  explicit Router(Access access) : access_(std::move(access)) {}

  /// Before the server starts. Of two that match, the first is taken.
  void add(Endpoint endpoint) { endpoints_.push_back(std::move(endpoint)); }

  const Access& access() const { return access_; }
  Result<> replace_tokens(const std::string& text, const std::filesystem::path& file) {
    return access_.replace_tokens(text, file);
  }

  /// For anyone to GET. Its type comes from the ending of `name`. `content` outlives the router.
  void add_file(std::string path, std::string_view name, std::string_view content);

  const std::vector<Endpoint>& endpoints() const { return endpoints_; }

  bool is_quick(const http::Request& head) const;

  /// Serves a caller who is known by other means than a token.
  void handle_for(Caller caller, const http::Request& request, std::shared_ptr<http::Responder> responder) const;

  std::optional<http::Response> screen(const http::Request& head) override;
  std::size_t longest_body(const http::Request& head) override;
  void handle(http::Request request, std::shared_ptr<http::Responder> responder) override;
  http::Response error(int status, std::string_view why) override { return error_response(status, why); }

 private:
  std::optional<http::Response> refusal_of(const http::Request& head);
  bool is_one_guess_too_many(const http::Request& head, const Caller& caller);
  tl::expected<const Endpoint*, http::Response> find(const http::Request& request, http::Fields& parameters) const;

  Access access_;
  GuessLimit guesses_;
  std::vector<Endpoint> endpoints_;
};

}  // namespace corvane::api
