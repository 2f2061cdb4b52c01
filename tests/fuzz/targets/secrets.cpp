// The files of keys and tokens, and what lies behind a cipher or a compression that no mutation would get through.
#include <libdeflate.h>

#include <thread>

#include "api/access.hpp"
#include "control/codec.hpp"
#include "control/transport.hpp"
#include "fuzz/tape.hpp"
#include "os/file_disk.hpp"
#include "os/key_file.hpp"
#include "show/document.hpp"
#include "worlds/scratch.hpp"

namespace corvane::fuzz {
namespace {

using control::KeyGeneration;
using control::Keyring;

std::filesystem::path private_file(const char* name, Bytes bytes) {
  static const evidence::Scratch folder;
  const std::filesystem::path file = folder.path() / name;
  write_file(file, bytes);
  std::filesystem::permissions(file, std::filesystem::perms::owner_all);
  return file;
}

Keyring show_keys() {
  Keyring ring{.plant_id = 7};
  for (const char* secret : {"one", "two"})
    ring.generations.push_back(KeyGeneration::of_show(ring.generations.size() + 1, control::derive_key({}, secret)));
  return ring;
}

void feed_keys(Bytes input) {
  const std::filesystem::path file = private_file("keys", input);
  const Result<Keyring> ring = os::read_key_file(file);
  CORVANE_ASSERT(ring || ring.error().message.starts_with(file.string()));
  if (!ring) return;
  CORVANE_ASSERT(ring->is_secret() && os::parse_keys(os::text_of(*ring), file).value() == *ring);
}

Inputs key_files() {
  Keyring retired = show_keys();
  retired.generations.front().retired = true;
  return {blob_of(os::text_of(retired)), blob_of(os::text_of(show_keys().for_box("amp")))};
}

void feed_tokens(Bytes input) {
  const Result<api::Access> access = api::Access::load(private_file("tokens", input));
  if (!access) return;
  CORVANE_ASSERT(access->identify(http::Fields{}).role == api::Role::stranger);
  CORVANE_ASSERT(access->identify(http::Fields{{"authorization", "Bearer "}}).role == api::Role::stranger);
}

Inputs token_files() { return {blob_of("# crew\noperator anna 0123456789abcdef\nviewer wall fedcba9876543210\n")}; }

struct Box final : control::Outlet {
  explicit Box(Keyring ring) : key_store(std::move(ring)) {}
  void send(Leg, Uid, Bytes datagram) override { last_sent = blob_of(datagram); }
  void commit(Transaction) override {}
  control::KeyStore& keys() override { return key_store; }

  control::KeyStore key_store;
  Blob last_sent;
};

/// Each piece is the oldest generation to keep, and then what a KeyUpdate encrypts.
void feed_key_updates(Bytes input) {
  Box box(show_keys().for_box("amp"));
  control::ControlTransport courier(1, box);
  for (const Blob& piece : pieces_of(input)) {
    if (piece.empty()) continue;
    const KeyGeneration present = box.key_store.ring().newest();
    const control::KeyUpdate update{control::encrypt(Bytes(piece).subspan(1), present.secret), piece[0]};
    control::ControlTransport(2, box).send(1, update);
    courier.receive(std::exchange(box.last_sent, {}));
    const Keyring& ring = box.key_store.ring();
    CORVANE_ASSERT(!ring.generations.empty() && ring.generations.size() <= Keyring::kMostInABox);
    CORVANE_ASSERT(ring.newest().number >= present.number);
  }
}

Inputs key_updates() {
  const auto offer = [](std::uint8_t number) {
    return after({number}, control::encode(KeyGeneration::of_show(number, {number})));
  };
  return {offer(3), joined({offer(3), offer(5), offer(4)})};
}

/// What a box's FILE.keys encrypts.
void feed_saved_keys(Bytes input) {
  const Keyring given = show_keys().for_box("amp");
  const std::filesystem::path file = private_file("disk.keys", {});
  {
    os::FileDisk disk(file, show::DiskState::empty);
    disk.poll({});
    disk.commit({{"keys", control::encrypt(input, control::derive_key(given.newest().secret, "saved keys"))}}, {});
    while (!disk.poll({})) std::this_thread::yield();
  }
  const Keyring ring = os::keep_box_keys(file, given)->ring();
  CORVANE_ASSERT(ring.box == given.box && !ring.generations.empty() && ring.generations.size() <= Keyring::kMostInABox);
}

Inputs saved_keys() { return {control::encode(show_keys().for_box("amp"))}; }

/// What a stored show deflates.
void feed_document(Bytes input) {
  static libdeflate_compressor* const compressor = libdeflate_alloc_compressor(0);
  Blob document(4 + libdeflate_deflate_compress_bound(compressor, input.size()));
  store_be(document.data(), static_cast<std::uint32_t>(input.size()));
  const std::size_t room = document.size() - 4;
  document.resize(4 + libdeflate_deflate_compress(compressor, input.data(), input.size(), &document[4], room));
  const Result<show::Show> show = show::from_document(document);
  if (show) CORVANE_ASSERT(show::from_document(show::to_document(*show)).has_value());
}

Inputs documents() { return {control::encode(recording().show)}; }

const Enlist keys("keys", {feed_keys, key_files});
const Enlist tokens("tokens", {feed_tokens, token_files});
const Enlist key_update("key_update", {feed_key_updates, key_updates});
const Enlist box_keys("saved_keys", {feed_saved_keys, saved_keys});
const Enlist document("document", {feed_document, documents});

}  // namespace
}  // namespace corvane::fuzz
