# libcorvane, its GStreamer plug-in, and the files by which other projects find them.
include(CMakePackageConfigHelpers)
pkg_check_modules(gstreamer REQUIRED IMPORTED_TARGET gstreamer-base-1.0)

file(CONFIGURE OUTPUT libcorvane.map CONTENT "CORVANE_0 { global: corvane_*; local: *; };\n")
add_library(libcorvane SHARED src/library/corvane.cpp)
set_target_properties(libcorvane PROPERTIES OUTPUT_NAME corvane EXPORT_NAME corvane VERSION ${PROJECT_VERSION} SOVERSION 0)
target_include_directories(libcorvane SYSTEM PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
target_link_libraries(libcorvane PRIVATE corvane_launch)
# The log's thread never ends, so the library must stay loaded.
target_link_options(libcorvane PRIVATE
  -Wl,--version-script=${PROJECT_BINARY_DIR}/libcorvane.map,--no-undefined,--as-needed,-z,nodelete)

# It sees only the public header.
file(GLOB plugin_sources CONFIGURE_DEPENDS src/gstreamer/*.cpp)
add_library(gstcorvane MODULE ${plugin_sources})
set_target_properties(gstcorvane PROPERTIES LIBRARY_OUTPUT_DIRECTORY gstreamer-1.0 INSTALL_RPATH "$ORIGIN/..")
target_compile_definitions(gstcorvane PRIVATE PACKAGE="corvane" CORVANE_VERSION="${PROJECT_VERSION}")
target_link_libraries(gstcorvane PRIVATE libcorvane PkgConfig::gstreamer)
add_dependencies(programs libcorvane gstcorvane)

set(libraries lib/${CMAKE_LIBRARY_ARCHITECTURE})
file(RELATIVE_PATH up /${libraries}/pkgconfig /)
file(CONFIGURE OUTPUT corvane.pc @ONLY CONTENT [[
prefix=${pcfiledir}/@up@
Name: corvane
Description: Sample-aligned audio and pictures over two networks
Version: @PROJECT_VERSION@
Cflags: -I${prefix}include
Libs: -L${prefix}@libraries@ -lcorvane
]])
write_basic_package_version_file(corvane-config-version.cmake COMPATIBILITY SameMajorVersion)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME rack)
install(TARGETS libcorvane EXPORT corvane-config DESTINATION ${libraries})
install(TARGETS gstcorvane DESTINATION ${libraries}/gstreamer-1.0)
install(EXPORT corvane-config NAMESPACE corvane:: DESTINATION ${libraries}/cmake/corvane)
install(FILES ${PROJECT_BINARY_DIR}/corvane-config-version.cmake DESTINATION ${libraries}/cmake/corvane)
install(FILES ${PROJECT_BINARY_DIR}/corvane.pc DESTINATION ${libraries}/pkgconfig)
install(FILES include/corvane.h DESTINATION include)
install(DIRECTORY examples include DESTINATION share/doc/corvane)
