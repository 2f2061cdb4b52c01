#include "api/nmos/discovery.hpp"

#include <arpa/inet.h>
#include <net/if.h>
#include <poll.h>
#include <resolv.h>
#include <unistd.h>

#include <random>
#include <set>
#include <span>

#include "base/time.hpp"
#include "wire/address_text.hpp"

namespace corvane::api::nmos {
namespace {

/// RFC 6762, 6: a responder waits up to 120 ms.
constexpr Duration kListening = 250ms;
constexpr std::size_t kMostInstances = 32;
constexpr std::size_t kLongestMessage = 9000;

using Message = std::span<const std::uint8_t>;

/// One round of questions, and all that their answers have said.
class Browser {
 public:
  explicit Browser(const Discovery& discovery) : discovery_(discovery) {}

  std::vector<http::Address> browse() {
    ask({service()}, ns_t_ptr);
    // Most responders have volunteered the rest already.
    ask(lacking(instances_, services_), ns_t_srv);
    ask(lacking(instances_, texts_), ns_t_txt);
    std::set<std::string> hosts;
    for (const std::string& instance : instances_) {
      if (services_.contains(instance)) hosts.insert(services_[instance].host);
    }
    ask(lacking(hosts, addresses_), ns_t_a);
    return ranked();
  }

 private:
  std::string service() const { return "_nmos-register._tcp." + discovery_.domain; }

  static std::set<std::string> lacking(std::set<std::string> names, const auto& known) {
    std::erase_if(names, [&](const std::string& name) { return known.contains(name); });
    return names;
  }

  std::vector<http::Address> ranked() {
    // IS-04 has those of equal priority chosen at random.
    std::vector<std::string> shuffled(instances_.begin(), instances_.end());
    std::ranges::shuffle(shuffled, std::random_device());
    std::multimap<unsigned, http::Address> by_priority;
    for (const std::string& instance : shuffled) {
      http::Fields& text = texts_[instance];
      const auto priority = whole_number<unsigned>(text["pri"]);
      const bool suits = std::ranges::count(split(text["api_ver"], ','), "v1.3") > 0 && text["api_proto"] == "http" &&
                         text["api_auth"] != "true";
      const auto address = addresses_.find(services_[instance].host);
      if (!suits || !priority || address == addresses_.end()) continue;
      by_priority.emplace(*priority, http::Address{address->second, services_[instance].port});
    }
    std::vector<http::Address> registries;
    for (const auto& each : by_priority) registries.push_back(each.second);
    return registries;
  }

  void ask(const std::set<std::string>& names, ns_type type) {
    if (names.empty()) return;
    if (!discovery_.interface.empty()) return ask_the_link(names, type);
    for (const std::string& name : names) {
      read(res_query(name.c_str(), ns_c_in, type, buffer_.data(), kLongestMessage));
    }
  }

  /// One-shot queries (RFC 6762, 5.1) are answered by unicast, so the machine's own responder keeps port 5353.
  void ask_the_link(const std::set<std::string>& names, ns_type type) {
    const ip_mreqn way{.imr_ifindex = static_cast<int>(if_nametoindex(discovery_.interface.c_str()))};
    if (way.imr_ifindex == 0) return;
    pollfd link{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), POLLIN};
    if (setsockopt(link.fd, IPPROTO_IP, IP_MULTICAST_IF, &way, sizeof way) == 0) {
      const sockaddr_in group{AF_INET, htons(5353), {htonl(wire::Ipv4::of(224, 0, 0, 251).bits)}};
      for (const std::string& name : names) {
        const int size =
            res_mkquery(ns_o_query, name.c_str(), ns_c_in, type, nullptr, 0, nullptr, buffer_.data(), kLongestMessage);
        buffer_[2] = buffer_[3] = 0;  // no recursion
        if (size > 0) sendto(link.fd, buffer_.data(), size, 0, reinterpret_cast<const sockaddr*>(&group), sizeof group);
      }
      for (const auto end = std::chrono::steady_clock::now() + kListening; std::chrono::steady_clock::now() < end;) {
        if (poll(&link, 1, 25) > 0) read(recv(link.fd, buffer_.data(), kLongestMessage, 0));
      }
    }
    close(link.fd);
  }

  void read(std::ptrdiff_t size) {
    ns_msg message;
    if (size <= 0 || size > std::ssize(buffer_) || ns_initparse(buffer_.data(), size, &message) != 0) return;
    for (const ns_sect section : {ns_s_an, ns_s_ar}) {
      ns_rr record;
      for (int i = 0; ns_parserr(&message, section, i, &record) == 0; ++i) {
        if (record.ttl > 0) note(message, record);
      }
    }
  }

  void note(const ns_msg& message, const ns_rr& record) {
    Message data(record.rdata, record.rdlength);
    const auto name_at = [&](std::size_t offset) {
      char name[NS_MAXDNAME];
      const int used = dn_expand(ns_msg_base(message), ns_msg_end(message), &data[offset], name, sizeof name);
      return std::string(used > 0 ? name : "");
    };
    if (record.type == ns_t_ptr && !data.empty() && record.name == service() && instances_.size() < kMostInstances) {
      instances_.insert(name_at(0));
    } else if (record.type == ns_t_srv && data.size() > 6) {
      services_[record.name] = {name_at(6), static_cast<std::uint16_t>(data[4] << 8 | data[5])};
    } else if (record.type == ns_t_a && data.size() == 4) {
      addresses_.emplace(record.name, dotted(wire::Ipv4::of(data[0], data[1], data[2], data[3])));
    } else if (record.type == ns_t_txt) {
      for (; !data.empty() && data[0] < data.size(); data = data.subspan(data[0] + 1)) {
        const std::string pair(data.begin() + 1, data.begin() + 1 + data[0]);
        const std::size_t equals = pair.find('=');
        if (equals != pair.npos) texts_[record.name].emplace(pair.substr(0, equals), pair.substr(equals + 1));
      }
    }
  }

  const Discovery& discovery_;
  std::array<std::uint8_t, kLongestMessage> buffer_{};
  std::set<std::string> instances_;
  std::map<std::string, http::Address> services_;
  std::map<std::string, http::Fields> texts_;
  std::map<std::string, std::string> addresses_;
};

}  // namespace

Result<Discovery> Discovery::parse(std::string_view text) {
  Discovery discovery;
  if (text == "serve") return discovery;
  if (text.starts_with("dns:") && text.size() > 4) return Discovery{.domain = std::string(text.substr(4))};
  if (text.starts_with("mdns:")) {
    discovery = {.domain = "local", .interface = std::string(text.substr(5))};
    if (if_nametoindex(discovery.interface.c_str()) != 0) return discovery;
    return fail("this machine has no interface named \"{}\"", discovery.interface);
  }
  for (const std::string_view url : split(text, ',')) {
    const Result<http::Address> address = http::Address::parse(url);
    if (!address) return fail("give serve, mdns:INTERFACE, dns:DOMAIN, or a registry's http://HOST:PORT");
    discovery.given.push_back(*address);
  }
  return discovery;
}

std::vector<http::Address> Discovery::find() const { return domain.empty() ? given : Browser(*this).browse(); }

}  // namespace corvane::api::nmos
