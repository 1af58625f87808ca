# Rules for `cmake --install` and for the Debian package. scripts/package runs both.
include(GNUInstallDirs)

# The release archive keeps its shared libraries in this directory. Unlike DT_RUNPATH, DT_RPATH
# also applies to the libraries' own dependencies.
# Without BUILD_WITH_INSTALL_RPATH, CMake pads the built binary's RPATH with empty entries, which the
# loader takes for the working directory.
set_target_properties(epochgraph PROPERTIES INSTALL_RPATH "$ORIGIN/../lib/epochgraph"
                                            BUILD_WITH_INSTALL_RPATH ON)
if(EPOCHGRAPH_SANITIZERS STREQUAL "thread")
  # Only this build links librdkafka dynamically, and must not load the system's older one.
  set_property(TARGET epochgraph APPEND PROPERTY INSTALL_RPATH "$ORIGIN/../librdkafka")
endif()
target_link_options(epochgraph PRIVATE LINKER:--disable-new-dtags)

install(TARGETS epochgraph)
install(FILES ${CMAKE_CURRENT_LIST_DIR}/epochgraph@.service DESTINATION lib/systemd/system)
install(FILES ${librdkafka_directory}/LICENSES.txt DESTINATION ${CMAKE_INSTALL_DOCDIR}/licenses
        RENAME librdkafka)
install(DIRECTORY ${CMAKE_CURRENT_LIST_DIR}/kubernetes DESTINATION ${CMAKE_INSTALL_DATADIR}/epochgraph
        USE_SOURCE_PERMISSIONS)
install(FILES ${parquet_directory}/LICENSES.txt DESTINATION ${CMAKE_INSTALL_DOCDIR}/licenses
        RENAME parquet)
# The layout is the repository's, so that the README's links and quick start work when installed.
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples
                  ${PROJECT_SOURCE_DIR}/journal ${PROJECT_SOURCE_DIR}/monitoring
        TYPE DOC REGEX "/(node_modules|__pycache__|alerts_test\\.yml)$" EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "epochgraph developers <root@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed graph store with snapshot-consistent queries")
set(CPACK_PACKAGE_DESCRIPTION
    "epochgraph applies ordered change streams to a partitioned, replicated graph
and answers each Cypher query from one epoch of that graph.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "passwd, tzdata")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS ca-certificates)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_LIST_DIR}/postinst ${CMAKE_CURRENT_LIST_DIR}/prerm
                                       ${CMAKE_CURRENT_LIST_DIR}/postrm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
