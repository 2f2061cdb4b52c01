// A temporary folder, for a run whose evidence is judged at once and then thrown away.
#pragma once

#include <filesystem>

namespace corvane::evidence {

class Scratch {
 public:
  Scratch();
  explicit Scratch(const std::filesystem::path& parent);
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace corvane::evidence
