#include "api/osc/gateway.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/post.hpp>
#include <thread>

#include "api/osc/commands.hpp"
#include "base/log.hpp"
#include "base/text.hpp"

namespace corvane::api::osc {
namespace {

namespace asio = boost::asio;
using Udp = asio::ip::udp;

constexpr Duration kBetweenLooks = 100ms;
/// A report may be lost, so it is repeated.
constexpr Duration kBetweenReports = 1s;
constexpr Duration kBetweenComplaints = 10s;
/// Between two reports. A peer may answer each refusal with another packet that cannot be read.
constexpr int kMostUnreadable = 10;

constexpr char kScene[] = "/corvane/scene";
constexpr char kVerdict[] = "/corvane/verdict";
constexpr char kReply[] = "/corvane/reply";

/// Anything else may be a peer's echo of what it was sent, or its complaint of that. A reply would bring another.
bool is_meant_as_command(const std::string& address) {
  return address.starts_with("/corvane/") && address != kScene && address != kVerdict && !address.starts_with(kReply);
}

struct Sender {
  std::string name;
  Udp::endpoint at;  ///< where it listens. Without a fixed port, that which it last sent from
  bool has_fixed_port = false;
};

/// Who sent a packet. If its port does not tell which sender on that machine, then all of them.
struct Origin {
  std::string name;
  std::vector<Udp::endpoint> listeners;
};

/// An address with a port or without. It is never a name, for which a name server would have to be trusted.
std::optional<Udp::endpoint> endpoint_of(std::string_view text) {
  boost::system::error_code error;
  if (const auto bare = asio::ip::make_address(text, error); !error) return Udp::endpoint(bare, 0);
  const Result<http::Address> parts = http::Address::parse(text);
  const auto address = asio::ip::make_address(parts ? parts->host : "", error);
  return error ? std::nullopt : std::optional(Udp::endpoint(address, parts->port));
}

Result<std::vector<Sender>> senders_in(std::string_view list, const Udp::endpoint& own) {
  std::vector<Sender> senders;
  for (const std::string_view each : split(list, ',')) {
    const std::size_t equals = each.find('=');
    const auto at = equals == each.npos ? std::nullopt : endpoint_of(each.substr(equals + 1));
    if (!at || !control::is_name(each.substr(0, equals)) || at->address().is_unspecified() ||
        at->address().is_multicast())
      return fail("--osc-senders {}: write NAME=ADDRESS or NAME=ADDRESS:PORT, with one machine's address in figures",
                  each);
    if (at->protocol() != own.protocol()) return fail("--osc-senders {}: use the same version of IP as --osc", each);
    senders.push_back({std::string(each.substr(0, equals)), *at, at->port() != 0});
  }
  if (senders.empty()) return fail("--osc: say who may send, with --osc-senders NAME=ADDRESS");
  return senders;
}

class Answer final : public http::Responder {
 public:
  explicit Answer(std::function<void(const http::Response&)> use) : use_(std::move(use)) {}

  void respond(http::Response response) override {
    if (const auto use = std::exchange(use_, nullptr)) use(response);
  }
  void begin_stream(http::Response) override {}
  bool append(std::string_view) override { return false; }

 private:
  std::function<void(const http::Response&)> use_;
};

/// The socket has a thread of its own. All else is done on the server's.
class UdpGateway final : public Gateway {
 public:
  UdpGateway(Service& service, const Udp::endpoint& at, std::vector<Sender> senders)
      : service_(service), senders_(std::move(senders)), socket_(io_, at) {
    socket_.non_blocking(true);
    receive();
    thread_ = std::thread([this] {
      const auto stay = asio::make_work_guard(io_);
      io_.run();
    });
    service_.server->post([this] { keep_reporting(); });
  }

  ~UdpGateway() override {
    io_.stop();
    thread_.join();
    service_.server->stop();
  }

 private:
  /// The next packet is read only when this one has been served, so a flood waits in the kernel and not in the server.
  void receive() {
    socket_.async_receive_from(asio::buffer(packet_), from_, [this](boost::system::error_code error, std::size_t size) {
      service_.server->post([this, error, size] {
        if (!error) serve(Bytes(packet_).first(size));
        asio::post(io_, [this] { receive(); });
      });
    });
  }

  Origin find_origin() {
    const auto closeness = [this](const Sender& it) {
      return it.at.address() != from_.address() ? 0 : it.has_fixed_port && it.at == from_ ? 2 : 1;
    };
    const int closest = closeness(*std::ranges::max_element(senders_, {}, closeness));
    Origin origin;
    for (Sender& sender : senders_) {
      if (closest == 0 || closeness(sender) < closest) continue;
      if (!sender.has_fixed_port) sender.at = from_;
      const std::string both = origin.name.empty() ? sender.name : origin.name + " or " + sender.name;
      if (control::is_name(both)) origin.name = both;
      if (std::ranges::count(origin.listeners, sender.at) == 0) origin.listeners.push_back(sender.at);
    }
    return origin;
  }

