#include "evidence/record_ring.hpp"

#include <array>

namespace corvane::evidence {
namespace {

struct [[gnu::packed]] Head {
  std::int64_t at;
  std::uint8_t kind;
};

template <class Kind>
void read_fact(Bytes bytes, Fact& fact) {
  fact = take_value<Kind>(bytes);
}

template <class... Kinds>
constexpr auto readers_of(std::type_identity<std::variant<Kinds...>>) {
  return std::array{&read_fact<Kinds>...};
}

constexpr auto kReaders = readers_of(std::type_identity<Fact>{});

}  // namespace

bool RecordWriter::push(const Record& record) {
  const Head head{record.at.ns, static_cast<std::uint8_t>(record.fact.index())};
  return std::visit([&](const auto& fact) { return ring_.write(bytes_of(head), bytes_of(fact)); }, record.fact);
}

std::size_t read_records(MessageRing ring, Sink& sink, std::size_t most_bytes) {
  Record record;
  std::size_t count = 0;
  ring.read(
      [&](Bytes message) {
        const auto head = take_value<Head>(message);
        record.at = {head.at};
        kReaders.at(head.kind)(message, record.fact);
        sink.write(record);
        ++count;
      },
      most_bytes);
  return count;
}

}  // namespace corvane::evidence
