// HTTP requests, responses and addresses as plain values, so that only two files need to compile Beast.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.hpp"
#include "base/time.hpp"

namespace corvane::http {

/// Header names are in lower case.
using Fields = std::map<std::string, std::string, std::less<>>;

/// Empty if it is absent.
std::string_view field(const Fields& fields, std::string_view name);

/// Where a server got a request from.
struct Source {
  std::string address;        ///< empty for loopback, where a program can take any address
  std::optional<uid_t> user;  ///< of a program on loopback, if the kernel says
};

struct Request {
  std::string method;
  std::string target;  ///< the path and the query, as sent
  Fields headers;
  std::string body;
  std::optional<Source> source{};  ///< empty for a request that this program made
  Duration unread{};               ///< for how long it lay in the server's socket
  Duration connecting{};           ///< and for how long before that it waited for the TLS handshake
};

struct Response {
  int status = 200;
  Fields headers;
  std::string body;
};

struct Address {
  std::string host = "127.0.0.1";
  std::uint16_t port = 0;
  bool tls = false;

  /// "HOST:PORT" or "[IPV6]:PORT", after "http://", "https://" or nothing. A path is ignored.
  static Result<Address> parse(std::string_view text);

  std::string authority() const;
  std::string url() const { return (tls ? "https://" : "http://") + authority(); }
  bool is_loopback() const;
  /// A server listens there on every address, and a client reaches its own machine.
  bool is_any() const { return host == "0.0.0.0" || host == "::"; }

  bool operator==(const Address&) const = default;
};

std::string percent_encoded(std::string_view text);
std::string percent_decoded(std::string_view text);

std::string_view path_of(std::string_view target);
Fields query_of(std::string_view target);

}  // namespace corvane::http
