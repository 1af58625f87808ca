add_module(query epochgraph_cypher epochgraph_graph epochgraph_io PkgConfig::sodium PkgConfig::xxhash)

# At -O2, GCC vectorizes no loop whose length is unknown.
set_source_files_properties(subrequest/value_vector.cc subrequest/vector_evaluator.cc PROPERTIES
                            COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
