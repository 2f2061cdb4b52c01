#include "commands/progress_line.hpp"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <csignal>
#include "base/log.hpp"

namespace corvane::cli {
namespace {

constexpr Duration kLongestSilence = 10s;

volatile std::sig_atomic_t stop_asked = 0;

// A second Ctrl-C ends the process at once.
void ask_to_stop(int signal) {
  stop_asked = 1;
  std::signal(signal, SIG_DFL);
}

std::string clock_face(Duration span) {
  if (span >= 1h) return fmt::format("{}:{:02}:{:02}", span / 1h, span / 1min % 60, span / 1s % 60);
  return fmt::format("{}:{:02}", span / 1min, span / 1s % 60);
}

std::size_t terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

}  // namespace

ProgressLine::ProgressLine(const show::Show& show, std::optional<Duration> duration)
    : show_(show), duration_(duration), terminal_(isatty(STDERR_FILENO) != 0) {
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, ask_to_stop);
  start_log();
}

ProgressLine::~ProgressLine() {
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, SIG_DFL);
  if (terminal_) print_log("\r\033[K");
  flush_log();
}

bool ProgressLine::update(const worlds::Progress& progress) {
  if (progress.waiting) return stop_asked == 0;
  const auto now = std::chrono::steady_clock::now();
  if (terminal_) {
    print_log("\r{:.{}}\033[K", describe(progress), terminal_width() - 1);
  } else if (progress.event != logged_event_ || now - logged_at_ >= kLongestSilence) {
    print_log("{}\n", describe(progress));
    logged_event_ = progress.event;
    logged_at_ = now;
  }
  return stop_asked == 0;
}

std::string ProgressLine::describe(const worlds::Progress& progress) const {
  std::string line = clock_face(progress.now - TrueTime{});
  if (duration_) line += " of " + clock_face(*duration_);
  line += fmt::format("  {}/{} locked  ", progress.locked, progress.clocks);
  line += progress.grandmaster ? show_.nodes[*progress.grandmaster].name + " leads" : "nobody leads";
  return progress.event.empty() ? line : line + "  last: " + progress.event;
}

}  // namespace corvane::cli
