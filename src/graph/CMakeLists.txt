add_module(graph epochgraph_model epochgraph_base absl::btree absl::flat_hash_map
           absl::function_ref absl::inlined_vector PkgConfig::xxhash)

# Only some builds of libxxhash can select their vector instructions at run time.
include(CheckCXXSymbolExists)
set(CMAKE_REQUIRED_LIBRARIES PkgConfig::xxhash)
check_cxx_symbol_exists(XXH3_64bits_dispatch xxh_x86dispatch.h EPOCHGRAPH_HAS_XXH3_DISPATCH)
if(EPOCHGRAPH_HAS_XXH3_DISPATCH)
  set_source_files_properties(memory/checksum.cc PROPERTIES COMPILE_DEFINITIONS EPOCHGRAPH_HAS_XXH3_DISPATCH)
endif()
