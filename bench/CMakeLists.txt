# No test runs the benchmarks under a sanitizer.
if(EPOCHGRAPH_SANITIZERS)
  return()
endif()

add_subdirectory(apply)
add_subdirectory(driver)
add_subdirectory(faults)
add_subdirectory(payments)
add_subdirectory(oracle)
add_subdirectory(partition)
add_subdirectory(peers)
add_subdirectory(query)
add_subdirectory(recovery)

add_executable(epochgraph-bench main.cc)
target_link_libraries(epochgraph-bench PRIVATE epochgraph_bench_oracle epochgraph_bench_peers)
add_dependencies(epochgraph-bench slow_disk late_wake_up)
