# The target parquet_bridge, built at configure time in a directory that all presets share.
set(parquet_script ${PROJECT_SOURCE_DIR}/scripts/install-parquet)
execute_process(COMMAND ${parquet_script} ${PROJECT_SOURCE_DIR}/build/parquet
                OUTPUT_VARIABLE parquet_directory OUTPUT_STRIP_TRAILING_WHITESPACE
                COMMAND_ERROR_IS_FATAL ANY)
file(GLOB parquet_sources ${PROJECT_SOURCE_DIR}/src/tools/parquet/bridge/Cargo.*
                          ${PROJECT_SOURCE_DIR}/src/tools/parquet/bridge/src/*.rs)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${parquet_script} ${parquet_sources}
                                       ${parquet_directory}/LICENSES.txt)

add_library(parquet_bridge INTERFACE IMPORTED)
target_link_libraries(parquet_bridge INTERFACE ${parquet_directory}/libparquet_bridge.a
                                               PkgConfig::zstd)