  void serve(Bytes packet) {
    const Origin origin = find_origin();
    if (origin.listeners.empty()) return complain();
    if (const Result<std::vector<Message>> messages = parse(packet)) {
      for (const Message& message : *messages) obey(origin, message);
    } else if (++unreadable_ <= kMostUnreadable) {
      refuse(origin, "", messages.error());
    }
  }

  void complain() {
    if (StatusPoller::now() < next_complaint_) return;
    next_complaint_ = StatusPoller::now() + kBetweenComplaints;
    print_log("corvane: OSC from {} is ignored, since --osc-senders does not name it\n", from_.address().to_string());
  }

  void obey(const Origin& origin, const Message& message) {
    if (!is_meant_as_command(message.address)) return;
    const auto request = request_for(message);
    if (!request) return refuse(origin, message.address, request.error());
    if (message.address == kStatus) {
      for (const Udp::endpoint& to : origin.listeners) report(status(), to);
    }
    if (!*request) return;
    const auto tell = [this, origin, address = message.address](const http::Response& response) {
      const Json answer = Json::parse(response.body);
      // A desk sends to every controller, and a standby leaves the answer to the leader, known to it or not.
      if (response.status == 307 || (response.status == 503 && !answer.contains("outcome"))) return;
      reply(origin, address, answer.value("outcome", "refused"), answer.value("error", answer.value("reason", "")));
    };
    service_.router.handle_for({Role::operator_, origin.name}, **request, std::make_shared<Answer>(tell));
  }

  /// Empty in a standby.
  std::vector<Message> status() const {
    if (!service_.leadership().leading) return {};
    return {{kScene, {service_.active_scene()}},
            {kVerdict, {std::string(name(service_.lookout.monitor().assessment().verdict))}}};
  }

  void report(const std::vector<Message>& status, const Udp::endpoint& to) {
    for (const Message& message : status) send(to, message);
  }

  void keep_reporting() {
    service_.server->after(kBetweenLooks, [this] { keep_reporting(); });
    const std::vector<Message> earlier = std::exchange(reported_, status());
    if (earlier == reported_ && StatusPoller::now() < next_report_) return;
    next_report_ = StatusPoller::now() + kBetweenReports;
    unreadable_ = 0;
    for (const Sender& sender : senders_) report(reported_, sender.at);
  }

  void refuse(const Origin& origin, const std::string& address, const Error& error) {
    if (service_.leadership().leading) reply(origin, address, "refused", error.message);
  }

  void reply(const Origin& origin, const std::string& address, const std::string& outcome, const std::string& why) {
    for (const Udp::endpoint& to : origin.listeners)
      send(to, {kReply, {address.substr(0, control::kLongestName), outcome, why}});
  }

  void send(const Udp::endpoint& to, const Message& message) {
    if (to.port() == 0) return;
    asio::post(io_, [this, to, bytes = write(message)] {
      boost::system::error_code lost;
      socket_.send_to(asio::buffer(bytes), to, 0, lost);
    });
  }

  Service& service_;
  std::vector<Sender> senders_;
  std::vector<Message> reported_;
  Duration next_report_{};
  Duration next_complaint_{};
  int unreadable_ = 0;
  Blob packet_ = Blob(1 << 16);
  Udp::endpoint from_;
  asio::io_context io_;
  Udp::socket socket_;
  std::thread thread_;
};

}  // namespace

Result<> Gateway::check(std::string_view at, std::string_view senders) {
  const std::optional<Udp::endpoint> own = http::Address::parse(at) ? endpoint_of(at) : std::nullopt;
  if (!own) return fail("--osc {}: write ADDRESS:PORT, such as 192.168.1.10:9000", at);
  return senders_in(senders, *own).map([](const auto&) {});
}

Result<std::unique_ptr<Gateway>> Gateway::open(Service& service, std::string_view at, std::string_view senders) {
  if (const Result<> sound = check(at, senders); !sound) return tl::unexpected(sound.error());
  const Udp::endpoint own = endpoint_of(at).value_or(Udp::endpoint());
  try {
    return std::make_unique<UdpGateway>(service, own, *senders_in(senders, own));
  } catch (const boost::system::system_error& error) {
    return fail("--osc {}: {}", at, error.code().message());
  }
}

}  // namespace corvane::api::osc
