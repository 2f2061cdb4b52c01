#include "ports/plug.hpp"

#include <sys/socket.h>

#include "ports/greeting.hpp"

namespace corvane::ports {

bool Plug::attend() {
  if (link_) {
    if (!link_->has_hung_up()) return false;
    link_.reset();
    trouble_ = fmt::format("the switch at {} has gone", path_.string());
    return true;
  }
  Result<> step = socket_ ? Result<>() : connect_to_jack();
  if (step) step = hear_greeting();
  if (!step) trouble_ = step.error().message;
  if (link_) trouble_.clear();
  return link_ != nullptr;
}

Result<> Plug::connect_to_jack() {
  const Result<SocketPath> name = SocketPath::of(path_);
  if (!name) return tl::unexpected(name.error());
  Descriptor socket = open_stream_socket();
  called_at_ = read_raw_clock();
  if (socket && connect(socket.number(), name->get(), sizeof name->address) == 0) {
    socket_ = std::move(socket);
    return {};
  }
  if (errno == ENOENT || errno == ECONNREFUSED) return fail("no switch is listening on {}", path_.string());
  return refused("plug into " + path_.string());
}

Result<> Plug::hear_greeting() {
  HeardGreeting heard = receive_greeting(socket_.number());
  if (heard.state == HeardGreeting::State::not_yet) return {};
  Descriptor socket = std::move(socket_);
  const Greeting& greeting = heard.greeting;
  const std::string where = path_.string();
  if (heard.state == HeardGreeting::State::hung_up) return fail("the switch at {} has gone", where);
  if (greeting.version != Greeting::kVersion)
    return fail("what is listening on {} is not a switch of this version; upgrade both together", where);
  if (greeting.answer == Answer::taken) return fail("another program is plugged into {}", where);
  if (greeting.answer != Answer::welcome)
    return fail("the switch at {} does not let user {} in; name that user when the switch starts", where, geteuid());
  Result<SharedMemory> memory = SharedMemory::map(std::move(heard.descriptors[0]));
  if (!memory) return fail("{}: {}", where, memory.error().message);
  if (!heard.descriptors[2] || greeting.blocks < 2 || greeting.blocks > FrameRing::kMostBlocks ||
      memory->bytes().size() != MemoryLink::footprint(greeting.blocks)) {
    return fail("the switch at {} sent a greeting that makes no sense", where);
  }
  auto link =
      std::make_shared<MemoryLink>(MemoryLink::End::plug, std::move(*memory), greeting.blocks, std::move(socket),
                                   std::move(heard.descriptors[1]), std::move(heard.descriptors[2]));
  // Threads on one clock agree on the order of their readings. This only spares a clock that is faked.
  constexpr Duration kSlack = 100ms;
  const TrueTime greeted = link->time_of_greeting();
  if (greeted != TrueTime{} && (greeted < called_at_ - kSlack || greeted > read_raw_clock() + kSlack))
    return fail("the switch at {} reads another clock; run both in one time namespace", where);
  address_ = greeting.address;
  link_ = std::move(link);
  return {};
}

}  // namespace corvane::ports
