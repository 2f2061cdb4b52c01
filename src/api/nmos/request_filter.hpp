// Stands before the API, and gives the NMOS paths the manners that IS-04 and IS-05 ask for, with the same access
// rules.
#pragma once

#include "api/router.hpp"

namespace corvane::api::nmos {

inline constexpr char kMonitorsRoot[] = "/x-manufacturer";

class RequestFilter final : public http::Site {
 public:
  explicit RequestFilter(http::Site& site) : site_(site) {}

  std::optional<http::Response> screen(const http::Request& head) override;
  std::size_t longest_body(const http::Request& head) override { return site_.longest_body(head); }
  void handle(http::Request request, std::shared_ptr<http::Responder> responder) override;
  http::Response error(int status, std::string_view why) override { return site_.error(status, why); }

 private:
  http::Site& site_;
};

}  // namespace corvane::api::nmos
