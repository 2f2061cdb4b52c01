// Passes the conductor's records on, and tells every lane at once while its slow packets are to be kept apart.
#pragma once

#include "evidence/doubt.hpp"
#include "installed/native_plant.hpp"

namespace corvane::installed {

class SharedDoubt final : public evidence::Sink {
 public:
  SharedDoubt(const NativePlant& plant, evidence::Sink& next) : plant_(plant), doubt_(next) {}

  void write(const evidence::Record& record) override {
    const TrueTime before = doubt_.until();
    doubt_.write(record);
    const TrueTime until = doubt_.until();
    if (until == before) return;
    for (NodeId node = 0; node < plant_.parts().show.nodes.size(); ++node) {
      for (std::size_t thread = 1; thread < native::kMostThreads; ++thread)
        plant_.channel(node).runs(thread).set_doubt(until == TrueTime::never() ? until
                                                                               : plant_.clock().to_machine(until));
    }
  }

 private:
  const NativePlant& plant_;
  evidence::Doubt doubt_;
};

}  // namespace corvane::installed
