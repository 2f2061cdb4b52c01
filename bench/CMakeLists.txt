# Single functions under Google Benchmark, with the rival designs that journal/ compares them to.
find_package(benchmark REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS micro/*.cpp)
add_executable(micro_bench ${sources})
target_link_libraries(micro_bench PRIVATE corvane_physics benchmark::benchmark_main)

add_executable(switch_rate switch_rate.cpp)
target_link_libraries(switch_rate PRIVATE corvane_rig)

add_executable(switch_load switch_load.cpp)
target_link_libraries(switch_load PRIVATE corvane_native)

add_executable(switch_work switch_work.cpp)
target_link_libraries(switch_work PRIVATE corvane_installed)

add_executable(node_memory node_memory.cpp)
target_link_libraries(node_memory PRIVATE corvane_rig)

add_executable(node_cost node_cost.cpp)
target_link_libraries(node_cost PRIVATE corvane_rig)

add_executable(feeder feeder.cpp)
target_link_libraries(feeder PRIVATE corvane_rig)

add_executable(exit_cost exit_cost.cpp)
target_link_libraries(exit_cost PRIVATE corvane_rig)

add_library(turn_times MODULE turn_times.cpp)
target_compile_options(turn_times PRIVATE -U_FORTIFY_SOURCE)

add_executable(jack_meter jack_meter.cpp)
target_link_libraries(jack_meter PRIVATE PkgConfig::jack)

add_executable(bare_pair bare_pair.cpp)

add_executable(card_cost card_cost.cpp)
target_link_libraries(card_cost PRIVATE corvane_native)

add_executable(trunk_cost trunk_cost.cpp)
target_link_libraries(trunk_cost PRIVATE corvane_trunk)

add_executable(crowd crowd.cpp)
target_link_libraries(crowd PRIVATE corvane_native)
add_executable(floor_plant floor_plant/main.cpp)
