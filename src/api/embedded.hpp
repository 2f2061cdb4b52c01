// The static files that are built into the program. CMakeLists.txt names them, with embed_file().
#pragma once

#include <string_view>
#include <vector>

namespace corvane::api {

struct EmbeddedFile {
  const char* path;  ///< at which it is served
  std::string_view name;
  std::string_view content;
};

std::vector<EmbeddedFile> embedded_files();

}  // namespace corvane::api
