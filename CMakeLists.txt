cmake_minimum_required(VERSION 3.25)
project(pledger VERSION 0.8.0 LANGUAGES C CXX)

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/parts.cmake)

# Every folder with a CMakeLists.txt is a part.
file(GLOB_RECURSE part_lists CONFIGURE_DEPENDS
     src/CMakeLists.txt tests/CMakeLists.txt bench/CMakeLists.txt)
foreach(part_list IN LISTS part_lists)
  cmake_path(GET part_list PARENT_PATH part)
  add_subdirectory(${part})
endforeach()
add_subdirectory(packaging)

# A contract is deployed with no change to a validator, and a validator can read no note.
pledger_must_not_link(pledger_validator_server "notes|pool|auction|consortium|wallet")

# Production machines get nothing that makes a test ledger.
pledger_must_not_link(pledger_cli "bench|cluster|demo|lab")

# A contract is added with no change to the wallet or the service.
foreach(part wallet service)
  pledger_must_not_include(pledger_${part} ${PROJECT_SOURCE_DIR}/src/member/${part}
                           "contracts|consortium|disclosure|sheets")
  pledger_must_not_link(pledger_${part} "pool|auction|contracts|consortium|disclosure|sheets")
endforeach()

# A contract describes its own files.
pledger_must_not_link(pledger_sheets "pool|auction|contracts|consortium|wallet|service")
