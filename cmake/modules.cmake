include(GoogleTest)

add_library(epochgraph_unit_test_main STATIC ${PROJECT_SOURCE_DIR}/tests/unit_test_main.cc)
target_link_libraries(epochgraph_unit_test_main PUBLIC GTest::gmock spdlog::spdlog)

# add_module(<name> <dependency>...)
#
# Builds the .cc files below the current directory as the static library epochgraph_<name>, and its
# *_test.cc files as the executable <name>_test. main.cc is left to the caller.
function(add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")

  if(sources)
    add_library(epochgraph_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(epochgraph_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(epochgraph_${name} ${scope} ${PROJECT_SOURCE_DIR}/src
                             ${PROJECT_SOURCE_DIR})
  target_link_libraries(epochgraph_${name} ${scope} ${ARGN})

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE epochgraph_${name} epochgraph_unit_test_main)
    # ctest starts the greatest cost first. These modules have the longest cases.
    set(cost 0)
    if(name MATCHES "^(queries|simulation)$")
      set(cost 2)
    elseif(name MATCHES "^(graph|sequencer|storage)$")
      set(cost 1)
    endif()
    # One ctest entry per test case, so that the cases of a slow module run in parallel.
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. NO_PRETTY_VALUES
                         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
                         DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120 PROPERTIES COST ${cost})
  endif()
endfunction()
