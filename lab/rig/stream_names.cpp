#include "rig/stream_names.hpp"

#include <algorithm>

#include "evidence/stream_numbers.hpp"
#include "rig/ring.hpp"

namespace corvane::rig {

Blob pack_stream_names(const show::Show& hardware, const show::Show& running) {
  const evidence::StreamNumbers numbers(hardware);
  Blob message;
  for (const show::Stream& stream : running.streams) {
    const StreamId number = numbers.of(stream.media);
    if (stream.removed || stream.name == hardware.name_of(number)) continue;
    const std::size_t length = stream.name.size();
    std::ranges::copy(bytes_of(number), std::back_inserter(message));
    std::ranges::copy(bytes_of(length), std::back_inserter(message));
    message.insert(message.end(), stream.name.begin(), stream.name.end());
  }
  return message;
}

StreamNames unpack_stream_names(Bytes message) {
  StreamNames names;
  while (!message.empty()) {
    const auto number = take_value<StreamId>(message);
    const auto length = take_value<std::size_t>(message);
    const Bytes name = message.first(length);
    names[number].assign(name.begin(), name.end());
    message = message.subspan(name.size());
  }
  return names;
}

}  // namespace corvane::rig
