// Debian's permissive resamplers at a ratio near one that changes in every period: cost, delay and error.
// It needs libsamplerate0-dev, libsoxr-dev and libspeexdsp-dev. See journal/short-way-to-the-card.md.
//   g++ -O2 resamplers.cpp -lsamplerate -lsoxr -lspeexdsp
#include <samplerate.h>
#include <soxr.h>
#include <speex/speex_resampler.h>
#include <cmath>
#include <cstdio>
#include <ctime>
#include <functional>
#include <vector>
using Step = std::function<size_t(const float*, float*, double)>;  // 64 frames in; input frames for each output frame
Step src(int n, int q) {
  int e;
  auto* s = src_new(q, n, &e);
  return [=](const float* i, float* o, double r) {
    SRC_DATA d{i, o, 64, 128, 0, 0, 0, 1 / r};
    src_set_ratio(s, 1 / r);
    src_process(s, &d);
    return size_t(d.output_frames_gen);
  };
}
Step sox(int n) {
  auto q = soxr_quality_spec(SOXR_HQ, SOXR_VR);
  auto s = soxr_create(1.01, 1, n, 0, 0, &q, 0);
  return [=](const float* i, float* o, double r) {
    size_t a, b;
    soxr_set_io_ratio(s, r, 0);
    soxr_process(s, i, 64, &a, o, 128, &b);
    return b;
  };
}
Step spx(int n, int q) {
  auto* s = speex_resampler_init(n, 48000, 48000, q, 0);
  speex_resampler_skip_zeros(s);
  return [=](const float* i, float* o, double r) {
    unsigned a = 64, b = 128;
    speex_resampler_set_rate_frac(s, lround(r * 50000), 50000, 48000, 48000);
    speex_resampler_process_interleaved_float(s, i, &a, o, &b);
    return size_t(b);
  };
}
void measure(const char* name, int width, std::function<Step(int)> make) {
  std::vector<float> in(64 * 64, .1f), out(128 * 64);
  Step s = make(width);
  clock_t t = clock();
  for (int p = 0; p < 750 * 64 / width; ++p) s(in.data(), out.data(), 1.00014 + p % 2 * 4e-5);
  printf("%-26s %5.1f%% of a core", name, 100. * (clock() - t) / CLOCKS_PER_SEC);
  for (double hz : {997., 10000., 18000., 20000., 21000.}) {
    s = make(1);
    std::vector<float> all;
    const double r = 1.00014, w = 2 * M_PI * hz / 48000;
    for (int p = 0; p < 750; ++p) {
      for (int i = 0; i < 64; ++i) in[i] = .5 * sin(w * (p * 64 + i));
      size_t n = s(in.data(), out.data(), r);
      all.insert(all.end(), out.begin(), out.begin() + n);
    }
    double ss = 0, cc = 0, sc = 0, ys = 0, yc = 0, e = 0;
    for (size_t i = 4000; i < all.size(); ++i) {
      double a = sin(w * r * i), b = cos(w * r * i);
      ss += a * a, cc += b * b, sc += a * b, ys += a * all[i], yc += b * all[i];
    }
    double A = (ys * cc - yc * sc) / (ss * cc - sc * sc), B = (yc * ss - ys * sc) / (ss * cc - sc * sc);
    for (size_t i = 4000; i < all.size(); ++i) e += pow(all[i] - A * sin(w * r * i) - B * cos(w * r * i), 2);
    if (hz < 1000) printf(", holds %.0f", 48000 - all.size() * r);
    printf(" | %.0f Hz %.2f dB, noise %.0f", hz, 20 * log10(hypot(A, B) / .5),
           10 * log10(e / (all.size() - 4000) / .125));
  }
  puts("");
}
int main() {
  measure("samplerate medium, mono", 1, [](int n) { return src(n, 1); });
  measure("samplerate medium", 64, [](int n) { return src(n, 1); });
  measure("samplerate fastest", 64, [](int n) { return src(n, 2); });
  measure("soxr variable", 64, sox);
  for (int q : {3, 5, 8}) measure("speex", 64, [=](int n) { return spx(n, q); });
}
