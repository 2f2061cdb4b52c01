# The code that a frame passes through is optimised as one, but only in `program`. Its objects hold ordinary code as
# well, so the tests link as quickly as ever.
# It may save 5% of the rig's processor time, but that is within the noise: the sim took 16.62 s with it and 16.56 s
# without. Off, because it compiles those files twice. Turn it on to try a rig that only just fits its machine, and
# measure both builds. See journal/cables.md, "Link-time optimisation".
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
