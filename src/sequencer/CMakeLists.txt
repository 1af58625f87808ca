add_module(sequencer epochgraph_transport epochgraph_raft epochgraph_wal)
target_link_libraries(sequencer_test PRIVATE epochgraph_simulator)
# g++ 12 reports a false positive inside the destructor of the std::variant of commands.
set_source_files_properties(sequencer_member.cc PROPERTIES COMPILE_OPTIONS -Wno-free-nonheap-object)
