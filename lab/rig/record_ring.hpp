// Evidence through a ring, where each record takes only the bytes of its own kind of fact.
#pragma once

#include "evidence/records.hpp"
#include "rig/ring.hpp"

namespace corvane::rig {

/// Safe in real time. A record that finds no room is counted by the ring, and fails the run.
class RecordWriter final : public evidence::Sink {
 public:
  explicit RecordWriter(Ring ring) : ring_(ring) {}

  void write(const evidence::Record& record) override;
  void foresee(Forecast& forecast) const { ring_.foresee_writing(forecast, 0); }

 private:
  Ring ring_;
};

/// Empties `ring` into `sink`.
void read_records(Ring ring, evidence::Sink& sink);

}  // namespace corvane::rig
