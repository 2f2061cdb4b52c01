# The code that a frame passes through is optimised as one, but only in `program`. Its objects hold ordinary code as
# well, so the tests link as quickly as ever. It is off, since its gain is within the noise (journal/cables.md).
option(CORVANE_WHOLE_PROGRAM "Optimise the media path across files" OFF)

function(optimise_as_one program)
  cmake_parse_arguments(PARSE_ARGV 1 path "" "" "LAYERS;SOURCES")
  if(NOT CORVANE_WHOLE_PROGRAM OR NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU OR CMAKE_BUILD_TYPE STREQUAL Debug)
    return()
  endif()
  foreach(layer IN LISTS path_LAYERS)
    target_compile_options(corvane_${layer} PRIVATE -flto -ffat-lto-objects)
  endforeach()
  file(GLOB sources ${path_SOURCES})
  set_property(SOURCE ${sources} APPEND PROPERTY COMPILE_OPTIONS -flto -ffat-lto-objects)
  target_link_options(${program} PRIVATE -flto=auto)
  add_link_options(-fno-lto)
endfunction()
