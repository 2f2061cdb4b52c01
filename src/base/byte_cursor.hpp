// Cursors that read and write big-endian fields in turn. A layout is written once, as a template over both.
#pragma once

#include <algorithm>
#include <bit>
#include <concepts>
#include <type_traits>

#include "base/assert.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace corvane {

template <class T>
concept WholeNumber = std::integral<T> || std::is_enum_v<T>;

/// Reads zeros once it has run off the end, and remembers that it did.
class ByteReader {
 public:
  explicit ByteReader(Bytes bytes) : rest_(bytes) {}

  bool ok() const { return ok_; }
  Bytes rest() const { return rest_; }

  Bytes take(std::size_t size) {
    if (size > rest_.size()) ok_ = false, size = rest_.size();
    const Bytes taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }
  void skip(std::size_t size) { take(size); }

  template <std::size_t Size, WholeNumber T>
  void sized(T& field) {
    const Bytes bytes = take(Size);
    field = ok_ ? load_be<T, Size>(bytes.data()) : T{};
  }

  template <class... Fields>
  void operator()(Fields&... fields) {
    (read(fields), ...);
  }

 private:
  template <WholeNumber T>
  void read(T& field) {
    sized<sizeof(T)>(field);
  }
  template <class Base>
  void read(Instant<Base>& field) {
    read(field.ns);
  }
  void read(float& field) {
    std::uint32_t bits = 0;
    read(bits);
    field = std::bit_cast<float>(bits);
  }
  void read(double& field) {
    std::uint64_t bits = 0;
    read(bits);
    field = std::bit_cast<double>(bits);
  }

  Bytes rest_;
  bool ok_ = true;
};

/// The caller provides room for everything that it writes.
class ByteWriter {
 public:
  explicit ByteWriter(MutableBytes room) : room_(room) {}

  MutableBytes written() const { return room_.first(used_); }

  MutableBytes take(std::size_t size) {
    CORVANE_ASSERT(size <= room_.size() - used_);
    used_ += size;
    return room_.subspan(used_ - size, size);
  }
  void skip(std::size_t size) { std::ranges::fill(take(size), 0); }
  void append(Bytes bytes) { std::ranges::copy(bytes, take(bytes.size()).begin()); }

  template <std::size_t Size, WholeNumber T>
  void sized(T field) {
    store_be<T, Size>(take(Size).data(), field);
  }

  template <class... Fields>
  void operator()(const Fields&... fields) {
    (write(fields), ...);
  }

 private:
  template <WholeNumber T>
  void write(T field) {
    sized<sizeof(T)>(field);
  }
  template <class Base>
  void write(Instant<Base> field) {
    write(field.ns);
  }
  void write(float field) { write(std::bit_cast<std::uint32_t>(field)); }
  void write(double field) { write(std::bit_cast<std::uint64_t>(field)); }

  MutableBytes room_;
  std::size_t used_ = 0;
};

}  // namespace corvane
