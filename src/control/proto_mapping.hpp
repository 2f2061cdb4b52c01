// Copies plain structs to and from generated Protocol Buffers classes, matching their fields by name.
// Slow to compile: include it only in a source file that lists a schema, such as schema.cpp.
#pragma once

#include <google/protobuf/arena.h>
#include <google/protobuf/message_lite.h>

#include <array>
#include <boost/pfr/tuple_size.hpp>
#include <boost/preprocessor/seq/for_each_i.hpp>
#include <boost/preprocessor/variadic/size.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <concepts>
#include <filesystem>
#include <string>
#include <utility>
#include <variant>

#include "control/codec.hpp"
#include "control/validate.hpp"

namespace corvane::control::mapping {

/// The generated accessors of one field. Those that the field lacks are never called.
template <class Get, class Has, class Mutable, class Set, class Clear>
struct Field {
  Get get;
  Has has;
  Mutable mutate;
  Set set;
  Clear clear;
};

template <class... T>
constexpr Field<T...> field(T... accessors) {
  return {accessors...};
}

// clang-format off
#define CORVANE_FIELD(name) ::corvane::control::mapping::field(                 \
    [](const auto& proto) -> decltype(auto) { return proto.name(); },           \
    [](const auto& proto) { return proto.has_##name(); },                       \
    [](auto& proto) -> auto& { return *proto.mutable_##name(); },               \
    [](auto& proto, auto number) { proto.set_##name(number); },                 \
    [](auto& proto) { proto.clear_##name(); })
#define CORVANE_VISIT_MEMBER(r, data, index, name) visit(value.name, CORVANE_FIELD(name));
#define CORVANE_VISIT_CHOICE(r, data, index, name) visit(std::integral_constant<std::size_t, index>(), CORVANE_FIELD(name));

/// Lists the members of a struct. The message has a field of the same name for each.
#define CORVANE_FIELDS(Type, ...)                                                                          \
  template <> struct mapping::Schema<Type> {                                                               \
    static_assert(boost::pfr::tuple_size_v<Type> == BOOST_PP_VARIADIC_SIZE(__VA_ARGS__),                   \
                  "list every member of " #Type " here, and give each a field in the .proto file");        \
    static void members(auto& value, auto visit) {                                                         \
      BOOST_PP_SEQ_FOR_EACH_I(CORVANE_VISIT_MEMBER, _, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__))              \
    }                                                                                                      \
  }

/// Names the alternatives of a variant, in the variant's order. The message has a oneof with those names.
#define CORVANE_CHOICES(Type, ...)                                                                         \
  template <> struct mapping::Schema<Type> {                                                               \
    static_assert(std::variant_size_v<Type> == BOOST_PP_VARIADIC_SIZE(__VA_ARGS__),                        \
                  "name every alternative of " #Type " here, and give each a field in the .proto file");   \
    static void choices(auto visit) {                                                                      \
      BOOST_PP_SEQ_FOR_EACH_I(CORVANE_VISIT_CHOICE, _, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__))              \
    }                                                                                                      \
  }

/// Defines encode() and decode() for a type.
#define CORVANE_CODEC(Type, Proto)                                                                         \
  template <> struct mapping::Root<Type> : std::type_identity<Proto> {};                                   \
  template Proto to_mapped(const Type&);                                                                   \
  template std::optional<Type> from_mapped(const Proto&);                                                  \
  template void encode(const Type&, Blob&);                                                                \
  template std::optional<Type> decode(Bytes)
// clang-format on

/// By default a message wraps a number, a text or a list in one field, named `value`. An empty struct has no fields.
template <class T>
struct Schema {
  static void members(auto& value, auto visit) {
    static_assert(!std::is_aggregate_v<T> || std::is_empty_v<T>, "this struct needs a CORVANE_FIELDS line");
    if constexpr (!std::is_empty_v<T>) visit(value, CORVANE_FIELD(value));
  }
};

template <class T>
struct Schema<PerLeg<T>> {
  static void members(auto& value, auto visit) {
    visit(value.red, CORVANE_FIELD(red));
    visit(value.blue, CORVANE_FIELD(blue));
  }
};

template <class T>
struct Root;

template <class T>
concept Repeated = requires(T list) {
  list.Add();
};
template <class T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <class T>
concept Variant = requires(T choice) {
  choice.valueless_by_exception();
};
template <class T>
concept Number = std::is_arithmetic_v<T> || std::is_enum_v<T>;

/// A duration, or a struct of one number such as an instant or an address, is sent as that number.
template <class T>
constexpr auto number_in(const T& value) {
  if constexpr (Number<T>) {
    return value;
  } else if constexpr (std::same_as<T, Duration>) {
    return value.count();
  } else {
    const auto& [number] = value;
    return number;
  }
}

template <Number Wire, class T>
Wire to_wire(const T& value) {
  static_assert(sizeof(Wire) >= sizeof(T), "the field in the .proto file is too narrow");
  return static_cast<Wire>(number_in(value));
}

template <class T, class Wire>
void write(const T& value, Wire& wire);

template <class T, Generated Proto>
void write_field(const T& value, Proto& proto, auto field, bool even_if_empty = false) {
  using Wire = std::remove_cvref_t<decltype(field.get(proto))>;
  if constexpr (Optional<T>) {
    if (value) write_field(*value, proto, field, true);
  } else if constexpr (Number<Wire>) {
    field.set(proto, to_wire<Wire>(value));
  } else {
    write(value, field.mutate(proto));
    // A member that is all zeros adds no bytes, so a new member does not change the digest of a value that omits it.
    if constexpr (Generated<Wire>) {
      if (!even_if_empty && field.get(proto).ByteSizeLong() == 0) field.clear(proto);
    }
  }
}

template <class T, class Wire>
void write(const T& value, Wire& wire) {
  if constexpr (Generated<T>) {
    wire = value;
  } else if constexpr (Number<Wire>) {
    wire = to_wire<Wire>(value);
  } else if constexpr (std::same_as<T, std::filesystem::path>) {
    wire = value.native();
  } else if constexpr (std::same_as<Wire, std::string>) {
    wire.assign(reinterpret_cast<const char*>(value.data()), value.size());
  } else if constexpr (Repeated<Wire>) {
    for (const auto& each : value) write(each, *wire.Add());
  } else if constexpr (Variant<T>) {
    Schema<T>::choices([&](auto index, auto field) {
      if (value.index() == index) write_field(std::get<index>(value), wire, field, true);
    });
  } else {
    Schema<T>::members(value, [&](const auto& member, auto field) { write_field(member, wire, field); });
  }
}

/// A field that is absent reads as zero, whatever default the struct gives that member.
class Reader {
 public:
  bool ok() const { return ok_; }

  template <class T, class Wire>
  void read(T& value, const Wire& wire) {
    if constexpr (Generated<T>) {
      value = wire;
    } else if constexpr (Number<Wire>) {
      const auto number = static_cast<decltype(number_in(value))>(wire);
      ok_ &= static_cast<Wire>(number) == wire;
      value = T{number};
    } else if constexpr (std::same_as<Wire, std::string>) {
      read_bytes(value, wire);
    } else if constexpr (Repeated<Wire>) {
      value.clear();
      value.reserve(static_cast<std::size_t>(wire.size()));
      for (const auto& each : wire) read(value.emplace_back(), each);
    } else {
      read_message(value, wire);
    }
    ok_ = ok_ && makes_sense(value);
  }

 private:
  void read_bytes(auto& bytes, const std::string& wire) { bytes.assign(wire.begin(), wire.end()); }

  template <std::size_t Size>
  void read_bytes(std::array<std::uint8_t, Size>& bytes, const std::string& wire) {
    bytes = {};
    if (wire.size() == Size) std::copy(wire.begin(), wire.end(), bytes.begin());
    ok_ &= wire.size() == Size || wire.empty();
  }

  template <Variant T>
  void read_message(T& value, const Generated auto& proto) {
    bool known = false;
    Schema<T>::choices([&](auto index, auto field) {
      if (!field.has(proto)) return;
      this->read(value.template emplace<index>(std::variant_alternative_t<index, T>{}), field.get(proto));
      known = true;
    });
    ok_ &= known;
  }

  template <class T>
  void read_message(T& value, const Generated auto& proto) {
    Schema<T>::members(value, [&]<class Member>(Member& member, auto field) {
      if constexpr (Optional<Member>) {
        member.reset();
        if (field.has(proto)) this->read(member.emplace(typename Member::value_type{}), field.get(proto));
      } else {
        this->read(member, field.get(proto));
      }
    });
  }

  bool ok_ = true;
};

/// A generated message that lives on the stack, until it outgrows the status of a device with 64 routes.
template <Generated Proto>
class OnStack {
 public:
  Proto& operator*() { return proto_; }
  Proto* operator->() { return &proto_; }

 private:
  alignas(8) std::array<char, 48 * 1024> block_;
  google::protobuf::Arena arena_{block_.data(), block_.size()};
  Proto& proto_ = *google::protobuf::Arena::CreateMessage<Proto>(&arena_);
};

}  // namespace corvane::control::mapping

namespace corvane::control {

template <class T>
void encode(const T& value, Blob& out) {
  mapping::OnStack<typename mapping::Root<T>::type> proto;
  mapping::write(value, *proto);
  const std::size_t start = out.size();
  out.resize(start + proto->ByteSizeLong());
  proto->SerializeWithCachedSizesToArray(out.data() + start);
}

template <class T>
std::optional<T> decode(Bytes bytes) {
  mapping::OnStack<typename mapping::Root<T>::type> proto;
  if (!proto->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  return from_mapped<T>(*proto);
}

template <Generated Proto, class T>
Proto to_mapped(const T& value) {
  Proto proto;
  mapping::write(value, proto);
  return proto;
}

template <class T, Generated Proto>
std::optional<T> from_mapped(const Proto& proto) {
  T value{};
  mapping::Reader reader;
  reader.read(value, proto);
  if (!reader.ok()) return std::nullopt;
  return value;
}

}  // namespace corvane::control
