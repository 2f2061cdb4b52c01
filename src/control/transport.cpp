#include "control/transport.hpp"

#include <sodium.h>

#include <algorithm>
#include <utility>

#include "control/stored.hpp"
#include "wire/datagram.hpp"

namespace corvane::control {
namespace {

/// "CVR", and the version of the header. Adding a field to a message does not change it.
constexpr std::uint32_t kMagic = 0x43'56'52'03;
constexpr std::size_t kHeaderSize = 36;
constexpr std::size_t kTagSize = crypto_verify_16_BYTES;
constexpr std::size_t kPieceSize = wire::kMaxDatagramPayload - kHeaderSize - kTagSize;

/// A datagram chooses its own sender, and in a plant without keys its signer too, so each level needs a bound.
constexpr std::size_t kMostAssembliesOfSender = 4;
constexpr std::size_t kMostAssembliesOfSigner = 32;
constexpr std::size_t kMostBytesOfSigner = 32 << 20;
constexpr std::size_t kMostBytes = 128 << 20;
constexpr std::size_t kBookkeepingOfPiece = 256;

/// In pieces. It takes 0.1 ms on a link of 1 Gb/s, and is enough for a chunk of the show.
constexpr int kLongestBurst = 8;
/// One recipient is sent this share of its slowest link, and at most 100 Mb/s. All together are sent 200 Mb/s.
constexpr double kShareOfLink = 0.15;
constexpr Duration kLeastPieceTime = 125us;
constexpr Duration kPieceTimeForAll = 60us;
/// For a box to read a long message, act on it and save it.
constexpr Duration kTimeToTakeInAPiece = 100us;

Duration piece_time(double bits_per_second) {
  const double share = kShareOfLink * std::max(bits_per_second, 1e6);
  return std::max(kLeastPieceTime, from_seconds(8 * wire::kMaxDatagramPayload / share));
}

/// Keyed BLAKE2b.
void write_tag(Bytes bytes, const Key& key, std::uint8_t* tag) {
  crypto_generichash(tag, kTagSize, bytes.data(), bytes.size(), key.data(), key.size());
}

bool has_tag(Bytes datagram, const Key& key) {
  std::array<std::uint8_t, kTagSize> tag;
  write_tag(datagram.first(datagram.size() - kTagSize), key, tag.data());
  return crypto_verify_16(tag.data(), datagram.last(kTagSize).data()) == 0;
}

}  // namespace

ControlTransport::Header ControlTransport::Header::read(const std::uint8_t* at) {
  return {load_be<Uid>(at + 4),
          load_be<Uid>(at + 8),
          load_be<std::uint32_t>(at + 12),
          {load_be<Holder>(at + 16), load_be<Generation>(at + 20)},
          load_be<std::uint64_t>(at + 24),
          load_be<std::uint16_t>(at + 32),
          load_be<std::uint16_t>(at + 34)};
}

void ControlTransport::Header::write(std::uint8_t* at) const {
  store_be(at, kMagic);
  store_be(at + 4, from);
  store_be(at + 8, to);
  store_be(at + 12, show);
  store_be(at + 16, signer.holder);
  store_be(at + 20, signer.generation);
  store_be(at + 24, digest);
  store_be(at + 32, index);
  store_be(at + 34, count);
}

ControlTransport::ControlTransport(Uid self, Outlet& outlet, std::uint32_t show)
    : self_(self), show_(show), outlet_(outlet) {
  encoded_.reserve(4 * kPieceSize);
}

Uid ControlTransport::sender_of(Bytes datagram) {
  return datagram.size() < kHeaderSize ? 0 : Header::read(datagram.data()).from;
}

Uid ControlTransport::recipient_of(Bytes datagram) {
  return datagram.size() < kHeaderSize ? 0 : Header::read(datagram.data()).to;
}

std::optional<Key> ControlTransport::key_for(const Header& header) const {
  const Keyring& ring = outlet_.keys().ring();
  if (!is_multicast(header.to)) return ring.key_of(header.signer.holder, header.signer.generation);
  const KeyGeneration* generation = ring.find(header.signer.generation);
  return generation ? std::optional(derive_key(generation->plant, "everyone")) : std::nullopt;
}

std::size_t ControlTransport::send(Uid to, const Message& message, Place place) {
  const Keyring& ring = outlet_.keys().ring();
  return send(to, message, {holder_of(ring.box), ring.newest().number}, {}, place);
}

std::size_t ControlTransport::send(Uid to, const Message& message, Signer signer, std::optional<Leg> only,
                                   Place place) {
  encoded_.clear();
  encode(message, encoded_);
  const std::size_t count = (encoded_.size() + kPieceSize - 1) / kPieceSize;
  if (count > 0xffff) return 0;

  Header header{self_, to, show_, signer, digest_of(encoded_), 0, static_cast<std::uint16_t>(count)};
  const std::optional<Key> key = key_for(header);
  if (!key) return 0;
  const bool is_bulk = place == Place::behind;
  if (paces_ && count > kLongestBurst) {
    enqueue({header, *key, only, message.index(), encoded_, is_bulk});
    return 0;
  }
  if (const auto queue = queues_.find(to); queue != queues_.end() && !queue->second.messages.empty()) {
    std::erase_if(queue->second.messages, [&](const Outgoing& older) { return older.kind == message.index(); });
    if (queue->second.messages.empty()) std::erase(busy_, to);
  }
  for (; header.index < count; ++header.index) send_piece(header, encoded_, *key, only, is_bulk);
  return encoded_.size() + count * (kHeaderSize + kTagSize);
}

void ControlTransport::send_piece(const Header& header, Bytes encoded, const Key& key, std::optional<Leg> only,
                                  bool is_bulk) {
  const Bytes rest = encoded.subspan(header.index * kPieceSize);
  std::array<std::uint8_t, wire::kMaxDatagramPayload> datagram;
  header.write(datagram.data());
  std::uint8_t* tag = copy_bytes(rest.first(std::min(rest.size(), kPieceSize)), datagram.data() + kHeaderSize);
  write_tag({datagram.data(), tag}, key, tag);
  const Bytes whole{datagram.data(), tag + kTagSize};
  for (const Leg leg : kLegs) {
    if (leg != only.value_or(leg)) continue;
    is_bulk ? outlet_.send_bulk(leg, header.to, whole) : outlet_.send(leg, header.to, whole);
  }
}

// A message that has begun is finished, or a stream of edits would keep every one of them from arriving.
void ControlTransport::enqueue(Outgoing&& message) {
  const Header& header = message.header;
  Queue& queue = queues_[header.to];
  if (queue.messages.empty()) busy_.push_back(header.to);
  const auto is_same = [&](const Outgoing& each) { return each.header.digest == header.digest; };
  if (std::ranges::any_of(queue.messages, is_same)) return;
  std::erase_if(queue.messages, [&](const Outgoing& older) {
    return older.kind == message.kind && (older.header.index == 0 || older.is_repeat);
  });
  message.is_repeat = header.digest == queue.last_digest;
  queue.messages.push_back(std::move(message));
}

void ControlTransport::set_link_rate(Uid to, double bits_per_second, Duration byte_time) {
  queues_[to].piece_time = piece_time(bits_per_second);
  queues_[to].shared_time = byte_time * static_cast<std::int64_t>(kPieceSize);
}

std::pair<Duration, Duration> ControlTransport::pace_of(Uid to, std::size_t bytes) const {
  const auto pieces = static_cast<std::int64_t>((bytes + kPieceSize - 1) / kPieceSize);
  const auto queue = queues_.find(to);
  if (!paces_ || pieces <= kLongestBurst || queue == queues_.end()) return {};
  return {pieces * queue->second.piece_time, pieces * std::max(kPieceTimeForAll, queue->second.shared_time)};
}

LocalTime ControlTransport::taken_in_by(Uid to, LocalTime now) const {
  const auto found = queues_.find(to);
  if (found == queues_.end()) return Queue().taken_in_by;
  const Queue& queue = found->second;
  if (queue.messages.empty()) return queue.taken_in_by;
  for (const Outgoing& message : queue.messages)
    now +=
        (message.header.count - message.header.index) * queue.piece_time + message.header.count * kTimeToTakeInAPiece;
  return now;
}

LocalTime ControlTransport::run(LocalTime now) {
  while (!busy_.empty()) {
    // The oldest first, so that a few recipients have their whole messages before many have a part.
    const LocalTime soonest = std::max(now, line_free_);
    const auto due_of = [&](Uid to) { return std::max(soonest, queues_[to].due); };
    // Only the few that were just sent to can be due later, so neither search goes far.
    auto next = std::ranges::find(busy_, soonest, due_of);
    if (next == busy_.end()) next = std::ranges::min_element(busy_, {}, due_of);
    if (const LocalTime due = due_of(*next); due > now) return due;
    Queue& queue = queues_[*next];
    Outgoing& message = queue.messages.front();
    Header& header = message.header;
    const int burst = std::max(1, static_cast<int>(kLongestBurst * kLeastPieceTime / queue.piece_time));
    const int pieces = std::min(burst, header.count - header.index);
    for (int sent = 0; sent < pieces; ++sent, ++header.index)
      send_piece(header, message.encoded, message.key, message.only, message.is_bulk);
    queue.due = now + pieces * queue.piece_time;
    line_free_ = std::max(line_free_, now - kLongestBurst * kLeastPieceTime) +
                 pieces * std::max(kPieceTimeForAll, queue.shared_time);
    if (header.index < header.count) continue;
    queue.last_digest = header.digest;
    queue.taken_in_by = now + header.count * kTimeToTakeInAPiece;
    queue.messages.erase(queue.messages.begin());
    if (queue.messages.empty()) busy_.erase(next);
  }
  return LocalTime::never();
}

ControlTransport::Delivery ControlTransport::receive(Bytes datagram) {
  if (datagram.size() < sizeof kMagic || load_be<std::uint32_t, 3>(datagram.data()) != kMagic >> 8) return {};
  if (load_be<std::uint32_t>(datagram.data()) != kMagic) return {.dropped = Drop::other_protocol};
  if (datagram.size() <= kHeaderSize + kTagSize) return {};
  const Header header = Header::read(datagram.data());
  if ((header.to != self_ && !is_multicast(header.to)) || header.index >= header.count) return {};

  Delivery delivery{.from = header.from, .signer = header.signer, .is_for_everyone = is_multicast(header.to)};
  if (header.show != show_ && header.show != 0 && show_ != 0) {
    delivery.dropped = Drop::other_show;
    return delivery;
  }
  if (const std::optional<Key> key = key_for(header); !key || !has_tag(datagram, *key)) {
    delivery.dropped = Drop::wrong_key;
    return delivery;
  }
  // What is said to all is signed with a key that every box has, so it must never count as a piece of a command.
  if (is_multicast(header.to) && header.count != 1) return {};

  delivery.authentic = true;
  const Bytes piece = datagram.subspan(kHeaderSize, datagram.size() - kHeaderSize - kTagSize);
  if (header.count == 1) {
    open(header, piece, delivery);
  } else if (const std::optional<Blob> whole = assemble(header, piece, delivery)) {
    open(header, *whole, delivery);
  }
  return delivery;
}

ControlTransport::Delivery ControlTransport::receive_once(Leg leg, Bytes datagram) {
  Delivery delivery = receive(datagram);
  if (!delivery.message) return delivery;
  const auto first = std::ranges::find_if(
      first_copies_, [&](const FirstCopy& it) { return it.from == delivery.from && it.digest == delivery.digest; });
  if (first == first_copies_.end()) {
    std::shift_right(first_copies_.begin(), first_copies_.end(), 1);
    first_copies_.front() = {leg, delivery.from, delivery.digest};
  } else if (first->leg != leg) {
    *first = {};
    delivery.message.reset();
  }
  return delivery;
}

/// Forgets the oldest messages of the datagram's signer, and then those of the signers that have been silent longest.
void ControlTransport::make_room(const Header& header) {
  std::vector<Assembly>& own = assemblies_[header.signer.holder].messages;
  const auto bytes_in = [](const std::vector<Assembly>& messages) {
    std::size_t bytes = 0;
    for (const Assembly& each : messages) bytes += each.bytes;
    return bytes;
  };
  const auto forget = [&](std::vector<Assembly>::iterator oldest) {
    assembled_bytes_ -= oldest->bytes;
    own.erase(oldest);
  };
  if (std::cmp_greater(std::ranges::count(own, header.from, &Assembly::from), kMostAssembliesOfSender))
    forget(std::ranges::find(own, header.from, &Assembly::from));
  while (own.size() > kMostAssembliesOfSigner || bytes_in(own) > kMostBytesOfSigner) forget(own.begin());
  while (assembled_bytes_ > kMostBytes) {
    const auto silent = assemblies_.extract(by_last_piece_.extract(by_last_piece_.begin()).mapped());
    assembled_bytes_ -= bytes_in(silent.mapped().messages);
  }
}

std::optional<Blob> ControlTransport::assemble(const Header& header, Bytes piece, Delivery& delivery) {
  auto& [messages, last_piece] = assemblies_[header.signer.holder];
  by_last_piece_.erase(std::exchange(last_piece, ++pieces_received_));
  by_last_piece_[last_piece] = header.signer.holder;
  const auto found = std::ranges::find_if(
      messages, [&](const Assembly& each) { return each.from == header.from && each.digest == header.digest; });
  if (found != messages.end()) {
    std::rotate(found, found + 1, messages.end());
  } else {
    messages.push_back({header.from, header.digest});
  }
  const bool is_new = messages.back().pieces.try_emplace(header.index, piece.begin(), piece.end()).second;
  if (is_new) {
    messages.back().bytes += piece.size() + kBookkeepingOfPiece;
    assembled_bytes_ += piece.size() + kBookkeepingOfPiece;
    make_room(header);
  }
  if (messages.empty()) return std::nullopt;
  const auto& pieces = messages.back().pieces;
  delivery.lacks_pieces = pieces.size() < header.count;
  if (delivery.lacks_pieces || (!is_new && header.index + 1 < header.count)) return std::nullopt;

  Blob whole;
  for (const auto& [index, each] : pieces) whole.insert(whole.end(), each.begin(), each.end());
  return whole;
}

void ControlTransport::open(const Header& header, Bytes encoded, Delivery& delivery) {
  delivery.digest = digest_of(encoded);
  delivery.is_known = is_known_ && !is_multicast(header.to) && is_known_(header.from, delivery.digest);
  if (delivery.is_known) return;
  delivery.message = decode<Message>(encoded);
  if (is_multicast(header.to) && !(delivery.message && is_for_everyone(*delivery.message))) {
    delivery = {};
  } else if (!delivery.message) {
    delivery.dropped = Drop::not_understood;
  } else if (const auto* update = std::get_if<KeyUpdate>(&*delivery.message)) {
    apply(*update, *key_for(header));
    delivery.message.reset();
  }
}

/// A recorded update changes nothing: it names another life, or gives a generation that the box has or knows to be
/// retired. An earlier build names no life, and so can give no generation before the box's oldest.
void ControlTransport::apply(const KeyUpdate& update, const Key& key) {
  KeyStore& keys = outlet_.keys();
  Keyring ring = keys.ring();
  const bool is_fresh = update.life == life_.value_or(update.life);
  if (ring.box.empty() || (!is_fresh && update.life != 0)) return;
  keys.note_retired_before(update.oldest);
  const std::optional<Blob> fields = decrypt(update.encrypted, key);
  const std::optional<KeyGeneration> offered = fields ? decode<KeyGeneration>(*fields) : std::nullopt;
  if (offered && offered->number > 0 && ring.is_secret() && !ring.find(offered->number)) {
    const Generation number = offered->number;
    if (number >= keys.retired_before() && (is_fresh || number > ring.oldest().number))
      ring.generations.insert(std::ranges::upper_bound(ring.generations, number, {}, &KeyGeneration::number), *offered);
  }
  while (ring.generations.size() > 1 && ring.oldest().number < update.oldest)
    ring.generations.erase(ring.generations.begin());
  // The oldest stays until it is retired, as the controller gives it to every box, for the sake of those that leave.
  if (ring.generations.size() > Keyring::kMostInABox) ring.generations.erase(ring.generations.begin() + 1);
  if (ring != keys.ring()) keys.replace(std::move(ring));
}

}  // namespace corvane::control
