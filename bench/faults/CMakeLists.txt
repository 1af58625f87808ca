add_library(slow_disk MODULE slow_disk.cc)
add_library(late_wake_up MODULE late_wake_up.cc)
set_target_properties(slow_disk late_wake_up PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                                        ${CMAKE_BINARY_DIR})
