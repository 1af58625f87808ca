cmake_minimum_required(VERSION 3.25)
project(epochgraph VERSION 0.3.1 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

include(cmake/options.cmake)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)
enable_testing()

file(GLOB module_lists CONFIGURE_DEPENDS
     src/*/CMakeLists.txt src/api/*/CMakeLists.txt tests/*/CMakeLists.txt bench/CMakeLists.txt)
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()
