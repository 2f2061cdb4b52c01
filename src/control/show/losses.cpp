#include "control/show/losses.hpp"

#include <fmt/format.h>

#include <set>

namespace corvane::control {

std::vector<Loss> not_allowed(std::vector<Loss> losses, const std::vector<std::string>& may_remove) {
  std::erase_if(losses,
                [&](const Loss& it) { return covers(may_remove, it.stream) || covers(may_remove, it.receiver); });
  return losses;
}

std::string digest_of(const std::vector<Loss>& losses) {
  std::set<std::string> lines;
  for (const Loss& it : losses)
    lines.insert(
        fmt::format("{} {} {} {} {} {}\n", it.receiver, it.output, it.channels, it.stream, it.armed, it.scene));
  std::string text;
  for (const std::string& line : lines) text += line;
  return fmt::format("{:016x}", key_of(text));
}

std::string describe(const std::vector<Loss>& losses) {
  constexpr std::size_t kMostTold = 3;
  std::string text = "it would remove ";
  for (std::size_t i = 0; i < std::min(losses.size(), kMostTold); ++i) {
    const Loss& loss = losses[i];
    const std::string where = loss.armed ? " in an armed change" : loss.scene.empty() ? "" : " in scene " + loss.scene;
    text += fmt::format("{}{} on {} output {}{} ({})", i > 0 ? "; " : "", loss.stream, loss.receiver, loss.output + 1,
                        where, loss.why);
  }
  return losses.size() > kMostTold ? fmt::format("{}; and {} more", text, losses.size() - kMostTold) : text;
}

}  // namespace corvane::control
