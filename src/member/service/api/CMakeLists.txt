pledger_part(service_api DEPS pledger_document pledger_service_approvals pledger_service_folder
             pledger_service_sign_on PkgConfig::prometheus TEST_DEPS pledger_service_testing)
if(PLEDGER_TESTS)
  target_compile_definitions(service_api_test PRIVATE
                             PLEDGER_OPENAPI="${PROJECT_SOURCE_DIR}/docs/openapi.yaml")
endif()

file(GLOB page_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
foreach(page_file IN LISTS page_files)
  cmake_path(GET page_file FILENAME name)
  file(READ ${page_file} content)
  string(APPEND entries "{\"${name}\", R\"page_file(${content})page_file\"},\n")
endforeach()
configure_file(page_files.cpp.in page_files.cpp @ONLY)
target_sources(pledger_service_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_files.cpp)
