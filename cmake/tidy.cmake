# The target `tidy`: clang-tidy over every source but those in tools/unlinted.txt. A file is read again only when its
# object was rebuilt, or the checks changed.

# Appends to `stamps`, and to `tidied` if the target has anything to check.
function(tidy_sources_of target)
  get_target_property(sources ${target} SOURCES)
  get_target_property(source_dir ${target} SOURCE_DIR)
  get_target_property(binary_dir ${target} BINARY_DIR)
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  foreach(source IN LISTS sources)
    cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${source_dir})
    file(RELATIVE_PATH name ${PROJECT_SOURCE_DIR} ${source})
    if(name IN_LIST unlinted OR NOT name MATCHES "^(src|lab|tests|bench)/")
      continue()
    endif()
    file(RELATIVE_PATH object ${source_dir} ${source})
    string(REPLACE "../" "__/" object ${object})
    set(object ${binary_dir}/CMakeFiles/${target}.dir/${object}${CMAKE_CXX_OUTPUT_EXTENSION})
    add_custom_command(OUTPUT ${object}.tidy VERBATIM COMMENT "clang-tidy ${name}"
      COMMAND clang-tidy -p ${PROJECT_BINARY_DIR}/for-clang --quiet --extra-arg=-fno-caret-diagnostics ${source}
      COMMAND ${CMAKE_COMMAND} -E touch ${object}.tidy
      DEPENDS ${object} ${PROJECT_SOURCE_DIR}/.clang-tidy)
    list(APPEND stamps ${object}.tidy)
    set(tidied ${tidied} ${target} PARENT_SCOPE)
  endforeach()
  set(stamps ${stamps} PARENT_SCOPE)
endfunction()

function(add_tidy_target)
  file(STRINGS tools/unlinted.txt unlinted)
  get_directory_property(folders SUBDIRECTORIES)
  foreach(folder ${PROJECT_SOURCE_DIR} ${folders})
    get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
    foreach(target IN LISTS targets)
      tidy_sources_of(${target})
    endforeach()
  endforeach()
  add_custom_target(commands_for_clang VERBATIM COMMENT "Leaving out the option that only GCC knows"
    COMMAND ${CMAKE_COMMAND} -E make_directory for-clang
    COMMAND sed -n -e "s/-mstringop-strategy=libcall//" -e "w for-clang/compile_commands.json" compile_commands.json)
  add_custom_target(tidy DEPENDS ${stamps})
  add_dependencies(tidy commands_for_clang ${tidied})
endfunction()
