// Of the blocks that a converter was given from a route's two sources, keeps only the samples that sounded.
#pragma once

#include <map>
#include <vector>

#include "evidence/records.hpp"

namespace corvane::evidence {

/// So a file has one `played` for each sample, whatever the number of sources. See media::Precedence.
class PrecedenceFilter {
 public:
  struct Block {
    TrueTime given;
    Played played;
    TrueTime final;            ///< after this, nothing can replace it
    bool is_released = false;  ///< it is kept only to cover the other source's blocks
  };

  /// False if the record needs no holding, and is to be used as it is.
  bool hold(TrueTime at, const Played& played) {
    return played.precedence != media::Precedence::only && add(at, played);
  }

  bool is_due(TrueTime now) const { return now >= due_; }

  /// What has become final, in the order in which each output fires it.
  std::vector<Block> release(TrueTime now = TrueTime::never());
  /// What is held of one output, up to the last block of `stream`, though it is not final.
  std::vector<Block> release_early(media::OutputId output, StreamId stream);

 private:
  bool add(TrueTime at, const Played& played);

  std::map<media::OutputId, std::multimap<media::SampleTime, Block>> held_;  ///< by the sample at which each fires
  TrueTime due_ = TrueTime::never();
};

}  // namespace corvane::evidence
