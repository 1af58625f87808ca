add_module(simulation epochgraph_simulator epochgraph_server epochgraph_tools)
add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE epochgraph_simulation)

set(required_counts bulk_loads merged_upserts suppressed_upserts conditions_met conditions_failed
    dropped_properties dropped_edge_types ttl_changes split_nodes merged_hubs limit_memory
    caught_up_sources halts_at_lost_messages quarantined_messages restores interrupted_restores
    isolate_site cut_site_power)
if(EPOCHGRAPH_SANITIZERS)
  set(seed_count 100)
else()
  set(seed_count 1000)
  list(APPEND required_counts abandoned_merges combined_runs started_rebuilds replicas_moved_back
       mapped_sources skip_commands source_deletions source_takeovers lagging_source_replies
       add_topic_partition truncate_unread_messages delete_unread_messages compact_unread_message
       truncate_saved_messages recreate_topic interrupted_backups aborted_restores
       competing_restores duplicate_restores sharded_restores repeated_restores
       resumed_restored_sources refused_changed_replays)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(simulate PRIVATE PkgConfig::jemalloc)
endif()
add_test(NAME simulation_seeds COMMAND simulate --count ${seed_count} --threads 8
         --require ${required_counts})
# The longest test starts first.
set_tests_properties(simulation_seeds PROPERTIES COST 3)
