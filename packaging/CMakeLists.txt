install(TARGETS pledger-lab DESTINATION bin COMPONENT lab)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME production)
install(TARGETS pledger DESTINATION bin)
install(FILES pledger-host.service pledger-relay.service pledger-validator.service pledger-wallet.service
        DESTINATION lib/systemd/system)
install(FILES pledger-archive.service pledger-prover.service DESTINATION lib/systemd/system)
install(FILES modules.conf DESTINATION lib/modules-load.d RENAME pledger.conf)
install(FILES alerts.yml prometheus.yml DESTINATION share/pledger)

# The manual keeps the source's layout, and has every file that it links to.
set(manual share/doc/pledger)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/journal DESTINATION ${manual})
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION ${manual})
file(GLOB_RECURSE pages CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/docs/*.md)
foreach(page IN LISTS pages)
  file(READ ${page} text)
  string(REGEX MATCHALL "\\.\\./(examples|src|tests)/[^)#]+" links "${text}")
  foreach(link IN LISTS links)
    string(SUBSTRING ${link} 3 -1 file)
    cmake_path(GET file PARENT_PATH folder)
    install(FILES ${PROJECT_SOURCE_DIR}/${file} DESTINATION ${manual}/${folder})
  endforeach()
endforeach()

# The program writes the examples, so they list exactly the settings that it reads.
install(CODE "set(pledger \"$<TARGET_FILE:pledger>\")")
install(SCRIPT examples.cmake)

if(PLEDGER_TESTS)
  add_test(NAME Package.AnInstalledBuildRunsTheDemo
           COMMAND ${PROJECT_SOURCE_DIR}/tests/watch_children
                   ${CMAKE_CURRENT_SOURCE_DIR}/installed_test.sh ${CMAKE_BINARY_DIR})
  set_tests_properties(Package.AnInstalledBuildRunsTheDemo PROPERTIES TIMEOUT 600 PROCESSORS 4)
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The pledger developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Ledger for confidential shared contracts")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)

set(CPACK_DEBIAN_PRODUCTION_PACKAGE_NAME pledger)
set(CPACK_DEBIAN_PRODUCTION_DESCRIPTION
    "The validator, relay, archive, wallet and host. Proofs are mocks, and not fit for real money.")
set(CPACK_DEBIAN_PRODUCTION_PACKAGE_DEPENDS "adduser, libcurl4")
set(CPACK_DEBIAN_PRODUCTION_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst
                                                  ${CMAKE_CURRENT_SOURCE_DIR}/prerm)

set(CPACK_DEBIAN_LAB_PACKAGE_NAME pledger-lab)
set(CPACK_DEBIAN_LAB_DESCRIPTION
    "The demo, test clusters, ageing and the benchmark. Keep it off production machines.")
set(CPACK_DEBIAN_LAB_PACKAGE_DEPENDS "pledger (= ${PROJECT_VERSION})")
include(CPack)
