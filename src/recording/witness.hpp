// The pen that a node's stand-ins share, which keeps their records in order of time.
#pragma once

#include "evidence/records.hpp"

namespace corvane::recording {

class Witness final : public evidence::Sink {
 public:
  Witness(evidence::Sink& sink, TrueTime power_up) : sink_(sink), now_(power_up) {}

  /// The instant of the present turn.
  TrueTime now() const { return now_; }
  void move_to(TrueTime now) { now_ = now; }

  /// Dated at the turn.
  void write(const evidence::Fact& fact) { sink_.write({now_, fact}); }

  /// In real time the converters' own dates run ahead of the turn, and would put later records out of order.
  void write(const evidence::Record& record) override { record.at == now_ ? sink_.write(record) : write(record.fact); }

 private:
  evidence::Sink& sink_;
  TrueTime now_;
};

}  // namespace corvane::recording
