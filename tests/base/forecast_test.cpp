#include "base/forecast.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace corvane {
namespace {

alignas(kCacheLineBytes) const std::array<std::uint8_t, 100 * kCacheLineBytes> kMemory{};

/// A line that is to be written is given as its negative.
std::vector<std::ptrdiff_t> lines_of(const Forecast& forecast) {
  std::vector<std::ptrdiff_t> lines;
  forecast.for_each_span([&](const std::uint8_t* first, std::ptrdiff_t count, bool is_written) {
    const std::ptrdiff_t from = (first - kMemory.data()) / std::ptrdiff_t{kCacheLineBytes};
    for (std::ptrdiff_t line = from; line < from + count; ++line) lines.push_back(is_written ? -line : line);
  });
  return lines;
}

TEST(Forecast, ListsEachLineThatASpanTouchesAndNoOther) {
  Forecast forecast;
  forecast.will_read(&kMemory[63], 2);
  forecast.will_write(&kMemory[128], 64);
  forecast.will_read(&kMemory[500], std::size_t{0});
  forecast.will_read(nullptr);
  forecast.will_read(&kMemory[192], &kMemory[256]);
  EXPECT_EQ(lines_of(forecast), (std::vector<std::ptrdiff_t>{0, 1, -2, 3, 4}));

  forecast.clear();
  forecast.will_use(kMemory);
  const std::vector<std::ptrdiff_t> all = lines_of(forecast);
  ASSERT_EQ(all.size(), 100U);
  for (std::ptrdiff_t line = 0; line < 100; ++line) EXPECT_EQ(all[line], line);
}

TEST(Forecast, DropsWhatItHasNoRoomFor) {
  Forecast forecast;
  std::size_t noted = 0;
  for (; !forecast.is_full(); ++noted) forecast.will_read(kMemory.data());
  forecast.will_use(kMemory);
  EXPECT_EQ(lines_of(forecast).size(), noted);
}

}  // namespace
}  // namespace corvane
