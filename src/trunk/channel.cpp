#include "trunk/channel.hpp"

#include <sodium.h>

#include "base/byte_cursor.hpp"

namespace corvane::trunk {
namespace {

enum class Type : std::uint8_t { hello = 1, retry, welcome, data };

/// Ends whose formats differ must not agree on keys.
constexpr std::array<std::uint8_t, 16> kPrologue{"corvane trunk 1"};

constexpr std::size_t kHeaderBytes = 9;
constexpr std::size_t kEchoBytes = 16;

/// The listener may have restarted. If it has only stalled, the old session goes on.
constexpr Duration kSilenceBeforeCalling = 500ms;
constexpr Duration kBetweenHellos = 100ms;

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

Bytes echo_of(Bytes hello) { return hello.subspan(kHeaderBytes, kEchoBytes); }

}  // namespace

Channel::Channel(const Key& key, std::optional<wire::Endpoint> listener, std::size_t mtu, Transport& transport)
    : key_(key),
      key_name_(name_of(key)),
      calls_(listener.has_value()),
      mtu_(mtu),
      transport_(transport),
      peer_(listener),
      token_(token_in<Token>(random_key())),
      opened_(mtu),
      sealed_(mtu) {
  CORVANE_ASSERT(mtu >= kLeastMtu && mtu <= kMostMtu);
}

std::optional<Bytes> Channel::receive(Bytes datagram, wire::Endpoint from, LocalTime arrived) {
  if (!datagram.empty() && static_cast<Type>(datagram[0]) == Type::data) return hear_data(datagram, from, arrived);
  if (!(calls_ ? hear_answer(datagram, arrived) : hear_hello(datagram, from))) ++counts_.forged;
  return std::nullopt;
}

// ---- The handshake

void Channel::tend(LocalTime now) {
  if (!calls_ || (heard_at_ && now - *heard_at_ < kSilenceBeforeCalling)) return;
  if (!call_) return call({}, now);
  if (now < call_->again_at) return;
  // The same hello, so that an answer counts however long the round trip is.
  call_->again_at = now + kBetweenHellos;
  transport_.send_now(*peer_, call_->hello);
}

void Channel::call(const Token& token, LocalTime now) {
  call_ = Call{{key_, kPrologue, random_key()}, {}, now + kBetweenHellos};
  std::array<std::uint8_t, sizeof(Token) + 2> payload{};
  store_be(copy_bytes(token, payload.data()), static_cast<std::uint16_t>(mtu_));
  ByteWriter out(call_->hello);
  out(Type::hello, key_name_);
  call_->handshake.write(payload, out.take(payload.size() + Handshake::kOverhead));
  transport_.send_now(*peer_, call_->hello);
}

bool Channel::hear_hello(Bytes hello, wire::Endpoint from) {
  if (hello.size() != sizeof(Hello) || static_cast<Type>(hello[0]) != Type::hello) return false;
  if (load_be<std::uint64_t>(&hello[1]) != key_name_) return false;
  if (offer_ && std::ranges::equal(hello, offer_->hello)) {
    transport_.send_now(from, offer_->welcome);
    return true;
  }
  Handshake handshake(key_, kPrologue, random_key());
  std::array<std::uint8_t, sizeof(Token) + 2> payload{};
  if (!handshake.read(hello.subspan(kHeaderBytes), payload)) return false;

  Offer offer{token_in<Hello>(hello)};
  const bool is_fresh = token_in<Token>(payload) == token_;
  ByteWriter out(offer.welcome);
  out(is_fresh ? Type::welcome : Type::retry);
  out.append(echo_of(hello));
  if (is_fresh) {
    const std::size_t mtu = std::min<std::size_t>(mtu_, load_be<std::uint16_t>(&payload[sizeof(Token)]));
    std::array<std::uint8_t, 2> agreed{};
    store_be(agreed.data(), static_cast<std::uint16_t>(mtu));
    if (mtu < kLeastMtu || !handshake.write(agreed, out.take(agreed.size() + Handshake::kOverhead))) return false;
    offer.session = {handshake.split(), mtu};
    offer_ = offer;
    token_ = token_in<Token>(random_key());
  } else {
    out.append(token_);
  }
  transport_.send_now(from, out.written());
  return true;
}

// Only somebody who has seen the hello can forge a retry, and could as well drop the hello.
bool Channel::hear_answer(Bytes answer, LocalTime arrived) {
  ByteReader in(answer);
  Type type{};
  in(type);
  const Bytes echo = in.take(kEchoBytes);
  const bool is_retry = type == Type::retry && in.rest().size() == sizeof(Token);
  if (!is_retry && (type != Type::welcome || answer.size() != sizeof(Welcome))) return false;
  if (!call_ || !std::ranges::equal(echo, echo_of(call_->hello))) {
    ++counts_.replayed;
  } else if (is_retry) {
    call(token_in<Token>(in.rest()), arrived);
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
  if (datagram.size() <= kHeaderBytes + kTagBytes || datagram.size() > mtu_) {
    ++counts_.forged;
    return std::nullopt;
  }
  const auto counter = load_be<std::uint64_t>(&datagram[1]);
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
    session_ = offer_->session;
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
    call_.reset();
  }
  session_->window.use(counter);
  return content;
}

void Channel::seal(Bytes content, MutableBytes datagram) {
  CORVANE_ASSERT(session_ && content.size() <= content_bytes());
  ByteWriter out(datagram);
  out(Type::data, ++session_->sent);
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
