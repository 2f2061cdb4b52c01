#include "trunk/channel.hpp"

#include <sodium.h>

#include <utility>

#include "base/byte_cursor.hpp"

namespace corvane::trunk {
namespace {

enum class Type : std::uint8_t { hello = 1, retry, welcome, data };

/// Ends whose formats differ must not agree on keys.
constexpr std::array<std::uint8_t, 16> kPrologue{"corvane trunk 1"};

constexpr std::size_t kTypeAt = sizeof(Number);
constexpr std::size_t kFieldAt = kTypeAt + 1;  ///< a hello's name for its key, or the counter of data
constexpr std::size_t kHeaderBytes = kFieldAt + 8;
constexpr std::size_t kSuiteAt = kHeaderBytes;
constexpr std::size_t kTokenAt = kSuiteAt + 1;
constexpr std::size_t kHelloHeaderBytes = kTokenAt + 16;
constexpr std::size_t kEchoBytes = 16;

/// The listener may have restarted. If it has only stalled, the old session goes on.
constexpr Duration kSilenceBeforeCalling = 500ms;
constexpr Duration kBetweenHellos = 100ms;
constexpr Duration kBetweenKeys = 1s;

/// A caller is heard every few milliseconds. So a new one at its address that follows this much silence is its restart.
constexpr Duration kSilenceOfARestart = 40ms;

/// To find that a hello is false takes some tens of microseconds, of the thread that carries every trunk.
constexpr Duration kBetweenFalseHellos = 1ms;

/// So that a stranger's hello costs little work.
std::uint64_t name_of(const Key& key) {
  Key digest{};
  crypto_generichash(digest.data(), digest.size(), kPrologue.data(), kPrologue.size(), key.data(), key.size());
  return load_be<std::uint64_t>(digest.data());
}

template <class Token>
Token token_in(Bytes bytes) {
  Token token{};
  copy_bytes(bytes.first(token.size()), token.data());
  return token;
}

/// So that the handshake vouches for the token, and for all else that a hello has in the clear.
auto prologue_of(Bytes hello) {
  std::array<std::uint8_t, kPrologue.size() + kHelloHeaderBytes> prologue{};
  copy_bytes(hello.first(kHelloHeaderBytes), copy_bytes(kPrologue, prologue.data()));
  return prologue;
}

std::array<std::uint8_t, 2> payload_of(std::size_t mtu) {
  std::array<std::uint8_t, 2> payload{};
  store_be(payload.data(), static_cast<std::uint16_t>(mtu));
  return payload;
}

Bytes echo_of(Bytes hello) { return hello.subspan(kHelloHeaderBytes, kEchoBytes); }

}  // namespace

Channel::Channel(Number number, std::vector<Key> keys, std::optional<wire::Endpoint> listener, std::size_t mtu,
                 Transport& transport, Suite best)
    : number_(number),
      keys_(std::move(keys)),
      best_(best),
      calls_(listener.has_value()),
      mtu_(mtu),
      transport_(transport),
      peer_(listener),
      token_(token_in<Token>(random_key())),
      opened_(mtu),
      sealed_(mtu) {
  CORVANE_ASSERT(!keys_.empty() && mtu >= kLeastMtu && mtu <= kMostMtu);
}

std::optional<Bytes> Channel::receive(Bytes datagram, wire::Endpoint from, LocalTime arrived) {
  const bool is_ours = datagram.size() > kHeaderBytes && load_be<Number>(datagram.data()) == number_;
  if (is_ours && static_cast<Type>(datagram[kTypeAt]) == Type::data) return hear_data(datagram, from, arrived);
  if (!is_ours || !(calls_ ? hear_answer(datagram, arrived) : hear_hello(datagram, from, arrived))) ++counts_.forged;
  return std::nullopt;
}

// ---- The handshake

void Channel::tend(LocalTime now) {
  if (!calls_ || peer_->address == wire::Ipv4{}) return;
  if (heard_at_ && now - *heard_at_ < kSilenceBeforeCalling && !must_narrow()) return;
  if (!call_) return call(Suite::chacha_poly, {}, now);
  if (now < call_->again_at) return;
  if (keys_.size() > 1 && now - call_->began >= kBetweenKeys) {
    std::rotate(keys_.begin(), keys_.begin() + 1, keys_.end());
    return call(Suite::chacha_poly, {}, now);
  }
  // The same hello, so that an answer counts however long the round trip is.
  call_->again_at = now + kBetweenHellos;
  transport_.send_now(*peer_, call_->hello);
}

void Channel::call(Suite suite, const Token& token, LocalTime now) {
  Hello hello{};
  ByteWriter out(hello);
  out(number_, Type::hello, name_of(keys_.front()), suite);
  out.append(token);
  Handshake handshake(suite, keys_.front(), prologue_of(hello), random_key());
  handshake.write(payload_of(mtu_), MutableBytes(hello).subspan(kHelloHeaderBytes));
  call_ = Call{handshake, hello, now, now + kBetweenHellos};
  transport_.send_now(*peer_, hello);
}

bool Channel::hear_hello(Bytes hello, wire::Endpoint from, LocalTime arrived) {
  if (hello.size() != sizeof(Hello) || static_cast<Type>(hello[kTypeAt]) != Type::hello) return false;
  const auto key = std::ranges::find(keys_, load_be<std::uint64_t>(&hello[kFieldAt]), name_of);
  if (key == keys_.end()) return false;
  if (offer_ && std::ranges::equal(hello, offer_->hello)) {
    transport_.send_now(from, offer_->welcome);
    return true;
  }
  const auto suite = static_cast<Suite>(hello[kSuiteAt]);
  const bool is_fresh = suite <= best_ && token_in<Token>(hello.subspan(kTokenAt)) == token_;
  Welcome answer{};
  ByteWriter out(answer);
  out(number_, is_fresh ? Type::welcome : Type::retry);
  out.append(echo_of(hello));
  if (is_fresh) {
    if (false_hello_at_ && arrived - *false_hello_at_ < kBetweenFalseHellos) return false;
    Handshake handshake(suite, *key, prologue_of(hello), random_key());
    std::array<std::uint8_t, 2> theirs{};
    const bool is_true = handshake.read(hello.subspan(kHelloHeaderBytes), theirs);
    const std::size_t mtu = std::clamp<std::size_t>(load_be<std::uint16_t>(theirs.data()), kLeastMtu, mtu_);
    if (!is_true || !handshake.write(payload_of(mtu), out.take(theirs.size() + Handshake::kOverhead))) {
      false_hello_at_ = arrived;
      return false;
    }
    offer_ = Offer{token_in<Hello>(hello), answer, {handshake.split(), mtu}};
    token_ = token_in<Token>(random_key());
  } else {
    out.append(token_);
    out(best_);
  }
  transport_.send_now(from, out.written());
  return true;
}

// Only somebody who has seen the hello can forge a retry, and could as well drop the hello.
bool Channel::hear_answer(Bytes answer, LocalTime arrived) {
  ByteReader in(answer.subspan(kTypeAt));
  Type type{};
  in(type);
  const Bytes echo = in.take(kEchoBytes);
  const bool is_retry = type == Type::retry && in.rest().size() == sizeof(Token) + 1;
  if (!is_retry && (type != Type::welcome || answer.size() != sizeof(Welcome))) return false;
  if (!call_ || !std::ranges::equal(echo, echo_of(call_->hello))) {
    ++counts_.replayed;
  } else if (is_retry) {
    call(std::min(best_, static_cast<Suite>(in.rest().back())), token_in<Token>(in.rest()), arrived);
  } else {
    std::array<std::uint8_t, 2> agreed{};
    if (!call_->handshake.read(in.rest(), agreed)) return false;
    const std::size_t mtu = std::clamp<std::size_t>(load_be<std::uint16_t>(agreed.data()), kLeastMtu, mtu_);
    session_ = Session{call_->handshake.split(), mtu};
    ++counts_.sessions;
    heard_at_ = arrived;
    call_.reset();
  }
  return true;
}

// ---- Data

std::optional<Bytes> Channel::hear_data(Bytes datagram, wire::Endpoint from, LocalTime arrived) {
  if (datagram.size() <= kHeaderBytes + kTagBytes || datagram.size() > opened_.size()) {
    ++counts_.forged;
    return std::nullopt;
  }
  const auto counter = load_be<std::uint64_t>(&datagram[kFieldAt]);
  const MutableBytes content = MutableBytes(opened_).first(datagram.size() - kHeaderBytes - kTagBytes);
  const auto opens = [&](const Session& session) {
    return session.window.is_unused(counter) &&
           session.ciphers.in.decrypt(counter, datagram.subspan(kHeaderBytes), content);
  };
  if (!session_ || !opens(*session_)) {
    if (!offer_ || !opens(offer_->session)) {
      ++(session_ && !session_->window.is_unused(counter) ? counts_.replayed : counts_.forged);
      return std::nullopt;
    }
    if (!gives_way_to(from, arrived)) {
      ++counts_.rivals;
      return std::nullopt;
    }
    session_ = offer_->session;
    rival_since_.reset();
    offer_.reset();
    ++counts_.sessions;
    peer_ = from;
  }
  if (session_->window.is_highest(counter)) {
    if (!calls_ && peer_ != from) {
      peer_ = from;
      ++counts_.moves;
    }
    heard_at_ = arrived;
    if (!must_narrow()) call_.reset();
  }
  session_->window.use(counter);
  return content;
}

// A machine that was replaced still has the keys, and may come back. The one in service keeps the channel.
bool Channel::gives_way_to(wire::Endpoint caller, LocalTime now) {
  if (!session_ || !heard_at_ || caller == peer_) return true;
  if (now - std::exchange(rival_heard_at_, now) > 2 * hold_ || !rival_since_) rival_since_ = now;
  const bool both_are_alive = *heard_at_ - *rival_since_ > kSilenceOfARestart;
  return now - *heard_at_ >= (caller.address == peer_->address && !both_are_alive ? kSilenceOfARestart : hold_);
}

void Channel::seal(Bytes content, MutableBytes datagram) {
  CORVANE_ASSERT(session_ && content.size() <= content_bytes());
  ByteWriter out(datagram);
  out(number_, Type::data, ++session_->sent);
  session_->ciphers.out.encrypt(session_->sent, content, out.take(content.size() + kTagBytes));
}

void Channel::send_now(Bytes content) {
  const MutableBytes datagram = MutableBytes(sealed_).first(kHeaderBytes + content.size() + kTagBytes);
  seal(content, datagram);
  transport_.send_now(*peer_, datagram);
}

void Channel::queue(Bytes content) {
  seal(content, transport_.queue(*peer_, kHeaderBytes + content.size() + kTagBytes));
}

}  // namespace corvane::trunk
