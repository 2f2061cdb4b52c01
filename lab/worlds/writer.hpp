// Writes a run's evidence: the manifest, and one text file for each witness.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.hpp"
#include "evidence/manifest.hpp"
#include "evidence/records.hpp"

namespace corvane::evidence {

/// Its sinks allocate and write files, so they are not for real-time threads. Different sinks may be used by different
/// threads. No file is held open between writes, so a plant of any size fits the limit on descriptors.
class Writer {
 public:
  /// Replaces `run`/evidence. The nodes' files may be `packed`, to a fifth of their size.
  static Result<std::unique_ptr<Writer>> create(const std::filesystem::path& run, Manifest manifest,
                                                bool packed = false);

  virtual ~Writer() = default;

  /// The same sink serves all of a node's lives.
  virtual Sink& node(NodeId node) = 0;

  /// Takes a PowerOn for each node's every Boot, the first too, and a PowerOff for each kill; both no later than the
  /// deed.
  virtual Sink& conductor() = 0;

  /// Writes out all that one witness has said so far, so that its file is good up to here even if it gets no more.
  virtual void seal(NodeId node) = 0;
  virtual void seal_conductor() = 0;

  /// Waits until what has been sealed would outlive a power cut.
  virtual void sync(NodeId node) = 0;

  /// After the last record. Reports the first error of any write.
  virtual Result<> finish(const Measurements& measured) = 0;
};

}  // namespace corvane::evidence
