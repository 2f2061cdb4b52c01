# The target `tidy`: clang-tidy over src/ and lab/. A file is read again only when its object was rebuilt, or the checks changed.

function(add_tidy_target)
  foreach(layer IN LISTS LAYERS)
    get_target_property(sources corvane_${layer} SOURCES)
    list(FILTER sources INCLUDE REGEX "^${PROJECT_SOURCE_DIR}/(src|lab)/.*\\.cpp$")
    foreach(source IN LISTS sources)
      file(RELATIVE_PATH name ${PROJECT_SOURCE_DIR} ${source})
      set(object CMakeFiles/corvane_${layer}.dir/${name}${CMAKE_CXX_OUTPUT_EXTENSION})
      add_custom_command(OUTPUT ${object}.tidy VERBATIM COMMENT "clang-tidy ${name}"
        COMMAND clang-tidy -p ${PROJECT_BINARY_DIR}/for-clang --quiet --extra-arg=-fno-caret-diagnostics ${source}
        COMMAND ${CMAKE_COMMAND} -E touch ${object}.tidy
        DEPENDS ${PROJECT_BINARY_DIR}/${object} ${PROJECT_SOURCE_DIR}/.clang-tidy)
      list(APPEND stamps ${object}.tidy)
    endforeach()
  endforeach()
  add_custom_target(commands_for_clang VERBATIM COMMENT "Leaving out the option that only GCC knows"
    COMMAND ${CMAKE_COMMAND} -E make_directory for-clang
    COMMAND sed -n -e "s/-mstringop-strategy=libcall//" -e "w for-clang/compile_commands.json" compile_commands.json)
  add_custom_target(tidy DEPENDS ${stamps})
  add_dependencies(tidy commands_for_clang)
endfunction()
