add_module(simulation epochgraph_simulator epochgraph_server)
add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE epochgraph_simulation)

set(required_counts bulk_loads merged_upserts suppressed_upserts conditions_met conditions_failed
    dropped_properties dropped_edge_types ttl_changes split_nodes merged_hubs limit_memory)
if(EPOCHGRAPH_SANITIZERS)
  set(seed_count 100)
else()
  set(seed_count 1000)
  list(APPEND required_counts abandoned_merges combined_runs)
endif()
add_test(NAME simulation_seeds COMMAND simulate --count ${seed_count} --threads 8
         --require ${required_counts})
