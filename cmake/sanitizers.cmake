# Instrumented builds, for `make sanitize` and `make fuzz`. One build with clang serves both.
# They report bad memory accesses, undefined behaviour and data races. Off, because they are too slow to keep deadlines;
# the slowdown was not measured. Turn one on after changing a parser or a thread. See journal/hostile-input.md.
set(CORVANE_SANITIZER "" CACHE STRING "address (with undefined behaviour, and libFuzzer's counters) or thread")

if(CORVANE_SANITIZER STREQUAL address)
  set(instruments -fsanitize=address,undefined,float-cast-overflow,fuzzer-no-link -fno-sanitize-recover=all)
  # An index that is wrong but stays inside its allocation is invisible to AddressSanitizer.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  # Clang 14 cannot assemble this one check inside a coroutine.
  file(GLOB coroutines src/http/*.cpp)
  set_source_files_properties(${coroutines} PROPERTIES COMPILE_OPTIONS -fno-sanitize=function)
elseif(CORVANE_SANITIZER STREQUAL thread)
  set(instruments -fsanitize=thread)
elseif(CORVANE_SANITIZER)
  message(FATAL_ERROR "CORVANE_SANITIZER is ${CORVANE_SANITIZER}: use address or thread")
endif()

if(CORVANE_SANITIZER)
  set(CMAKE_CXX_FLAGS_RELWITHDEBINFO "-O1 -g1 -fno-omit-frame-pointer")
  add_compile_options(${instruments})
  add_link_options(${instruments})
  # Clang calls this library for an atomic struct that GCC handles inline.
  link_libraries(atomic)
endif()
