// What the server and the client share of Beast. It is slow to compile, so nothing else includes this.
#pragma once

// Asio's awaitable.hpp forgets this one.
#include <utility>
//
#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <filesystem>
#include <optional>

#include "http/message.hpp"

namespace corvane::http {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using boost::system::error_code;
using boost::system::system_error;

/// A connection with or without TLS, as one stream type.
class Wire {
 public:
  using executor_type = beast::tcp_stream::executor_type;

  /// `context` is null for plain text.
  Wire(tcp::socket socket, asio::ssl::context* context) : plain(std::move(socket)) {
    if (context) secure.emplace(plain, *context);
  }

  executor_type get_executor() { return plain.get_executor(); }

  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (secure) return secure->async_read_some(buffers, std::forward<Handler>(handler));
    plain.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <class Buffers, class Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (secure) return secure->async_write_some(buffers, std::forward<Handler>(handler));
    plain.async_write_some(buffers, std::forward<Handler>(handler));
  }

  beast::tcp_stream plain;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> secure;
};

inline Result<asio::ssl::context> with_certificate(asio::ssl::context context, const std::filesystem::path& chain,
                                                   const std::filesystem::path& key) {
  error_code error;
  context.use_certificate_chain_file(chain, error);
  if (error) return fail("{} is not a PEM certificate that can be read", chain.string());
  context.use_private_key_file(key, asio::ssl::context::pem, error);
  if (error || SSL_CTX_check_private_key(context.native_handle()) != 1)
    return fail("{} is not the PEM key of that certificate", key.string());
  return context;
}

inline Fields fields_of(const beast::http::fields& headers) {
  Fields fields;
  for (const auto& header : headers) {
    std::string name(header.name_string());
    std::ranges::transform(name, name.begin(), [](unsigned char letter) { return std::tolower(letter); });
    fields[name] = header.value();
  }
  return fields;
}

inline std::string lines_of(const Fields& headers) {
  std::string lines;
  for (const auto& [name, value] : headers) lines += fmt::format("{}: {}\r\n", name, value);
  return lines;
}

}  // namespace corvane::http
