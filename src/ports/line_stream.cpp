#include "ports/line_stream.hpp"

#include <cstring>

#if defined(__x86_64__)
#include <immintrin.h>
#else
#include <atomic>
#endif

namespace corvane::ports {
namespace {

constexpr std::size_t kLine = kCacheLineBytes;
constexpr std::size_t kStep = sizeof(LineStream::Header);

CORVANE_STREAMS inline void stream_line(const std::uint8_t* from, std::uint8_t* to) {
#if defined(__x86_64__)
  const auto* halves = reinterpret_cast<const __m256i*>(from);
  auto* places = reinterpret_cast<__m256i*>(to);
  _mm256_stream_si256(places, _mm256_loadu_si256(halves));
  _mm256_stream_si256(places + 1, _mm256_loadu_si256(halves + 1));
#else
  std::memcpy(to, from, kLine);
#endif
}

}  // namespace

#if defined(__x86_64__)
bool LineStream::is_supported() { return __builtin_cpu_supports("avx"); }
void LineStream::fence() { _mm_sfence(); }
#else
bool LineStream::is_supported() { return false; }
void LineStream::fence() { std::atomic_thread_fence(std::memory_order_release); }
#endif

void LineStream::move_to(std::uint8_t* place) {
  filled_ = reinterpret_cast<std::uintptr_t>(place) % kLine;
  line_ = place - filled_;
  begun_ = {};
  std::memcpy(begun_.data(), line_, filled_);
}

// The lines at a record's two ends are put together by copies of a fixed length, which need no branch.
CORVANE_STREAMS void LineStream::append(Header header, Bytes body) {
  alignas(kLine) std::array<std::uint8_t, 3 * kLine> scratch;
  std::memcpy(scratch.data(), begun_.data(), kLine);
  std::memcpy(scratch.data() + filled_, header.data(), kStep);
  const std::size_t body_at = filled_ + kStep;
  std::uint8_t* to = line_;
  std::uint8_t* last = scratch.data();
  std::size_t left = 0;  // in the last line
  if (body.size() >= kLine) [[likely]] {
    std::memcpy(scratch.data() + body_at, body.data(), kLine);
    stream_line(scratch.data(), to);
    const std::uint8_t* const whole = body.data() + kLine - body_at;
    const std::size_t bytes = (body_at + body.size() - kLine) / kLine * kLine;
    to += kLine;
    for (std::size_t at = 0; at != bytes; at += kLine) stream_line(whole + at, to + at);
    to += bytes;
    last += kLine;
    left = (body_at + body.size()) % kLine;
    std::memcpy(scratch.data() + left, body.last(kLine).data(), kLine);
  } else {
    copy_bytes(body, scratch.data() + body_at);
    left = body_at + body.size();
    if (left >= kLine) {
      stream_line(last, to);
      to += kLine;
      last += kLine;
      left -= kLine;
    }
  }
  std::memset(last + left, 0, kLine);
  filled_ = (left + kStep - 1) / kStep * kStep;
  if (filled_ == kLine) {
    stream_line(last, to);
    to += kLine;
    begun_ = {};
    filled_ = 0;
  } else {
    std::memcpy(begun_.data(), last, kLine);
  }
  line_ = to;
}

CORVANE_STREAMS void LineStream::flush() const {
  if (filled_ > 0) stream_line(begun_.data(), line_);
}

}  // namespace corvane::ports
