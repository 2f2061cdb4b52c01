#include "api/osc/gateway.hpp"

#include <linux/sockios.h>
#include <sodium.h>
#include <sys/ioctl.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/post.hpp>
#include <thread>

#include "api/osc/commands.hpp"
#include "base/log.hpp"
#include "base/text.hpp"
#include "patch_files/csv.hpp"
#include "show/file/parse.hpp"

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
constexpr std::size_t kShortestPasscode = 16;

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

/// What each command's address begins with: "/PASSCODE", or nothing.
Result<std::string> prefix_of(const Settings& settings) {
  if (settings.passcode_file.empty()) {
    if (settings.insecure) return "";
    return fail(
        "--osc-senders: anyone on that machine or network could forge those addresses; add --osc-passcode FILE, made "
        "by "
        "`openssl rand -hex 8`, and have the desks send /PASSCODE/corvane/... Or add --insecure");
  }
  const Result<std::string> text = show::read_text(settings.passcode_file).and_then(patch_files::decode_text);
  if (!text) return fail("--osc-passcode: {}", text.error().message);
  const std::string passcode = boost::trim_copy(*text);
  if (passcode.size() < kShortestPasscode || !std::ranges::all_of(passcode, boost::is_alnum()))
    return fail("--osc-passcode: {} must hold one word of {} or more letters and digits",
                settings.passcode_file.string(), kShortestPasscode);
  return "/" + passcode;
}

/// Where OSC comes in, and who may.
struct ParsedSettings {
  Udp::endpoint at;
  std::vector<Sender> senders;
  std::string prefix;
};

Result<ParsedSettings> parse_settings(const Settings& settings) {
  const std::optional<Udp::endpoint> at = http::Address::parse(settings.at) ? endpoint_of(settings.at) : std::nullopt;
  if (!at) return fail("--osc {}: write ADDRESS:PORT, such as 192.168.1.10:9000", settings.at);
  const Result<std::vector<Sender>> senders = senders_in(settings.senders, *at);
  if (!senders) return tl::unexpected(senders.error());
  const Result<std::string> prefix = prefix_of(settings);
  if (!prefix) return tl::unexpected(prefix.error());
  return ParsedSettings{*at, *senders, *prefix};
}

/// Takes a time that says nothing about the passcode.
bool take_prefix(std::string& address, const std::string& prefix) {
  if (address.size() < prefix.size() || sodium_memcmp(address.data(), prefix.data(), prefix.size()) != 0) return false;
  address.erase(0, prefix.size());
  return true;
}

