# build/corvane-older: this program as it would be without some fields, for blackbox/test_upgrade.py.
# Only the schema is compiled again. Its objects come first, so the linker never takes the library's.
set(control ${PROJECT_SOURCE_DIR}/src/control)
set(older ${CMAKE_CURRENT_BINARY_DIR}/control)
set(generated ${older}/schema.pb.cc ${older}/request.pb.cc)
add_custom_command(OUTPUT ${older}/schema.cpp ${generated} VERBATIM
  DEPENDS remove_fields.cmake ${control}/schema.proto ${control}/request.proto ${control}/schema.cpp ${control}/proto_mapping.hpp
  COMMAND ${CMAKE_COMMAND} -DFROM=${control} -DTO=${older} -P ${CMAKE_CURRENT_SOURCE_DIR}/remove_fields.cmake
  COMMAND ${PROTOC} --proto_path=. --cpp_out=. control/schema.proto control/request.proto)
set_source_files_properties(${generated} PROPERTIES COMPILE_OPTIONS -w)

add_executable(corvane-older ${PROJECT_SOURCE_DIR}/lab/main.cpp ${older}/schema.cpp ${generated})
target_include_directories(corvane-older BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_compile_options(corvane-older PRIVATE -O1 -g0)
target_link_libraries(corvane-older PRIVATE corvane_commands)
set_target_properties(corvane-older PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
