#include "http/server.hpp"

#include <netinet/tcp.h>
#include <poll.h>

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <set>
#include <thread>

#include "http/beast.hpp"
#include "os/local_user.hpp"

namespace corvane::http {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint32_t kLongestHead = 16 << 10;
constexpr std::size_t kMostUnparsed = 128 << 10;  ///< which bounds a chunk's header, and the trailers
constexpr std::size_t kLongestIdleBody = 4 << 10;
constexpr std::size_t kMostUnsent = 4 << 20;
constexpr std::size_t kMostConnections = 512;
/// Of those, so many are kept for newcomers, which would else push each other out before any had been read.
constexpr std::size_t kNewcomers = 64;
/// Of the bodies that one caller has under way. A short one, such as a mute's, is always taken.
constexpr std::size_t kMostBodyBytes = 96 << 20;
constexpr std::size_t kShortBody = 64 << 10;
constexpr Duration kPatience = 30s;
constexpr Duration kLongestAnswer = 120s;
constexpr Duration kLinger = 2s;
constexpr Duration kBetweenScreenings = 250ms;
constexpr Duration kBetweenLooksAtClient = 100ms;
/// A request that follows its handshake later than this was not waiting for it.
constexpr Duration kPromptRequest = 1s;
/// The first byte that a TLS client sends (RFC 8446, 5.1).
constexpr char kTlsHandshake = 22;

/// A server that listens on IPv6 sees IPv4 addresses in IPv6's form.
tcp::endpoint unmapped(const tcp::endpoint& end) {
  if (!end.address().is_v6() || !end.address().to_v6().is_v4_mapped()) return end;
  return {make_address_v4(asio::ip::v4_mapped, end.address().to_v6()), end.port()};
}

Source source_of(const tcp::socket& socket) {
  const tcp::endpoint client = unmapped(socket.remote_endpoint());
  if (!client.address().is_loopback()) return {client.address().to_string()};
  return {"", os::user_of_socket(client.data(), unmapped(socket.local_endpoint()).data())};
}

/// Since the last bytes came. The kernel takes those in even while this program is paused.
Duration age_of_data(tcp::socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return 1ms * info.tcpi_last_data_recv;
}

/// What the site has said to one request, for its connection to send.
class Answer final : public Responder {
 public:
  explicit Answer(const asio::any_io_executor& executor) : bell_(executor) {}

  void respond(Response given) override {
    if (!response) response = std::move(given);
    bell_.cancel();
  }

  void begin_stream(Response given) override {
    streaming = streaming || !response;
    respond(std::move(given));
  }

  bool append(std::string_view more) override {
    over = over || unsent.size() > kMostUnsent;
    if (!over) unsent += more;
    bell_.cancel();
    return !over;
  }

  bool has_gone() const override { return is_abandoned; }

  awaitable<void> news(Duration patience = kLongestAnswer) {
    error_code rung;
    bell_.expires_after(patience);
    co_await bell_.async_wait(asio::redirect_error(use_awaitable, rung));
  }

  std::optional<Response> response;
  bool streaming = false;
  bool over = false;
  std::atomic<bool> is_abandoned = false;
  std::string unsent;

 private:
  asio::steady_timer bell_;
};

/// A connection's claim to its place when there is no room for another. A stranger's never has any.
enum class Claim : std::uint8_t { none, looking, changing };

/// All that a stranger may ask is of this kind.
bool only_looks(const Request& request) {
  return request.method == "GET" || request.method == "HEAD" || request.method == "OPTIONS";
}

class Connection {
 public:
  Connection(tcp::socket socket, asio::ssl::context* tls, Site& site, const std::set<Connection*>& all)
      : wire_(std::move(socket), tls), site_(site), all_(all) {}

  /// The credentials of the request under way, which tell one caller from another.
  const std::string& caller() const { return caller_; }
  /// The least gives way first.
  std::pair<Claim, Clock::time_point> standing() const { return {claim_, claimed_at_}; }
  void drop() {
    wire_.plain.close();
    if (const std::shared_ptr<Answer> answer = awaited_.lock()) answer->respond({});
  }

  /// Throws when the client goes away.
  awaitable<void> serve() {
    wire_.plain.socket().set_option(tcp::no_delay(true));
    wire_.plain.expires_after(kPatience);
    source_ = source_of(wire_.plain.socket());
    if (wire_.secure) co_await begin_tls();
    for (bool more = true; more; claim(Claim::none)) more = co_await exchange();
    co_await linger();
  }

 private:
  using Parser = beast::http::request_parser<beast::http::string_body>;

  struct Handshake {
    Clock::time_point began;
    Clock::time_point ended;
  };

