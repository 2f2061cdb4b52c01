# The laboratory: one library for each folder of lab/, and build/corvane, which takes every command.
add_layer(lab/scenario USES show)
add_layer(lab/physics USES fabric recording)
add_layer(lab/worlds USES patch_files physics scenario)
add_layer(lab/checker USES worlds)
# GCC 12 sees a dangling pointer in its own std::set::swap, wherever an intersection of two Spans is inlined.
target_compile_options(corvane_checker PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-dangling-pointer>)
add_layer(lab/sim USES worlds)
add_layer(lab/rig USES sim store trunk)
add_layer(lab/installed USES rig switching)
add_layer(lab/netns USES installed)
add_layer(lab/commands USES checker cli netns)

# One program under two names: the second is installed beside the rack's, which hands it the laboratory's commands.
foreach(name corvane corvane-lab)
  add_executable(${name} lab/main.cpp)
  target_link_libraries(${name} PRIVATE corvane_commands)
endforeach()
add_dependencies(programs corvane corvane-lab)
include(cmake/whole_program.cmake)
optimise_as_one(corvane LAYERS wire timing media fabric nodes recording physics
  SOURCES lab/rig/node_process.cpp lab/rig/*_cables.cpp lab/rig/ring.cpp lab/rig/bundle.cpp lab/rig/freight.cpp
          lab/rig/frame_store.cpp lab/rig/lanes.cpp lab/rig/wake_table.cpp)
