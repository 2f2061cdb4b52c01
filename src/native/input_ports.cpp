#include "native/input_ports.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace corvane::native {
namespace {

/// At least so many unused ports keep their wiring, and as many as are in use, so that the last show can come back.
constexpr std::size_t kLeastKept = 64;

}  // namespace

std::vector<std::vector<std::size_t>> InputPorts::assign(std::span<const Stream> streams, bool after_file) {
  constexpr std::size_t kNone = ~std::size_t{};
  std::vector<std::vector<std::size_t>> assigned;
  for (const Stream& stream : streams) assigned.emplace_back(stream.channels, kNone);
  for (Port& port : ports_) port.in_use = false;
  ++serial_;

  const auto claim = [&](auto matches) {
    for (std::size_t index = 0; index < ports_.size(); ++index) {
      Port& port = ports_[index];
      for (std::size_t each = 0; each < streams.size() && !port.in_use && !port.given_up_at; ++each) {
        const Stream& stream = streams[each];
        if (port.channel >= stream.channels || assigned[each][port.channel] != kNone || !matches(port, stream))
          continue;
        assigned[each][port.channel] = index;
        port = {stream.uid, stream.name, port.channel, true};
      }
    }
  };
  // A file that has lost a `was` gives the renamed stream a uid that the show lacks, and its old uid to another.
  claim([&](const Port& port, const Stream& stream) {
    return after_file && port.name == stream.name && std::ranges::count(streams, port.stream, &Stream::uid) == 0;
  });
  claim([](const Port& port, const Stream& stream) { return port.stream == stream.uid; });
  claim([](const Port& port, const Stream& stream) { return port.name == stream.name; });

  std::size_t taken = 0;
  for (std::size_t each = 0, last = 0; each < streams.size(); ++each) {
    for (int channel = 0; channel < streams[each].channels; ++channel) {
      if (assigned[each][channel] != kNone) continue;
      assigned[each][channel] = last = take_port(last);
      ports_[last] = {streams[each].uid, streams[each].name, channel, true};
      ++taken;
    }
  }
  give_up(taken);

  std::size_t in_order = 0;
  for (std::size_t each = 0; each < streams.size(); ++each) {
    const std::vector<std::uint16_t>& named = streams[each].card_inputs;
    for (std::size_t channel = 0; channel < assigned[each].size(); ++channel, ++in_order)
      ports_[assigned[each][channel]].card_input = channel < named.size() ? named[channel] : in_order;
  }
  return assigned;
}

std::size_t InputPorts::take_port(std::size_t from) {
  for (std::size_t index = from; index < ports_.size(); ++index) {
    if (ports_[index].given_up_at && *ports_[index].given_up_at <= parted_) return index;
  }
  ports_.emplace_back();
  return ports_.size() - 1;
}

void InputPorts::give_up(std::size_t most) {
  std::vector<Port*> unused;
  std::size_t in_use = 0;
  for (Port& port : ports_) {
    if (port.in_use) {
      port.last_used = serial_;
      ++in_use;
    } else if (!port.given_up_at) {
      unused.push_back(&port);
    }
  }
  std::ranges::stable_sort(unused, {}, &Port::last_used);
  const std::size_t kept = std::min(unused.size(), std::max(kLeastKept, in_use));
  for (Port* port : std::span(unused).first(std::min(unused.size() - kept, most))) port->given_up_at = serial_;
}

std::vector<std::size_t> InputPorts::given_up() const {
  std::vector<std::size_t> ports;
  for (std::size_t index = 0; index < ports_.size(); ++index) {
    if (ports_[index].given_up_at) ports.push_back(index);
  }
  return ports;
}

std::vector<std::optional<std::size_t>> InputPorts::card_inputs() const {
  std::vector<std::optional<std::size_t>> inputs;
  for (const Port& port : ports_) inputs.push_back(port.in_use ? std::optional(port.card_input) : std::nullopt);
  return inputs;
}

std::vector<std::string> InputPorts::names() const {
  std::vector<std::string> names;
  for (const Port& port : ports_) {
    // The output ports are called output_1 and so on.
    const std::string name = port.name == "output" ? "output.in" : port.name;
    names.push_back(port.in_use ? fmt::format("{}_{}", name, port.channel + 1)
                                : fmt::format("unused.{}", names.size() + 1));
  }
  return names;
}

}  // namespace corvane::native
