// Turns plain structs into compact bytes and back, field by field, for the cables and the disks alike.
#pragma once

#include <boost/pfr/core.hpp>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.hpp"
#include "base/key_value.hpp"
#include "base/time.hpp"
#include "routing/sense.hpp"

namespace corvane::routing {

/// Integers take seven bits a byte, the lowest first, with any sign folded into the lowest bit.
/// Lists, strings, options and variants begin with their length or their choice.
class Encoder {
 public:
  explicit Encoder(Blob& out) : out_(out) {}

  template <class T>
  void put(const T& value) {
    if constexpr (std::is_enum_v<T> || std::unsigned_integral<T>) {
      put_number(static_cast<std::uint64_t>(value));
    } else if constexpr (std::signed_integral<T>) {
      put_number(static_cast<std::uint64_t>(value) << 1 ^ (value < 0 ? ~std::uint64_t{0} : 0));
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { put(field); });
    }
  }
  void put(Duration span) { put(span.count()); }
  void put(const std::string& text) { put_bytes(text); }
  void put(const Blob& bytes) { put_bytes(bytes); }
  template <class T>
  void put(const std::vector<T>& list) {
    put(list.size());
    for (const T& each : list) put(each);
  }
  template <class T>
  void put(const std::optional<T>& option) {
    put(option.has_value());
    if (option) put(*option);
  }
  template <class... T>
  void put(const std::variant<T...>& choice) {
    put(choice.index());
    std::visit([this](const auto& chosen) { put(chosen); }, choice);
  }

 private:
  void put_bytes(const auto& bytes) {
    put(bytes.size());
    out_.insert(out_.end(), bytes.begin(), bytes.end());
  }
  void put_number(std::uint64_t number) {
    for (; number >= 0x80; number >>= 7) out_.push_back(static_cast<std::uint8_t>(number | 0x80));
    out_.push_back(static_cast<std::uint8_t>(number));
  }

  Blob& out_;
};

/// Safe on any bytes. It refuses what makes no sense, but cannot tell a lie: give it only what was authenticated.
class Decoder {
 public:
  explicit Decoder(Bytes in) : in_(in) {}

  /// Whether everything parsed, with nothing left over.
  bool finished() const { return sound_ && in_.empty(); }

  template <class T>
  void get(T& value) {
    if constexpr (std::is_enum_v<T> || std::unsigned_integral<T>) {
      value = static_cast<T>(get_number());
    } else if constexpr (std::signed_integral<T>) {
      const std::uint64_t folded = get_number();
      value = static_cast<T>(folded >> 1 ^ (0 - (folded & 1)));
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { get(field); });
    }
    sound_ = sound_ && makes_sense(value);
  }
  void get(Duration& span) {
    Duration::rep count = 0;
    get(count);
    span = Duration{count};
    sound_ = sound_ && makes_sense(span);
  }
  void get(std::string& text) { get_bytes(text); }
  void get(Blob& bytes) { get_bytes(bytes); }
  template <class T>
  void get(std::vector<T>& list) {
    list.clear();
    for (std::size_t left = get_length(); left > 0 && sound_; --left) get(list.emplace_back());
  }
  template <class T>
  void get(std::optional<T>& option) {
    option.reset();
    if (get_number() != 0) get(option.emplace(T{}));
  }
  template <class... T>
  void get(std::variant<T...>& choice) {
    std::uint64_t index = get_number();
    if (index >= sizeof...(T)) sound_ = false;
    ((index-- == 0 ? get(choice.template emplace<T>(T{})) : void()), ...);
  }

 private:
  void get_bytes(auto& bytes) {
    const std::size_t length = get_length();
    bytes.assign(in_.begin(), in_.begin() + static_cast<std::ptrdiff_t>(length));
    in_ = in_.subspan(length);
  }

  std::uint64_t get_number() {
    std::uint64_t number = 0;
    for (int shift = 0; shift < 64 && !in_.empty(); shift += 7) {
      const std::uint8_t byte = in_.front();
      in_ = in_.subspan(1);
      number |= std::uint64_t{byte & 0x7fu} << shift;
      if (byte < 0x80) return number;
    }
    sound_ = false;
    return 0;
  }

  /// Every element takes at least a byte, which bounds what a false length can allocate.
  std::size_t get_length() {
    const std::uint64_t length = get_number();
    if (length <= in_.size()) return length;
    sound_ = false;
    return 0;
  }

  Bytes in_;
  bool sound_ = true;
};

template <class T>
Blob encode(const T& value) {
  Blob bytes;
  Encoder(bytes).put(value);
  return bytes;
}

template <class T>
std::optional<T> decode(Bytes bytes) {
  T value{};
  Decoder decoder(bytes);
  decoder.get(value);
  if (!decoder.finished()) return std::nullopt;
  return value;
}

}  // namespace corvane::routing
