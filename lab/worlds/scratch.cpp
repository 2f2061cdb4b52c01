#include "worlds/scratch.hpp"

#include <cstdlib>
#include <string>

#include "base/assert.hpp"

namespace corvane::evidence {

Scratch::Scratch() : Scratch(std::filesystem::temp_directory_path()) {}

Scratch::Scratch(const std::filesystem::path& parent) {
  std::string name = parent / "corvane-XXXXXX";
  CORVANE_ASSERT(::mkdtemp(name.data()) != nullptr);
  path_ = name;
}

Scratch::~Scratch() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace corvane::evidence