  /// Plain HTTP is served from loopback all the same, where it crosses no network. Any other is told to use HTTPS.
  awaitable<void> begin_tls() {
    buffer_.commit(co_await wire_.plain.async_read_some(buffer_.prepare(1), use_awaitable));
    if (*static_cast<const char*>(buffer_.data().data()) == kTlsHandshake) {
      const Clock::time_point hello = Clock::now() - age_of_data(wire_.plain.socket());
      buffer_.consume(
          co_await wire_.secure->async_handshake(asio::ssl::stream_base::server, buffer_.data(), use_awaitable));
      handshake_ = {hello, Clock::now()};
    } else {
      wire_.secure.reset();
      lacks_tls_ = !source_.address.empty();
    }
  }

  /// Only the console's address is redirected. A script that followed would go on sending its token in the clear.
  Response ask_for_tls(const Request& head) {
    const std::string url = fmt::format("https://{}/", field(head.headers, "host"));
    if (head.target == "/" && !head.headers.contains("authorization")) return {307, {{"location", url}}};
    return site_.error(400, "this controller takes only HTTPS; use " + url);
  }

  void claim(Claim claim) {
    claim_ = claim;
    claimed_at_ = Clock::now();
    if (claim == Claim::none) body_bytes_ = 0;
  }

  /// False if the caller has too many bytes under way.
  bool reserve_body(std::size_t bytes) {
    if (bytes <= std::max(body_bytes_, kShortBody)) return true;
    body_bytes_ = bytes;
    std::size_t total = 0;
    for (const Connection* each : all_) total += each->caller_ == caller_ ? each->body_bytes_ : 0;
    return total <= kMostBodyBytes;
  }

  awaitable<bool> exchange() {
    Request request;
    const std::optional<Response> refusal = co_await read(request);
    headless_ = request.method == "HEAD";
    if (refusal) {
      claim(Claim::none);
      keep_alive_ = false;
      co_await send(*refusal);
      co_return false;
    }
    const auto answer = std::make_shared<Answer>(wire_.get_executor());
    awaited_ = answer;
    const Request head{request.method, request.target, request.headers, {}, source_};
    if (!only_looks(request)) date(request);
    handshake_.reset();
    site_.handle(std::move(request), answer);
    claim(std::max(claim_, Claim::looking));
    for (const Clock::time_point end = Clock::now() + kLongestAnswer; !answer->response && Clock::now() < end;) {
      co_await answer->news(only_looks(head) ? kBetweenLooksAtClient : kLongestAnswer);
      answer->is_abandoned = only_looks(head) && has_hung_up();
    }
    answer->respond(site_.error(503, "the controller did not answer"));
    if (answer->streaming) {
      co_await stream(*answer, head);
      co_return false;
    }
    claim(Claim::none);
    co_await send(*answer->response);
    co_return keep_alive_;
  }

  /// A client can send its first request only once a stalled server has shaken hands. Idle time after that is no age.
  void date(Request& request) {
    request.unread = age_of_data(wire_.plain.socket());
    const Clock::time_point came = Clock::now() - request.unread;
    if (handshake_ && came - handshake_->ended < kPromptRequest)
      request.connecting = std::max<Duration>(std::min(came, handshake_->ended) - handshake_->began, 0s);
  }

  bool has_hung_up() {
    pollfd socket{wire_.plain.socket().native_handle(), POLLRDHUP, 0};
    return socket.fd < 0 || poll(&socket, 1, 0) > 0;
  }

  /// Returns the answer to a request that must go no further.
  awaitable<std::optional<Response>> read(Request& request) {
    Parser parser;
    parser.header_limit(kLongestHead);
    parser.body_limit(UINT64_MAX);  // until the head says what the request is for
    error_code error;
    wire_.plain.expires_after(kPatience);
    co_await beast::http::async_read_header(wire_, buffer_, parser, asio::redirect_error(use_awaitable, error));
    if (error) co_return answer_to(error);

    if (!has_plain_framing(parser))
      co_return site_.error(400, "the only Transfer-Encoding here is HTTP/1.1's `chunked`");
    request = {parser.get().method_string(), parser.get().target(), fields_of(parser.get()), {}, source_};
    keep_alive_ = parser.keep_alive();
    if (lacks_tls_) co_return ask_for_tls(request);
    if (std::optional<Response> refusal = site_.screen(request)) co_return refusal;
    if (only_looks(request) && (parser.chunked() || parser.content_length().value_or(0) > kLongestIdleBody)) {
      co_return site_.error(413, "that method takes no body");
    }
    co_return co_await read_body(parser, request);
  }

