// An HTTP client for one server: it blocks, but never past its deadline, and keeps its connection between requests.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/time.hpp"
#include "http/message.hpp"

namespace corvane::http {

/// PEM files, for TLS.
struct Credentials {
  std::filesystem::path authority;    ///< the server's certificate or its signer. If empty, the system's signers
  std::filesystem::path certificate;  ///< the client's own, for a server that asks
  std::filesystem::path key;
  bool trusts_system_too = false;

  /// Whether a client could use them.
  Result<> check() const;
};

class Client {
 public:
  /// A host that begins with a slash means the Unix socket at the path HOST:PORT, as etcd names them.
  explicit Client(Address address, Credentials credentials = {});
  Client(Client&&) noexcept;
  ~Client();

  const Address& address() const { return address_; }

  /// After an error the request may still have arrived, or may yet. `keeps_waiting` is called every 20 ms
  /// meanwhile, and ends the wait by returning false.
  Result<Response> send(const Request& request, Duration timeout, const std::function<bool()>& keeps_waiting = {});

  enum class Failure : std::uint8_t { other, untrusted_certificate, not_tls };
  /// Why the last send() gave an error.
  Failure last_failure() const { return last_failure_; }

 private:
  class Connection;

  Address address_;
  Credentials credentials_;
  std::unique_ptr<Connection> connection_;
  Failure last_failure_ = Failure::other;
};

}  // namespace corvane::http
