// An HTTP client for one server: it blocks, but never past its deadline, and keeps its connection between requests.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "api/http/message.hpp"
#include "base/time.hpp"

namespace corvane::http {

class Client {
 public:
  /// With TLS, the server's certificate must be signed by `authority`, or if that is empty by one of the system's.
  /// A host that begins with a slash means the Unix socket at the path HOST:PORT, as etcd names them.
  explicit Client(Address address, std::filesystem::path authority = {});
  Client(Client&&) noexcept;
  ~Client();

  const Address& address() const { return address_; }

  /// After an error the request may still have arrived, or may yet. `keeps_waiting` is called every 20 ms
  /// meanwhile, and ends the wait by returning false.
  Result<Response> send(const Request& request, Duration timeout, const std::function<bool()>& keeps_waiting = {});

 private:
  class Connection;

  Address address_;
  std::filesystem::path authority_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace corvane::http
