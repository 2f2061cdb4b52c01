// The controller as an NMOS node: the endpoints of IS-04's Node API and IS-05's Connection API. docs/reference/nmos.md
// has more.
#pragma once

#include "api/nmos/connections.hpp"
#include "api/nmos/monitors.hpp"
#include "api/nmos/registrar.hpp"
#include "api/nmos/request_filter.hpp"

namespace corvane::api::nmos {

class Node {
 public:
  /// Starts the service, in place of Service::start(). Clients reach it at `address`.
  Node(Service& service, const http::Address& address, Discovery discovery);
  ~Node() { service_.listener->stop(); }

 private:
  using Reader = std::function<Json(const Terminal&)>;

  void watch();
  void add(const char* method, const std::string& path, Handler handler);
  void add_listing(const std::string& path, Json children);
  void add_terminal(const char* method, Kind kind, const std::string& path,
                    const std::function<void(const Call&, const Terminal&, std::string_view)>& handler);
  void when_fresh(const Call& call, std::function<void()> work);
  void add_ids(const std::string& path, Kind kind);

  void serve_resources(Kind kind);
  void serve_connections(Kind kind);
  void serve_monitors(Kind kind);
  void patch_in_bulk(const Call& call, Kind kind, const Json& entries);

  Service& service_;
  Registrar registrar_;
  Catalogue catalogue_;
  Connections connections_;
  Monitors monitors_;
  RequestFilter request_filter_;
};

}  // namespace corvane::api::nmos
