#include "trunk/udp_socket.hpp"

#include <linux/filter.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include "native/host_clock.hpp"
#include "wire/address_text.hpp"

namespace corvane::trunk {
namespace {

constexpr std::size_t kLongestRun = 65'507;
constexpr std::size_t kMostSegments = 64;
constexpr std::size_t kOutboxBytes = 256 << 10;
constexpr std::size_t kMostRuns = 64;

sockaddr_in address_of(wire::Endpoint endpoint) {
  return {.sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.address.bits)}};
}

wire::Endpoint endpoint_of(const sockaddr_in& address) {
  return {{ntohl(address.sin_addr.s_addr)}, ntohs(address.sin_port)};
}

bool set(const Descriptor& socket, int level, int option, int value) {
  return setsockopt(socket.number(), level, option, &value, sizeof value) == 0;
}

/// All that a msghdr points to, but for the bytes.
struct Message {
  msghdr prepare(wire::Endpoint endpoint, Bytes bytes) {
    to = address_of(endpoint);
    part = {const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
    return {.msg_name = &to, .msg_namelen = sizeof to, .msg_iov = &part, .msg_iovlen = 1};
  }

  msghdr prepare(wire::Ipv4 source, wire::Endpoint endpoint, Bytes bytes, std::uint8_t dscp) {
    msghdr header = prepare(endpoint, bytes);
    options = {};
    header.msg_control = options.data();
    add_option(header, SOL_IP, IP_TOS, int{dscp << 2});
    if (source != wire::Ipv4{})
      add_option(header, SOL_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = {htonl(source.bits)}});
    return header;
  }

  template <class Value>
  void add_option(msghdr& header, int level, int type, Value value) {
    const cmsghdr option{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
    std::memcpy(&options[header.msg_controllen], &option, sizeof option);
    std::memcpy(&options[header.msg_controllen + CMSG_LEN(0)], &value, sizeof value);
    header.msg_controllen += CMSG_SPACE(sizeof value);
  }

  sockaddr_in to;
  iovec part;
  alignas(cmsghdr) std::array<std::uint8_t, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in_pktinfo))> options;
};

/// The wall clock is read first, so that a pause between the two readings makes stamps late, and not early.
Duration raw_ahead_of_wall() {
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  return native::machine_now() - TrueTime{} - wall;
}

void ask_for_buffers(const Descriptor& socket, std::size_t buffer_bytes) {
  const int bytes = static_cast<int>(std::min<std::size_t>(buffer_bytes, 512 << 20));
  if (!set(socket, SOL_SOCKET, SO_RCVBUFFORCE, bytes)) set(socket, SOL_SOCKET, SO_RCVBUF, bytes);
  if (!set(socket, SOL_SOCKET, SO_SNDBUFFORCE, bytes)) set(socket, SOL_SOCKET, SO_SNDBUF, bytes);
}

Result<Descriptor> open_socket(wire::Endpoint own, std::size_t buffer_bytes, bool shares_port) {
  Descriptor made(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (made && shares_port) set(made, SOL_SOCKET, SO_REUSEPORT, 1);
  const sockaddr_in address = address_of(own);
  if (!made || bind(made.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return refused(fmt::format("listen on UDP port {} of {}", own.port, wire::dotted(own.address)));
  }
  ask_for_buffers(made, buffer_bytes);
  set(made, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set(made, SOL_UDP, UDP_GRO, 1);
  set(made, SOL_IP, IP_PKTINFO, 1);
  // Where a path is narrower than was said, fragments are better than nothing.
  set(made, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  return made;
}

std::unique_ptr<UdpSocket> wrap(Descriptor socket) { return std::make_unique<UdpSocket>(std::move(socket)); }

}  // namespace

Result<wire::Endpoint> resolve(const std::string& host, std::uint16_t port) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &wanted, &found); error != 0) {
    return fail("cannot find the host \"{}\" ({}); give its IPv4 address", host, gai_strerror(error));
  }
  const wire::Ipv4 address = endpoint_of(*reinterpret_cast<const sockaddr_in*>(found->ai_addr)).address;
  freeaddrinfo(found);
  return wire::Endpoint{address, port};
}

Result<std::unique_ptr<UdpSocket>> UdpSocket::open(wire::Endpoint own, std::size_t buffer_bytes) {
  return open_socket(own, buffer_bytes, false).map(wrap);
}

Result<std::unique_ptr<UdpSocket>> UdpSocket::open_shared(wire::Endpoint own, std::size_t buffer_bytes,
                                                          std::span<const Number> numbers) {
  // Or the first would share the port with another program of this user's.
  if (numbers.size() == 1) {
    if (const auto alone = open(own, 0); !alone) return tl::unexpected(alone.error());
  }
  Result<std::unique_ptr<UdpSocket>> made = open_socket(own, buffer_bytes, true).map(wrap);
  if (!made) return made;
  std::vector<sock_filter> steps{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0)};
  for (std::uint32_t place = 0; place < numbers.size(); ++place) {
    steps.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, numbers[place], 0, 1));
    steps.push_back(BPF_STMT(BPF_RET | BPF_K, place));
  }
  steps.push_back(BPF_STMT(BPF_RET | BPF_K, ~0U));  // the kernel then spreads strangers by their addresses
  const sock_fprog program{static_cast<std::uint16_t>(steps.size()), steps.data()};
  if (setsockopt((*made)->descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) != 0)
    return refused(fmt::format("share UDP port {} between trunks", own.port));
  return made;
}

UdpSocket::UdpSocket(Descriptor socket)
    : socket_(std::move(socket)), outbox_(kOutboxBytes), inbox_(1 << 16), raw_ahead_(raw_ahead_of_wall()) {
  runs_.reserve(kMostRuns);
}

