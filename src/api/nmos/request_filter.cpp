#include "api/nmos/request_filter.hpp"

#include "http/response_filter.hpp"

namespace corvane::api::nmos {
namespace {

bool is_nmos(const http::Request& request) {
  return request.target.starts_with("/x-nmos") || request.target.starts_with(kMonitorsRoot);
}

/// Any origin may read the answer, because without a token another site's page is refused before there is one.
http::Response dressed(http::Response response) {
  response.headers["access-control-allow-origin"] = "*";
  response.headers["access-control-allow-headers"] = "Content-Type, Accept, Authorization";
  response.headers["access-control-allow-methods"] = "GET, HEAD, OPTIONS, PATCH, POST, PUT";
  if (response.status >= 400) {
    response.body =
        text_of({{"code", response.status}, {"error", Json::parse(response.body)["error"]}, {"debug", nullptr}});
  }
  return response;
}

}  // namespace

std::optional<http::Response> RequestFilter::screen(const http::Request& head) {
  const std::optional<http::Response> refusal = site_.screen(head);
  return refusal && is_nmos(head) ? dressed(*refusal) : refusal;
}

void RequestFilter::handle(http::Request request, std::shared_ptr<http::Responder> responder) {
  if (is_nmos(request)) responder = std::make_shared<http::ResponseFilter>(std::move(responder), dressed);
  site_.handle(std::move(request), std::move(responder));
}

}  // namespace corvane::api::nmos
