#include "evidence/scratch.hpp"

#include <cstdlib>
#include <string>

#include "base/assert.hpp"

namespace corvane::evidence {

Scratch::Scratch() {
  std::string name = std::filesystem::temp_directory_path() / "corvane-XXXXXX";
  CORVANE_ASSERT(::mkdtemp(name.data()) != nullptr);
  path_ = name;
}

Scratch::~Scratch() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace corvane::evidence
