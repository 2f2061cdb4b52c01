#include "api/osc/messages.hpp"

#include <lo/lo.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>
#include <memory>

namespace corvane::api::osc {
namespace {

using Owned = std::unique_ptr<std::remove_pointer_t<lo_message>, decltype(&lo_message_free)>;

constexpr std::string_view kBundle{"#bundle\0", 8};
constexpr std::size_t kBundleHeader = 16;

/// Some senders write their own time of day for "now".
constexpr double kCalendarErrorSeconds = 1;

Result<Message> parse_message(Bytes bytes) {
  Blob copy(bytes.begin(), bytes.end());
  const Owned parsed(copy.empty() ? nullptr : lo_message_deserialise(copy.data(), copy.size(), nullptr),
                     lo_message_free);
  if (!parsed) return fail("that is not an OSC message");
  Message message{lo_get_path(copy.data(), std::ssize(copy))};
  const std::string_view types = lo_message_get_types(parsed.get());
  if (types.find_first_not_of("sSihfdTF") != types.npos) return fail("send only strings, numbers, true and false");
  for (std::size_t each = 0; each < types.size(); ++each) {
    const auto type = static_cast<lo_type>(types[each]);
    lo_arg* argument = lo_message_get_argv(parsed.get())[each];
    if (lo_is_string_type(type) != 0) {
      message.arguments.emplace_back(reinterpret_cast<const char*>(argument));
      continue;
    }
    const double number =
        lo_is_numerical_type(type) != 0 ? static_cast<double>(lo_hires_val(type, argument)) : type == LO_TRUE;
    if (!std::isfinite(number)) return fail("a number must be finite");
    message.arguments.emplace_back(number);
  }
  return message;
}

/// liblo opens a bundle only inside a server of its own, which cannot be bound to one address.
Result<> parse_into(Bytes packet, std::vector<Message>& messages, std::size_t& elements) {
  if (packet.size() < kBundleHeader || !std::ranges::equal(packet.first(kBundle.size()), kBundle))
    return parse_message(packet).map([&](Message message) { messages.push_back(std::move(message)); });
  lo_timetag now;
  lo_timetag_now(&now);
  if (lo_timetag_diff({boost::endian::load_big_u32(&packet[8]), boost::endian::load_big_u32(&packet[12])}, now) >
      kCalendarErrorSeconds)
    return fail("this bundle is timed for later; send it when it is due, or set the sender's clock");
  for (packet = packet.subspan(kBundleHeader); !packet.empty();) {
    const std::size_t size = packet.size() < 4 ? packet.size() : boost::endian::load_big_u32(packet.data());
    if (4 + size > packet.size()) return fail("the bundle is cut short");
    if (++elements > kMostMessages) return fail("a bundle holds at most {} messages", kMostMessages);
    if (Result<> read = parse_into(packet.subspan(4, size), messages, elements); !read) return read;
    packet = packet.subspan(4 + size);
  }
  return {};
}

}  // namespace

Result<std::vector<Message>> parse(Bytes packet) {
  std::vector<Message> messages;
  std::size_t elements = 0;
  return parse_into(packet, messages, elements).map([&] { return std::move(messages); });
}

Blob write(const Message& message) {
  const Owned made(lo_message_new(), lo_message_free);
  for (const auto& argument : message.arguments) {
    const auto* text = std::get_if<std::string>(&argument);
    text ? lo_message_add_string(made.get(), text->c_str())
         : lo_message_add_double(made.get(), std::get<double>(argument));
  }
  Blob bytes(lo_message_length(made.get(), message.address.c_str()));
  lo_message_serialise(made.get(), message.address.c_str(), bytes.data(), nullptr);
  return bytes;
}

}  // namespace corvane::api::osc
