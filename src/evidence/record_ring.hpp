// Evidence through a ring, where each record takes only the bytes of its own kind of fact.
#pragma once

#include "base/message_ring.hpp"
#include "evidence/records.hpp"

namespace corvane::evidence {

/// Safe in real time. A record that finds no room is counted by the ring.
class RecordWriter final : public Sink {
 public:
  explicit RecordWriter(MessageRing ring) : ring_(ring) {}

  /// The most that a record takes of a ring.
  static constexpr std::size_t kMostBytes = sizeof(Record) + 8;

  void write(const Record& record) override { push(record); }

  /// False if there was no room.
  bool push(const Record& record);

  const MessageRing& ring() const { return ring_; }

  void foresee(Forecast& forecast) const { ring_.foresee_writing(forecast, 0); }
  void forecast(Forecast& forecast, std::size_t records) const override {
    forecast.will_use(*this);
    ring_.foresee_appending(forecast, records * (sizeof(Played) + 16));
  }

 private:
  MessageRing ring_;
};

/// For the reader. To that side a ring that is just starting afresh seems to hold more than it can.
inline bool is_over_half_full(const MessageRing& ring) {
  const std::size_t backlog = ring.backlog();
  return backlog > ring.capacity() / 2 && backlog <= ring.capacity();
}

/// Empties `ring` into `sink`, or about `most_bytes` of it, and returns how many records that was.
std::size_t read_records(MessageRing ring, Sink& sink, std::size_t most_bytes = ~0U);

}  // namespace corvane::evidence