void UdpSocket::take_new_port() {
  if (Result<Descriptor> made = open_socket({address().address, 0}, buffer_bytes(), false)) socket_ = std::move(*made);
}

wire::Endpoint UdpSocket::address() const {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(socket_.number(), reinterpret_cast<sockaddr*>(&address), &size);
  return endpoint_of(address);
}

void UdpSocket::set_buffer_bytes(std::size_t bytes) { ask_for_buffers(socket_, bytes); }

// The kernel reports twice what it granted.
std::size_t UdpSocket::buffer_bytes() const {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  getsockopt(socket_.number(), SOL_SOCKET, SO_RCVBUF, &bytes, &size);
  return static_cast<std::size_t>(bytes) / 2;
}

// ---- Sending

void UdpSocket::send_now(wire::Endpoint to, Bytes datagram) {
  Message message;
  const msghdr header = message.prepare(source_, to, datagram, marks_.timing);
  sendmsg(socket_.number(), &header, 0);
}

MutableBytes UdpSocket::queue(wire::Endpoint to, std::size_t size) {
  if (queued_ + size > outbox_.size() || runs_.size() == kMostRuns) send_queue();
  const MutableBytes room = MutableBytes(outbox_).subspan(std::exchange(queued_, queued_ + size), size);
  const auto takes_it = [&](const Run& run) {
    return run.to == to && size <= run.segment && run.bytes.size() % run.segment == 0 &&
           run.bytes.size() + size <= std::min(kLongestRun, kMostSegments * run.segment);
  };
  if (segments_ && !runs_.empty() && takes_it(runs_.back())) {
    runs_.back().bytes = {runs_.back().bytes.data(), runs_.back().bytes.size() + size};
  } else {
    runs_.push_back({to, room, size});
  }
  return room;
}

void UdpSocket::send_queue() {
  std::array<Message, kMostRuns> messages;
  std::array<mmsghdr, kMostRuns> headers;
  for (std::size_t n = 0; n < runs_.size(); ++n) {
    const Run& run = runs_[n];
    headers[n] = {messages[n].prepare(source_, run.to, run.bytes, marks_.audio)};
    if (run.bytes.size() > run.segment)
      messages[n].add_option(headers[n].msg_hdr, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(run.segment));
  }
  for (std::size_t next = 0; next < runs_.size();) {
    const int sent = sendmmsg(socket_.number(), &headers[next], static_cast<unsigned>(runs_.size() - next), 0);
    // A card without checksums, or a route that is narrower than a segment.
    const bool is_refused = sent < 0 && (errno == EIO || errno == EINVAL || errno == EMSGSIZE);
    if (is_refused && runs_[next].bytes.size() > runs_[next].segment) {
      segments_ = false;
      send_apart(runs_[next]);
    }
    next += static_cast<std::size_t>(std::max(sent, 1));
  }
  runs_.clear();
  queued_ = 0;
}

void UdpSocket::send_apart(const Run& run) const {
  for (std::size_t at = 0; at < run.bytes.size(); at += run.segment) {
    Message message;
    const Bytes datagram = run.bytes.subspan(at, std::min(run.segment, run.bytes.size() - at));
    const msghdr header = message.prepare(source_, run.to, datagram, marks_.audio);
    sendmsg(socket_.number(), &header, 0);
  }
}

// ---- Receiving

std::optional<UdpSocket::Datagram> UdpSocket::receive() {
  if (!holds_datagrams() && !read()) return std::nullopt;
  Datagram next = unread_;
  next.bytes = unread_.bytes.first(std::min(unread_segment_, unread_.bytes.size()));
  unread_.bytes = unread_.bytes.subspan(next.bytes.size());
  return next;
}

// The kernel stamps by the wall clock, which may be slewed or stepped while a datagram waits.
bool UdpSocket::read() {
  constexpr std::size_t kRoom = CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in_pktinfo));
  alignas(cmsghdr) std::array<std::uint8_t, kRoom> options{};
  Message message;
  msghdr header = message.prepare({}, inbox_);
  header.msg_control = options.data();
  header.msg_controllen = options.size();
  const ssize_t size = recvmsg(socket_.number(), &header, 0);
  raw_ahead_ = size < 0 ? raw_ahead_of_wall() : std::max(raw_ahead_, raw_ahead_of_wall());
  if (size < 0) return false;

  unread_ = {Bytes(inbox_).first(static_cast<std::size_t>(size)), endpoint_of(message.to), native::machine_now()};
  unread_segment_ = unread_.bytes.size();
  for (cmsghdr* option = CMSG_FIRSTHDR(&header); option != nullptr; option = CMSG_NXTHDR(&header, option)) {
    if (option->cmsg_level == SOL_SOCKET && option->cmsg_type == SO_TIMESTAMPNS) {
      timespec stamp{};
      std::memcpy(&stamp, CMSG_DATA(option), sizeof stamp);
      unread_.arrived = std::min(unread_.arrived, TrueTime{} + stamp.tv_sec * 1s + stamp.tv_nsec * 1ns + raw_ahead_);
    } else if (option->cmsg_level == SOL_IP && option->cmsg_type == IP_PKTINFO) {
      in_pktinfo way{};
      std::memcpy(&way, CMSG_DATA(option), sizeof way);
      unread_.to = {ntohl(way.ipi_spec_dst.s_addr)};
    } else if (option->cmsg_level == SOL_UDP && option->cmsg_type == UDP_GRO) {
      int segment = 0;
      std::memcpy(&segment, CMSG_DATA(option), sizeof segment);
      unread_segment_ = static_cast<std::size_t>(std::max(segment, 1));
    }
  }
  return true;
}

}  // namespace corvane::trunk
