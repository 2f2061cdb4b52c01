// A device gives each sample once. This keeps the sound of outputs that several sources read, for the later ones.
#pragma once

#include <corvane.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <vector>

namespace corvane::gstreamer {

class SharedOutputs {
 public:
  struct Range {
    int first = 0;
    int count = 0;
  };

  /// Notes which outputs `reader` takes. An empty range forgets the reader.
  void set_reader(const void* reader, Range outputs);

  /// As corvane_receive_audio(), but only an error has a meaning.
  std::int64_t receive(corvane_device* device, Range outputs, std::int64_t first, std::span<std::int32_t> samples);

 private:
  /// What has been taken of one output, by show time less its jumps.
  struct History {
    static constexpr std::int64_t kLength = std::int64_t{2} * CORVANE_SAMPLE_RATE;  ///< as long as a device keeps it

    std::int64_t from = 0;
    std::int64_t until = 0;
    std::vector<std::int32_t> ring = std::vector<std::int32_t>(kLength);
  };

  std::int64_t receive_one(corvane_device* device, int output, std::int64_t first, std::span<std::int32_t> samples);

  std::mutex mutex_;
  std::map<const void*, Range> readers_;
  std::map<int, History> histories_;
};

}  // namespace corvane::gstreamer
