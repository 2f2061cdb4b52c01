// Where the IS-04 registries are: as given, or as DNS-SD (RFC 6763) tells, by unicast DNS or by mDNS.
#pragma once

#include <vector>

#include "http/message.hpp"

namespace corvane::api::nmos {

struct Discovery {
  std::vector<http::Address> given;
  std::string domain;     ///< to browse
  std::string interface;  ///< for mDNS. No other is ever sent to

  /// "serve", "mdns:INTERFACE", "dns:DOMAIN", or registries' URLs with commas between.
  static Result<Discovery> parse(std::string_view text);

  bool wants_registry() const { return !given.empty() || !domain.empty(); }

  /// Those that speak v1.3 over HTTP without authorization, best first. It blocks while it asks.
  std::vector<http::Address> find() const;
};

}  // namespace corvane::api::nmos
