#include "rig/record_ring.hpp"

#include <array>

namespace corvane::rig {
namespace {

struct [[gnu::packed]] Head {
  std::int64_t at;
  std::uint8_t kind;
};

template <class Kind>
void read_fact(Bytes bytes, evidence::Fact& fact) {
  fact = take_value<Kind>(bytes);
}

template <class... Kinds>
constexpr auto readers_of(std::type_identity<std::variant<Kinds...>>) {
  return std::array{&read_fact<Kinds>...};
}

constexpr auto kReaders = readers_of(std::type_identity<evidence::Fact>{});

}  // namespace

void RecordWriter::write(const evidence::Record& record) {
  const Head head{record.at.ns, static_cast<std::uint8_t>(record.fact.index())};
  std::visit([&](const auto& fact) { ring_.write(bytes_of(head), bytes_of(fact)); }, record.fact);
}

void read_records(Ring ring, evidence::Sink& sink) {
  evidence::Record record;
  ring.read([&](Bytes message) {
    const auto head = take_value<Head>(message);
    record.at = {head.at};
    kReaders.at(head.kind)(message, record.fact);
    sink.write(record);
  });
}

}  // namespace corvane::rig