/// Of the packet that was read last. The first call makes the kernel stamp them.
Duration age_of_packet(Udp::socket& socket) {
  timespec stamp{};
  if (ioctl(socket.native_handle(), SIOCGSTAMPNS, &stamp) != 0) return {};
  return std::chrono::system_clock::now().time_since_epoch() - stamp.tv_sec * 1s - stamp.tv_nsec * 1ns;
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
  UdpGateway(Service& service, ParsedSettings parsed)
      : service_(service),
        senders_(std::move(parsed.senders)),
        prefix_(std::move(parsed.prefix)),
        socket_(io_, parsed.at) {
    socket_.non_blocking(true);
    age_of_packet(socket_);
    receive();
    thread_ = std::thread([this] {
      const auto stay = asio::make_work_guard(io_);
      io_.run();
    });
    service_.server->post([this] { keep_looking(); });
  }

  ~UdpGateway() override {
    io_.stop();
    thread_.join();
    service_.listener->stop();
  }

 private:
  /// The next packet is read only when this one has been served, so a flood waits in the kernel and not in the server.
  void receive() {
    socket_.async_receive_from(asio::buffer(packet_), from_, [this](boost::system::error_code error, std::size_t size) {
      service_.listener->post([this, error, size] {
        if (!error) serve(Bytes(packet_).first(size));
        asio::post(io_, [this] { receive(); });
      });
    });
  }

  /// Only a packet that `is_proved` moves where its sender gets the reports.
  Origin find_origin(bool is_proved) {
    const auto closeness = [this](const Sender& it) {
      return it.at.address() != from_.address() ? 0 : it.has_fixed_port && it.at == from_ ? 2 : 1;
    };
    const int closest = closeness(*std::ranges::max_element(senders_, {}, closeness));
    Origin origin;
    for (Sender& sender : senders_) {
      if (closest == 0 || closeness(sender) < closest) continue;
      const Udp::endpoint at = sender.has_fixed_port ? sender.at : from_;
      if (is_proved) sender.at = at;
      const std::string both = origin.name.empty() ? sender.name : origin.name + " or " + sender.name;
      if (control::is_name(both)) origin.name = both;
      if (std::ranges::count(origin.listeners, at) == 0) origin.listeners.push_back(at);
    }
    return origin;
  }

  void serve(Bytes packet) {
    const Origin claimed = find_origin(prefix_.empty());
    if (claimed.listeners.empty()) return complain();
    const auto turn_away = [&](const std::string& address, const Error& error) {
      if (++unreadable_ <= kMostUnreadable) refuse(claimed, address, error);
    };
    Result<std::vector<Message>> messages = parse(packet);
    if (!messages) return turn_away("", messages.error());
    for (Message& message : *messages) {
      if (take_prefix(message.address, prefix_)) {
        obey(find_origin(true), message);
        continue;
      }
      message.address.erase(0, message.address.find("/corvane/"));
      if (is_meant_as_command(message.address))
        turn_away(message.address, {"the address must begin with the passcode: /PASSCODE/corvane/..."});
    }
  }

  void complain() {
    if (StatusPoller::now() < next_complaint_) return;
    next_complaint_ = StatusPoller::now() + kBetweenComplaints;
    print_log("corvane: OSC from {} is ignored, since --osc-senders does not name it\n", from_.address().to_string());
  }

  void obey(const Origin& origin, const Message& message) {
    if (!is_meant_as_command(message.address)) return;
    auto request = request_for(message);
    if (!request) return refuse(origin, message.address, request.error());
    if (message.address == kStatus) {
      for (const Udp::endpoint& to : origin.listeners) report(reported_, to);
    }
    if (!*request) return;
    const auto tell = [this, origin, address = message.address](const http::Response& response) {
      const Json answer = Json::parse(response.body);
      // A desk sends to every controller, and a standby leaves the answer to the leader, known to it or not.
      if (response.status == 307 || (response.status == 503 && !answer.contains("outcome"))) return;
      reply(origin, address, answer.value("outcome", "refused"), answer.value("error", answer.value("reason", "")));
    };
    (*request)->unread = age_of_packet(socket_);
    service_.router.handle_for({Role::operator_, origin.name}, **request, std::make_shared<Answer>(tell));
  }

  /// Empty in a standby. This and keep_looking() are for the service's second thread.
  std::vector<Message> status() const {
    if (!service_.leadership().leading) return {};
    return {{kScene, {service_.active_scene()}},
            {kVerdict, {std::string(name(service_.poller.monitor().assessment().verdict))}}};
  }

  void report(const std::vector<Message>& status, const Udp::endpoint& to) {
    for (const Message& message : status) send(to, message);
  }

  void keep_looking() {
    service_.server->after(kBetweenLooks, [this] { keep_looking(); });
    service_.listener->post([this, latest = status()] { keep_reporting(latest); });
  }

  void keep_reporting(const std::vector<Message>& latest) {
    const std::vector<Message> earlier = std::exchange(reported_, latest);
    if (earlier == reported_ && StatusPoller::now() < next_report_) return;
    next_report_ = StatusPoller::now() + kBetweenReports;
    unreadable_ = 0;
    for (const Sender& sender : senders_) report(reported_, sender.at);
  }

  void refuse(const Origin& origin, const std::string& address, const Error& error) {
    if (!reported_.empty()) reply(origin, address, "refused", error.message);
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
  std::string prefix_;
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

Result<> Gateway::check(const Settings& settings) {
  return parse_settings(settings).map([](const ParsedSettings&) {});
}

Result<std::unique_ptr<Gateway>> Gateway::open(Service& service, const Settings& settings) {
  Result<ParsedSettings> parsed = parse_settings(settings);
  if (!parsed) return tl::unexpected(parsed.error());
  try {
    return std::make_unique<UdpGateway>(service, std::move(*parsed));
  } catch (const boost::system::system_error& error) {
    return fail("--osc {}: {}", settings.at, error.code().message());
  }
}

}  // namespace corvane::api::osc
