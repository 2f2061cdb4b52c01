#include "evidence/gzip.hpp"

#include <libdeflate.h>

#include <memory>

#include "base/assert.hpp"

namespace corvane::evidence {
namespace {

/// The quickest, since the rig packs on the machine that it is measuring.
constexpr int kLevel = 1;

}  // namespace

std::string pack(std::string_view text) {
  thread_local const std::unique_ptr<libdeflate_compressor, void (*)(libdeflate_compressor*)> packer(
      libdeflate_alloc_compressor(kLevel), libdeflate_free_compressor);
  std::string members;
  while (!text.empty()) {
    const std::string_view piece = text.substr(0, kMemberBytes);
    char member[kLongestMember];
    const std::size_t size = libdeflate_gzip_compress(packer.get(), piece.data(), piece.size(), member, sizeof member);
    CORVANE_ASSERT(size > 0);
    members.append(member, size);
    text.remove_prefix(piece.size());
  }
  return members;
}

std::optional<std::size_t> unpack_first(std::string_view members, std::string& text) {
  thread_local const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)> unpacker(
      libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  char piece[kMemberBytes];
  std::size_t read = 0;
  std::size_t written = 0;
  if (libdeflate_gzip_decompress_ex(unpacker.get(), members.data(), members.size(), piece, sizeof piece, &read,
                                    &written) != LIBDEFLATE_SUCCESS) {
    return std::nullopt;
  }
  text.append(piece, written);
  return read;
}

}  // namespace corvane::evidence
