#include "http/message.hpp"

#include <arpa/inet.h>

#include <algorithm>

#include "base/text.hpp"

namespace corvane::http {

std::string_view field(const Fields& fields, std::string_view name) {
  const auto found = fields.find(name);
  return found == fields.end() ? std::string_view() : found->second;
}

Result<Address> Address::parse(std::string_view text) {
  Address address{.tls = text.starts_with("https://")};
  std::string_view rest = text;
  if (address.tls || text.starts_with("http://")) rest.remove_prefix(rest.find("//") + 2);
  rest = rest.substr(0, rest.find('/'));
  const std::size_t colon = rest.rfind(':');
  const auto port = colon == rest.npos ? std::nullopt : whole_number<std::uint16_t>(rest.substr(colon + 1));
  if (!port || colon == 0) return fail("\"{}\" is not an address; write HOST:PORT, as in 127.0.0.1:8480", text);
  rest = rest.substr(0, colon);
  address.host = rest.starts_with('[') && rest.ends_with(']') ? rest.substr(1, rest.size() - 2) : rest;
  address.port = *port;
  return address;
}

std::string Address::authority() const {
  return host.find(':') == host.npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

bool Address::is_loopback() const {
  in_addr number{};
  if (inet_pton(AF_INET, host.c_str(), &number) == 1) return ntohl(number.s_addr) >> 24 == IN_LOOPBACKNET;
  return host == "localhost" || host == "::1";
}

std::string percent_encoded(std::string_view text) {
  std::string encoded;
  for (const unsigned char letter : text) {
    const bool plain = std::isalnum(letter) || letter == '-' || letter == '_' || letter == '.';
    encoded += plain ? std::string(1, static_cast<char>(letter)) : fmt::format("%{:02X}", letter);
  }
  return encoded;
}

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (std::size_t i = 0; i < text.size(); ++i) {
    const bool escape = text[i] == '%' && i + 2 < text.size();
    const auto code = escape ? whole_number<std::uint8_t>(text.substr(i + 1, 2), 16) : std::nullopt;
    decoded += code ? static_cast<char>(*code) : text[i];
    if (code) i += 2;
  }
  return decoded;
}

std::string_view path_of(std::string_view target) { return target.substr(0, target.find('?')); }

Fields query_of(std::string_view target) {
  std::string query(target.substr(std::min(path_of(target).size() + 1, target.size())));
  std::ranges::replace(query, '+', ' ');
  Fields fields;
  for (const std::string_view pair : split(query, '&')) {
    const std::size_t equals = std::min(pair.find('='), pair.size());
    fields[percent_decoded(pair.substr(0, equals))] = percent_decoded(pair.substr(std::min(equals + 1, pair.size())));
  }
  return fields;
}

}  // namespace corvane::http
