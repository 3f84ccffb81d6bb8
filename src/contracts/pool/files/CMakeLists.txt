pledger_part(pool_files DEPS pledger_pool pledger_sheets)
if(PLEDGER_TESTS)
  target_compile_definitions(pool_files_test PRIVATE
                             PLEDGER_EXPORTS="${PROJECT_SOURCE_DIR}/examples/exports"
                             PLEDGER_HARD_FILES="${CMAKE_CURRENT_SOURCE_DIR}/hard_files.txt")
endif()