  awaitable<std::optional<Response>> read_body(Parser& parser, Request& request) {
    const std::size_t longest = site_.longest_body(request);
    const auto too_long = [&] { return site_.error(413, fmt::format("a body holds at most {} MiB", longest >> 20)); };
    const auto too_many = [&] {
      return site_.error(503,
                         fmt::format("you may have {} MiB of requests under way; try again", kMostBodyBytes >> 20));
    };
    if (parser.content_length().value_or(0) > longest) co_return too_long();
    parser.body_limit(longest);
    parser.eager(true);
    caller_ = field(request.headers, "authorization");
    claim(only_looks(request) ? Claim::none : Claim::changing);
    if (!reserve_body(parser.content_length().value_or(0))) co_return too_many();
    if (field(request.headers, "expect") == "100-continue") co_await write("HTTP/1.1 100 Continue\r\n\r\n");
    for (error_code error; !parser.is_done();) {
      co_await beast::http::async_read_some(wire_, buffer_, parser, asio::redirect_error(use_awaitable, error));
      if (error == beast::http::error::body_limit) co_return too_long();
      if (error) co_return answer_to(error);
      if (!reserve_body(parser.get().body().size())) co_return too_many();
    }
    request.body = std::move(parser.get().body());
    co_return std::nullopt;
  }

  /// RFC 9112, 6.1 and 6.3. Beast takes a request with any other coding to have no body, and would read that body as
  /// the next request.
  static bool has_plain_framing(const Parser& parser) {
    const auto& head = parser.get();
    const std::size_t codings = head.count(beast::http::field::transfer_encoding);
    return codings == 0 || (codings == 1 && head.version() == 11 && parser.chunked() &&
                            beast::iequals(head[beast::http::field::transfer_encoding], "chunked"));
  }

  Response answer_to(const error_code& error) {
    using enum beast::http::error;
    if (error == header_limit) return site_.error(431, fmt::format("headers hold at most {} KiB", kLongestHead >> 10));
    if (error == buffer_overflow) return site_.error(431, "a chunk's header or the trailers are too long");
    if (error == end_of_stream || error.category() != make_error_code(end_of_stream).category()) {
      throw system_error(error);
    }
    return site_.error(400, "that is not an HTTP request: " + error.message());
  }

  static std::string head_of(const Response& response) {
    const std::string reason = beast::http::obsolete_reason(beast::http::int_to_status(response.status));
    return fmt::format("HTTP/1.1 {} {}\r\nx-content-type-options: nosniff\r\n{}", response.status, reason,
                       lines_of(response.headers));
  }

  /// The body may be tens of megabytes, so it is not copied.
  awaitable<void> send(const Response& response) {
    const std::string head = fmt::format("{}content-length: {}\r\nconnection: {}\r\n\r\n", head_of(response),
                                         response.body.size(), keep_alive_ ? "keep-alive" : "close");
    const std::array<asio::const_buffer, 2> parts{asio::buffer(head),
                                                  asio::buffer(response.body, headless_ ? 0 : response.body.size())};
    wire_.plain.expires_after(kPatience);
    co_await asio::async_write(wire_, parts, use_awaitable);
  }

  /// It ends once the site would turn its request away, as when a token is revoked.
  awaitable<void> stream(Answer& answer, const Request& head) {
    answer.unsent.insert(0, head_of(*answer.response) + "connection: close\r\n\r\n" + answer.response->body);
    try {
      for (Clock::time_point screened = Clock::now(); !answer.over && !headless_;) {
        if (answer.unsent.empty()) co_await answer.news();
        if (Clock::now() - screened >= kBetweenScreenings) {
          if (site_.screen(head)) break;
          screened = Clock::now();
        }
        co_await write(std::exchange(answer.unsent, {}));
      }
    } catch (const system_error& /*the client has gone*/) {
    }
    answer.over = true;
  }

  awaitable<void> write(std::string text) {
    wire_.plain.expires_after(kPatience);
    co_await asio::async_write(wire_, asio::buffer(text), use_awaitable);
  }

  /// Closing with a body unread would reset the connection, and the client would never see why it was refused.
  awaitable<void> linger() {
    wire_.plain.expires_after(kLinger);
    wire_.plain.socket().shutdown(tcp::socket::shutdown_send);
    for (buffer_.clear();;) co_await wire_.plain.async_read_some(buffer_.prepare(64 << 10), use_awaitable);
  }

  Wire wire_;
  Site& site_;
  const std::set<Connection*>& all_;
  Source source_;
  std::string caller_;
  std::size_t body_bytes_ = 0;
  beast::flat_buffer buffer_{kMostUnparsed};
  std::weak_ptr<Answer> awaited_;
  std::optional<Handshake> handshake_;  ///< until the first request
  Claim claim_ = Claim::none;
  Clock::time_point claimed_at_ = Clock::now();
  bool keep_alive_ = false;
  bool headless_ = false;
  bool lacks_tls_ = false;
};

Result<asio::ssl::context> tls_with(const Certificate& certificate) {
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  return with_certificate(std::move(context), certificate.chain, certificate.key);
}

class AsioThread final : public Executor {
 public:
  void start(const char* name) {
    thread_ = std::thread([this, name] {
      pthread_setname_np(pthread_self(), name);
      const auto stay = asio::make_work_guard(context);
      context.run();
    });
  }

