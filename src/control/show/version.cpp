#include "control/show/version.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/random.hpp"
#include "control/stored.hpp"

namespace corvane::control {
namespace {

/// A box that has missed more versions than this is taken for a fork.
constexpr int kMostAncestors = 4096;
/// Of applies, and as many again of refusals.
constexpr int kMostReceipts = 1024;
constexpr std::uint32_t kLongestChunk = 1 << 20;

void trim_ancestors(proto::ShowVersion& version) {
  auto& ancestors = *version.mutable_ancestors();
  // The first version stays, since any box with the first file may found it again.
  if (ancestors.size() > kMostAncestors) ancestors.erase(ancestors.begin() + 1, ancestors.end() - kMostAncestors + 1);
}

bool is_refusal(const proto::ShowReceipt& receipt) { return outcome_of(receipt) == Outcome::refused; }

Key copy_key(const Keyring& keys, Generation generation, std::string_view purpose = "show value") {
  return derive_key(keys.key_of(kControllers, generation).value(), purpose);
}

}  // namespace

proto::VersionId to_proto(const ShowId& id) {
  proto::VersionId named;
  named.set_show(id.uid);
  named.set_number(id.version);
  named.set_digest(id.digest);
  return named;
}

bool includes(const proto::ShowVersion& version, const ShowId& other) {
  return other.digest == version.id().digest() || std::ranges::count(version.ancestors(), other.digest) > 0;
}

bool has_document_of(const proto::ShowVersion& version, ShowVersion number) {
  return number <= version.id().number() && version.id().number() - number <= version.unedited_for();
}

proto::ShowVersion child_of(const proto::ShowVersion& parent, ShowVersion number, Bytes document, std::uint64_t salt) {
  proto::ShowVersion child = parent;
  const std::uint64_t seed = Random(parent.id().digest()).fork(salt).next();
  *child.mutable_id() =
      to_proto({parent.id().show(), number, XXH3_64bits_withSeed(document.data(), document.size(), seed)});
  child.set_document(field_of(document));
  child.clear_unedited_for();
  child.add_ancestors(parent.id().digest());
  *child.mutable_parent_keepers() = parent.keepers();
  trim_ancestors(child);
  return child;
}

void add_parent(proto::ShowVersion& version, const proto::ShowVersion& other) {
  const auto add = [&](std::uint64_t digest) {
    if (!includes(version, {.digest = digest})) version.add_ancestors(digest);
  };
  std::ranges::for_each(other.ancestors(), add);
  add(other.id().digest());
  trim_ancestors(version);
  if (other.key_generation() > version.key_generation()) version.set_key_mark(other.key_mark());
  version.set_key_generation(std::max(version.key_generation(), other.key_generation()));
  version.set_oldest_key_generation(std::max(version.oldest_key_generation(), other.oldest_key_generation()));
}

const proto::ShowReceipt* find_receipt(const proto::RegisterValue& value, RequestKey request, std::uint64_t digest) {
  const proto::ShowReceipt* found = nullptr;
  for (const proto::ShowReceipt& receipt : value.receipts()) {
    if (receipt.request() != request) continue;
    if (receipt.digest() == digest) return &receipt;
    if (!is_refusal(receipt)) found = &receipt;
  }
  return found;
}

void put_receipt(proto::RegisterValue& value, const proto::ShowReceipt& receipt) {
  auto& all = *value.mutable_receipts();
  const auto same = std::find_if(all.begin(), all.end(), [&](const proto::ShowReceipt& it) {
    return it.request() == receipt.request() && it.digest() == receipt.digest();
  });
  (same == all.end() ? *all.Add() : *same) = receipt;
  const auto made_a_version = [](const proto::ShowReceipt& it) { return !is_refusal(it) && it.version() > 0; };
  const auto is_like_it = [&](const proto::ShowReceipt& it) {
    return !is_open(it) && made_a_version(it) == made_a_version(receipt);
  };
  if (std::count_if(all.begin(), all.end(), is_like_it) > kMostReceipts)
    all.erase(std::find_if(all.begin(), all.end(), is_like_it));
}

proto::ShowReceipt closed(proto::ShowReceipt receipt, Outcome outcome) {
  receipt.set_outcome(static_cast<std::uint32_t>(outcome));
  receipt.clear_parts();
  receipt.clear_altered_streams();
  receipt.clear_switched_off();
  receipt.clear_old_voters();
  receipt.clear_old_voter_list();
  return receipt;
}

proto::Copy encrypt_copy(const proto::RegisterValue& value, const Keyring& keys) {
  const Generation own = value.version().key_generation();
  const Key key = copy_key(keys, keys.find(own) ? own : keys.oldest().number);
  const Blob bytes = encrypt(bytes_in(value.SerializeAsString()), key);
  proto::Copy copy;
  *copy.mutable_id()->mutable_version() = value.version().id();
  copy.mutable_id()->set_digest(digest_of(bytes));
  copy.mutable_id()->set_size(static_cast<std::uint32_t>(bytes.size()));
  copy.set_bytes(field_of(bytes));
  return copy;
}

std::optional<proto::RegisterValue> decrypt_copy(Bytes copy, const Keyring& keys,
                                                 const std::function<Blob(Bytes)>& read_old) {
  for (const KeyGeneration& generation : keys.generations) {
    std::optional<Blob> plain = decrypt(copy, copy_key(keys, generation.number));
    if (const auto old = decrypt(copy, copy_key(keys, generation.number, "show copy")); old && read_old)
      plain = read_old(*old);
    if (proto::RegisterValue value; plain && value.ParseFromString(field_of(*plain)) && value.has_version())
      return value;
  }
  return std::nullopt;
}

proto::Copy chunk_of(const proto::Copy& copy, std::uint32_t offset, std::uint32_t size) {
  proto::Copy chunk;
  *chunk.mutable_id() = copy.id();
  chunk.set_offset(offset);
  if (offset < copy.bytes().size()) chunk.set_bytes(copy.bytes().substr(offset, size));
  return chunk;
}

std::uint32_t ChunkSizer::next(const proto::CopyId& copy, std::uint32_t offset) {
  const bool is_new = std::exchange(copy_, copy.digest()) != copy.digest();
  const bool is_repeat = !is_new && offset <= offset_;
  if (!is_repeat) {
    size_ = is_new ? std::min(copy.size(), kLongestChunk) : offset - offset_ < size_ ? size_ / 2 : size_;
    offset_ = offset;
  }
  return std::min(is_repeat ? kShortChunk : std::max(size_, kShortChunk), copy.size() - std::min(offset, copy.size()));
}

bool assemble(proto::Copy& incoming, const proto::Copy& chunk) {
  if (incoming.id().digest() != chunk.id().digest()) incoming.clear_bytes();
  *incoming.mutable_id() = chunk.id();
  const std::size_t held = incoming.bytes().size();
  if (chunk.offset() <= held && held - chunk.offset() < chunk.bytes().size())
    incoming.mutable_bytes()->append(chunk.bytes(), held - chunk.offset());
  if (incoming.bytes().size() < chunk.id().size()) return false;
  if (digest_of(bytes_in(incoming.bytes())) == chunk.id().digest()) return true;
  incoming.clear_bytes();
  return false;
}

}  // namespace corvane::control
