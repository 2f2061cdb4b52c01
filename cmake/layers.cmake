# The layers of src/: each is a library that sees only the layers added before it.

add_custom_target(layering COMMENT "Checking the layering of src/")

# Compiles each .proto file of a layer. src/LAYER/NAME.proto gives the header "LAYER/NAME.pb.h".
function(add_schemas name)
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src src/${name}/*.proto)
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated})
  foreach(schema IN LISTS schemas)
    string(REGEX REPLACE "\\.proto$" "" stem ${generated}/${schema})
    add_custom_command(OUTPUT ${stem}.pb.cc ${stem}.pb.h VERBATIM DEPENDS src/${schema}
      COMMAND ${PROTOC} --proto_path=${PROJECT_SOURCE_DIR}/src --cpp_out=${generated} ${schema})
    target_sources(corvane_${name} PRIVATE ${stem}.pb.cc)
    target_include_directories(corvane_${name} SYSTEM PRIVATE ${generated})
    set_source_files_properties(${stem}.pb.cc PROPERTIES COMPILE_OPTIONS -w)
  endforeach()
endfunction()

function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cpp)
  if(sources)
    add_library(corvane_${name} STATIC ${sources})
    add_schemas(${name})
    set(scope PUBLIC)
  else()
    add_library(corvane_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(corvane_${name} ${scope} ${PROJECT_SOURCE_DIR}/src)
  if(LAYERS)
    list(GET LAYERS -1 previous)
    target_link_libraries(corvane_${name} ${scope} corvane_${previous})
  endif()
  target_link_libraries(corvane_${name} ${scope} ${ARGN})
  add_dependencies(corvane_${name} layering)
  set(LAYERS ${LAYERS} ${name} PARENT_SCOPE)
endfunction()

# Linking alone would let a header reach into a later layer, so every build reads the includes too.
function(enforce_layers)
  add_custom_command(TARGET layering POST_BUILD VERBATIM
    COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR}/src "-DLAYERS=${LAYERS}"
            -P ${PROJECT_SOURCE_DIR}/cmake/check_layers.cmake)
endfunction()