  void stop() {
    context.stop();
    if (thread_.joinable()) thread_.join();
    background_.reset();
  }

  void post(std::function<void()> work) override { asio::post(context, std::move(work)); }

  void after(Duration delay, std::function<void()> work) override {
    const auto timer = std::make_shared<asio::steady_timer>(context, delay);
    timer->async_wait([timer, work = std::move(work)](const error_code&) { work(); });
  }

  void in_background(std::function<void()> work, std::function<void()> then) override {
    if (!background_) asio::post(background_.emplace(1), [] { pthread_setname_np(pthread_self(), "api-background"); });
    asio::post(*background_, [this, work = std::move(work), then = std::move(then)]() mutable {
      work();
      post(std::move(then));
    });
  }

  asio::io_context context;

 private:
  std::thread thread_;
  std::optional<asio::thread_pool> background_;
};

class AsioServer final : public Server {
 public:
  AsioServer(const Address& address, std::optional<asio::ssl::context> tls)
      : tls_(std::move(tls)),
        acceptor_(own_.context,
                  *tcp::resolver(own_.context).resolve(address.host, std::to_string(address.port)).begin()),
        address_{address.host, acceptor_.local_endpoint().port(), tls_.has_value()} {}

  ~AsioServer() override { stop(); }

  Address address() const override { return address_; }

  void start(Site& site) override {
    asio::co_spawn(own_.context, accept(site), asio::detached);
    own_.start("api-server");
    second_.start("api-second");
  }

  void stop() override {
    own_.stop();
    second_.stop();
  }

  Executor& second_thread() override { return second_; }
  void post(std::function<void()> work) override { own_.post(std::move(work)); }
  void after(Duration delay, std::function<void()> work) override { own_.after(delay, std::move(work)); }
  void in_background(std::function<void()> work, std::function<void()> then) override {
    own_.in_background(std::move(work), std::move(then));
  }

 private:
  awaitable<void> accept(Site& site) {
    for (asio::steady_timer pause(own_.context);;) {
      error_code error;
      tcp::socket socket = co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
      if (error) {
        pause.expires_after(10ms);
        co_await pause.async_wait(use_awaitable);
      } else {
        make_room();
        asio::co_spawn(own_.context, serve(std::move(socket), site), asio::detached);
      }
    }
  }

  /// So that nobody can keep an operator out. The idle give way first, and then the caller who has most connections.
  void make_room() {
    if (connections_.size() < kMostConnections) return;
    std::vector<Connection*> idle;
    std::map<std::string_view, std::vector<Connection*>> busy;
    for (Connection* each : connections_)
      (each->standing().first == Claim::none ? idle : busy[each->caller()]).push_back(each);
    const auto count = [](const auto& each) { return each.second.size(); };
    const auto& crowd = idle.size() >= kNewcomers ? idle : std::ranges::max_element(busy, {}, count)->second;
    connections_.extract(std::ranges::min(crowd, {}, &Connection::standing)).value()->drop();
  }

  awaitable<void> serve(tcp::socket socket, Site& site) {
    Connection connection(std::move(socket), tls_ ? &*tls_ : nullptr, site, connections_);
    connections_.insert(&connection);
    try {
      co_await connection.serve();
    } catch (const std::exception& /*it ends this connection, and no other*/) {
    }
    connections_.erase(&connection);
  }

  std::optional<asio::ssl::context> tls_;
  std::set<Connection*> connections_;
  AsioThread own_;
  AsioThread second_;  ///< what it has left undone holds connections' answers, so it goes first
  tcp::acceptor acceptor_;
  Address address_;
};

}  // namespace

Result<> Server::check(const Certificate& certificate) {
  return tls_with(certificate).map([](const asio::ssl::context&) {});
}

Result<std::unique_ptr<Server>> Server::open(const Address& address, const std::optional<Certificate>& certificate) {
  std::optional<asio::ssl::context> tls;
  if (certificate) {
    Result<asio::ssl::context> context = tls_with(*certificate);
    if (!context) return tl::unexpected(context.error());
    tls = std::move(*context);
  }
  try {
    return std::make_unique<AsioServer>(address, std::move(tls));
  } catch (const system_error& error) {
    return fail("cannot listen on {}: {}", address.authority(), error.code().message());
  }
}

}  // namespace corvane::http
