#include "api/http/client.hpp"

#include <boost/asio/local/stream_protocol.hpp>

#include "api/http/beast.hpp"

namespace corvane::http {

/// Its methods throw.
class Client::Connection {
 public:
  Connection(const Address& address, const std::filesystem::path& authority) : address_(address) {
    if (address.tls) {
      tls_.emplace(asio::ssl::context::tls_client);
      authority.empty() ? tls_->set_default_verify_paths() : tls_->load_verify_file(authority);
      tls_->set_verify_mode(asio::ssl::verify_peer);
      tls_->set_verify_callback(asio::ssl::host_name_verification(address.host));
    }
    wire_.emplace(tcp::socket(context_), tls_ ? &*tls_ : nullptr);
  }

  Response send(const Request& request, Duration timeout, const std::function<bool()>& keeps_waiting) {
    Response response;
    std::exception_ptr failure;
    wire_->plain.expires_after(timeout);
    asio::co_spawn(context_, exchange(request, response),
                   [&](std::exception_ptr thrown) { failure = std::move(thrown); });
    context_.restart();
    if (!keeps_waiting) context_.run();
    while (!context_.stopped()) {
      context_.run_for(20ms);
      if (context_.stopped() || keeps_waiting()) continue;
      wire_->plain.close();
      context_.run();
      throw system_error(beast::error::timeout);
    }
    if (failure) std::rethrow_exception(failure);
    return response;
  }

 private:
  bool is_local() const { return address_.host.starts_with('/'); }

  /// Once it is connected, a Unix socket is read and written as a TCP socket is.
  void connect_locally() {
    const asio::local::stream_protocol::endpoint server(fmt::format("{}:{}", address_.host, address_.port));
    asio::local::stream_protocol::socket socket(context_, server.protocol());
    // Asio's own connect() would wait for a server whose backlog is full.
    socket.native_non_blocking(true);
    if (::connect(socket.native_handle(), server.data(), static_cast<socklen_t>(server.size())) != 0)
      throw system_error(errno, boost::system::system_category());
    wire_->plain.socket().assign(tcp::v4(), socket.release());
  }

  awaitable<void> connect() {
    if (is_local()) co_return connect_locally();
    const auto endpoints = tcp::resolver(context_).resolve(address_.host, std::to_string(address_.port));
    co_await wire_->plain.async_connect(endpoints, use_awaitable);
    wire_->plain.socket().set_option(tcp::no_delay(true));
    if (tls_) co_await wire_->secure->async_handshake(asio::ssl::stream_base::client, use_awaitable);
  }

  awaitable<void> exchange(const Request& request, Response& response) {
    if (!wire_->plain.socket().is_open()) co_await connect();
    const std::string host = is_local() ? "localhost" : address_.authority();
    const std::string text =
        fmt::format("{} {} HTTP/1.1\r\nhost: {}\r\n{}content-length: {}\r\n\r\n{}", request.method, request.target,
                    host, lines_of(request.headers), request.body.size(), request.body);
    co_await asio::async_write(*wire_, asio::buffer(text), use_awaitable);

    beast::http::response_parser<beast::http::string_body> parser;
    parser.body_limit(std::numeric_limits<std::uint32_t>::max());
    buffer_.reserve(64 << 10);
    co_await beast::http::async_read(*wire_, buffer_, parser, use_awaitable);
    response = {static_cast<int>(parser.get().result_int()), fields_of(parser.get()), std::move(parser.get().body())};
  }

  Address address_;
  asio::io_context context_;
  std::optional<asio::ssl::context> tls_;
  std::optional<Wire> wire_;
  beast::flat_buffer buffer_;
};

Client::Client(Address address, std::filesystem::path authority)
    : address_(std::move(address)), authority_(std::move(authority)) {}
Client::Client(Client&&) noexcept = default;
Client::~Client() = default;

Result<Response> Client::send(const Request& request, Duration timeout, const std::function<bool()>& keeps_waiting) {
  try {
    if (!connection_) connection_ = std::make_unique<Connection>(address_, authority_);
    Response response = connection_->send(request, timeout, keeps_waiting);
    if (field(response.headers, "connection") == "close") connection_.reset();
    return response;
  } catch (const system_error& error) {
    connection_.reset();
    const bool silent = error.code() == beast::error::timeout;
    return fail("{}: {}", address_.authority(), silent ? "no answer in time" : error.code().message());
  }
}

}  // namespace corvane::http
