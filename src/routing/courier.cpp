#include "routing/courier.hpp"

#include <sodium.h>

#include <algorithm>

#include "base/assert.hpp"
#include "routing/stored.hpp"
#include "wire/datagram.hpp"

namespace corvane::routing {
namespace {

constexpr std::uint32_t kMagic = 0x43'56'52'02;  // "CVR", and the protocol's version
constexpr std::size_t kHeaderSize = 24;
constexpr std::size_t kTagSize = crypto_verify_16_BYTES;
constexpr std::size_t kPieceSize = wire::kMaxDatagramPayload - kHeaderSize - kTagSize;
constexpr std::size_t kMostAssemblies = 4;

/// Keyed BLAKE2b.
void write_tag(Bytes bytes, const Key& key, std::uint8_t* tag) {
  crypto_generichash(tag, kTagSize, bytes.data(), bytes.size(), key.data(), key.size());
}

}  // namespace

struct Courier::Header {
  NodeId from = 0;
  NodeId to = 0;
  std::uint64_t digest = 0;  ///< of the whole message
  std::uint16_t index = 0;
  std::uint16_t count = 0;

  static Header read(const std::uint8_t* at) {
    return {load_be<NodeId>(at + 4), load_be<NodeId>(at + 8), load_be<std::uint64_t>(at + 12),
            load_be<std::uint16_t>(at + 20), load_be<std::uint16_t>(at + 22)};
  }

  void write(std::uint8_t* at) const {
    store_be(at, kMagic);
    store_be(at + 4, from);
    store_be(at + 8, to);
    store_be(at + 12, digest);
    store_be(at + 20, index);
    store_be(at + 22, count);
  }
};

Key key_from(std::string_view show_key) {
  CORVANE_ASSERT(sodium_init() >= 0);
  const Blob text = encode(std::string(show_key));
  Key key;
  crypto_generichash(key.data(), key.size(), text.data(), text.size(), nullptr, 0);
  return key;
}

Courier::Courier(NodeId self, const Key& key, Outlet& outlet) : self_(self), key_(key), outlet_(outlet) {
  encoded_.reserve(4 * kPieceSize);
}

std::size_t Courier::send(NodeId to, const Message& message) {
  encoded_.clear();
  encode(message, encoded_);
  const std::size_t count = (encoded_.size() + kPieceSize - 1) / kPieceSize;
  CORVANE_ASSERT(count <= 0xffff);

  Header header{self_, to, digest_of(encoded_), 0, static_cast<std::uint16_t>(count)};
  for (Bytes rest = encoded_; !rest.empty(); ++header.index) {
    const Bytes piece = rest.first(std::min(rest.size(), kPieceSize));
    rest = rest.subspan(piece.size());
    std::array<std::uint8_t, wire::kMaxDatagramPayload> datagram;
    header.write(datagram.data());
    std::uint8_t* tag = std::ranges::copy(piece, datagram.data() + kHeaderSize).out;
    write_tag({datagram.data(), tag}, key_, tag);
    for (const Leg leg : kLegs) outlet_.send(leg, to, {datagram.data(), tag + kTagSize});
  }
  return encoded_.size() + count * (kHeaderSize + kTagSize);
}

Courier::Delivery Courier::receive(Bytes datagram) {
  if (datagram.size() <= kHeaderSize + kTagSize || load_be<std::uint32_t>(datagram.data()) != kMagic) return {};
  const Bytes body = datagram.first(datagram.size() - kTagSize);
  const Header header = Header::read(body.data());
  if (header.to != self_ || header.index >= header.count) return {};

  std::array<std::uint8_t, kTagSize> tag;
  write_tag(body, key_, tag.data());
  if (crypto_verify_16(tag.data(), body.data() + body.size()) != 0) return {};

  const Bytes piece = body.subspan(kHeaderSize);
  return header.count == 1 ? Delivery{true, header.from, decode<Message>(piece)} : assemble(header, piece);
}

Courier::Delivery Courier::assemble(const Header& header, Bytes piece) {
  std::vector<Assembly>& open = assemblies_[header.from];
  if (const auto found = std::ranges::find(open, header.digest, &Assembly::digest); found != open.end()) {
    std::rotate(found, found + 1, open.end());
  } else {
    if (open.size() == kMostAssemblies) open.erase(open.begin());
    open.push_back({header.digest});
  }
  auto& pieces = open.back().pieces;
  const bool is_new = pieces.try_emplace(header.index, piece.begin(), piece.end()).second;
  if (pieces.size() < header.count) return {.authentic = true, .from = header.from, .lacks_pieces = true};
  if (!is_new && header.index + 1 < header.count) return {true, header.from};

  Blob whole;
  for (const auto& [index, each] : pieces) whole.insert(whole.end(), each.begin(), each.end());
  return {true, header.from, decode<Message>(whole)};
}

}  // namespace corvane::routing
