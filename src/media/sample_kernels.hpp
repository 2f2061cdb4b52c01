// The loops that a sound card runs over every sample, in the widest vectors that the processor has.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace corvane::media {

/// No vector holds more samples. Each function may read and write up to the next multiple of this, and is safe in real
/// time.
inline constexpr std::size_t kMostLanes = 16;

/// Makes each output from neighbouring samples, with coefficients of its own.
struct Filter {
  static constexpr std::size_t kMostOutputs = 64;

  struct alignas(64) Row {
    std::array<float, kMostOutputs> by_output{};
  };

  struct Channel {
    const float* window = nullptr;
    float* out = nullptr;
  };

  /// Output n is the sum of coefficients[row].by_output[n] * window[starts[n / kMostLanes] + n % kMostLanes + row].
  /// It may work out all kMostOutputs. Two channels take little longer than one, which is given twice.
  void run(Channel left, Channel right) const;

  /// Sets all the coefficients. Each output's lie on the cubics through four rows of a table, which follow each other
  /// and are each `rows` long, at its place after the second.
  void interpolate(const float* table, const Row& places);

  std::vector<Row> coefficients;
  std::size_t rows = 0;  ///< of those, that are in use
  std::size_t outputs = 0;
  std::array<std::size_t, kMostOutputs / kMostLanes> starts{};
};

/// Gives `row` the same coefficients as Filter::interpolate() would an output at `place`, from rows that are `width`
/// long.
void interpolate_row(const float* table, std::size_t width, float place, float* row);

/// From a full scale of 1 to 24 bits. What is beyond them is clipped, and NaN is silence.
void to_levels(const float* samples, std::uint32_t* levels, std::size_t count);
void to_samples(const std::int32_t* levels, float* samples, std::size_t count);

}  // namespace corvane::media
