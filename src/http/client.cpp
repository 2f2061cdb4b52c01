#include "http/client.hpp"

#include <boost/asio/local/stream_protocol.hpp>

#include "http/beast.hpp"

namespace corvane::http {
namespace {

Result<asio::ssl::context> tls_with(const Credentials& credentials) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  context.set_verify_mode(asio::ssl::verify_peer);
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.native_handle()), X509_V_FLAG_PARTIAL_CHAIN);
  if (credentials.authority.empty()) context.set_default_verify_paths();
  // The folder is read only when needed. The system's bundle would delay a mute by 40 ms.
  if (credentials.trusts_system_too) SSL_CTX_set_default_verify_dir(context.native_handle());
  error_code error;
  if (!credentials.authority.empty()) context.load_verify_file(credentials.authority, error);
  if (error) return fail("{} is not a PEM certificate that can be read", credentials.authority.string());
  if (credentials.certificate.empty()) return context;
  return with_certificate(std::move(context), credentials.certificate, credentials.key);
}

Client::Failure failure_of(const error_code& code) {
  if (code.category() != asio::error::get_ssl_category()) return Client::Failure::other;
  const int reason = ERR_GET_REASON(static_cast<unsigned>(code.value()));
  if (reason == SSL_R_CERTIFICATE_VERIFY_FAILED) return Client::Failure::untrusted_certificate;
  return reason == SSL_R_WRONG_VERSION_NUMBER ? Client::Failure::not_tls : Client::Failure::other;
}

}  // namespace

Result<> Credentials::check() const {
  return tls_with(*this).map([](const asio::ssl::context&) {});
}

/// Its methods throw.
class Client::Connection {
 public:
  Connection(const Address& address, std::optional<asio::ssl::context> tls) : address_(address), tls_(std::move(tls)) {
    if (tls_)
      tls_->set_verify_callback(asio::ssl::host_name_verification(address.is_any() ? "127.0.0.1" : address.host));
    wire_.emplace(tcp::socket(context_), tls_ ? &*tls_ : nullptr);
    // A front may pick its certificate by this name, which must not be an address (RFC 6066, 3).
    error_code is_a_name;
    asio::ip::make_address(address.host, is_a_name);
    if (tls_ && is_a_name) SSL_set_tlsext_host_name(wire_->secure->native_handle(), address.host.c_str());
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

Client::Client(Address address, Credentials credentials)
    : address_(std::move(address)), credentials_(std::move(credentials)) {}
Client::Client(Client&&) noexcept = default;
Client::~Client() = default;

Result<Response> Client::send(const Request& request, Duration timeout, const std::function<bool()>& keeps_waiting) {
  last_failure_ = Failure::other;
  try {
    if (!connection_ && address_.tls) {
      Result<asio::ssl::context> tls = tls_with(credentials_);
      if (!tls) return fail("{}: {}", address_.authority(), tls.error().message);
      connection_ = std::make_unique<Connection>(address_, std::move(*tls));
    }
    if (!connection_) connection_ = std::make_unique<Connection>(address_, std::nullopt);
    Response response = connection_->send(request, timeout, keeps_waiting);
    if (field(response.headers, "connection") == "close") connection_.reset();
    return response;
  } catch (const system_error& error) {
    connection_.reset();
    last_failure_ = failure_of(error.code());
    const bool silent = error.code() == beast::error::timeout;
    return fail("{}: {}", address_.authority(), silent ? "no answer in time" : error.code().message());
  }
}

}  // namespace corvane::http
