# Builds static files into the program, for the controller to serve: see src/api/embedded.hpp.

# `file` may be the output of a custom command.
function(embed_file path file)
  cmake_path(ABSOLUTE_PATH file)
  cmake_path(GET file FILENAME name)
  string(MAKE_C_IDENTIFIER "embedded${path}" symbol)
  string(APPEND EMBEDDED_BYTES
    "asm(R\"(.pushsection .rodata\n${symbol}: .incbin \"${file}\"\n${symbol}_end: .popsection)\");\n"
    "extern \"C\" [[gnu::visibility(\"hidden\")]] const char ${symbol}[], ${symbol}_end[];\n")
  string(APPEND EMBEDDED_TABLE "{\"${path}\", \"${name}\", {${symbol}, ${symbol}_end}},\n")
  list(APPEND EMBEDDED_FILES ${file})
  return(PROPAGATE EMBEDDED_BYTES EMBEDDED_TABLE EMBEDDED_FILES)
endfunction()

function(link_embedded_files target)
  set(source ${PROJECT_BINARY_DIR}/embedded.cpp)
  file(CONFIGURE OUTPUT ${source} @ONLY CONTENT [[
#include "api/embedded.hpp"
@EMBEDDED_BYTES@
std::vector<corvane::api::EmbeddedFile> corvane::api::embedded_files() { return {@EMBEDDED_TABLE@}; }
]])
  set_source_files_properties(${source} PROPERTIES OBJECT_DEPENDS "${EMBEDDED_FILES}")
  target_sources(${target} PRIVATE ${source})
endfunction()
