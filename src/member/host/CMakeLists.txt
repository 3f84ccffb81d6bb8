find_package(ICU REQUIRED COMPONENTS i18n uc)
pledger_part(host DEPS pledger_host_core pledger_group_server pledger_plugins pledger_service
             ICU::i18n ICU::uc
             TEST_DEPS pledger_service_testing)
if(PLEDGER_TESTS)
  target_compile_definitions(host_test PRIVATE
                             PLEDGER_OPENAPI="${PROJECT_SOURCE_DIR}/docs/openapi.yaml")
endif()
